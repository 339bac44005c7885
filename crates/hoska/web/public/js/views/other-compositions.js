/** @file The cards above the composer: pending and refused sends, and other unsent messages. */

import { openConfirmation } from "../dialogs/dialog.js";
import { KeyedList, createBox, createParagraph, createText } from "../dom.js";
import { formatPosition } from "../format.js";
import { SLOW_REQUEST_MS } from "../tasks.js";
import { createIcon } from "./icons.js";
import { createButton, createCopyButton, createIconButton, createLines } from "./widgets.js";

/** @import {Composition} from "../state/composition.js" */

/** @typedef {{key: string, title: string, text: string, detail: string, isPending: boolean, isRefused: boolean}} Card */

export class OtherCompositions {
  element = createBox("composer-others");
  #cards = new KeyedList(this.element, (/** @type {Card} */ card) => this.#renderCard(card));
  #openComposition;
  /** @type {Composition[]} */
  #compositions = [];
  /**
   * Whether each pending send has lasted long enough to be shown.
   * @type {WeakMap<object, boolean>}
   */
  #slowSends = new WeakMap();

  /** @param {(composition: Composition) => void} openComposition */
  constructor(openComposition) {
    this.#openComposition = openComposition;
  }

  /** @param {Composition[]} compositions */
  update(compositions) {
    this.#compositions = compositions;
    const shown = compositions.filter(
      ({ pendingSend }) => !pendingSend || this.#isSlow(pendingSend),
    );
    this.#cards.update(shown.map(buildCard));
  }

  /** @param {object} send */
  #isSlow(send) {
    if (!this.#slowSends.has(send)) {
      this.#slowSends.set(send, false);
      setTimeout(() => {
        this.#slowSends.set(send, true);
        this.update(this.#compositions);
      }, SLOW_REQUEST_MS);
    }
    return this.#slowSends.get(send);
  }

  /** @param {Card} card */
  #renderCard({ key, title, text, detail, isPending, isRefused }) {
    const composition = this.#compositions.find(({ id }) => id === key);
    const confirmDiscard = () =>
      openConfirmation(
        {
          title: "Discard the unsent message?",
          text: "Its text and files are deleted.",
          submitLabel: "Discard",
          submit: () => composition?.discard(),
        },
        createParagraph(text),
      );
    const lines = createLines(title, detail && createText("", detail));
    if (text) lines.append(createText("composition-text", text));
    const className = "link-button";
    if (isRefused) lines.role = "alert";
    return createBox(
      isRefused ? "card is-failed" : "card",
      createIcon(isRefused ? "alert" : isPending ? "clock" : "edit"),
      lines,
      isPending && text && Object.assign(createCopyButton("Copy", text), { className }),
      !isPending &&
        createButton("Open", () => composition && this.#openComposition(composition), {
          className,
        }),
      !isPending && createIconButton("close", "Discard", confirmDiscard),
    );
  }
}

/**
 * @param {Composition} composition
 * @returns {Card}
 */
function buildCard({ id, fields, files, uploads, pendingSend, refusal }) {
  const parts = [
    fields.urgent && "Urgent",
    fields.parent && "Reply",
    fields.location && formatPosition(fields.location),
    ...files.map(({ name }) => name),
    ...uploads.map(({ file }) => file.name),
  ];
  return {
    key: id,
    title: pendingSend ? "Waiting for the device" : refusal ? "Not sent" : "Unsent message",
    text: fields.text,
    detail: refusal || parts.filter(Boolean).join(" · "),
    isPending: !!pendingSend,
    isRefused: !!refusal,
  };
}
