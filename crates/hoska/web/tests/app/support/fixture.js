/** @file The relays and the app's server that a test file shares, and the devices of a test. */

import assert from "node:assert/strict";
import { mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { openConversation } from "../../support/actions.js";
import { Network, TIMEOUT_MS, waitUntil } from "../../support/processes.js";
import { startAppServer } from "./app-server.js";
import { Phone } from "./phone.js";

/** @import {Device} from "../../support/processes.js" */

/** @type {ReturnType<typeof startShared> | null} */
let shared = null;

async function startShared() {
  const [network, server] = [new Network(), await startAppServer()];
  await network.start();
  return { network, server };
}

after(async () => {
  const { network, server } = (await shared) ?? {};
  server?.stop();
  await network?.stop();
});

class AppFixture {
  /** @type {Phone[]} */
  #phones = [];

  /** @param {Awaited<ReturnType<typeof startShared>>} resources */
  constructor({ network, server }) {
    this.network = network;
    this.url = server.url;
    this.networkField = { "Network file": { path: network.networkFile } };
  }

  createDirectory() {
    return mkdtemp(join(this.network.directory, "test-"));
  }

  /**
   * @param {string | null} name Null to stay at the setup.
   * @param {ConstructorParameters<typeof Phone>[2]} [options]
   */
  async startPhone(name, options) {
    const phone = new Phone(await this.createDirectory(), this.url, options);
    this.#phones.push(phone);
    await phone.uplink.start();
    await phone.start();
    if (name !== null) await phone.createUser(name, this.network.networkFile);
    return phone;
  }

  /**
   * Starts a phone with an open conversation, whose admin is a native device.
   * @param {ConstructorParameters<typeof Phone>[2]} [options]
   */
  async startGroup(options) {
    const [phone, laptop] = await Promise.all([
      this.startPhone("Amina", options),
      this.network.startDevice("Bao"),
    ]);
    const groupId = await laptop.createGroup("Water", [phone]);
    await openConversation(phone.page, "Water");
    return { phone, laptop, groupId };
  }

  async stop() {
    const violations = this.#phones.flatMap((phone) => phone.violations);
    await Promise.all(this.#phones.map((phone) => phone.stop()));
    for (const phone of this.#phones) phone.uplink.stop();
    assert.deepEqual(violations, []);
  }
}

/**
 * @param {string} name
 * @param {(fixture: AppFixture, context: import("node:test").TestContext) => Promise<void>} runTest
 * @param {import("node:test").TestOptions} options
 */
export function testApp(name, runTest, options = {}) {
  test(name, { timeout: 5 * TIMEOUT_MS, ...options }, async (context) => {
    const fixture = new AppFixture(await (shared ??= startShared()));
    context.after(() => fixture.stop());
    await runTest(fixture, context);
  });
}

/**
 * Waits until `device` has as many messages as `expected`, and compares their texts.
 * @param {Device} device
 * @param {string} groupId
 * @param {(string | null)[]} expected
 */
export async function waitForTexts(device, groupId, expected) {
  const messages = await waitUntil(`${expected.length} messages have arrived`, async () => {
    const messages = await device.listMessages(groupId).catch(() => []);
    return messages.length >= expected.length ? messages : null;
  });
  assert.deepEqual(messages.map(({ text }) => text).sort(), expected.toSorted());
}
