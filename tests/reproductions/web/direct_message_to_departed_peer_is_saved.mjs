// The other user leaves a direct conversation that is open. The page and the API still accept an
// urgent message and call it Saved, although nobody can read it. `hoska send` refuses it.
import { IS_CONTROL, findInput, runReproduction, sleep, waitUntil } from "./support.mjs";

const TEXT = "Evacuate the clinic now";

await runReproduction(async (environment) => {
  const [amina, dana] = await environment.startDevices(["Amina", "Dana"]);
  // As `hoska group create Dana CONTACT --direct` does.
  const groupId = await amina.createGroup("Dana", [dana], true);
  await dana.waitForGroup(groupId);
  const page = await environment.openPage(amina, "Dana");
  if (!IS_CONTROL) {
    await dana.call("DELETE", `groups/${groupId}/members/${(await dana.getIdentity()).user_id}`);
    await waitUntil(
      "Amina has the leave",
      async () => (await amina.listMemberNames(groupId)).length === 1,
    );
  }
  await sleep(2000);
  if (await findInput(page).isVisible()) {
    await page.getByRole("button", { name: "Urgent", exact: true }).click();
    await findInput(page).fill(TEXT);
    await findInput(page).press("Enter");
  }
  await sleep(4000);
  const got = {
    isSent: (await amina.listTexts(groupId)).includes(TEXT),
    isDelivered: (await dana.listTexts(groupId)).includes(TEXT),
    pageText: await page.locator(".conversation").innerText(),
  };
  return { expected: "a refusal or a delivery", got, isCorrect: got.isSent === got.isDelivered };
});
