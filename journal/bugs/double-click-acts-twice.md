# A double click acts on a second target

Row N90 and two new rows, rank 1. Status: fixed.

Found by an independent tester (a model) of the web client, and by an independent tester (a model) of the clients,
during the round. A double click cancelled two messages, dismissed two alarms, readmitted the next dropped user, and
confirmed "Delete anyway".

**Cause.** The first click moved another row, or opened another dialog, under the pointer.

**Fix.** `suspendClicks` makes the buttons of rows, cards and confirmations ignore the pointer while a row's action runs
(for at most 5 s, after a tester noted that a dead request disabled them for good), and for 500 ms after it or after a
dialog opens or closes. `createButton` and `openDialog` call it, so no screen has code of its own.

**Rejected and left.** `event.detail` does not count taps reliably. Dropping clicks in a listener would be invisible to
test drivers, which wait for `pointer-events`. A row that moves for another reason, such as an arriving message, can
still come under a single click.

**Cost.** Deliberate clicks on such buttons need 500 ms between them.

**Tests.** "the second click of a double click reaches no other button"; the four `tests/reproductions/web/double_*` scripts.
