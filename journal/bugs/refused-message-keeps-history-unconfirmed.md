# After one message is refused for space, no group's history is confirmed again

Rank 2. Status: fixed.

**Found by** an independent tester (a model) of the request history, by reading. A test of the sync client confirmed it; it was not run on real processes.

**How it showed.** After space was freed and the messages had arrived, the history stayed unconfirmed. Final cutoffs and the erasure of a recovery
secret wait for that confirmation, so they waited for a reconnection or the backstop.

**Cause.** The refusal forgot the confirmed rounds of both urgent and ordinary messages, and restarted only those of ordinary ones.

**Fix.** It forgets only the class that it restarts. Restarting the urgent rounds too would compare every group at each refused message.

**Test.** The last assertion of `full_store_stays_synced_and_retries_its_messages_with_backoff`. **Cost.** None.
