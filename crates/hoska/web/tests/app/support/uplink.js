/** @file A browser's connection to the network: an HTTP proxy on loopback that a test can cut. */

import { once } from "node:events";
import { connect, createServer } from "node:net";

/** @import {AddressInfo, Socket} from "node:net" */

const REQUEST_LINE = /^(?:(CONNECT) |[A-Z]+ http:\/\/)127\.0\.0\.1:(\d+)/;

export class Uplink {
  #server = createServer((socket) => this.#handleConnection(socket));
  /** @type {Set<Socket>} */
  #sockets = new Set();
  #isCut = false;
  /** The bytes of plain HTTP responses, which excludes WebSockets. */
  downloadSize = 0;
  /** The WebSockets that were opened since the last cut. */
  tunnelCount = 0;

  get port() {
    return /** @type {AddressInfo} */ (this.#server.address()).port;
  }

  async start() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
  }

  /** Resets every connection, and refuses new ones. */
  cut() {
    this.#isCut = true;
    this.tunnelCount = 0;
    for (const socket of this.#sockets) socket.destroy();
  }

  /** Delays the bytes of the open connections, which their ends cannot tell from silence. */
  stall() {
    for (const socket of this.#sockets) socket.cork();
  }

  restore() {
    this.#isCut = false;
    for (const socket of this.#sockets) socket.uncork();
  }

  stop() {
    this.cut();
    this.#server.close();
  }

  /** @param {Socket} client */
  #handleConnection(client) {
    this.#trackSocket(client);
    client.once("data", (head) => {
      const [, method, port] = REQUEST_LINE.exec(head.toString("latin1")) ?? [];
      if (this.#isCut || !port) return void client.destroy();
      const server = connect(Number(port), "127.0.0.1");
      this.#trackSocket(server);
      if (method) this.tunnelCount++;
      if (method) server.once("connect", () => client.write("HTTP/1.1 200 OK\r\n\r\n"));
      else server.on("data", ({ length }) => (this.downloadSize += length)).write(head);
      client.pipe(server).on("error", () => client.destroy());
      server.pipe(client).on("close", () => server.destroy());
    });
  }

  /** @param {Socket} socket */
  #trackSocket(socket) {
    this.#sockets.add(socket.setNoDelay());
    socket.on("error", () => {}).on("close", () => this.#sockets.delete(socket));
  }
}
