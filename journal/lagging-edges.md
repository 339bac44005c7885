# Downloads behind a lagging edge

## Problem

`run-targets.sh links 10601` at `9cc94593` showed late deliveries in scenarios that `docs/performance.md` listed as met. We suspected leases,
takeovers and hedges. **None of it is a regression against release 0.2.0** (`74fb5d5`). The documented figures were older or luckier runs.

All runs below had a shared machine at a load average of 30 to 300, raised priority and no LTO. Most had their stores on tmpfs.

| Scenario | `74fb5d5` | Before this change | Cause |
|---|---|---|---|
| `slow-link-live-lag`, late deliveries with seeds 72 and 10601 | 62, 288 | 131, 188 | Below |
| `t11-lossy-upload`, share of plain TCP's rate | 142 to 165% | 90 to 174% in six runs, and 79% in the reported one | Losses are drawn separately for the reference |
| `t11-lossy-2g-upload` | 242 to 245 s; 669 to 810 late | 239 to 250 s; 471 to 1,254 late. Reported: 260 s | [Open](#open) |
| Sends with errors in those two | 2 to 8 | None in eight runs since `32c950ce` | Presumably the false error that it removed |
| `t11-lossy-live`, seeds 1, 10601, 11902 | 25, 39, 34 late; up to 26.3 s | 2, 1, 2 late; up to 11.5 s | [Open](#open) |
| `t11-text-mix`, seed 10601, from 2G to a fast link | 17.4 s | 16.9 s; plain TCP 13.2 s; the check is clean | The seed: seed 1 gives 12.5 and 10.9 s. The summary's maximum crosses two 2G links. |
| `t10-idle` | | [As documented](#idle-traffic) | The run was short |

## Cause in `slow-link-live-lag`

The downlink carries 7 KB/s, and live traffic takes half. Each second that is wasted after the burst therefore delays the end of the backlog
by two, and the ten seconds allow about 36 KB of waste. A log of all frames showed, for each slow device:

| Waste | Amount |
|---|---|
| The standby's announcements were fetched oldest first, so the edge delivered the same events meanwhile. A round through the standby, which any unnamed event starts, downloaded the whole queue with no budget. | 25 to 30 KB |
| The edge's lease expired in its queue, so a draft closed the edge. The `Echo` had waited behind the standby's own pages, so the buffer counted as full and the standby was closed too. Downloads paused until the draft was sealed. | 3.5 to 4.7 s idle |
| Three receipts for each publish, and for each hedge | 8 to 10 KB |
| Announcements | 7 KB |

## Decision

Each change alone, on the virtual clock (`slow_downlink::` in `sync_client`, about 350 events), with the other three in place:

| Change | Without | With |
|---|---|---|
| While the edge has a queue, a round's pages of messages share the budget for duplicates | 179 duplicates | 59 |
| Announced events are then fetched newest first | 147 duplicates | 76 |
| A standby whose lease outlasts a handshake is not closed | 2 handshakes | 1 |
| Downloads continue during the handshake while such a lease exists | 24 events until 2 s after sealing | 42 |

Real processes, side by side:

| Late deliveries in `slow-link-live-lag` | Before | After |
|---|---|---|
| One build with switches; seeds 72, 10601, 11907, 11908, 11912, 11913 | 81, 17, 62, 371, 81, 59 | 1, 18, 0, 0, 0, 0 |
| `9cc94593` and the final build; seeds 11921 to 11924 | 127, 219, 73, 206 | 6, 0, 0, 14 |
| The final build; seeds 72, 10601 | | 4, 0 |

Elsewhere, before and after: `slow-link-drafts` had 0 and 110 late deliveries, then 0 and 0. `t11-lossy-download` took 55 and 38 s, then 49 and 45 s.
`busy_group_on_a_long_round_trip_blocks_sends` passed 3 of 4 runs, then 4 of 4. We did not run the reconnection storms.

## What failed

| Attempt | Result |
|---|---|
| No download at all while a connection has a queue | Fewer duplicates, but 2 of 2 runs were still late. A device would also never notice an edge with a narrow uplink. |
| Never close a lagging edge | One of two runs was late, and a flood would block drafts again. |
| Never promote a standby that seems faster; apply the budget also to such a path | No gain |
| Half the budget | No gain beyond the noise |

The first two rows are from 22 simultaneous runs that overloaded their relays, so they are weak evidence.

The first test found no duplicates. In the test's link all connections shared one queue, so no announcement overtook the edge's events.
It now has one queue for each connection on request. Each has the link's full rate, so its times say nothing about the shared link.

## Open

- **`slow-link-live-lag`** is still late in 5 of 12 runs, for 1 to 18 of about 14,000 deliveries. A slow device still downloads about 20 to 30 KB twice. The two budgets allow
  a window each and an eighth of the traffic, because only a full window shows whether the standby is faster. Rounds also overlap fetches after a replacement.
  With newest first, the oldest message of the burst waits longest, so the maximum is still 11 to 28 s. Most of that is the link's time.
- **`t11-lossy-2g-upload`** reaches 80 to 90% of plain TCP's rate, which meets T11. The ten-second check allows only plain TCP's time and 10 s, which is 95%, so every run is void.
  That follows the promise. In one traced run of 239 s against 209 s, 20 hedges repeated 65 KB of 1,054 KB, or about 13 s, and the handshake took 3.5 s. After a stall the window
  rose to three times what the link carries in its target latency, which makes batches long and overdue. The edge also delivered 245 KB of the device's own messages back to it, whose acknowledgments take the uplink.
- **`t11-lossy-live`** had one or two deliveries of up to 11.5 s in four of six runs, nearly all across two lossy links. Plain TCP needs 8 s or more for one of them.
  In the one that we traced on a single link, both connections stalled in retransmissions for up to 7 s.

## Idle traffic

| KB per hour | Default | Low-power mode |
|---|---|---|
| Runs of 900 s | 125, 128 | 109, 115 |
| Frames from 70 to 900 s, at 130 B for a heartbeat and 134 B for a lease | 203 leases: 118 | 180 heartbeats: 101 |

The steady rates equal those of the virtual clock. A run also contains the end of the start-up. In low-power mode a device holds leases for 60 s after
creating or joining its groups, beside the heartbeats, so a run of 360 s shows no saving. False reports of a suspicion on the busy machine added about 1 KB to a default run.
