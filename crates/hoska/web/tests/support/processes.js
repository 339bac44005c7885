/** @file Runs real relays and devices for the browser tests. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { appendFile, mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** Only bounds a failing test. */
export const TIMEOUT_MS = Number(process.env.HOSKA_TEST_TIMEOUT_MS ?? 60_000);

export const BINARY =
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
   * @param {string[]} wrapper A command that executes its remaining arguments.
   */
  async start(commandArguments, readyFile, wrapper = []) {
    await this.stop();
    // A killed process leaves the file behind.
    await rm(readyFile, { force: true });
    const env = { ...process.env, HOSKA_LOG: "error" };
    const [program, ...rest] = [...wrapper, BINARY, ...commandArguments];
    this.#child = spawn(program, rest, { env, stdio: ["ignore", "ignore", "inherit"] });
    await once(this.#child, "spawn");
    const path = wrapper.length > 0 ? this.resolvePath(readyFile) : readyFile;
    const readJson = () => readFile(path, "utf8").then(JSON.parse, () => null);
    return waitUntil(`${readyFile} exists`, readJson);
  }

  /** @param {string} path A path in the process's mount namespace. */
  resolvePath(path) {
    return `/proc/${this.#child?.pid}/root${path}`;
  }

  pause() {
    this.#child?.kill("SIGSTOP");
  }

  /** @param {NodeJS.Signals} signal */
  async stop(signal = "SIGTERM") {
    const child = this.#child;
    this.#child = null;
    if (!child?.kill(signal)) return;
    child.kill("SIGCONT");
    await once(child, "exit");
  }
}

export class Device {
  recoveryKey = "";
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

  get port() {
    return Number(new URL(this.url).port);
  }

  /** @param {{isOffline: boolean, port?: number}} options */
  async restart({ isOffline, port }) {
    const commandArguments = ["device", "--data-dir", this.#directory];
    if (isOffline) commandArguments.push("--offline");
    if (port !== undefined) commandArguments.push("--port", `${port}`);
    const endpoint = await this.#daemon.start(commandArguments, join(this.#directory, "api.json"));
    Object.assign(this, endpoint);
  }

  /** Returns a link with a single-use code. */
  async createLink() {
    return (
      await promisify(execFile)(BINARY, ["web", "--data-dir", this.#directory])
    ).stdout.trim();
  }

  /** Writes a backup, and returns the function that replaces the store with it, offline. */
  async createBackup() {
    const [directory, passphrase] = [`${this.#directory}-backup`, "a passphrase for the test"];
    await this.call("POST", "backup", { directory, passphrase });
    return () => this.restoreBackup(directory, passphrase);
  }

  /**
   * Replaces the store with a backup, and restarts offline.
   * @param {string} directory
   * @param {string} secret
   */
  async restoreBackup(directory, secret) {
    await this.stop();
    await rm(this.#directory, { recursive: true });
    const commandArguments = ["restore", "--data-dir", this.#directory, directory];
    const restore = promisify(execFile)(BINARY, commandArguments);
    restore.child.stdin?.end(secret);
    await restore;
    await this.restart({ isOffline: true });
  }

  /** Restarts on a copy of the directory on a full tmpfs, in a private mount namespace. */
  async restartOnFullDisk() {
    const directory = `${this.#directory}-tmpfs`;
    const script =
      'mkdir "$1" && mount -t tmpfs -o size=16m disk "$1" && cp -a "$0/." "$1" && shift && exec "$@"';
    const wrapper = [
      "unshare",
      "--map-root-user",
      "--mount",
      "sh",
      "-c",
      script,
      this.#directory,
      directory,
    ];
    const commandArguments = ["device", "--data-dir", directory];
    Object.assign(
      this,
      await this.#daemon.start(commandArguments, join(directory, "api.json"), wrapper),
    );
    await this.#fillDisk();
  }

  /**
   * Waits until the device needs its reserve. Truncating its WAL can free enough for a few writes, so
   * the other program takes that space too.
   */
  waitUntilFull() {
    return waitUntil("is_storage_full is set", async () => {
      if ((await this.call("GET", "status")).is_storage_full) return true;
      await this.#fillDisk();
      const { device_id } = await this.getIdentity();
      await this.call("PUT", `devices/${device_id}/name`, { name: randomUUID() });
      return false;
    });
  }

  async #fillDisk() {
    const path = this.#daemon.resolvePath(join(`${this.#directory}-tmpfs`, "filler"));
    await assert.rejects(appendFile(path, Buffer.alloc(16 * 1024 ** 2)), { code: "ENOSPC" });
  }

  pause() {
    this.#daemon.pause();
  }

  /** @param {NodeJS.Signals} [signal] */
  stop(signal) {
    return this.#daemon.stop(signal);
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {string | Blob} [body]
   */
  sendRequest(method, path, body) {
    const headers = { Authorization: `Bearer ${this.token}` };
    return fetch(this.url + path, { method, headers, body });
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object | string} [body]
   * @returns {Promise<any>} The parsed response if it is JSON, and otherwise its text.
   */
  async call(method, path, body) {
    const response = await this.sendRequest(
      method,
      `/v1/${path}`,
      typeof body === "string" || body instanceof Blob ? body : JSON.stringify(body),
    );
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
   * @param {string} groupId
   * @param {object} message
   */
  sendMessage(groupId, message) {
    return this.call("POST", `groups/${groupId}/messages`, message);
  }

  /**
   * @param {string} groupId
   * @returns {Promise<import("../../public/js/model.js").Message[]>}
   */
  async listMessages(groupId) {
    return (await this.call("GET", `groups/${groupId}/messages`)).messages;
  }

  /**
   * @param {string} groupId
   * @returns {Promise<import("../../public/js/model.js").Operation[]>}
   */
  async listOperations(groupId) {
    return (await this.call("GET", `groups/${groupId}/operations`)).operations;
  }

  /**
   * Waits until the oldest composition of a group has `text`.
   * @param {string} groupId
   * @param {string} text
   */
  waitForStoredText(groupId, text) {
    return waitUntil(
      `the device has "${text}"`,
      async () => (await this.call("GET", `groups/${groupId}/composition`)).text === text,
    );
  }

  /**
   * @param {string} groupId
   * @param {Device} member
   */
  async removeMember(groupId, member) {
    await this.call("DELETE", `groups/${groupId}/members/${(await member.getIdentity()).user_id}`);
  }

  /**
   * @param {string} groupId
   * @returns {Promise<number>}
   */
  async getUnreadCount(groupId) {
    return (await this.call("GET", `groups/${groupId}`)).unread_count;
  }

  /**
   * @param {string} groupId
   * @param {number} expected
   */
  waitForUnreadCount(groupId, expected) {
    return waitUntil(
      `unread_count is ${expected}`,
      async () => (await this.getUnreadCount(groupId)) === expected,
    );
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
  networkFile = "";

  async start() {
    this.directory ||= await mkdtemp(join(tmpdir(), "hoska-web-"));
    const directory = join(this.directory, "relays");
    const commandArguments = ["cluster", "up", "--data-dir", directory, "--relays", "3"];
    const manifest = await this.#cluster.start(commandArguments, join(directory, "cluster.json"));
    this.networkFile = manifest.network;
    return manifest;
  }

  /** @param {string} text What to append to each `relay.toml` before a restart. */
  async configureRelays(text) {
    for (const { command } of (await this.start()).relays) await appendFile(command.at(-1), text);
    await this.start();
  }

  async stop() {
    await Promise.all([this.#cluster, ...this.#devices].map((it) => it.stop()));
    await rm(this.directory, { recursive: true, force: true });
  }

  /** @param {string[]} commandArguments Those of `hoska network`. */
  async runOperatorCommand(...commandArguments) {
    const directory = `--data-dir=${join(this.directory, "relays")}`;
    await promisify(execFile)(BINARY, ["network", ...commandArguments, directory]);
  }

  /** Issues a credential, and returns its network file and the function that revokes it. */
  async issueCredential() {
    const name = `credential-${randomUUID()}`;
    const networkFile = join(this.directory, `${name}.json`);
    await this.runOperatorCommand("issue-credential", "--output", networkFile);
    const revokeCredential = async () => {
      await this.runOperatorCommand("revoke-credential", name);
      await this.runOperatorCommand("publish");
    };
    return { networkFile, revokeCredential };
  }

  /** @param {string | null} name Null for a device that waits to be linked. */
  async startDevice(name, { isOffline = false, networkFile = this.networkFile, link = "" } = {}) {
    const directory = join(this.directory, `device-${this.#devices.length}`);
    const device = new Device(directory);
    this.#devices.push(device);
    const source = link ? ["--enroll", link] : ["--network", networkFile];
    const mode = name === null ? (link ? [] : ["--link"]) : [`--name=${name}`];
    const commandArguments = ["init", "--data-dir", directory, ...source, ...mode];
    const { stdout } = await promisify(execFile)(BINARY, [...commandArguments, "--json"]);
    device.recoveryKey = JSON.parse(stdout).recovery_key ?? "";
    await device.restart({ isOffline });
    return device;
  }
}
