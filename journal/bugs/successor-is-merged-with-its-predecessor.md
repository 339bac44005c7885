# A direct conversation's successor was merged with its predecessor

Rank 1. Status: fixed. Found by an independent tester (a model) of the clients.

**How it showed.** A send to a successor, with a key that the predecessor had used, reported `saved` and sent nothing. `group leave` with the predecessor's name left both, and the successor's name selected the lower ID.

**Cause.** All direct groups of a pair counted as started concurrently.

**Fix.** A group's own name selects only the groups with its predecessor. The other user's name selects all, and new messages go to the successor. A key spans a succession only if the content is equal.

**Failed attempts.** Separate keys for a successor duplicated a repeated batch (`clients/keyed_batch_goes_to_another_direct_group`). Comparing only texts duplicated files and positions, and excluding only
the predecessor let a concurrent group win by its ID. A tester (a model) of the fix found both.

**Later.** The key of a composition spans a succession too: see `../separate-compositions.md`.

**Tests.** `successor_of_a_direct_conversation_has_its_own_name_and_idempotency_keys`; `tests/reproductions/clients/keyed_file_is_repeated_in_a_successor` and `replaced_direct_group_is_selected`.
