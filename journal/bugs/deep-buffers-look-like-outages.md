# A link with a deep buffer looks like an outage

Rows: new, ranks 1 and 2. Status: partly fixed. The late sends are a regression of [the limit on the synced state](synced-state-survives-a-gap.md).

**Found by** an independent tester (a model) of the sync client. The scripts are in `tests/reproductions/sync`.

| Script | How it showed | Cause |
|---|---|---|
| `lan_peer_stands_in_on_a_congested_link` | With a buffer of 8 s, a removed member read 2 to 8 of 12 messages. | No timeout followed a round trip above 1 s, and no attempt lasted over 6 s. The relays counted as unreachable, so a LAN peer stood in. |
| `another_programs_transfer_stalls_sends` | With a buffer of 3 s, sends took up to 33 s. | An answer after 3 s looked like silence, which discards the rounds in flight. |
| `busy_group_on_a_long_round_trip_blocks_sends` | At 50 kbit/s and 1.5 s, sends took up to 54 s. | Measuring the lag took 4 s from the draft, the pause ended before the new handshake, and the flood had also made the standby lose packets. |

**Fix.**

- An `Echo` on all connections measures the queue delay of the device's link after any late frame. Silence, the fallback, attempts and the wait for LAN peers follow it.
  The first response counts, so one relay cannot raise it. After an outage it is zero again within a round trip, so the next gap is still noticed.
- One attempt lasts 20 s, so a device connects at any round trip that allows sealing.
- The relay's clock follows every 4 KiB of live frames. The lag is then known when a draft arrives, and a queue on the uplink no longer looks like it.
- If the buffer delays every connection, all are replaced. The pause includes four round trips.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Each `Echo` right after the previous response | Up to 29 s. A full buffer dropped one in about four, which blocked the comparisons behind it. |
| Closing only the lagging connection | Up to 20 s. The standby lagged by 15 s after its losses. |
| Closing it only if its lag exceeds the queue delay | Up to 18 s |
| Also closing a standby whose answer is overdue | All 12 first sends took about 8.3 s, where 11 of 12 had been in time. But 9 of 12 second sends were late and took up to 34 s, against 11 of 12 and 29 s. |
| Closing all connections without a measured lag, if the edge is late within a minute of an earlier flood | 6 of 12 second sends were late and took up to 21 s, and all four runs failed. Not kept, because it also discards healthy connections. |
| Renewing the last used group's round while the link has a queue delay, so that a send needs none | Some sends took 3 s instead of 6 s. But beside another program's upload, 6 of 27 were late and took up to 24 s, against 0 of 27. In the busy group, 7 of 18 were late either way. |

**Regression.** The first fix also multiplied a delay that it had only presumed from a late frame. After an uplink had returned for 0.4 s, a message to a LAN peer took 51 s
instead of 8.5 s (`lan_message_waits_after_a_brief_uplink_return`). It now takes 18 s. That remains, because the late frames are also those of a full buffer, and the leak is worse.
A frame that is 12 s late and then silence is also the input of a link whose round trip has become 12 s. The expected failure is `peers_stand_in_within_ten_seconds_after_a_brief_return_of_the_uplink`.

**Open.**

- A delay that starts at once and exceeds the wait gives the device the input of an outage, in which a LAN must deliver within ten seconds. No rule keeps both promises.
  The expected failure is `peers_do_not_stand_in_after_a_sudden_delay`.
- A round and a publish take 6 s at a round trip of 3 s, and a lost packet on either connection adds 3 to 11 s. The last two scripts therefore still fail in most runs.
  Traces show that the full buffer drops packets of both connections in the same 2 s, so no hedge helps, and a new connection takes three round trips.
  Only sealing without a round would avoid that. In the busy group, a first send takes 8.2 s, and one that follows during the next losses up to 29 s.

**Checked.** Rounds of up to 8 s seal after one round trip. Above 9 s drafts stay queued, as the guarantee requires, until the link recovers.

**Cost.** Two frames of the device protocol, and 0.2% of the bytes of live events. On a link with a queue, a failover takes longer by its delay, and LAN peers stand in after up to a minute.

**Changed tests.** Both late scripts took the send time before the calls of all three senders, each of which waits up to 1 s. They now take it before each call.

**Tests.** `peers_do_not_stand_in_for_relays_behind_a_full_buffer`, `draft_costs_one_round_trip_behind_a_full_buffer`, `device_connects_if_a_relay_takes_eight_seconds_to_respond`,
and `earlier_stalls_do_not_hide_a_gap`, which guards against a regression of the fix.
