# A second roster import adds a person who was removed while the first was queued

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Offline, an admin imported a roster, removed Mallory, and imported it again. Mallory was `new`, and was added.

**Cause.** The removal deleted the queued grant, and the classification read only events.

**Fix.** `removed_invitees` records such removals, and they count like removal events.

**Test.** In `mishaps/overlapping_calls.rs`: `user_who_was_removed_while_queued_counts_as_removed`.
`tests/reproductions/clients/roster_readds_a_person_removed_while_queued`.

**Cost.** One row per removal. Other admins do not learn of it, because no event exists.
