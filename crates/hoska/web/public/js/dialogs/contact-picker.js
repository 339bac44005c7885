/** @file Collects the people to invite: known users, pasted contacts, QR codes and rosters. */

import { KeyedList, createBox, createElement, createText, setChildren } from "../dom.js";
import { chooseFiles } from "../files.js";
import { abbreviateId, formatCount, formatError } from "../format.js";
import { TaskQueue, coalesceRuns } from "../tasks.js";
import { NameFilter } from "../views/name-filter.js";
import {
  createAvatar,
  createButton,
  createField,
  createIconButton,
  createLines,
} from "../views/widgets.js";
import { dispatchInput, openStoredValue } from "./dialog.js";
import { createScanButton } from "./scanner.js";

/** @import {ContactList, Member, Person} from "../model.js" */
/** @import {Store} from "../state/store.js" */

/** @typedef {Pick<ContactList, "people" | "skipped_rows"> & {error: string}} ParseResult */
/** @typedef {ParseResult & {name: string, isReplacement: boolean}} Roster */
/** @typedef {Person & {key: string}} PersonRow */
/** @typedef {{rosters: Roster[], tickedIds: string[], readmittedIds: string[]}} Selection */

const CONTACT_PREFIX = "hoska-contact-";
/** In the order of the preview, which starts with what needs a decision. */
const STATUS_LABELS = {
  removed: "Removed earlier",
  duplicate: "Listed twice",
  new: "Will be added",
  updated: "Has new or revoked devices",
  unchanged: "Already a member",
};

export class ContactPicker {
  #api;
  #groupId;
  #input = createElement("textarea", {
    name: "contacts",
    className: "code-input",
    rows: 2,
    placeholder: `${CONTACT_PREFIX}…`,
    spellcheck: false,
  });
  /** @type {{user: Member, checkbox: HTMLInputElement}[]} */
  #choices;
  /** @type {ParseResult} */
  #pasted = { people: [], skipped_rows: [], error: "" };
  /**
   * The ticked users. The device knows which of them were removed earlier.
   * @type {ParseResult}
   */
  #selected = this.#pasted;
  /** @type {Roster[]} */
  #rosters = [];
  /** @type {Set<string>} */
  #readmittedIds = new Set();
  /** @type {(selection: Selection) => void} */
  #storeSelection = () => {};
  #queue = new TaskQueue();
  #requestParse = coalesceRuns(() => this.#queue.run(() => this.#parseInput()), 100);
  #pasteError = createElement("div", { className: "error", role: "status" });
  #rosterList = createBox("stack");
  #summary = createElement("div", { className: "hint", role: "status" });
  #previewList = createElement("ul", { className: "choices", ariaLabel: "People" });
  #preview = new KeyedList(this.#previewList, (/** @type {PersonRow} */ person) =>
    this.#renderPerson(person),
  );

  /**
   * @param {Store} store
   * @param {Member[]} knownUsers
   * @param {string} [groupId] Absent for a new conversation.
   */
  constructor({ api }, knownUsers, groupId) {
    this.#api = api;
    this.#groupId = groupId;
    this.#choices = knownUsers.map((user) => ({
      user,
      checkbox: createElement("input", { type: "checkbox", onchange: this.#requestParse }),
    }));
    this.#input.oninput = this.#requestParse;
    const appendContact = (/** @type {string} */ contact) => {
      this.#input.value = `${this.#input.value.trim()}\n${contact}`.trim();
      dispatchInput(this.#input);
    };
    this.element = createBox(
      "stack",
      knownUsers.length > 0 && this.#createKnownUserList(),
      createField("Paste contacts", this.#input),
      this.#pasteError,
      createBox(
        "actions is-leading",
        createScanButton(api, CONTACT_PREFIX, appendContact),
        createButton("CSV roster", () => this.#addRoster(), { icon: "upload" }),
      ),
      this.#rosterList,
      this.#summary,
      this.#previewList,
    );
    this.#render();
  }

  /**
   * Keeps the rosters, ticked users and readmissions across a reload.
   * @param {HTMLDialogElement} dialog
   */
  persistSelection(dialog) {
    /** @type {ReturnType<typeof openStoredValue<Selection>>} */
    const { storedValue, storeValue } = openStoredValue(dialog, `selection ${this.#groupId ?? ""}`);
    this.#storeSelection = storeValue;
    const { rosters = [], tickedIds = [], readmittedIds = [] } = storedValue ?? {};
    this.#readmittedIds = new Set(readmittedIds);
    if (rosters.length + tickedIds.length === 0) return;
    this.#rosters = rosters;
    for (const { user, checkbox } of this.#choices) {
      checkbox.checked = tickedIds.includes(user.user_id);
    }
    dispatchInput(this.element);
    this.#render();
    this.#requestParse();
  }

  /**
   * Returns the contacts to submit, and the people that they add. It fails if any input is invalid,
   * or if the preview has not yet shown that somebody would be left out.
   * @param {{includesMembers?: boolean}} options A change of role needs members' contacts too.
   */
  async collectContacts({ includesMembers = false } = {}) {
    const shownIds = this.#listLeftOutIds();
    await this.#requestParse();
    await this.#queue.run(() => this.#updateRosters());
    if (this.#rosters.some(({ error }) => error))
      throw new Error("Remove the roster that has errors");
    if (this.#pasted.error) throw new Error("Correct or delete the pasted text");
    if (this.#selected.error) throw new Error(this.#selected.error);
    const leftOutIds = this.#listLeftOutIds();
    if (leftOutIds.some((userId) => !shownIds.includes(userId))) {
      throw new Error("Someone in the list was removed earlier. Check it, and submit again");
    }
    // Every contact of a user is submitted, because any may have a newer device or a revocation.
    const people = this.#listEntries().filter(({ user_id }) => !leftOutIds.includes(user_id));
    const changed = people.filter(({ status }) => !["unchanged", "duplicate"].includes(status));
    const changedIds = new Set(changed.map(({ user_id }) => user_id));
    const chosen = people.filter(({ user_id }) => includesMembers || changedIds.has(user_id));
    return {
      contacts: [...new Set(chosen.map(({ contact }) => contact))],
      added: this.#listAdded(),
    };
  }

  #listEntries() {
    return [this.#selected, this.#pasted, ...this.#rosters].flatMap((source) => source.people);
  }

  /** The device finds the duplicates within one source, and this finds those between sources. */
  #listPeople() {
    const seenIds = new Set();
    return this.#listEntries().map((person) => {
      const status = seenIds.has(person.user_id) ? "duplicate" : person.status;
      seenIds.add(person.user_id);
      return { ...person, status };
    });
  }

  /** @param {Person["status"]} status */
  #listUserIds(status) {
    const people = this.#listPeople().filter((person) => person.status === status);
    return people.map(({ user_id }) => user_id);
  }

  #listLeftOutIds() {
    return this.#listUserIds("removed").filter((userId) => !this.#readmittedIds.has(userId));
  }

  #listAdded() {
    return this.#listPeople().filter(
      ({ status, user_id }) =>
        status === "new" || (status === "removed" && this.#readmittedIds.has(user_id)),
    );
  }

  /**
   * @param {File | string} source
   * @returns {Promise<ParseResult>}
   */
  #parse(source) {
    return this.#api.parseContacts(source, this.#groupId).then(
      ({ people, skipped_rows }) => ({ people, skipped_rows, error: "" }),
      (error) => ({ people: [], skipped_rows: [], error: formatError(error) }),
    );
  }

  async #parseInput() {
    const ticked = this.#choices.filter(({ checkbox }) => checkbox.checked);
    const texts = [ticked.map(({ user }) => user.contact).join("\n"), this.#input.value];
    [this.#selected, this.#pasted] = await Promise.all(texts.map((text) => this.#parse(text)));
    this.#render();
  }

  /** A person may have been removed or added since the file was read. */
  async #updateRosters() {
    for (const roster of this.#rosters.filter(({ people }) => people.length > 0)) {
      const text = roster.people.map(({ contact }) => contact).join("\n");
      const { people } = await this.#api.parseContacts(text, this.#groupId);
      roster.people = roster.people.map((it, index) => ({ ...it, status: people[index].status }));
    }
    this.#render();
  }

  async #addRoster() {
    const [file] = await chooseFiles({ accept: ".csv,.tsv,.txt" });
    await this.#queue.run(async () => {
      const result = await this.#parse(file);
      // A corrected file replaces its earlier version.
      const others = this.#rosters.filter(({ name }) => name !== file.name);
      const isReplacement = others.length < this.#rosters.length;
      this.#rosters = [...others, { ...result, name: file.name, isReplacement }];
    });
    dispatchInput(this.element);
    this.#render();
    this.#previewList.scrollIntoView({ block: "nearest" });
  }

  #render() {
    const ticked = this.#choices.filter(({ checkbox }) => checkbox.checked);
    const tickedIds = ticked.map(({ user }) => user.user_id);
    this.#storeSelection({
      rosters: this.#rosters,
      tickedIds,
      readmittedIds: [...this.#readmittedIds],
    });
    setChildren(this.#pasteError, this.#pasted.error && createText("", this.#pasted.error));
    setChildren(this.#rosterList, ...this.#rosters.map((roster) => this.#renderRoster(roster)));
    const order = Object.keys(STATUS_LABELS);
    // A ticked user is in the list above, and needs a row only for a decision.
    const rows = this.#listPeople()
      .map((person, index) => ({ ...person, key: `${index}` }))
      .filter(({ status }, index) => status === "removed" || index >= this.#selected.people.length);
    this.#preview.update(rows.sort((a, b) => order.indexOf(a.status) - order.indexOf(b.status)));

    const counts = {
      "to update": this.#listUserIds("updated").length,
      "already in": this.#listUserIds("unchanged").length,
      "listed twice": this.#listUserIds("duplicate").length,
      "left out as removed earlier": this.#listLeftOutIds().length,
    };
    const parts = Object.entries(counts).flatMap(([label, count]) =>
      count > 0 ? `${count.toLocaleString()} ${label}` : [],
    );
    const addedCount = this.#listAdded().length;
    this.#summary.textContent =
      addedCount + parts.length > 0
        ? `${[`${formatCount(addedCount, "person", "people")} to add`, ...parts].join(", ")}.`
        : "People find their contact under Account and devices.";
  }

  /** @param {Roster} roster */
  #renderRoster(roster) {
    const { name, people, skipped_rows, error } = roster;
    const lines = createLines(
      createText("", name),
      createText("", error || formatCount(people.length, "row")),
    );
    if (roster.isReplacement) lines.append(createBox("hint", "Replaces the file of the same name"));
    for (const { row, text } of skipped_rows) {
      lines.append(createBox("hint", `Row ${row} is a heading: `, createText("", text)));
    }
    const removeRoster = () => {
      this.#rosters = this.#rosters.filter((other) => other !== roster);
      this.#render();
    };
    return createBox(
      error ? "card is-failed" : "card",
      lines,
      createIconButton("close", `Remove ${name}`, removeRoster),
    );
  }

  /** @param {PersonRow} person */
  #renderPerson({ user_id, name, status, row, label }) {
    // A contact in the wrong row is visible only if both names are.
    const detail = createElement(
      "span",
      {},
      STATUS_LABELS[status],
      row !== null && ` · Row ${row}`,
      ...(label && label !== name ? [" · ", createText("", label)] : []),
    );
    const checkbox = createElement("input", {
      type: "checkbox",
      checked: this.#readmittedIds.has(user_id),
    });
    checkbox.onchange = () => {
      this.#readmittedIds[checkbox.checked ? "add" : "delete"](user_id);
      this.#render();
    };
    return createElement(
      "li",
      { className: `list-row is-${status}` },
      createAvatar(user_id, name),
      createLines(createText("", name), detail),
      status === "removed" &&
        createElement("label", { className: "input-row" }, "Readmit", checkbox),
    );
  }

  #createKnownUserList() {
    const rows = this.#choices.map(({ user, checkbox }) =>
      createElement(
        "label",
        { className: "list-row" },
        createAvatar(user.user_id, user.name),
        createLines(createText("", user.name), abbreviateId(user.user_id)),
        checkbox,
      ),
    );
    const names = this.#choices.map(({ user }) => user.name);
    const filter = new NameFilter(this.#api, () =>
      names.forEach((name, index) => (rows[index].hidden = !filter.isMatch(name))),
    );
    filter.setNames(names);
    return createBox(
      "stack",
      createField("People you know", filter.element),
      createBox("choices", ...rows),
    );
  }
}
