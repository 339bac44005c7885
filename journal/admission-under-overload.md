# Admission under overload

## Problem

The full fleet never finished joining ([where-the-time-goes.md](where-the-time-goes.md)). `join-on-one-core.toml` shows the same with 346 devices and 32 relays on one core.

## Method

A temporary counter of frames by kind, and `perf`. Unless stated, **each figure is one run** without LTO, on a shared machine at a load average of 60 to 220. Idle relays alone
use 60% of the core when there are 24. My first runs were on the core that handles the disk's interrupts, and are discarded.

## The loops

| Trigger | What followed | Change |
|---|---|---|
| A publish exceeds 1.5 or 3 s, because an edge admitted 2,500 of them | Fallback replicas, `Unavailable`, direct dials, and reports that make answers `Partial` | A window of requests in flight |
| An answer is `Partial` or late | Rounds on every path, hedges and trials | The `Overloaded` frame |
| A suspicion or a `State` frame | Routes and pushers were recomputed for each, so the router was late for its peers. This needs no device. | Changes share one update under pressure. The wait for a core extends the silence that is tolerated. |
| A control event is being replicated | A watermark named its partition, so reads of other topics pulled from five replicas | Watermarks have a Bloom filter of topics |
| A relay forwards an invitation | Its fingerprint never equals the inbox's, so each of up to 36 pairs pulled a list | Offers have up to 16 IDs |
| Deliveries take over 2 s on a full uplink | Streams looked incomplete, so devices compared and fetched | The frame joins other writes, and extends those deadlines |
| Too few replicas for a quorum | Each draft waited for two topics on all paths | Two disjoint paths suffice if each has read every reachable replica. The others are still asked. |

## Decisions

- **Requests wait, and are not refused.** A refusal and its retry cost as many packets as a comparison.
- **The window shrinks only while a thread is saturated.** Latency alone would throttle a network with a slow disk or a dishonest replica. I did not build the alternative,
  a learned base latency, because edges that learn it under each other's load raise it without bound.
- **A full uplink does not shrink it.** I built that first. Deliveries took the freed packets, latency stayed, drafts starved, and `failover-storm` lost 1,903 deliveries to the end of the run.
- **Two relays must state an overload.** One could otherwise keep a device from a third relay.
- **A fixed target of 250 ms was too low for a starved relay.** With four requests in flight nothing shares a write. The target now rises to 1 s as the window shrinks.
- **No TLS resumption.** A join needs 2.2 handshakes and over 80 requests, and a resumption would save only the signatures of those two. It was not built or measured.

## Results

| 32 relays on one core, seed 10101 | `5c314d6f`, stopped after 70 s | After |
|---|---|---|
| Devices that joined, of 346 | 0 | All, after 35 s. An earlier build took 43 s. |
| Connections per device at the end | 6.5 | 2.07 |
| Handshakes per device | 12.1 | 2.2 |
| Comparisons, reads and publishes per device | 134, 30, 25 | 43, 25, 13 |
| Requests refused as `Unavailable` | 43,562 | Under 150 |
| Answers that were complete | 53% | 98% |
| `AnnounceOnly` and `State` frames | 336,000 | 11,000 |

| 24 relays, seed 10100 | Before | Window, frame and topic filter | And IDs in offers |
|---|---|---|---|
| Pulls for quorum reads | 80,306 | 19,524 | 16,602 |
| Pulls for offers | 73,834 | 93,143 | 40,111 |

Side by side, 24 relays took 44 s before and 35 s after. In separate runs the old build took 25 s and an intermediate one 29 s, so without a collapse the gain is within the noise.

| `failover-storm`, seed 10100, s | Before | Without the frame on other writes | After |
|---|---|---|---|
| Send-to-apply: p50, p99, maximum | 1.4, 8.7, 24.9 | 1.9, 10.7, 25.9 | 1.2, 6.6, 11.1 |
| `seal`: p99, and mean in the worst window's slowest 1% | | 8.9, 19.5 | 5.4, 5.6 |
| `transit`, the same | | 4.4, 0.9 | 2.7, 2.1 |
| Late deliveries | Some | Some | 5 |

A later variant asked only two paths at first, which cut a draft's queries from 12 to 4 on the virtual clock. Its one run had 2.1, 11.3 and 35.4 s, so I dropped it. Either its
further round trip hurts, or the runs vary that much, in which case the 11.1 s is luck.

The next table alternates `02bf0674` and `7d17db0f` with seeds 10110 to 10112, on 32 cores that ran only these three scenarios. The host withheld 160 to 565 core-seconds of each run.
One `zone-down-peak` of each build, shortened to 45 s, did not finish within my limit of 85 s. None of these differences exceeds the variation.

| | Before | After |
|---|---|---|
| `zone-down-peak`: worst window's p99, s | 1.46, 0.76 | 0.52, 2.69 |
| Its `seal`: p50, p99 in ms | 8, 582; 24, 254 | 5, 172; 38, 885 |
| Its `transit` | 64, 623; 79, 266 | 58, 199; 111, 512 |
| Its `apply` | 14, 279; 30, 120 | 9, 72; 42, 266 |
| `t13-reconnect` with 12 relays on two cores: worst window's p99, s | 0.63, 0.18, 0.19 | 0.39, 0.22, 0.28 |
| Its connections per device after joining | 2.38, 2.08, 2.14 | 2.01, 2.01, 2.00 |
| `t9-overload`: millions of deliveries | 2.2, 2.7, 2.8 | 2.8, 2.6, 2.6 |

All six reconnections had a clean check. The worst windows of `zone-down-peak` after the change were before the failure. Capacity was not measured, so T9's 90% is not shown.

## What stands in the way

- With 40 relays, idle traffic alone fills the core. A build with a minimum window of 16 did not join there, and the final one was not run.
- Liveness has no thread of its own. The window only bounds what is queued before it. Handshakes and subscriptions are not limited by the window.
- `join-storm` takes 60 s, as before. Its uplinks carry 282 MB, and most queries are for pages and fragments of create events.
- `slow-link-drafts` still has a p99 of 38 s. New messages pass drafts only at the publishing edge. They need a class that the sender states and every hop keeps.
- `reconnect-storm` is unchanged. Side by side, live messages had a p99 of 0.71 s before and 0.62 s after, and the backlog took 51 s in both, within T4's bound. At a load average of 470 the p99 was 3.5 s.
- A join still makes 43 comparisons per device for 12 subscriptions.
- `seed-2001004911` is late with 4 of 144 seeds, and `upload-through-a-slow-edge-1282015` with 1 of 48. The simulator's relays are never saturated, so it does not exercise the overload rules.
- Each change of the unreachable relays is written to every connection at once, with all their IDs. That is suspected, and not shown, to keep 1.1M clients from joining 120 relays.
  A shard should keep only the newest list and let it join each connection's next write, with a forced write spread over a time that grows with its connections.
