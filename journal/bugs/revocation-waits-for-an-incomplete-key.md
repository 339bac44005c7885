# A revocation stays pending, because its device cannot publish a key event

Rank 2. Status: open. **Found by** the simulator, seed 5400000577.

**Effect.** A connected device lists its revocation as pending, with every relay healthy. The state is permanent: 120 further seconds do not end it.
The device only fails to confirm the revocation. Its own events have their receipts.

**Cause.** `track_delivered_logs` makes a revocation wait for each group's frontier. Here that has a key event of an admin who had been offline since before the revoking device was linked.
`Bindings::repeat_publishes` queues a repair to collect receipts for it, but no publish follows, and that event alone stays in `unbound_events`.
The rest is from reading the code: the device has no wrap in that event, so `complete_key` cannot rebuild the omitted wraps, and `load_repair` discards an incomplete key event.

**Not a regression.**

| Scenario | Failures at 0b30a5ae | At fc2546ce |
|---|---|---|
| Whole, 40 seeds | 10 | 11 |
| Shrunk at fc2546ce, 160 seeds | 12 | 18 |

**Why it is open.** An upload of the incomplete copy would hide the missing wraps from the members that have them. Omitting the event from the list would report
an exclusion as binding without evidence. A fix needs receipts for an event that relays already store, or an own event that depends on the frontier.

**Test.** `open-violations/revocation-waits-for-an-incomplete-key.jsonl`.
