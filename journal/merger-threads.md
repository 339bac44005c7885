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
| A merger's thread takes a step at most every millisecond | It woke four shards for every three events | See below |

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
