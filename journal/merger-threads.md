# Taking the path of an event off the router

## Problem

An edge of 120 receives 41,000 of the 60,000 events per second, each with two announcements, and makes three deliveries of each. [scale-out.md](scale-out.md) put
the router at its limit there, and found that the hop from the router to the shards is most of what a large network adds at light load.

`examples/fan_out` now shows this with real sockets. With `--edges 1`, one relay has all devices and stores nothing, and twelve others publish and store.

## The limit

Decrypting, copying and hashing an event with its two announcements take about 1.5 µs. I expected hash functions and B-trees to be the other 16. They were not: `foldhash` and
hash maps for the lags changed nothing (0.37 and 0.39 cores at 15,000 events/s). One lookup in a table of 6,000 topics took as long as BLAKE3 of the event. **The cost is the number of
cache lines that an event touches**, about 60, because the next event of a topic comes long after the cache has lost it.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| The events of a step share one allocation, one message per shard and one entry in the takeover cache | A shard freed each envelope a second later, and the router's `malloc` then walked cold lists | Together with the next, 0.39 to 0.34 cores at 15,000 events/s (one run each, busy machine) |
| An event stays in a ring until every replica has named it, and its tracker gets only a sum | Three visits to a tracker, its accounts and two lags | As above |
| Mergers: deduplication, trackers and missing messages on threads, by partition | The rest is flat, so only more threads raise the limit | See below |
| A router below a third of utilization runs the mergers, and up to eight writes of each waiting shard | A merger thread would have added a third wake-up to each event | The table of light load |
| A merger's thread takes a step at most every millisecond | Each of its steps woke the shards | Mergers from 0.41 to 0.18 cores at 41,000 events/s (two machines, and other changes between) |

A merger has no clock. Its inputs carry the router's times and ticks, so a queue before it makes no pusher look late, and it behaves the same on any thread. Responses to queries pass
through it, because they must not overtake a topic's checkpoints. Its queue needs no probe: a router that finds 2 MiB there does the work itself and stops reading, as it did before.

The ring is a second way to account for an event, so a test compares the trackers with and without it under random mentions.

**Mergers on the shards' threads** would need no further threads. I did not build that: an event would wait behind a round of 128 writes twice.

**The replica's thread stays single.** It stores three of every N events, so its load does not grow with the network: 1,500 events/s on 120 relays and 4,400 at T6's headroom, of about 19,000.

## Results

Light clients of `scenarios/scale-out.toml`, three alternating runs of 5 s on an idle 32-core AMD EPYC virtual machine, all with a clean check. Before is `da765739`.

| Relays | µs per delivery, before | After | Wake-ups/s of router and shards, before | After | p99 ms, before | After |
|---|---|---|---|---|---|---|
| 12 | 48 (45–52) | 42 (40–42) | 950 | 730 | 6.7 (6.6–7.4) | 7.2 (6.2–7.4) |
| 120 | 109 (108–114) | 87 (82–87) | 2,280 | 1,300 | 22 (19–25) | 12.4 (12.2–12.8) |
| 48, eight times the rate | 35.0 (35.0–35.1) | 29.5 (28.9–30.4) | 4,300 | 1,930 | 30 (28–30) | 16 (16–18) |

**The ratio at light load is still 2.1, and the efficiency from 3 to 48 relays is 63%** (19.2 and 30.3 µs at eight times the rate). Both sizes gained alike. The profile at 48 relays is flat, with half in the kernel.
A link carries ten copies a second there, so no delay that we could afford lets two share a write. Watermarks are as many packets again, and no loaded relay shares nothing with another, so I removed none.

One edge with 4,000 connections and 137,000 deliveries/s, the load of a relay in T6, from `fan_out --relays 13 --edges 1`. It has 12 links and not 119, and stores nothing. Three alternating runs, in cores:

| Events/s, as among | Router, before | Router and mergers, after | All threads, before | After | p99 ms, before | After |
|---|---|---|---|---|---|---|
| 5,600: 12 relays | 0.23 | 0.35 + 0.07, with the shards' short steps | 2.01 (2.00–2.03) | 1.91 (1.86–2.05) | 6.0 (5.9–6.1) | 5.4 (4.9–6.5) |
| 41,000: 120 relays | 0.59 | 0.40 + 0.18 | 2.53 (2.51–2.60) | 2.41 (2.37–2.44) | 20 (18–22) | 16 (13–19) |

At that load the ratio is 1.26, before and after. The router's limit has risen by half, which is less than I had expected: it still reads, decrypts and decodes every link. A connection with five subscriptions
takes 0.4 ms and 17 to 18 KiB with 820 topics, or 27 to 29 KiB with 6,000, their state included.

## 1,000 relays, on paper

With at most 10 µs of the router and 4.4 µs of a merger per event, and the links and writes of [scale-out.md](scale-out.md):

| Users | Relays | Events/s per edge | Router cores: events + links + writes | Mergers | Result |
|---|---|---|---|---|---|
| 400,000 | 120 | 41,000 | 0.40 + 0.03 + 0.04 | 0.18 | Half of the limit |
| 400,000 | 1,000 | 19,000 | 0.19 + 0.12 + 0.31 | 0.08 | Runs |
| 3,300,000 | 1,000 | 157,000 | 1.5 + 0.12 + 0.31 | 0.69 | Needs the links on several threads |

Each change of the unreachable relays is also written to every connection of every relay. That grows with the square of the network, and is not fixed.

## What failed

The first version ran two mergers in the single-threaded `Relay`, which changed the order of simultaneous frames. One fixed seed with 0.2 s of slack became 1.3 s late, and
`device_in_many_groups_catches_up_through_relays_that_queue_pages` took 13.6 s instead of 5.0. I did not trace the second. 860 random seeds had no other violation than two late deliveries.
One shard now has one merger, and both pass again. **So the simulator does not cover the order of two mergers, which a relay with three or more shards has.**

## The return of a zone

After a zone had been cut off for 50 s, a fleet got the messages of the outage a second time. Members uploaded them to the returned primary replicas, which announced them. The edges had forgotten the IDs,
requested them, and avoided the healthy pushers as late. A replica that is catching up no longer pushes repairs, and an edge no longer requests what only a replica with fewer events than two others announces.
Together they cut the deliveries after the heal from 114,000 to 26,000 per relay and second. The return still breaks the ten-second promise, because of comparisons and uploads.

## The sync client

A storeless client's delivery was 35% step, 23% frames, and 42% sockets, TLS and link emulation, all of it flat. A hash map without allocations for the stream check, and no visit of every topic and relay in
each step, gave 50 µs (47–51) instead of 53 (51–53), which is near the noise. A second, shorter step for plain deliveries could save a quarter. I did not build it, because a step also detects
suspensions before a seal. The full `t1-relay-budget.toml` still needs about 36 cores for its clients.
