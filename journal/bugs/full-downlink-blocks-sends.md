# A full downlink blocks all sends and delays urgent messages

Row: new, rank 1. Status: partly fixed. The blocked sends were a regression of [the limit on the synced state](synced-state-survives-a-gap.md).

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** At 50 kbit/s, a busy group or one opened file kept urgent drafts of other groups queued for 16 s to over a minute. The file also delayed incoming ones.

**Cause.** Over 100 KB were queued for the device, so each round through the edge was older than 9 s when it ended.

| Step | Busy group, senders within 10 s | File |
|---|---|---|
| Before | 0 of 6 | 0 of 12 senders; 9 to 20 of 20 incoming messages late |
| The relay adapts a socket's unsent bytes to its rate | 4 of 6 | |
| The device closes a lagging connection, and pauses live events until the draft is sealed | 3 of 3 | |
| A chunk that exceeds the requested page travels in fragments | | 3 of 4; 14 of 20 late |
| Windows also expire if only short requests have enlarged them | | 4 of 4; none late |

The first step was not enough, because BBR kept 120 KB in flight on a link with 40% loss, and the standby's retransmissions starved. Only closing the connection drops
that. A ping tells such a queue from a slow relay or holder. The fallback restarts then, so that the standby alone never decides while the edge is redialed.

A fetch of chunks reserved the length of a message for each, and the windows had grown to megabytes on the earlier fast link.

**Failed attempt.** Fragments for every envelope above 8 KiB made five stored scenarios late, by up to 17 s behind a slow edge: a download in fragments uses one path.

**Regression.** The round trip of an offer counted as a queue, so the windows never grew to a chunk's length: 2 MB took 39 s on a fast link with 0.3 s. It is now
discounted (`download_of_chunks_fills_a_fast_link_with_a_long_round_trip`, `tests/reproductions/sync/download_takes_a_round_trip_per_chunk`).

**Later finds** on links with deep buffers are in [their own entry](deep-buffers-look-like-outages.md), whose fix replaced the ping by the relay's clock.

**Cost.** A handshake for a send during such a flood, whose events are then downloaded in pages. A round trip per chunk on slow links.

**Tests.** `draft_is_sealed_while_live_events_exceed_the_downlink`, `download_of_chunks_leaves_a_slow_link_to_live_messages`, `limit_follows_the_rate_of_the_link`.
Scripts in `tests/reproductions/history`: `busy_group_on_a_slow_link_blocks_all_sends`, `file_download_on_a_slow_link_blocks_all_sends`, `file_download_delays_incoming_urgent_messages`.
