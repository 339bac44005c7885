// A Reply without text makes a conversation that the user has left impossible to delete.
import { IS_CONTROL, clickButton, findRow, runReproduction, sleep } from "./support.mjs";

await runReproduction(async (environment) => {
  const { devices, groupId } = await environment.startGroup(["Amina", "Bao"]);
  const [amina, bao] = devices;
  await amina.sendMessage(groupId, { text: "The exercise is over" });
  const page = await environment.openPage(bao, "Water");
  await findRow(page, "The exercise is over").hover();
  if (!IS_CONTROL) await clickButton(page, "Reply");
  for (const name of ["Members", "Leave the group", "Leave"]) {
    await clickButton(page, name);
    await sleep(800);
  }
  await page.getByText("You keep these messages").waitFor();
  await page.reload();
  await page.getByText("You keep these messages").waitFor();
  await sleep(1000);
  // A visible card, or an offer to force the deletion, is a correct fix.
  for (const name of ["Remove the reply", "Delete", "Delete", "Delete anyway"]) {
    if (await page.getByRole("button", { name, exact: true }).count())
      await clickButton(page, name);
    await sleep(1000);
  }
  const groupCount = (await bao.call("GET", "groups")).groups.length;
  const errors = (await page.locator("dialog .error").allTextContents()).filter(Boolean);
  return { expected: { groupCount: 0, errors: [] }, got: { groupCount, errors } };
});
