# A location is attached to a conversation that is not shown

No row, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** A dialog with typed coordinates survived a visit to an urgent message, and attached the position to the earlier conversation without naming it.

**Cause.** The fix of N89 labeled only the membership dialogs.

**Fix.** The dialogs for a location, an original photo and a conversation's files name their conversation too. Closing them would discard typed input. No cost.

**Tests.** "a location dialog that outlasts its conversation names it", and `tests/reproductions/web/location_dialog_attaches_to_a_hidden_conversation`.
