/** @file The open conversation: its header, notices, timeline and composer. */

import { openMembersDialog } from "../dialogs/members.js";
import { openReceiptsDialog } from "../dialogs/receipts.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { abbreviateId, formatCount } from "../format.js";
import { describeConnection, describeHeld, describeMissed } from "../state/notices.js";
import { Thread } from "../state/thread.js";
import { Downloads } from "./attachment.js";
import { Composer } from "./composer.js";
import { createIcon } from "./icons.js";
import { Timeline } from "./timeline.js";
import { createAvatar, createIconButton, createLines, createNotice } from "./widgets.js";

/** @import {Conversation} from "../state/conversations.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Draft} from "./composer.js" */

export class ConversationView {
  #store;
  #thread;
  #timeline;
  #composer;
  #downloads;
  #heading;
  #notices;
  #formerMemberNote = createBox(
    "former-member",
    createIcon("lock"),
    "You are no longer a member. You keep these messages, and cannot read or send new ones.",
  );

  /**
   * @param {Store} store
   * @param {Conversation} conversation
   * @param {Map<string, Draft>} drafts
   */
  constructor(store, conversation, drafts) {
    this.#store = store;
    this.groupId = conversation.id;
    this.#thread = new Thread(store, conversation, () => this.#updateThread());
    this.#downloads = new Downloads(store.api, () => this.#timeline.render());
    this.#composer = new Composer(store, this.#thread, drafts, () => this.#timeline.showNewest());
    this.#timeline = new Timeline(store, this.#thread, this.#downloads, {
      reply: (message) => this.#composer.startReply(message),
      showReceipts: (message) => openReceiptsDialog(store, message),
      discard: (operation) => store.api.discardOperation(operation.operation_id),
    });

    const heading = createBox("heading");
    this.#heading = new KeyedList(heading, renderHeading);
    const notices = createElement("div", { className: "notices", role: "status" });
    this.#notices = new KeyedList(notices, createNotice);
    const backLink = createElement(
      "a",
      { href: "#", className: "icon-button back-link", ariaLabel: "All conversations" },
      createIcon("back"),
    );
    const showMembers = () => openMembersDialog(store, this.#thread.conversation.id);
    const membersButton = createIconButton("members", "Members", showMembers);
    this.element = createElement(
      "section",
      { className: "conversation" },
      createElement("header", { className: "bar" }, backLink, heading, membersButton),
      notices,
      this.#timeline.element,
      this.#composer.element,
      this.#formerMemberNote,
    );
    this.element.ondragover = () => false;
    this.element.ondrop = (event) => {
      const file = event.dataTransfer?.files[0];
      if (file) event.preventDefault();
      this.#composer.attach(file);
    };
    store.changeListeners.add(this.#updateFrame);
    this.#updateFrame();
  }

  focus() {
    this.#composer.focus();
  }

  close() {
    this.#store.changeListeners.delete(this.#updateFrame);
    this.#thread.close();
    this.#timeline.close();
    this.#downloads.close();
  }

  #updateThread() {
    this.#updateFrame();
    this.#timeline.update();
  }

  #updateFrame = () => {
    const { id, title, peer, isDirect, isMember, members, groups } = this.#thread.conversation;
    const subtitle = peer
      ? `Direct · ${abbreviateId(peer.user_id)}`
      : formatCount(members.length, "member");
    this.#heading.update([{ key: peer?.user_id ?? id, title, subtitle, isDirect }]);

    const connection = describeConnection(this.#store);
    const missing = (this.#store.health?.missing ?? []).filter(({ group_id }) =>
      groups.some((group) => group.group_id === group_id),
    );
    // A check for new messages is too brief for a banner that moves the timeline.
    const isRoutine =
      ["good", "busy"].includes(connection.tone) && connection.progress === undefined;
    const gaps = [...describeHeld(missing), ...describeMissed(groups)];
    this.#notices.update(isRoutine ? gaps : [connection, ...gaps]);
    this.#composer.element.hidden = !isMember;
    this.#formerMemberNote.hidden = isMember;
  };
}

/** @param {{key: string, title: string, subtitle: string, isDirect: boolean}} heading */
function renderHeading({ key, title, subtitle, isDirect }) {
  const lines = createLines(createElement("h2", {}, createText("", title)), subtitle);
  return createBox("list-row", createAvatar(key, title, !isDirect), lines);
}
