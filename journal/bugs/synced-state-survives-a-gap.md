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
It also made sends wait behind [subscriptions](failover-with-many-groups.md) and [a full downlink](full-downlink-blocks-sends.md), which is fixed.

**Tests.** `sealing::*` of `sync_client` and of the simulator. Scripts: `history/resumed_connection_seals_before_reading_a_removal`,
`device/suspension_during_a_step_leaks_to_removed_member`, `sync/lan_peer_stands_in_during_a_slow_name_lookup`, `sync/one_cut_relay_hides_a_removal_on_2g`.

Each part was disabled in turn, and these tests of `sealing::*` failed:

| Disabled | Failing tests |
|---|---|
| The age of rounds, and gaps | `connection_that_resumes_…`, `removal_that_no_live_stream_has_named_…`, and two others |
| The second path | `relay_that_hides_the_removal_…`, `relay_that_strips_the_wrap_…` |
| The fallback's wait for every path | `relay_that_answers_only_heartbeats_…` |
| The wait before LAN peers stand in | `peers_stand_in_only_after_…`, `peers_do_not_stand_in_…` |
| The fetch of wraps | `relay_that_strips_the_wrap_…`, `edge_that_strips_wraps_…` |
| The pause of one path only | `overloaded_holder_pauses_no_other_path` |

`relay_that_restarts_without_the_removal_causes_no_leak` still passed without the age, the second path or the wraps.
