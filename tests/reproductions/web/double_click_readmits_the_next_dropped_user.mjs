// A double click on Readmit also readmits the next dropped user, who gets the missed messages.
import { IS_CONTROL, clickButton, runReproduction, sleep, waitUntil } from "./support.mjs";

const CLICK_INTERVAL_MS = 250;
const TEXT = "The safe house is at 14 River Road";

await runReproduction(async (environment) => {
  // A list that fills the screen keeps the dialog's top edge in place.
  const names = ["Amina", "Bao", ...Array.from({ length: 10 }, (_, index) => `Member ${index}`)];
  const {
    devices: [amina, bao],
    groupId,
  } = await environment.startGroup(names);
  const joiners = await environment.startDevices(["Carlos", "Eve"]);
  const identities = await Promise.all(joiners.map((device) => device.getIdentity()));
  const baoPath = `groups/${groupId}/members/${(await bao.getIdentity()).user_id}`;
  await amina.call("PUT", `${baoPath}/role`, { role: "admin" });
  await waitUntil("Bao is an admin", async () =>
    (await bao.call("GET", `groups/${groupId}`)).members.some(
      ({ name, role }) => name === "Bao" && role === "admin",
    ),
  );
  await bao.restart({ isOffline: true });
  await amina.call("DELETE", baoPath);
  await amina.waitUntilSaved();
  const contacts = identities.map(({ contact }) => contact);
  await bao.call("POST", `groups/${groupId}/members`, { contacts });
  for (const device of joiners) await device.importFrom(bao);
  const listDropped = async () => (await amina.call("GET", `groups/${groupId}`)).dropped_users;
  await waitUntil("both are dropped", async () => (await listDropped()).length === 2);
  await amina.sendMessage(groupId, { text: TEXT });
  const [trustedUser, otherUser] = await listDropped();

  const page = await environment.openPage(amina, "Water");
  await clickButton(page, "Review");
  const row = page.getByRole("list", { name: "Dropped" }).getByRole("listitem").first();
  await row.getByText(trustedUser.name).waitFor();
  await sleep(1000);
  const box = await row.getByRole("button", { name: "Readmit" }).boundingBox();
  await page.mouse.move(box.x + box.width / 2, box.y + box.height / 2);
  for (const clickCount of IS_CONTROL ? [1] : [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await sleep(CLICK_INTERVAL_MS);
  }
  await sleep(4000);
  const other = joiners[identities.findIndex(({ user_id }) => user_id === otherUser.user_id)];
  const otherUserReads = await other.listTexts(groupId);
  return { expected: { otherUserReads: [] }, got: { otherUserReads } };
});
