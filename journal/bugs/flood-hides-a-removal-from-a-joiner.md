# A flood hides an unopened removal from a joiner

Rank 1. Status: fixed. No release has had it.

**Found by** reading, after [author proofs](../author-proofs.md) had replaced announcements.

**Cause.** A proof opens only with the create event's key, which a joiner gets last. It then read the proofs of the events that it still held, and missed three kinds:

1. Events that had expired, because 1,000,000 others had filled the quota or because they were orphans for 7 days. Digests count them, so no sync supplies them again.
2. Events after the first 16,384 waiters of their key. This needs no full quota, only that many forged headers with the key's ID.
3. Events whose key arrived after the create event. This needs no flood at all. It showed when the test of the open case below still leaked with no signed event.

In each test the removed user read the joiner's message. The tests of the first two pass on 74fb5d5, also with the announcement delivered after the flood: a notice is never held, and
it counted for an expired key too.

**A wrong first test.** With the flood before the whole history, nothing leaked. The joiner's own keys had expired too, and their refetch prefetches the 512 nearest expired control
events, which probably included the removal. The test now delivers the history, the flood, the removal and the create event in that order.

**Fix.** When the create event is applied, the device reads every held waiter of the unopened keys, and requests every expired control event once. A later key has its waiters read when it arrives. `discarded_events` has those that have not arrived again.
While a group has such a row, the sealing check treats its sync as unconfirmed. Later events are judged on arrival, even if they expire, so a flood cannot extend the set.

| Option | Result |
|---|---|
| Exempt control events from the quota | Anybody can forge one, so the store would be unbounded. |
| Request them, and rely on the existing wait for refetches | That wait ends after 12 requests, and the message would then count as confirmed. |
| Block until all have arrived | A relay that supplies a forged event once would stop the joiner for good. |
| Remove them from the digests, and require a new round | It needs no timeout, and is the better design. It was not built: relay and LAN rounds that are in flight would have to be discarded too. |
| **Request them, and withhold the evidence** | Chosen. After the existing wait, the group's policy decides between `sealed_unsynced` and waiting. A row ends with the orphan lifetime. |

**Cost.** A joiner downloads the expired control events twice, and the transaction of the create event lists them all. That was not measured with 1,000,000 events.

**The signed flood.** `unopened_events` kept the newest 4,096 exclusions without a guarantor. A removal has none while its key or its signer's admission is missing, and a former member has the proof key. Its
4,096 signed leaves under a withheld key delete the removal's row, and only the arrival of its key reads that proof again, if the removal is still held. The test has an expired removal; the case of a
missing signer follows from the code. More rows would make each evaluation slower. A fix must track deleted rows like discarded events, without letting a continuous flood block sends.

| Option | Result |
|---|---|
| Block once the bound is hit | Any former member could stop every member for good, because its events are unopened for all, and it can repeat them after each dismissal. |
| A bound per signer | A stranger's device costs one key generation, and the real remover looks like a stranger until its admission arrives. |
| Delete a row after a sync has left it unattributed | A relay delivers events that it cannot store yet, so a removal can precede its key by longer than a sync. |
| **Keep every row, and cache its verdict** | Chosen. |

The bound protected little. Whoever has the proof key can also author valid backdated events, which are kept for good and are evaluated with every change. So a row now stays until its event is
evaluated, and the only bound is the disk, at which the device refuses input. A row without a guarantor is judged again when a control event is applied, when its key arrives, or when another
row gains a guarantor. A former member's flood of proofs therefore costs one verdict per event, and one pass over all rows per applied control event. That pass holds the proofs in memory. It was not timed.

The announcements of earlier releases had the same kind of bound: 4,096 of them displaced the one that named a removal. They stay too now, and each sealing check reads the group's rows.

**Tests.** `membership_faults/floods.rs`, and `announced_key_of_an_earlier_release_blocks_after_a_flood_of_announcements`.
