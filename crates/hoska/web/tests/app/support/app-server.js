/** @file Runs `hoska-app serve` on the files that `HOSKA_APP_DIRECTORY` names. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { dirname, join } from "node:path";
import { BINARY } from "../../support/processes.js";

export const APP_DIRECTORY =
  process.env.HOSKA_APP_DIRECTORY ?? join(dirname(BINARY), "..", "app-files");

export async function startAppServer(directory = APP_DIRECTORY) {
  const commandArguments = ["serve", directory, "--listen", "127.0.0.1:0"];
  const child = spawn(`${BINARY}-app`, commandArguments, { stdio: ["ignore", "pipe", "inherit"] });
  const [line] = await Promise.race([
    once(child.stdout, "data"),
    once(child.stdout, "end").then(() => Promise.reject(new Error("hoska-app serve has failed"))),
  ]);
  return { url: `${line}`.trim(), stop: () => child.kill() };
}
