/** @file The connection, the events that wait, and the transfer of events in files. */

import { KeyedList, createBox, createElement, setChildren } from "../dom.js";
import { chooseFiles, saveFile } from "../files.js";
import { abbreviateId, formatError, formatSize } from "../format.js";
import {
  describeConnection,
  describeExpired,
  describeHeld,
  describeImportReport,
  describeImports,
  describeStorage,
} from "../state/notices.js";
import { createButton, createNotice } from "../views/widgets.js";
import { keepUpdated, openDialog, runLocked } from "./dialog.js";
import { openStorageDialog } from "./storage.js";

/** @import {Notice} from "../state/notices.js" */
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
  const storageButton = createButton("Storage", () => openStorageDialog(store), { icon: "file" });
  const dialog = openDialog(
    "Connection",
    noticeList,
    factList,
    createBox("actions is-leading", storageButton),
    createTransferSection(store, (transfer) => runLocked(dialog, transfer)),
  );
  keepUpdated(dialog, store, () => {
    const { health } = store;
    const held = describeHeld(health?.missing ?? []);
    notices.update([
      describeConnection(store),
      ...describeStorage(health),
      ...describeImports(health),
      ...held,
      ...describeExpired(health),
    ]);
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
    "Not yet on two relays": (status.unsaved + status.unsaved_imports).toLocaleString(),
    Waiting: (status.held - status.carried).toLocaleString(),
    "Carried for other groups": status.carried > 0 ? status.carried.toLocaleString() : null,
    "Rejected as invalid": status.rejected.toLocaleString(),
    "Last error": last_error && formatError(last_error),
  };
  return Object.entries(facts).flatMap(([key, value]) => (value === null ? [] : { key, value }));
}

/**
 * @param {Store} store
 * @param {(transfer: () => Promise<Notice>) => Promise<Notice>} runInDialog
 */
function createTransferSection(store, runInDialog) {
  const key = "transfer";
  const status = createElement("div", { role: "status" });
  /** @param {Notice} notice */
  const showNotice = (notice) => {
    setChildren(status, createNotice(notice));
    status.scrollIntoView({ block: "nearest" });
  };
  /**
   * @param {"export" | "import"} noun
   * @param {() => Promise<Notice>} transfer Returns the outcome.
   */
  const reportTransfer = async (noun, transfer) => {
    showNotice({ key, tone: "busy", title: `The ${noun} is running`, detail: "" });
    const outcome = await runInDialog(transfer).catch(
      /** @returns {Notice} */ (error) => ({
        key,
        tone: "danger",
        title: `The ${noun} failed`,
        detail: formatError(error),
      }),
    );
    await store.reload();
    showNotice(outcome);
  };
  const exportEvents = () =>
    reportTransfer("export", async () => {
      const events = await store.api.exportEvents();
      saveFile(events, `hoska-${new Date().toISOString().slice(0, 10)}.ndjson`);
      const detail =
        "The browser saves it. Copy it to the stick, and eject that before you pull it.";
      await store.reload();
      const title = `Exported ${formatSize(events.size)}`;
      const groups = store.conversations.flatMap((conversation) => conversation.groups);
      const isIncomplete = groups
        .filter((it) => !it.is_closed)
        .some((it) => it.queued_count > 0 || it.restored_count > 0);
      if (isIncomplete) {
        const remark = "It lacks your queued messages where they are not going out.";
        return { key, tone: "warning", title, detail: `${remark} ${detail}` };
      }
      return { key, tone: "good", title, detail };
    });
  const importEvents = async () => {
    const [file] = await chooseFiles();
    await reportTransfer("import", async () =>
      describeImportReport(await store.api.importEvents(file)),
    );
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
