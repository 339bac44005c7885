/** @file Collects the people to invite: known users, pasted contacts, QR codes and rosters. */

import { createBox, createElement, createText } from "../dom.js";
import { chooseFiles } from "../files.js";
import { abbreviateId, formatCount, formatError } from "../format.js";
import { createAvatar, createButton, createField, createLines } from "../views/widgets.js";
import { createScanButton } from "./scanner.js";

/** @import {Member} from "../model.js" */
/** @import {Store} from "../state/store.js" */

const CONTACT_PREFIX = "hoska-contact-";

/**
 * Splits pasted text before each contact. White space within one stays, because mail programs
 * wrap long lines and the device ignores it.
 * @param {string} text
 */
export function splitContacts(text) {
  const parts = text.split(new RegExp(`(?=${CONTACT_PREFIX})`));
  return parts.map((part) => part.replace(/[,;"]/g, "").trim()).filter(Boolean);
}

export class ContactPicker {
  #input = createElement("textarea", {
    rows: 2,
    placeholder: `${CONTACT_PREFIX}…`,
    spellcheck: false,
  });
  #status = createElement("div", { className: "hint", role: "status" });
  /** @type {{user: Member, checkbox: HTMLInputElement}[]} */
  #choices;

  /**
   * @param {Store} store
   * @param {Member[]} knownUsers
   */
  constructor(store, knownUsers) {
    this.#choices = knownUsers.map((user) => ({
      user,
      checkbox: createElement("input", { type: "checkbox" }),
    }));
    const importRoster = async () => {
      const [file] = await chooseFiles({ accept: ".csv,.tsv,.txt" });
      try {
        if (file) this.#append(await store.api.parseRoster(file));
      } catch (error) {
        this.#status.className = "error";
        this.#status.textContent = formatError(error);
      }
    };
    const sources = createBox(
      "actions is-leading",
      createScanButton(store.api, CONTACT_PREFIX, (text) => this.#append([text])),
      createButton("CSV roster", importRoster, { icon: "upload" }),
    );
    this.#input.className = "code-input";
    this.element = createBox(
      "stack",
      knownUsers.length > 0 && this.#createKnownUserList(),
      createField("Paste contacts", this.#input),
      sources,
      this.#status,
    );
    this.element.oninput = () => this.#updateCount();
    this.#updateCount();
  }

  listSelectedUsers() {
    return this.#choices.filter(({ checkbox }) => checkbox.checked).map(({ user }) => user);
  }

  listContacts() {
    const selected = this.listSelectedUsers().map(({ contact }) => contact);
    return [...new Set([...selected, ...splitContacts(this.#input.value)])];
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
    const search = createElement("input", { type: "search", placeholder: "Search" });
    search.oninput = () => {
      const query = search.value.trim().toLowerCase();
      this.#choices.forEach(({ user }, index) => {
        rows[index].hidden = !user.name.toLowerCase().includes(query);
      });
    };
    // Enter would submit the form with nobody selected.
    search.onkeydown = (event) => event.key !== "Enter";
    return createBox(
      "stack",
      createField("People you know", search),
      createBox("choices", ...rows),
    );
  }

  /** @param {string[]} contacts */
  #append(contacts) {
    this.#input.value = [this.#input.value.trim(), ...contacts].filter(Boolean).join("\n");
    this.#updateCount();
  }

  #updateCount() {
    const count = this.listContacts().length;
    this.#status.className = "hint";
    this.#status.textContent =
      count > 0
        ? `${formatCount(count, "person", "people")} chosen.`
        : "People find their contact under Account and devices.";
  }
}
