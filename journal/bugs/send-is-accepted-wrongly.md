# A send was accepted behind a leave, or twice for one key

No rows, rank 2. Status: fixed. Found by an independent tester (a model) of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A send behind a queued leave was `queued`, and failed later in a group that the user no longer looked at. | Only additions checked for the leave. | It is refused. |
| A repeated `send NAME --idempotency-key` sent twice. | The name selected the second group of the direct conversation, and keys are per group. | A request goes to the group of that conversation that has its first key. |

**Cost.** A keyed request in a direct conversation makes one lookup per direct group of the device.

**Tests.** `restores::send_behind_a_queued_leave_is_refused` and `outbox::idempotency_key_covers_both_groups_of_a_direct_conversation`.
