/** @file Shows above every screen the requests that wait for this user, and the user's own. */

import { openPendingRequests } from "../dialogs/enrollment-links.js";
import { describeOwnRequest } from "../dialogs/join.js";
import { KeyedList, createBox, createElement } from "../dom.js";
import { formatCount } from "../format.js";
import { createIcon } from "./icons.js";
import { createButton, createLines } from "./widgets.js";

/** @import {Store} from "../state/store.js" */

/** @typedef {{key: string, title: string, detail: string, action: "Review" | "Dismiss"}} Row */

const DISMISSAL_KEY = "dismissed enrollment";

export class EnrollmentBar {
  #store;
  element = createElement("div", { className: "notices", role: "status", ariaLabel: "Enrollment" });
  #rows = new KeyedList(this.element, (/** @type {Row} */ row) => this.#renderRow(row));

  /** @param {Store} store */
  constructor(store) {
    this.#store = store;
  }

  update() {
    const { pending_count = 0, own_request } = this.#store.enrollment ?? {};
    /** @type {Row[]} */
    const rows = [];
    if (pending_count > 0) {
      const title = `${formatCount(pending_count, "request")} to join`;
      rows.push({ key: "pending", title, detail: "", action: "Review" });
    }
    const key = `${own_request?.state} ${own_request?.link.expires_at_ms}`;
    if (
      own_request &&
      own_request.state !== "approved" &&
      localStorage.getItem(DISMISSAL_KEY) !== key
    ) {
      const { title, text, isOpen } = describeOwnRequest(own_request);
      const detail = isOpen ? `Your code is ${own_request.verification_code}.` : text;
      rows.push({ key, title, detail, action: "Dismiss" });
    }
    this.#rows.update(rows);
  }

  /** @param {Row} row */
  #renderRow({ key, title, detail, action }) {
    const dismiss = () => {
      localStorage.setItem(DISMISSAL_KEY, key);
      this.update();
    };
    const onclick = action === "Review" ? () => openPendingRequests(this.#store) : dismiss;
    return createBox(
      "notice",
      createIcon("members"),
      createLines(title, detail),
      createButton(action, onclick),
    );
  }
}
