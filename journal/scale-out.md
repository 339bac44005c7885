# Scale-out: one pusher, and what still grows with the network

## Problem

All three primary replicas pushed each event to every relay with a subscriber. With the reference load that is 117 payload copies per event at 48 relays, and 248 at
120. A relay of 120 also used five times the idle CPU time of one of 12. T6 allows 40 copies at 48 relays, and a factor of 1.5 for the idle cost and for a delivery.

The first profile, at 120 relays, had 70% of all samples on the router thread, half of them in the kernel. The largest named functions were `can_save_events` and
`CatchUp::update`, which ran over all partitions or relays in every tick. An idle relay made 570 writes and woke 600 times a second, more than all its pushes needed.

## Method

Light clients with the reference load's conversation sizes, and 40 users and 6 events/s per relay. `x8` has eight times that rate. CPU time and wake-ups come from each thread's
`schedstat` over 3 to 4 s, and packets from the machine's TCP counters, so they include those of devices. The idle figures are from the 3 s before the load.
Each cell is the median and range of three alternating runs on an idle 32-core virtual machine. Every run had a clean check.

Before is 4c394d8e. After is the commit "Do no work per relay in the ticks of a healthy network", before a rebase. **It also has the failure detector, the leases and
coalescing under pressure**, which all add CPU time at light load.

## Results

| Relays | µs per delivery, before | After | Router ms/s, before | After | Packets/s, before | After | p99 ms, before | After |
|---|---|---|---|---|---|---|---|---|
| 12 | 48 (46–50) | 52 (50–54) | 25 | 30 | 3,260 | 3,300 | 7.7 (7.6–9.5) | 7.8 (7.7–8.3) |
| 48 | 87 (85–90) | 80 (77–81) | 69 | 57 | 4,110 | 3,880 | 14 (14–15) | 9.5 (8.7–9.7) |
| 120 | 117 (108–118) | 106 (106–110) | 107 | 87 | 4,930 | 4,520 | 61 (55–100) | 26 (25–35) |
| 3, x8 | 15.0 (14.8–15.9) | 19.9 (18.5–22.5) | 38 | 40 | 13,400 | 26,000 | 37 (36–37) | 8.8 (7.7–9.3) |
| 48, x8 | 30.0 (29.0–30.2) | 32.5 (31.0–32.9) | 207 | 139 | 8,140 | 16,400 | 44 (43–47) | 60 (51–63) |

The machine is nearly saturated in the last row, and no longer coalescing the writes to devices doubles the shards' time there.

| Relays | Idle ms/s, before | After | Idle packets/s, before | After | Pushed copies per event, after |
|---|---|---|---|---|---|
| 12 | 12.0 (11.2–12.4) | 22.1 (19.4–22.8) | 85 | 270 | 8.2 |
| 48 | 25.1 (24.7–25.6) | 26.3 (24.6–27.6) | 351 | 466 | 32.6 |
| 120 | 57.2 (57.0–57.4) | 32.8 (32.3–33.2) | 902 | 691 | 69.4 |

The publish adds 2.9 copies. Light clients have no standby; with one, the calculation below gives 39.2 at 48 relays.

| T6 | Before | After | |
|---|---|---|---|
| At most 40 copies at 48 relays | 117, calculated | 35.5 measured; 39.2 calculated with standbys | Met |
| Idle cost at 120 relays within 1.5x of 12 | 4.8x | 1.48x; 1.46x to 1.69x by run | At the limit, and partly because 12 relays now cost more. Each further link costs 0.10 ms/s, from 0.42. |
| Stored bytes within 1.5x | | Equal on average; 1.37x for the fullest relay, calculated | Met |
| A delivery within 1.5x | 2.4x | 2.0x | **Missed** |
| 80% efficiency from 3 to 48 relays, as CPU time per delivery at x8 | 50% | 61% | **Missed** |
| 60,000 events/s on 120 relays | | Not run. The router thread would be at its limit. | **Not shown** |

## The limit, and what stands in the way

An edge is chosen at random, so an event reaches 8 other relays of 12 and 69 of 120, and each copy serves 26 deliveries or 3.5. At this load nearly every copy has its own write and wakes the router
and one to three shards. A wake-up costs about 50 µs here, and a write 15. With one write and one wake-up per copy, the 370 further copies per second and the further links would make 120 relays cost
76 + 24 + 11 = 111 ms/s against 76. So **1.46x is the limit without added delay**, and we measure 2.0x. The gap is the hop from the router to the shards, and cold caches after each wake-up.

I expected a third of the copies to give a third of the cost. It saved a third of the router's time at x8 and a fifth at light load, because the old copies had shared their writes and wake-ups.
Delaying pushes would meet the ratio, and would spend milliseconds of every delivery to save a few percent of a core. Under real load the pressure does that by itself.

## Changes

| Change | Its own gain |
|---|---|
| One pusher per edge and partition; the others announce IDs with their next write | Link bytes per event at 48 relays from 50.6 to 22.4 KB (one run each, busy machine) |
| Trackers whose replicas agree skip their evaluation; hash maps on the path of an event | Router from 127 to 101 ms/s at 3,000 events/s per edge (one run each, busy machine) |
| A change of a link rebuilds only that relay's routes, and `can_save_events` looks only at routes with fallbacks | 26 partitions instead of 1,024 per state change at 120 relays; not timed |
| Heartbeats every 400 ms, which the lease watermarks replace; at most ten measuring probes a second; no loop over the evidence or all links in a healthy tick | The idle table; not timed separately |

A link now counts as silent after 0.7 s, from 0.5. That delays only the suspicion of a single cut link that no watcher probes.

Skipping the status in healthy ticks also skipped the readiness, which had noticed damaged events only that way. All tests passed, and `tests/reproductions/relay/unread_log_range_counts_as_replicated.py` found it.

### Choices for the pusher

- **The edge chooses.** It knows which link is silent, and replicas need no agreement. Until it says otherwise a replica pushes, so a lost or late choice costs duplicates.
- **Its own zone first, then the nearest ID.** Rank 1 would make one relay write each event to all edges, from 8.5 partitions that vary by a third. By zone, a replica serves a third of the
  edges, its pushes share writes, no push crosses zones, and the failure of a zone changes no surviving edge's pusher.
- **IDs, not digests.** An ID says what to request, and the tracker's accounting stays exact. Two announcements add 128 bytes to a copy of about 450. A digest per topic is no shorter at two events per second and group.
- **Only ordinary messages.** Leases, removals and urgent messages never wait for the detection of a late pusher. Announcing by class let a key pass the message before it in the same publish, which an existing test caught.
  So a commit's run with any other event is pushed whole.
- **A penalty for the relay, not the partition.** Otherwise the first message of each quiet partition would be late.
- **One request at a time.** The first version asked the second announcer 100 ms after the first, which returns to three copies in a congestion.

In `tests/core/pushers.rs`, with 10 ms per hop, a message takes 30 ms, at most 200 ms when its pusher falls silent, and at most 700 ms when that omits it, commits slowly or is cut off from the publisher.
Later messages take 30 ms again, and no subscriber has to compare. A failure of the pusher was not timed with real processes.

### Pushing in parallel to the fsync

The commit "Experiment: push messages in parallel to their fsync" sends the payload after validation, and the ID after the commit. The next commit removes it. Pushing before validation is no option,
because every repair and retry would reach all subscribers again.

| 48 relays, x8 | p50, ms | p99, ms | Router ms/s |
|---|---|---|---|
| After the fsync | 21.5, 15.0, 14.6 | 60, 51, 63 | 131, 139, 140 |
| In parallel | 17.2, 14.1, 13.3 | 53, 48, 43 | 137, 141, 144 |

It gains one fsync: 1 to 4 ms at the median on this saturated machine, where 48 relays share a disk, against the 45 ms that a delivery needs on the reference link. It costs a third announcement and a further wake-up,
and devices could hold a message that no relay stores. I kept the order. Disks with an fsync of several milliseconds would be a reason to return to it.

## Threads

At T6's rate an edge of 120 receives 41,000 events/s, and a replica stores 1,500.

| Thread | Measurement | At T6's rate |
|---|---|---|
| Replica | 250 ms/s at 2,250 events/s with frequent fsyncs; 53 µs per event at 7,600/s, so it saturates near 19,000/s | A tenth of its limit |
| Router | 730 ms/s at 41,000 events/s, without sockets and TLS | **At its limit** |

The router's figure is its thread time in one run of 48 in-process relays with 10,000 topics and 50,000 events/s of virtual time, on a busy machine. Of it, 484 ms/s are for received frames. All caches are cold there and
each relay stores twice T6's share, so it is an upper bound of the user time; sockets add to it. The profile is `malloc` and `free`, then cache misses in hash tables and B-trees: each event touches its
tracker three times and allocates nodes for two lags. Hashing, decoding and encryption would need about 4 µs per event, and we use 18.

I had expected the router to be far from its limit, and measured this too late to split it. The next steps, in order: lags without allocation; then deduplication and trackers on threads by partition, since they share nothing
across topics, while the router keeps the links. A lease watermark must then still follow the fingerprints before it.

## Calculations

None of these was measured. They use the reference load, with 245 deliveries per event, an edge and a standby per device, and three zones.

| Payload copies per event | 12 relays | 48 | 120 | 1,000 |
|---|---|---|---|---|
| Three pushers | 34 | 117 | 248 | 943 |
| One pusher, random edges | 11.2 | 39.2 | 83 | 316 |
| Edges within three regions; 80% of a group's members are in one | 10.6 | 34 | 67 | 228 |
| A user's devices share their two relays | 10.4 | 33 | 65 | 151 |
| Cells of 12 relays; 80% in one | 11.2 | 33 | 59 | 109 |
| The same with 99% | 11.2 | 17 | 18 | 20 |

Regions gain a fifth, because the other 20% of a large group still reach most relays. Only cells that contain nearly whole groups bound the copies and the links, and they would make the devices of a failed cell's
relay overload its neighbours. Edges stay random. For the same reason no two relays of 120 share nothing: each edge follows topics at every replica.

| Fullest relay over the mean | 12 relays | 48 | 120 | 1,000 |
|---|---|---|---|---|
| Primary partitions, of 1,024 | 1.10 | 1.26 | 1.50 | 3.1 |
| Traffic, with 1,024 partitions | 1.15 | 1.32 | 1.57 | 3.3 |
| Traffic, with 16,384 | 1.10 | 1.18 | 1.31 | 1.7 |

At 120 relays more partitions would gain 17% on the disk and the replica thread, which have room, and would move every stored event. Placement stays. It needs to change at a few hundred relays.

**Six copies of control events.** About 18 keys a second of 9 KB stand beside 6,000 messages of 400 B. The three further copies add 7% to the stored bytes and 0.3% to the publishes.
Pushing keys from all three primary replicas adds 9% to the link bytes at 48 relays. Acknowledgments and other inbox events are not counted.

**1,000 relays**, with 18 µs per received event, 0.1 ms/s per link, and 30 µs per write and read at the longest push interval:

| Users | Relays | Events/s per edge | Router cores: events + links + writes | Result |
|---|---|---|---|---|
| 40,000 | 12 | 5,600 | 0.10 + 0.02 + 0.01 | Far from the limit |
| 400,000 | 120 | 41,000 | 0.74 + 0.03 + 0.04 | At the limit |
| 400,000 | 1,000 | 19,000 | 0.34 + 0.12 + 0.31 | Runs, with a p99 that is 32 ms longer, and one relay in twenty without a primary partition |
| 3,300,000 | 1,000 | 157,000 | 2.8 + 0.12 + 0.31 | Needs the router on four threads, or cells |
