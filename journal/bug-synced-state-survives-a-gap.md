# "Synced" survives a gap, and drafts are sealed for a removed member

Rows N20, N21, N22, N23 and K54, rank 1. Status: fixed.

**Found by** independent testers (models) of the sync client, the device and recorded histories.

**How it showed.** A removed member read messages that were written after its removal was saved: after a dead zone of 6 to 15 s (N20), an
unnoticed suspension (N21), beside a stale LAN peer (N22), and when a healthy relay's answer was queued on 2G for over 3 s (N23, K54).

**Cause.** "Synced" was a flag. A live stream, a LAN peer or a timer kept or set it without evidence that nothing was missing.

**Fix.** Each round has a start time, by a clock that includes suspensions. Sealing needs rounds that began within 9 s and after the last gap.
Without two disjoint complete paths, every reachable path must have answered. LAN peers count only while no relay responds or accepts a connection.

**Failed attempts.** The first version let a LAN peer stand in during a slow name lookup, waited too long for hung relays, and let the lists of one
slow relay delay the answers of others. Those are fixed; late rounds now also start a trial of a further relay.

**Cost.** One round trip before the first send after 9 s without one, and no idle traffic. A LAN delivers up to 9 s later after the uplink is lost.
A silent edge delays a send by 16 s with 400 groups on 2G: see [bug-failover-with-many-groups.md](bug-failover-with-many-groups.md).

**Tests.** `sealing::*` of `sync_client` and of the simulator. Scripts: `history/resumed_connection_seals_before_reading_a_removal`,
`device/suspension_during_a_step_leaks_to_removed_member`, `sync/lan_peer_stands_in_during_a_slow_name_lookup`, `sync/one_cut_relay_hides_a_removal_on_2g`.
