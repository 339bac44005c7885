# A double click on "Newest message" deletes a queued message

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The first click scrolled to the end and hid the button. The second landed on the last draft's Cancel, and the draft was gone without a notice.

**Cause.** The fix of N90 suspended clicks only after a button in a row or card, because we had listed the controls that move others. That list was incomplete.

**Fix.** Every button and every change of conversation suspends the buttons of rows, cards and dialogs for a double click's interval.

**Cost.** Those buttons ignore the pointer for 0.5 s after any other button.

**Tests.** "the second click after a jump or a link reaches no draft", and `tests/reproductions/web/double_click_on_newest_message_cancels_a_draft`.
