# After an offline removal, new messages sort thousands back

Row N53, rank 1. Status: fixed.

**Found by** an independent tester (a model) of membership. `hoska read` printed only old messages, because 4,100 of them sorted after the newest.

**Cause.** The frontier omits the keys of an author that is not live, so the next epoch fell back to that of the offline admin. Display order is by epoch.

**Fix.** A final cutoff follows its target's deepest key. A sender that has an unmarked message under a key above its frontier first makes a key that follows it (`rotate_before_message`).

**Other options and wrong guesses.** With the cutoff rule alone, the second test failed: messages sort back until the final cutoff, which a partition delays. The sender rule alone misses senders that lack the messages.

**Cost.** One more key per such removal, and one per sender that sends before it has the cutoff. The target can force keys only while its messages are unmarked.

**Tests.** `message_after_an_offline_removal_sorts_last_…` and `message_sorts_last_while_…` in `mishaps/incomplete_cutoffs.rs`; the script `membership/offline_removal_sorts_new_messages_into_history`.
