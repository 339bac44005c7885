/** @file Runs the device. Each tab starts one such worker, and all but one wait for the lock. */

import { sleep } from "../public/js/tasks.js";
import initializeModule, { Server } from "./module/device.js";
import { ANNOUNCEMENT_CHANNEL, DEVICE_LOCK, holdLock, waitForRelease } from "./protocol.js";

/** @import {ServerResponse} from "./module/device.js" */
/** @import {Announcement, Call, Reply} from "./protocol.js" */

/** The name table's two copies, and the slots. It may grow, but never shrink. */
const FILE_COUNT = 18;
/** A browser can release the lock of an ended worker before its files. */
const MAX_OPEN_ATTEMPT_COUNT = 100;
const OPEN_RETRY_DELAY_MS = 100;
const ESTIMATE_INTERVAL_MS = 10_000;

const announcements = new BroadcastChannel(ANNOUNCEMENT_CHANNEL);

/** @param {Announcement} announcement */
function announce(announcement) {
  announcements.postMessage(announcement);
}

/**
 * Has the tab replace this worker. After a panic, the module's state is undefined.
 * @param {unknown} cause
 */
function reportDeviceFailure(cause) {
  announce({ type: "failed", reason: cause instanceof Error ? cause.message : `${cause}` });
  postMessage("failed");
  close();
}

/** The unfinished responses to one tab. */
class Caller {
  #server;
  #channel;
  /**
   * Null until the response has started.
   * @type {Map<number, ServerResponse | null>}
   */
  #responses = new Map();
  /**
   * A response cannot be freed during a read.
   * @type {WeakMap<ServerResponse, Promise<unknown>>}
   */
  #reads = new WeakMap();
  #isClosed = false;

  /**
   * @param {Server} server
   * @param {string} address
   */
  constructor(server, address) {
    this.#server = server;
    this.#channel = new BroadcastChannel(address);
  }

  /** @param {Call} call */
  async handleCall(call) {
    const { id } = call;
    if (call.type === "cancel") return this.#discardResponse(id);
    try {
      if (call.type === "start") {
        this.#responses.set(id, null);
        const { method, path, accept, body } = call;
        const response = await this.#server.handleRequest(method, path, accept, body);
        if (!this.#responses.has(id)) return response.free();
        this.#responses.set(id, response);
      }
      const response = this.#responses.get(id);
      if (!response) return;
      const { status, contentType } = response;
      const isIdleStream = call.type === "start" && contentType === "text/event-stream";
      const read = isIdleStream ? Promise.resolve(new Uint8Array()) : response.readChunk();
      this.#reads.set(response, read);
      const chunk = await read;
      if (!this.#responses.has(id)) return;
      const { isComplete } = response;
      if (isComplete) this.#discardResponse(id);
      this.#reply({ id, part: { status, contentType, chunk, isComplete } });
    } catch (error) {
      if (error instanceof WebAssembly.RuntimeError) throw error;
      this.#discardResponse(id);
      this.#reply({ id, error: `${error}` });
    }
  }

  close() {
    for (const id of [...this.#responses.keys()]) this.#discardResponse(id);
    this.#channel.close();
    this.#isClosed = true;
  }

  /** @param {Reply} reply */
  #reply(reply) {
    if (!this.#isClosed) this.#channel.postMessage(reply);
  }

  /** @param {number} id */
  #discardResponse(id) {
    const response = this.#responses.get(id);
    this.#responses.delete(id);
    if (!response) return;
    response.cancel();
    Promise.allSettled([this.#reads.get(response)]).then(() => response.free());
  }
}

async function openFiles() {
  const root = await navigator.storage.getDirectory();
  /** @param {number} index */
  const openFile = async (index) => {
    const file = /** @type {any} */ (await root.getFileHandle(`file-${index}`, { create: true }));
    for (let attempt = 1; ; attempt++) {
      try {
        return await file.createSyncAccessHandle();
      } catch (error) {
        if (attempt === MAX_OPEN_ATTEMPT_COUNT) throw error;
        await sleep(OPEN_RETRY_DELAY_MS);
      }
    }
  };
  return Promise.all(Array.from({ length: FILE_COUNT }, (_, index) => openFile(index)));
}

async function estimateAvailableSize() {
  const { quota = Infinity, usage = 0 } = await navigator.storage.estimate();
  return Math.max(0, quota - usage);
}

async function serveCalls() {
  const address = `worker ${crypto.randomUUID()}`;
  await holdLock(DEVICE_LOCK);
  const [files, availableSize] = await Promise.all([
    openFiles(),
    estimateAvailableSize(),
    initializeModule(),
    holdLock(address),
  ]);
  const server = new Server(files, availableSize);
  const updateEstimate = async () => server.setAvailableSize(await estimateAvailableSize());
  setInterval(() => updateEstimate().catch(console.warn), ESTIMATE_INTERVAL_MS);

  /** @type {Map<string, Caller>} */
  const callers = new Map();
  /** @param {string} sender */
  const addCaller = (sender) => {
    const caller = new Caller(server, sender);
    callers.set(sender, caller);
    waitForRelease(sender).then(() => {
      callers.delete(sender);
      caller.close();
    });
    return caller;
  };
  new BroadcastChannel(address).onmessage = (/** @type {MessageEvent<Call>} */ { data }) =>
    (callers.get(data.sender) ?? addCaller(data.sender)).handleCall(data);
  announcements.onmessage = (/** @type {MessageEvent<Announcement>} */ { data }) => {
    if (data.type === "discover") announce({ type: "ready", address });
  };
  announce({ type: "ready", address });
}

Object.assign(globalThis, { reportDeviceFailure });
addEventListener("error", (event) => reportDeviceFailure(event.message));
addEventListener("unhandledrejection", (event) => reportDeviceFailure(event.reason));
serveCalls().catch(reportDeviceFailure);
