/** @file The open conversation: its header, notices, timeline and composer. */

import { hasErrorCode, isUnanswered } from "../api.js";
import { openBlockerDialog } from "../dialogs/blocker.js";
import { openConversationOptions } from "../dialogs/conversation-options.js";
import { openDialog } from "../dialogs/dialog.js";
import { openMembersDialog } from "../dialogs/members.js";
import { openMessageActions } from "../dialogs/message-actions.js";
import { openReceiptsDialog } from "../dialogs/receipts.js";
import {
  confirmConversationDeletion,
  confirmFileDeletion,
  openStorageDialog,
} from "../dialogs/storage.js";
import { createSuccessorButton } from "../dialogs/successor.js";
import { KeyedList, createBox, createElement, createText } from "../dom.js";
import { saveFile } from "../files.js";
import { abbreviateId, formatCount } from "../format.js";
import {
  MEMBERSHIP_TEXTS,
  describeAbsence,
  describeConnection,
  describeHeld,
  describeIdentity,
  describeLookup,
  describeMissed,
  describeMissingAdmin,
  describeStorage,
  findSendRefusal,
} from "../state/notices.js";
import { Thread } from "../state/thread.js";
import { SLOW_REQUEST_MS } from "../tasks.js";
import { Downloads } from "./attachment.js";
import { Composer } from "./composer.js";
import { createIcon } from "./icons.js";
import { Timeline } from "./timeline.js";
import { showToast } from "./toast.js";
import {
  createAvatar,
  createButton,
  createIconButton,
  createLines,
  createNotice,
} from "./widgets.js";

/** @import {MessageReference, Operation} from "../model.js" */
/** @import {Conversation} from "../state/conversations.js" */
/** @import {Notice} from "../state/notices.js" */
/** @import {Store} from "../state/store.js" */
/** @import {Destination} from "../state/thread.js" */

/** @typedef {{key: keyof typeof MEMBERSHIP_TEXTS}} MembershipRow */

export class ConversationView {
  #store;
  #thread;
  #timeline;
  #composer;
  #downloads;
  #heading;
  #notices;
  #membershipNote;

  /**
   * @param {Store} store
   * @param {Conversation} conversation
   * @param {Destination | null} destination The default is the first unread message.
   */
  constructor(store, conversation, destination) {
    this.#store = store;
    this.groupId = conversation.id;
    this.#thread = new Thread(store, conversation, destination, (next) => this.#updateThread(next));
    this.#downloads = new Downloads(store.api, () => this.#timeline.update());
    this.#composer = new Composer(store, this.#thread, () => {
      // Scrolling there would lose the reader's position.
      if (!this.#timeline.isAtEnd) showToast("Your message is at the end.");
    });
    this.#timeline = new Timeline(store, this.#thread, this.#downloads, {
      reply: (message) => this.#composer.startReply(message),
      showActions: (message) => openMessageActions(store, message),
      showReceipts: (message) => openReceiptsDialog(store, message),
      download: (message) => this.#downloads.start(message),
      deleteDownload: (message) =>
        confirmFileDeletion(store, message, () => this.#downloads.forget(message)),
      dismissUrgentMark: (message) => store.dismissUrgentMark(message),
      discard: (operation) =>
        this.#withdrawOperation(operation, store.api.discardOperation(operation.operation_id)),
      edit: (operation) =>
        this.#withdrawOperation(operation, this.#composer.restoreOperation(operation)),
      saveFile: async ({ operation_id, attachment }) =>
        saveFile(await store.api.readOperationFile(operation_id), attachment?.name ?? ""),
    });

    const heading = createBox("heading");
    this.#heading = new KeyedList(heading, renderHeading);
    const notices = createElement("div", { className: "notices", role: "status" });
    this.#notices = new KeyedList(notices, (/** @type {Notice} */ notice) => {
      const element = createNotice(notice);
      if (notice.key === "storage")
        element.append(createButton("Free space", () => openStorageDialog(store)));
      if (notice.key === "admin")
        element.append(createSuccessorButton(store, this.#thread.conversation.id));
      if (notice.key === "lookup")
        element.append(
          createButton("Review", () => openBlockerDialog(store, this.#thread.conversation.id)),
        );
      return element;
    });
    const membershipNote = createBox("");
    this.#membershipNote = new KeyedList(membershipNote, (/** @type {MembershipRow} */ row) =>
      this.#renderMembership(row),
    );
    const backLink = createElement(
      "a",
      { href: "#", className: "icon-button back-link", ariaLabel: "All conversations" },
      createIcon("back"),
    );
    const showMembers = () => openMembersDialog(store, this.#thread.conversation.id);
    const membersButton = createIconButton("members", "Members", showMembers);
    const optionsButton = createIconButton("more", "Conversation options", () =>
      openConversationOptions(store, this.#thread.conversation),
    );
    this.element = createElement(
      "section",
      { className: "conversation" },
      createElement(
        "header",
        { className: "bar" },
        backLink,
        heading,
        membersButton,
        optionsButton,
      ),
      notices,
      this.#timeline.element,
      this.#composer.element,
      membershipNote,
    );
    store.changeListeners.add(this.#updateFrame);
    store.compositions.changeListeners.add(this.#updateFrame);
    this.#updateFrame();
  }

  focus() {
    this.#composer.focus();
  }

  /** @param {MessageReference} message */
  showMessage(message) {
    this.#thread.jumpTo({ message, isHighlighted: true });
  }

  /** @param {File[]} files */
  attachFiles(files) {
    if (this.#thread.conversation.canSend) this.#composer.attachFiles(files);
  }

  close() {
    this.#store.changeListeners.delete(this.#updateFrame);
    this.#store.compositions.changeListeners.delete(this.#updateFrame);
    this.#composer.close();
    this.#thread.close();
    this.#timeline.close();
    this.#downloads.close();
  }

  /** @param {Destination | null} destination */
  #updateThread(destination) {
    this.#updateFrame();
    this.#composer.update();
    this.#timeline.update(destination);
  }

  #updateFrame = () => {
    const { id, title, peer, isDirect, members, groups } = this.#thread.conversation;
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
    const gaps = [
      ...describeIdentity(this.#store.identity),
      ...describeStorage(this.#store.health),
      ...describeHeld(missing),
      ...describeMissed(groups),
      ...describeAbsence(groups),
      ...describeLookup(groups[0]),
      ...describeMissingAdmin(this.#thread.conversation),
    ];
    this.#notices.update(isRoutine ? gaps : [connection, ...gaps]);
    const refusal = findSendRefusal(this.#thread.conversation);
    this.#membershipNote.update(refusal ? [{ key: refusal }] : []);
  };

  /** @param {MembershipRow} row */
  #renderMembership({ key }) {
    const deleteConversation = () =>
      confirmConversationDeletion(this.#store, this.#thread.conversation);
    return createBox(
      "former-member",
      createIcon("lock"),
      createLines(...MEMBERSHIP_TEXTS[key]),
      key === "removed" && createButton("Delete", deleteConversation),
      key === "device_pending" && createSuccessorButton(this.#store, this.#thread.conversation.id),
    );
  }

  /**
   * Cancels or edits a queued send, which the device may seal at any moment.
   * @param {Operation} operation
   * @param {Promise<void>} request
   */
  async #withdrawOperation({ operation_id, state }, request) {
    const timer = setTimeout(() => {
      this.#thread.withdrawnIds.add(operation_id);
      this.#timeline.update();
    }, SLOW_REQUEST_MS);
    try {
      await request;
    } catch (error) {
      if (hasErrorCode(error, "not_permitted")) {
        const text = "It was sent before your request arrived. Send a correction.";
        openDialog("The message has left", createElement("p", {}, text));
      } else if (state === "queued" && isUnanswered(error)) {
        const text =
          "Hoska has not confirmed your request. It sends a queued message as soon as it runs " +
          "and has a connection. To prevent that, run this command before you start it again:";
        const command = `hoska cancel --data-dir DIRECTORY ${operation_id}`;
        const children = [createElement("p", {}, text), createElement("code", {}, command)];
        openDialog("The message can still go out", ...children);
      } else {
        throw error;
      }
    } finally {
      clearTimeout(timer);
      if (this.#thread.withdrawnIds.delete(operation_id)) this.#timeline.update();
    }
    await this.#store.reload();
  }
}

/** @param {{key: string, title: string, subtitle: string, isDirect: boolean}} heading */
function renderHeading({ key, title, subtitle, isDirect }) {
  const lines = createLines(createElement("h2", {}, createText("", title)), subtitle);
  return createBox("list-row", createAvatar(key, title, !isDirect), lines);
}
