# A suspension of under 4 s goes unnoticed

Row K13, rank 3. Status: fixed.

**Found by** an independent tester (a model) who swept outages and suspensions. After a suspension of 1 or 3 s, a removed member read the next message.

**Cause.** Only an interval of over 4 s between two readings of the clock counted as a suspension. The writer sleeps and commits for seconds, so
its own readings cannot show a shorter one.

**Fix.** A second thread reads both clocks every 100 ms, from the first check of `is_synced` until 9 s after the last. An interval of over 0.5 s sets
the resume time, and no earlier round allows sealing. Without the thread, every such interval does, which costs a round and never leaks.

A second tester found that the relays stayed "unreachable" across such a suspension, so that a LAN peer allowed sealing before any was dialed. The resume time
now restarts an outage, during which the thread runs too (`peers_stop_standing_in_after_a_short_suspension`, `tests/reproductions/sync/lan_peer_stands_in_after_a_short_suspension`).

**Rejected.** A lower limit for the writer's readings would keep a device with a slow disk from ever sealing. `SIGCONT` does not cover frozen or sleeping
machines, and belongs to the embedding program. A round for every draft costs a round trip per send, and still misses a suspension after that round.

**Cost.** One thread with ten wake-ups per second for 9 s after a send and during an outage, and none on a connected idle device. The first send within 9 s of connecting needs a round of its own.

**Limit.** An outage of the network alone that ends before a heartbeat is overdue gives the same input as none. The bound of ten seconds covers it.

**Tests.** `round_before_an_unmonitored_second_allows_no_sealing`, `recent_round_is_repeated_after_a_short_suspension`, and in CI
`tests/reproductions/sync/short_suspension_seals_for_removed_member`.
