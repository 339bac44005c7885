// After Storage deletes carried events, the page warns permanently of messages that have expired.
import { IS_CONTROL, clickButton, runReproduction, sleep, waitUntil } from "./support.mjs";

await runReproduction(async (environment) => {
  const { devices, groupId } = await environment.startGroup(["Amina", "Bao"]);
  const [amina] = devices;
  for (const text of ["One", "Two", "Three"]) await amina.sendMessage(groupId, { text });
  await amina.waitUntilSaved();
  const courier = await environment.startDevice("Kim");
  await courier.importFrom(amina);
  await waitUntil("the import is uploaded", async () => {
    const { carried, unsaved_imports } = await courier.call("GET", "status");
    return carried > 0 && unsaved_imports === 0;
  });
  const page = await environment.openPage(courier);
  for (const name of IS_CONTROL ? [] : ["Account and devices", "Storage", "Delete", "Delete"]) {
    await clickButton(page, name);
    await sleep(1000);
  }
  const restartedPage = await environment.openPage(await courier.restart());
  await restartedPage.getByText("Up to date").waitFor();
  const warnings = await restartedPage.getByText(/expired while waiting/).allTextContents();
  return { expected: [], got: warnings };
});
