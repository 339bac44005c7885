// An image with two link requests links one of the devices, without an ambiguity error.
import { IS_CONTROL, chooseFile, clickButton, runReproduction, sleep } from "./support.mjs";

/** Returns a Base64 PNG with the QR `codes` side by side. */
function drawCodes(codes) {
  const [scale, side] = [5, codes[0].length + 16];
  const canvas = document.createElement("canvas");
  Object.assign(canvas, { width: scale * side * codes.length, height: scale * side });
  const context = canvas.getContext("2d");
  context.scale(scale, scale);
  context.fillStyle = "white";
  context.fillRect(0, 0, side * codes.length, side);
  context.fillStyle = "black";
  codes.forEach((rows, index) =>
    rows.forEach((row, y) => {
      for (const { index: x } of row.matchAll(/1/g)) {
        context.fillRect(index * side + 8 + x, 8 + y, 1, 1);
      }
    }),
  );
  return canvas.toDataURL().split(",")[1];
}

await runReproduction(async (environment) => {
  const [amina, ...unlinked] = await environment.startDevices(["Amina", null, null]);
  const codes = [];
  for (const device of unlinked.slice(0, IS_CONTROL ? 1 : 2)) {
    const text = (await device.getIdentity()).link_request;
    codes.push((await amina.call("POST", "qr-codes/encode", { text })).rows);
  }
  const page = await environment.openPage(amina);
  const buffer = Buffer.from(await page.evaluate(drawCodes, codes), "base64");
  await clickButton(page, "Account and devices");
  await clickButton(page, "Link a device");
  await clickButton(page, "Scan a QR code");
  await chooseFile(page, "Choose an image", { name: "codes.png", mimeType: "image/png", buffer });
  await sleep(3000);
  if (!(await page.getByRole("dialog", { name: "Scan a QR code" }).count())) {
    await clickButton(page, "Link");
    await sleep(1500);
  }
  const linkedCount = (await amina.call("GET", "devices")).devices.length - 1;
  return { expected: { linkedCount: IS_CONTROL ? 1 : 0 }, got: { linkedCount } };
});
