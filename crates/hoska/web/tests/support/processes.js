/** @file Runs real relays and devices for the browser tests. */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** Only bounds a failing test. */
export const TIMEOUT_MS = Number(process.env.HOSKA_TEST_TIMEOUT_MS ?? 60_000);

const BINARY =
  process.env.HOSKA_BINARY ??
  fileURLToPath(new URL("../../../../../target/debug/hoska", import.meta.url));

/**
 * Polls until `poll` returns a truthy value.
 * @template T
 * @param {string} description
 * @param {() => Promise<T>} poll
 */
export async function waitUntil(description, poll) {
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline; await sleep(50)) {
    const value = await poll();
    if (value) return value;
  }
  throw new Error(`timed out waiting until ${description}`);
}

/** A `hoska` process that writes a JSON file when it is ready. */
class Daemon {
  /** @type {import("node:child_process").ChildProcess | null} */
  #child = null;

  /**
   * @param {string[]} commandArguments
   * @param {string} readyFile
   */
  async start(commandArguments, readyFile) {
    await this.stop();
    const env = { ...process.env, HOSKA_LOG: "error" };
    this.#child = spawn(BINARY, commandArguments, { env, stdio: ["ignore", "ignore", "inherit"] });
    await once(this.#child, "spawn");
    const readJson = () => readFile(readyFile, "utf8").then(JSON.parse, () => null);
    return waitUntil(`${readyFile} exists`, readJson);
  }

  async stop() {
    const child = this.#child;
    this.#child = null;
    if (child?.kill()) await once(child, "exit");
  }
}

export class Device {
  #daemon = new Daemon();
  #directory;
  url = "";
  token = "";

  /** @param {string} directory */
  constructor(directory) {
    this.#directory = directory;
  }

  get link() {
    return `${this.url}/#token=${this.token}`;
  }

  /** @param {{isOffline: boolean}} options */
  async restart({ isOffline }) {
    const commandArguments = ["device", "--data-dir", this.#directory];
    if (isOffline) commandArguments.push("--offline");
    const endpoint = await this.#daemon.start(commandArguments, join(this.#directory, "api.json"));
    Object.assign(this, endpoint);
  }

  stop() {
    return this.#daemon.stop();
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object | string} [body]
   * @returns {Promise<any>} The parsed response if it is JSON, and otherwise its text.
   */
  async call(method, path, body) {
    const response = await fetch(`${this.url}/v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${this.token}` },
      body: typeof body === "string" || body instanceof Blob ? body : JSON.stringify(body),
    });
    const text = await response.text();
    if (!response.ok) throw new Error(`${method} ${path} failed: ${text}`);
    return response.headers.get("content-type") === "application/json" ? JSON.parse(text) : text;
  }

  /** @returns {Promise<import("../../public/js/model.js").Identity>} */
  getIdentity() {
    return this.call("GET", "me");
  }

  /**
   * @param {string} name
   * @param {Device[]} members
   * @returns {Promise<string>}
   */
  async createGroup(name, members, direct = false) {
    const identities = await Promise.all(members.map((member) => member.getIdentity()));
    const contacts = identities.map(({ contact }) => contact);
    return (await this.call("POST", "groups", { name, contacts, direct })).group_id;
  }

  /**
   * @param {string} groupId
   * @param {string[]} texts
   */
  sendTexts(groupId, texts) {
    const messages = texts.map((text) => ({ text }));
    return this.call("POST", `groups/${groupId}/messages/batch`, { messages });
  }

  /**
   * Seals the drafts, and returns one line per event.
   * @returns {Promise<string[]>}
   */
  async exportLines() {
    return (await this.call("POST", "export")).trim().split("\n");
  }

  /** @param {string[]} lines */
  async importLines(lines) {
    await this.call("POST", "import", lines.join("\n"));
    await waitUntil("pending is 0", async () => (await this.call("GET", "status")).pending === 0);
  }

  /** @param {Device} source */
  async importFrom(source) {
    await this.importLines(await source.exportLines());
  }
}

/** Three relays and any number of devices in a temporary directory. */
export class Network {
  #cluster = new Daemon();
  /** @type {Device[]} */
  #devices = [];
  directory = "";
  #networkFile = "";

  async start() {
    this.directory = await mkdtemp(join(tmpdir(), "hoska-web-"));
    const directory = join(this.directory, "relays");
    const commandArguments = ["cluster", "up", "--data-dir", directory, "--relays", "3"];
    const manifest = await this.#cluster.start(commandArguments, join(directory, "cluster.json"));
    this.#networkFile = manifest.network;
  }

  async stop() {
    await Promise.all([this.#cluster, ...this.#devices].map((it) => it.stop()));
    await rm(this.directory, { recursive: true, force: true });
  }

  /** @param {string | null} name Null for a device that waits to be linked. */
  async startDevice(name, { isOffline = false } = {}) {
    const directory = join(this.directory, `device-${this.#devices.length}`);
    const device = new Device(directory);
    this.#devices.push(device);
    const mode = name === null ? "--link" : `--name=${name}`;
    const commandArguments = [
      "init",
      "--data-dir",
      directory,
      "--network",
      this.#networkFile,
      mode,
    ];
    await promisify(execFile)(BINARY, commandArguments);
    await device.restart({ isOffline });
    return device;
  }
}
