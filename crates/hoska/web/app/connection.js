/** @file A tab's connection to the device, in whichever tab's worker that runs. */

import { ANNOUNCEMENT_CHANNEL, holdLock, waitForRelease } from "./protocol.js";
import { getScriptUrl } from "./script-urls.js";

/** @import {Announcement, Call, Part, Reply} from "./protocol.js" */

const RESTART_DELAY_MS = 1000;

/** One run of the device. Its calls fail when it ends, as those to a process do. */
class Session {
  #channel;
  #sender;
  /** @type {Map<number, PromiseWithResolvers<Part>>} */
  #pendingCalls = new Map();
  hasEnded = false;

  /**
   * @param {string} address
   * @param {string} sender
   */
  constructor(address, sender) {
    this.address = address;
    this.#sender = sender;
    this.#channel = new BroadcastChannel(address);
    waitForRelease(address).then(() => {
      this.hasEnded = true;
      this.#channel.close();
      for (const id of [...this.#pendingCalls.keys()]) this.cancel(id);
    });
  }

  /**
   * @param {number} id
   * @param {import("./protocol.js").StartCall | {type: "read"}} fields
   */
  call(id, fields) {
    if (this.hasEnded) return Promise.reject(new TypeError("The device has stopped."));
    this.#post({ sender: this.#sender, id, ...fields });
    /** @type {PromiseWithResolvers<Part>} */
    const call = Promise.withResolvers();
    this.#pendingCalls.set(id, call);
    return call.promise;
  }

  /** @param {number} id */
  cancel(id) {
    if (!this.hasEnded) this.#post({ sender: this.#sender, id, type: "cancel" });
    this.handleReply({ id, error: "The request was interrupted." });
  }

  /** @param {Reply} reply */
  handleReply(reply) {
    const call = this.#pendingCalls.get(reply.id);
    this.#pendingCalls.delete(reply.id);
    if ("part" in reply) call?.resolve(reply.part);
    else call?.reject(new TypeError(reply.error));
  }

  /** @param {Call} call */
  #post(call) {
    this.#channel.postMessage(call);
  }
}

export class DeviceConnection {
  #address = `tab ${crypto.randomUUID()}`;
  #replies = new BroadcastChannel(this.#address);
  #announcements = new BroadcastChannel(ANNOUNCEMENT_CHANNEL);
  /** @type {Worker | null} */
  #worker = null;
  /** @type {Session | null} */
  #session = null;
  /**
   * Each gets the next session, or the reason why the device has failed.
   * @type {Set<(result: Session | string) => void>}
   */
  #waiters = new Set();
  #nextId = 0;

  async start() {
    await holdLock(this.#address);
    this.#replies.onmessage = ({ data }) => this.#session?.handleReply(data);
    this.#announcements.onmessage = ({ data }) => this.#handleAnnouncement(data);
    // A frozen worker would keep the store from every other tab.
    document.addEventListener("freeze", () => this.#stopWorker());
    document.addEventListener("resume", () => this.#startWorker());
    this.#startWorker();
  }

  /**
   * Works as `fetch` does with `hoska device`.
   * @type {import("../public/js/api.js").Fetch}
   */
  fetch = async (path, { method, headers, body, signal }) => {
    const session = await this.#waitForSession(signal);
    if (typeof session === "string") {
      const error = { code: "unavailable", message: `The device has stopped: ${session}` };
      return Response.json({ error }, { status: 503 });
    }
    const id = this.#nextId++;
    signal?.addEventListener("abort", () => session.hasEnded || session.cancel(id));
    const accept = headers.Accept ?? "";
    const first = await session.call(id, { type: "start", method, path, accept, body });
    const options = { status: first.status, headers: { "Content-Type": first.contentType } };
    if (first.isComplete) return new Response(first.status === 204 ? null : first.chunk, options);
    const stream = new ReadableStream({
      start: (controller) => controller.enqueue(first.chunk),
      pull: async (controller) => {
        signal?.throwIfAborted();
        const { chunk, isComplete } = await session.call(id, { type: "read" });
        controller.enqueue(chunk);
        if (isComplete) controller.close();
      },
      cancel: () => session.cancel(id),
    });
    return new Response(stream, options);
  };

  /**
   * @param {AbortSignal | undefined} signal
   * @returns {Promise<Session | string>}
   */
  async #waitForSession(signal) {
    signal?.throwIfAborted();
    if (this.#session?.hasEnded === false) return this.#session;
    return new Promise((resolve, reject) => {
      this.#waiters.add(resolve);
      signal?.addEventListener("abort", () => {
        this.#waiters.delete(resolve);
        reject(signal.reason);
      });
    });
  }

  /** @param {Announcement} announcement */
  #handleAnnouncement(announcement) {
    if (announcement.type === "discover") return;
    if (announcement.type === "ready" && announcement.address !== this.#session?.address) {
      this.#session = new Session(announcement.address, this.#address);
    }
    const result = announcement.type === "failed" ? announcement.reason : this.#session;
    for (const resolve of this.#waiters) resolve(result ?? "");
    this.#waiters.clear();
  }

  #startWorker() {
    if (this.#worker) return;
    const worker = new Worker(getScriptUrl("worker"), { type: "module" });
    worker.onmessage = () => {
      this.#stopWorker();
      setTimeout(() => this.#startWorker(), RESTART_DELAY_MS);
    };
    worker.onerror = (event) => {
      this.#handleAnnouncement({ type: "failed", reason: event.message ?? "it cannot be loaded" });
      worker.dispatchEvent(new MessageEvent("message"));
    };
    this.#worker = worker;
    this.#announcements.postMessage({ type: "discover" });
  }

  #stopWorker() {
    this.#worker?.terminate();
    this.#worker = null;
  }
}
