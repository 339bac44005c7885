# A roster that is imported during a catch-up undoes a saved removal

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Bao added and removed Mallory while Amina was away. Amina imported a roster on a slow link. Mallory was "added", and read
new messages.

**Cause.** The rows were classified on the stale view. The addition then waited for the catch-up, and was sealed after the removal.

**Fix.** Before a catch-up, `review_contacts` and `prepare_addition` record what the device knows of each user. The addition fails, and
names the people, if the catch-up has shown a removal or leave. For a roster, that includes a removal from another group.

**Options not taken.** Waiting before the classification leaves the race whenever that wait times out. A new request field would not protect
existing API clients.

**Test.** In `mishaps/overlapping_calls.rs`: `addition_fails_once_if_a_catch_up_shows_a_removal_after_the_user_was_chosen` and
`reviewed_addition_fails_if_a_catch_up_shows_a_removal_from_another_group`. `tests/reproductions/clients/roster_during_catch_up_readds_a_removed_member`.

**Cost.** The caller repeats the addition. The records are in memory, at most 16,384, so a restart between the two calls discards them.
