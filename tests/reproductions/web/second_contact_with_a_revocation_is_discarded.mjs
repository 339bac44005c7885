// The web client submits only the first of a user's contacts, so a revoked device is admitted.
import {
  IS_CONTROL,
  chooseFile,
  clickButton,
  runReproduction,
  sendText,
  sleep,
  waitUntil,
} from "./support.mjs";

const TEXT = "The safe house is at 14 River Road";

await runReproduction(async (environment) => {
  const amina = await environment.startDevice("Amina", { isOffline: true });
  const [phone, laptop] = await environment.startDevices(["Bao", null]);
  const { link_request } = await laptop.getIdentity();
  await phone.call("POST", "devices", { link_request });
  await waitUntil("the laptop is linked", async () => (await laptop.getIdentity()).contact);
  await phone.waitUntilSaved();
  const { contact: oldContact, device_id: phoneId } = await phone.getIdentity();
  await phone.restart({ isOffline: true });
  await laptop.call("DELETE", `devices/${phoneId}`);
  await laptop.waitUntilSaved();
  const { contact: newContact } = await laptop.getIdentity();
  const contacts = IS_CONTROL ? [newContact, oldContact] : [oldContact, newContact];
  const roster = `Name,Contact\n${contacts.map((contact) => `Bao,${contact}\n`).join("")}`;

  const page = await environment.openPage(amina);
  await clickButton(page, "New conversation");
  await page.getByLabel("Group name").fill("Shelter");
  const file = { name: "roster.csv", mimeType: "text/csv", buffer: Buffer.from(roster) };
  await chooseFile(page, "CSV roster", file);
  await page.getByText("Row 3").waitFor();
  await clickButton(page, "Create");
  await page.locator(".conversation h2", { hasText: "Shelter" }).waitFor();
  await sendText(page, TEXT);
  const [{ group_id: groupId }] = (await amina.call("GET", "groups")).groups;

  await laptop.importFrom(amina);
  await waitUntil("the laptop has the message", async () =>
    (await laptop.listTexts(groupId).catch(() => [])).includes(TEXT),
  );
  await phone.importFrom(amina);
  await sleep(500);
  const revokedPhoneReads = await phone.listTexts(groupId).catch(() => []);
  return { expected: { revokedPhoneReads: [] }, got: { revokedPhoneReads } };
});
