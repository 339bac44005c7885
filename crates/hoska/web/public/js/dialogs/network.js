/** @file The connection, the events that wait, and the transfer of events in files. */

import { KeyedList, createBox, createElement } from "../dom.js";
import { chooseFiles, saveFile } from "../files.js";
import { abbreviateId, formatError, formatSize } from "../format.js";
import { describeConnection, describeExpired, describeHeld } from "../state/notices.js";
import { createButton, createNotice } from "../views/widgets.js";
import { keepUpdated, openDialog } from "./dialog.js";

/** @import {Api} from "../api.js" */
/** @import {Health, Store} from "../state/store.js" */

/** @typedef {{key: string, value: string}} Fact */

/** @param {Store} store */
export function openNetworkDialog(store) {
  const noticeList = createBox("stack");
  const notices = new KeyedList(noticeList, createNotice);
  const factList = createElement("dl", { className: "facts" });
  const facts = new KeyedList(factList, (/** @type {Fact} */ { key, value }) =>
    createBox("", createElement("dt", {}, key), createElement("dd", {}, value)),
  );
  const dialog = openDialog("Connection", noticeList, factList, createTransferSection(store.api));
  keepUpdated(dialog, store, () => {
    const { health } = store;
    const held = describeHeld(health?.missing ?? []);
    notices.update([describeConnection(store), ...held, ...describeExpired(health)]);
    facts.update(health ? listFacts(health) : []);
  });
}

/**
 * @param {Health} health
 * @returns {Fact[]}
 */
function listFacts({ connectivity, status }) {
  const { edge, standby, round_trip_ms, received_bytes, sent_bytes, last_error } = connectivity;
  const facts = {
    Relay: edge ? abbreviateId(edge) : "None",
    "Standby relay": standby ? abbreviateId(standby) : "None",
    "Round trip": edge && round_trip_ms !== null ? `${round_trip_ms} ms` : null,
    "Local address": connectivity.lan_address,
    "Devices nearby": connectivity.lan_peer_count > 0 ? `${connectivity.lan_peer_count}` : null,
    "Data since start": `${formatSize(received_bytes)} in, ${formatSize(sent_bytes)} out`,
    "Not yet on two relays": status.unsaved.toLocaleString(),
    Waiting: status.held.toLocaleString(),
    "Rejected as invalid": status.rejected.toLocaleString(),
    "Last error": last_error,
  };
  return Object.entries(facts).flatMap(([key, value]) => (value === null ? [] : { key, value }));
}

/** @param {Api} api */
function createTransferSection(api) {
  const status = createElement("div", { className: "hint", role: "status" });
  /**
   * @param {string} activity
   * @param {() => Promise<string>} transfer Returns the outcome.
   */
  const report = async (activity, transfer) => {
    status.textContent = activity;
    status.textContent = await transfer().catch(formatError);
  };
  const exportEvents = () =>
    report("Exporting…", async () => {
      const events = await api.exportEvents();
      saveFile(events, `hoska-${new Date().toISOString().slice(0, 10)}.ndjson`);
      return `Exported ${formatSize(events.size)}.`;
    });
  const importEvents = async () => {
    const [file] = await chooseFiles();
    if (!file) return;
    await report("Importing…", async () => {
      const { accepted, duplicate, invalid } = await api.importEvents(file);
      return `Imported ${accepted} new events. ${duplicate} were known and ${invalid} invalid.`;
    });
  };
  const text =
    "Carry encrypted messages on a USB stick. Any Hoska device can import the file, and " +
    "uploads it when it has a connection.";
  return createBox(
    "stack",
    createElement("h3", {}, "Without a connection"),
    createElement("p", {}, text),
    createBox(
      "actions is-leading",
      createButton("Export to a file", exportEvents, { icon: "download" }),
      createButton("Import a file", importEvents, { icon: "upload" }),
    ),
    status,
  );
}
