/** @file Slow and lost responses, restarts, a second window, double clicks and the browser's Back. */

import assert from "node:assert/strict";
import {
  buildFile,
  chooseFile,
  clickButton,
  delayRequests,
  findComposerInput,
  findRow,
  listComposerCards,
  openConversation,
  openConversationPage,
  sendText,
  showConversationList,
  waitForComposerText,
} from "./support/actions.js";
import { testEachScreen } from "./support/fixture.js";
import { waitUntil } from "./support/processes.js";

/** @import {Locator, Page} from "playwright-core" */

/**
 * Presses `button`, and returns whether another button takes the pointer at the moment that one
 * appears or `button` disappears. The page measures it, so the test's own speed does not matter.
 * @param {Locator} button
 * @param {string} selector The buttons that a second click must not reach.
 */
function isSecondClickAccepted(button, selector) {
  return button.evaluate(
    (element, selector) =>
      new Promise((resolve) => {
        const known = [...document.querySelectorAll(selector)];
        new MutationObserver(() => {
          const others = [...document.querySelectorAll(selector)].filter((it) => it !== element);
          if (element.isConnected && others.every((it) => known.includes(it))) return;
          resolve(others.some((it) => getComputedStyle(it).pointerEvents !== "none"));
        }).observe(document.body, { childList: true, subtree: true });
        /** @type {HTMLElement} */ (element).click();
      }),
    selector,
  );
}

/**
 * Makes the page lose the response to its next request whose path contains `pathPart`.
 * @param {Page} page
 * @param {string} method
 * @param {string} pathPart
 */
function loseNextResponse(page, method, pathPart) {
  return page.evaluate(
    ([method, pathPart]) => {
      const { fetch } = window;
      window.fetch = async (url, options) => {
        if (options?.method !== method || !`${url}`.includes(pathPart)) return fetch(url, options);
        window.fetch = fetch;
        await fetch(url, options);
        throw new TypeError("the connection was closed");
      };
    },
    [method, pathPart],
  );
}

testEachScreen("typing during a send starts a message with the urgency shown", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const releaseSends = await delayRequests(page, "POST", "/send");
  const urgentButton = page.getByRole("button", { name: "Urgent", exact: true });
  for (const text of ["Send 20 trucks", "5 boats too"]) {
    if ((await urgentButton.getAttribute("aria-pressed")) !== "true") await urgentButton.click();
    await findComposerInput(page).focus();
    await page.keyboard.type(text);
    await page.keyboard.press("Home");
    await page.keyboard.press("Control+Enter");
  }
  await releaseSends();
  await waitUntil("both are queued", async () => (await bao.listOperations(groupId)).length === 2);
  assert.deepEqual(
    (await bao.listOperations(groupId)).map(({ text, urgent }) => [text, urgent]),
    [
      ["Send 20 trucks", true],
      ["5 boats too", true],
    ],
  );
});

testEachScreen("a lost response neither denies a send nor hides the next", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await loseNextResponse(page, "PUT", "/composition");
  await findComposerInput(page).fill("Y");
  await bao.waitForStoredText(groupId, "Y");
  await findComposerInput(page).fill("Yes");
  await bao.waitForStoredText(groupId, "Yes");
  await loseNextResponse(page, "POST", "/send");
  await sendText(page, "Yes");
  await page.locator(".composer .error:empty").waitFor({ state: "attached" });
  await findComposerInput(page).fill("Yes");
  await clickButton(page, "Send");
  await findRow(page, "Yes").nth(1).waitFor();
  assert.equal((await bao.listOperations(groupId)).length, 2);
});

testEachScreen(
  "a window with an outdated composition overwrites and repeats nothing",
  async (fixture) => {
    const { bao, groupId } = await fixture.startGroup();
    const path = `groups/${groupId}/composition`;
    const page = await openConversationPage(fixture, bao);
    await findComposerInput(page).fill("42");
    await bao.waitForStoredText(groupId, "42");
    const releaseSaves = await delayRequests(page, "PUT", "/composition");
    await clickButton(page, "Urgent");
    await bao.call("PUT", path, { text: "42 tents" });
    await releaseSaves();
    await waitUntil("both versions are stored", async () => {
      const { compositions } = await bao.call("GET", `${path}s`);
      return compositions.length === 2 && compositions[1].urgent && compositions[1].text === "42";
    });
    const { text, urgent } = await bao.call("GET", path);
    assert.deepEqual([text, urgent], ["42 tents", false]);

    await clickButton(page, "Open");
    await waitForComposerText(page, "42 tents");
    const releaseSends = await delayRequests(page, "POST", "/send");
    await clickButton(page, "Send");
    await bao.call("POST", `${path}/send`, { text: "42 tents" });
    await releaseSends();
    await page.getByText("Another window").waitFor();
    assert.equal((await bao.listOperations(groupId)).length, 1);
  },
);

testEachScreen("text survives a restart on the same port", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await findComposerInput(page).waitFor();
  await bao.stop();
  await findComposerInput(page).fill("North 42");
  await bao.restart({ isOffline: true, port: bao.port });
  await page.getByText("Open the current link").waitFor();
  await page.getByText("North 42").waitFor();
  await page.evaluate((link) => void (location.href = link), await bao.createLink());
  await bao.waitForStoredText(groupId, "North 42");
  assert.equal(await findComposerInput(page).inputValue(), "North 42");
});

testEachScreen("a device that does not respond is reported", async (fixture) => {
  const { bao } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const releaseRequests = await delayRequests(page, "GET", "/status");
  const notice = page.getByRole("main").getByText("Hoska is not responding");
  await notice.waitFor();
  await releaseRequests();
  await notice.waitFor({ state: "detached" });
});

testEachScreen("a restored device does not call its imported message Saved", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const restoreBackup = await bao.createBackup();
  await bao.sendTexts(groupId, ["We need water"]);
  const lines = await bao.exportLines();
  await restoreBackup();
  await bao.importLines(lines);
  const row = findRow(await openConversationPage(fixture, bao), "We need water");
  await row.waitFor();
  assert.equal(await row.getByText("Saved").count(), 0);
});

testEachScreen("a new member does not read an edited draft that preceded it", async (fixture) => {
  const { amina, groupId } = await fixture.startGroup();
  const [dana] = await fixture.startOfflineDevices(["Dana"]);
  await amina.sendTexts(groupId, ["Not for Dnaa"]);
  const contacts = [(await dana.getIdentity()).contact];
  await amina.call("POST", `groups/${groupId}/members`, { contacts });
  await amina.sendTexts(groupId, ["Welcome"]);
  const page = await openConversationPage(fixture, amina);
  await findRow(page, "Not for Dnaa").getByRole("button", { name: "Edit" }).click();
  await findRow(page, "Not for Dnaa").waitFor({ state: "detached" });
  await waitUntil("the composer has the draft", () => findComposerInput(page).inputValue());
  await sendText(page, "Not for Dana");
  await dana.importFrom(amina);
  assert.deepEqual(
    (await dana.listMessages(groupId)).map(({ text }) => text),
    ["Welcome"],
  );
});

testEachScreen(
  "two groups of one pair share their compositions, and Edit keeps a parent",
  async (fixture) => {
    const devices = await fixture.startOfflineDevices(["Amina", "Bao"]);
    const sides = [];
    for (const [index, device] of devices.entries()) {
      const groupId = await device.createGroup("Direct", [devices[1 - index]], true);
      await device.sendTexts(groupId, [`Question ${index}`]);
      await device.exportLines();
      sides.push({ device, groupId, text: `Question ${index}`, name: ["Amina", "Bao"][index] });
    }
    const [user, peer] = sides.sort((a, b) => (a.groupId < b.groupId ? -1 : 1));
    await user.device.importFrom(peer.device);
    const page = await openConversationPage(fixture, user.device, peer.name);
    await findRow(page, peer.text).getByRole("button", { name: "Reply" }).click();
    await sendText(page, "Yse");
    await clickButton(page, "Edit");
    await waitUntil("the composer has the draft", () => findComposerInput(page).inputValue());
    await sendText(page, "Yes");
    assert.notEqual((await user.device.listOperations(peer.groupId)).at(-1)?.parent ?? null, null);

    await user.device.call("PUT", `groups/${peer.groupId}/composition`, { text: "Other tab" });
    await clickButton(page, "Open");
    await waitForComposerText(page, "Other tab");
  },
);

testEachScreen("the second click of a double click reaches no other button", async (fixture) => {
  const { amina, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, ["Insulin for 12", "Wrong group"]);
  const page = await openConversationPage(fixture, amina);
  const cancelButton = findRow(page, "Wrong group").getByRole("button", { name: "Cancel" });
  assert.equal(await isSecondClickAccepted(cancelButton, ".row button"), false);
  await clickButton(page, "Members");
  const closeButton = page.getByRole("button", { name: "Close the group" });
  await page.getByRole("button", { name: "Remove" }).first().click({ trial: true });
  assert.equal(await isSecondClickAccepted(closeButton, "dialog .button.is-destructive"), false);
});

testEachScreen("Back closes the dialogs of the conversation that it leaves", async (fixture) => {
  const { amina, bao } = await fixture.startGroup();
  await amina.createGroup("Flood response", [bao]);
  const page = await openConversationPage(fixture, amina);
  await showConversationList(page);
  await openConversation(page, "Flood response");
  await clickButton(page, "Members");
  await clickButton(page, "Close the group");
  await page
    .getByRole("dialog", { name: "Close the group?" })
    .getByText("Flood response")
    .waitFor();
  await page.evaluate(() => history.go(-2));
  await page.getByRole("heading", { name: "Water" }).waitFor();
  await waitUntil("no dialog is open", async () => (await page.locator("dialog").count()) === 0);
});

testEachScreen("a location dialog that outlasts its conversation names it", async (fixture) => {
  const { amina, bao } = await fixture.startGroup();
  await amina.createGroup("Medical", [bao]);
  const page = await openConversationPage(fixture, amina);
  await showConversationList(page);
  await openConversation(page, "Medical");
  await clickButton(page, "Attach a location");
  await page.getByLabel("Latitude and longitude").fill("-19.8333, 34.8500");
  await page.evaluate(() => history.go(-2));
  await page.getByRole("dialog").getByText("Conversation: Medical").waitFor();
});

testEachScreen("a former member can clear a reply and delete the conversation", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, ["Status?"]);
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, bao);
  await findRow(page, "Status?").getByRole("button", { name: "Reply" }).click();
  const getParent = async () => (await bao.call("GET", `groups/${groupId}/composition`)).parent;
  await waitUntil("the device has the reply", getParent);
  await amina.removeMember(groupId, bao);
  await bao.importFrom(amina);
  await page.getByRole("button", { name: "Delete", exact: true }).waitFor();
  await clickButton(page, "Remove the reply");
  await waitUntil("the reply is cleared", async () => !(await getParent()));
  await clickButton(page, "Delete");
  await page.getByRole("dialog", { name: "Delete Water?" }).waitFor();
  await clickButton(page, "Delete");
  // The imported events are on no relay.
  await clickButton(page, "Delete anyway");
  await page.getByText("No conversations yet").waitFor();
});

testEachScreen("an acknowledgment during a refresh is shown", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, amina);
  await findComposerInput(page).waitFor();
  // It holds the refresh whose window has the message, between its reads of the window and of the outbox.
  const gate = await page.evaluateHandle(() => {
    const { promise, resolve } = Promise.withResolvers();
    const state = { hasMessage: false, isHolding: false, resolve };
    const { fetch } = window;
    window.fetch = async (url, options) => {
      if (state.hasMessage && `${url}`.includes("/operations")) {
        state.isHolding = true;
        await promise;
      }
      const response = await fetch(url, options);
      if (`${url}`.includes("limit=150")) {
        state.hasMessage ||= (await response.clone().text()).includes("Evacuate");
      }
      return response;
    };
    return state;
  });
  await amina.sendMessage(groupId, { text: "Evacuate", urgent: true });
  await bao.importFrom(amina);
  await waitUntil("the refresh is held", () => gate.evaluate(({ isHolding }) => isHolding));
  await amina.importFrom(bao);
  await amina.createGroup("Later entry", []);
  await page.getByText("Later entry").waitFor({ state: "attached" });
  await gate.evaluate(({ resolve }) => resolve(null));
  await page.getByText("Delivered to 1 of 2").waitFor();
});

testEachScreen("many new groups are read with few pending requests", async (fixture) => {
  const [amina, bao] = await fixture.startOfflineDevices(["Amina", "Bao"]);
  for (let index = 0; index < 40; index++) await amina.createGroup(`Group ${index}`, [bao]);
  const page = await fixture.openPage(bao);
  await page.getByRole("button", { name: "New conversation" }).waitFor();
  const counter = await page.evaluateHandle(() => {
    const state = { pendingCount: 0, maxCount: 0 };
    const { fetch } = window;
    window.fetch = (url, options) => {
      state.maxCount = Math.max(state.maxCount, ++state.pendingCount);
      return fetch(url, options).finally(() => state.pendingCount--);
    };
    return state;
  });
  await bao.importFrom(amina);
  await waitUntil(
    "all are listed",
    async () => (await page.getByText(/^Group \d+$/).count()) === 40,
  );
  assert((await counter.evaluate(({ maxCount }) => maxCount)) <= 6);
});

testEachScreen("a direct conversation that the peer has left takes no message", async (fixture) => {
  const [amina, bao] = await fixture.startOfflineDevices(["Amina", "Bao"]);
  const groupId = await amina.createGroup("Direct", [bao], true);
  await bao.importFrom(amina);
  const page = await openConversationPage(fixture, amina, "Bao");
  await findComposerInput(page).waitFor();
  await bao.removeMember(groupId, bao);
  await amina.importFrom(bao);
  await findComposerInput(page).waitFor({ state: "hidden" });
  await page.getByRole("main").getByText("The other person has left").waitFor();
});

testEachScreen("a request that never ends does not disable the other rows", async (fixture) => {
  const { amina, groupId } = await fixture.startGroup();
  await amina.sendTexts(groupId, ["First", "Second"]);
  const page = await openConversationPage(fixture, amina);
  await delayRequests(page, "DELETE", "/operations/");
  await findRow(page, "Second").getByRole("button", { name: "Cancel" }).click();
  await findRow(page, "First").getByRole("button", { name: "Edit" }).click();
  await findRow(page, "First").waitFor({ state: "detached" });
});

testEachScreen("the second click after a jump or a link reaches no draft", async (fixture) => {
  const { amina, groupId } = await fixture.startGroup();
  await amina.sendTexts(
    groupId,
    [...Array(40).keys()].map((index) => `Draft ${index}`),
  );
  const page = await openConversationPage(fixture, amina);
  const cancelButton = findRow(page, "Draft 39").getByRole("button", { name: "Cancel" });
  await cancelButton.click({ trial: true });
  await findRow(page, "Draft 0").scrollIntoViewIfNeeded();
  const isAcceptedAfterJump = await page
    .getByRole("button", { name: "Newest message" })
    .evaluate((element) => {
      /** @type {HTMLElement} */ (element).click();
      return [...document.querySelectorAll(".row button")].some(
        (it) => getComputedStyle(it).pointerEvents !== "none",
      );
    });
  assert.equal(isAcceptedAfterJump, false);

  await cancelButton.click({ trial: true });
  await page.evaluate(() => (location.hash = ""));
  await cancelButton.waitFor({ state: "detached" });
  const link = page.getByRole("link", { name: /Water/ });
  assert.equal(await isSecondClickAccepted(link, ".row button"), false);
});

testEachScreen("the second click of a double click reaches no checkbox", async (fixture) => {
  const { amina } = await fixture.startGroup();
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  const addButton = page.getByRole("button", { name: "Add members" });
  await page.getByRole("button", { name: "Remove" }).first().click({ trial: true });
  const selector = "[type=checkbox], label:has([type=checkbox])";
  assert.equal(await isSecondClickAccepted(addButton, selector), false);
});

testEachScreen("a link opens the client once", async (fixture) => {
  const { bao } = await fixture.startGroup();
  const link = await bao.createLink();
  for (const text of ["Water", "Open the current link"]) {
    const page = await fixture.openPage(bao);
    await page.getByRole("link", { name: "Water" }).waitFor();
    await page.evaluate(() => sessionStorage.clear());
    await page.goto("about:blank");
    await page.goto(link);
    await page.getByText(text).first().waitFor();
  }
  assert(!link.includes(bao.token));
});

testEachScreen("only two tabs keep a connection, and the others get the feed", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await fixture.openPage(bao);
  await page.evaluate(() => {
    for (const name of ["feed 1", "feed 2"]) {
      navigator.locks.request(name, { steal: true }, () => new Promise(() => {}));
    }
    const { fetch } = window;
    window.fetch = (url, options) => {
      if (`${url}`.includes("feed?") && `${url}`.includes("limit")) document.body.id = "polling";
      return fetch(url, options);
    };
  });
  await page.locator("#polling").waitFor();
  await openConversation(page, "Water");
  await bao.sendTexts(groupId, ["From the command line"]);
  await bao.exportLines();
  await findRow(page, "From the command line").getByText("Sending").waitFor();
});

testEachScreen("messages to an unreachable device stay apart and unchanged", async (fixture) => {
  const { bao, groupId } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  const gate = await page.evaluateHandle(() => {
    const [{ fetch }, gate] = [window, { isOpen: false }];
    window.fetch = (url, options) =>
      gate.isOpen || !`${url}`.includes("/composition")
        ? fetch(url, options)
        : Promise.reject(new TypeError("the connection was refused"));
    return gate;
  });
  const texts = ["  one\n  1 ", "two"];
  for (const [index, text] of texts.entries()) {
    await findComposerInput(page).fill(text);
    if (index === 0) await page.getByText("Only this tab has your text").waitFor();
    await clickButton(page, "Send");
    await page.getByText("Waiting for the device").nth(index).waitFor();
  }
  await gate.evaluate((gate) => void (gate.isOpen = true));
  await waitUntil("both are queued", async () => (await bao.listOperations(groupId)).length === 2);
  assert.deepEqual(
    (await bao.listOperations(groupId)).map(({ text }) => text),
    texts,
  );
});

testEachScreen("a file whose response was lost is listed once", async (fixture) => {
  const { bao } = await fixture.startGroup();
  const page = await openConversationPage(fixture, bao);
  await loseNextResponse(page, "POST", "/composition/files");
  await chooseFile(page, "Attach photos or files", buildFile("a.txt"));
  await page.locator(".composer .card:not(.is-failed)").getByRole("button").waitFor();
  assert.equal((await listComposerCards(page)).length, 1);
});

testEachScreen("a roster's statuses are read again when it is submitted", async (fixture) => {
  const { amina, bao, groupId } = await fixture.startGroup();
  const [dana] = await fixture.startOfflineDevices(["Dana"]);
  const identities = await Promise.all([bao, dana].map((device) => device.getIdentity()));
  const page = await openConversationPage(fixture, amina);
  await clickButton(page, "Members");
  await clickButton(page, "Add members");
  const rows = identities.map(({ contact }) => contact).join("\n");
  await chooseFile(page, "CSV roster", buildFile("roster.csv", rows));
  await page.getByText("1 person to add, 1 already in").waitFor();
  await amina.removeMember(groupId, bao);
  await clickButton(page, "Add");
  await page.getByText("Someone in the list was removed earlier").waitFor();
});
