# Storms against `9a82dee`

## Problem

No storm may be worse than at `9a82dee`. The only comparison ([path-scheduling.md](path-scheduling.md#storms)) ran at a load average of 90 to 190.
It suggested that `backlog-storm` and `join-storm` had twice the p99, and blamed the download window.

## Method

`run-storms.sh` runs seven scenarios side by side on disjoint cores of an idle 32-core machine, with stores on tmpfs. Release builds alternate three times.
Both builds derive the same schedule: the numbers of measured deliveries are equal, except for one or two of 9,547 and 20,307 on shaped links.
Both get today's `overload.toml`. The count of slow catch-ups is not comparable, because its bound has changed; durations are.

Causes come from a temporary log of every frame, in runs on a busy machine. The shaped uplinks are the bottleneck, so those runs took within 20%
of the idle machine's times.

## First comparison

| Scenario | Measure | `9a82dee` | `6391715` |
|---|---|---|---|
| `join-storm` | All devices joined, s | 25.2, 26.8, 25.4 | **29.2, 30.0, 29.4** |
| | Uplinks, MB | 123, 125, 124 | **149, 151, 148** |
| | Live p99, ms | 24, 21, 22 | 26, 23, 26 |
| `backlog-storm` | Slowest catch-up, s | 4.8, 6.5, 9.7 | 7.6, 6.7, 6.8 |
| | Live p99, s | 1.5, 1.4, 1.7 | 1.4, 1.4, 1.3 |
| | Joining before the run, s | 7.9, 8.1, 8.1 | **17.5, 16.7, 16.1** |
| `reconnect-storm` | Median catch-up, s | 40.9, 40.9, 41.4 | **48.2, 47.7, 47.7** |
| | Slowest catch-up, s | 58.3, 55.8, 55.9 | **59.4, 58.6, 58.7** |
| | Live p99, s | 1.3, 1.0, 1.5 | 2.6, 1.0, 1.2 |
| | Uplinks, MB | 278, 277, 278 | **320, 314, 315** |
| `failover-storm` | Live p99, s | 18.6, 6.2, 9.7 | 10.2, 5.4, 11.0 |
| | Deliveries after 10 s | 14,549 and 67 missing; 61; 1,376 | 1,825; 113; 2,559 |
| `reconnect-with-hung-relays` | Slowest catch-up, s | 5.2, 5.1, 5.1 | **10.7, 7.9, 7.9** |
| | Live p99, s | 2.2, 1.8, 1.6 | **4.3, 4.7, 4.5** |
| `t4-reconnect` | Slowest on 2G, s | 23.0, 23.8, 24.7 | 23.9, 24.8, 23.7 |
| | Above T4's bound, of 22 | 0, 0, 0 | **1, 1**, 0 |
| | Joining before the run, s | 8.5, 9.1, 9.9 | **11.9, 12.9, 12.7** |
| `overload` | Live p99, s | 6.4, 5.8, 5.8 | 2.1, 2.2, 1.8 |

The doubled p99 was noise, and the window was the wrong guess. The regressions were elsewhere:

| Regression | Cause in the frame log |
|---|---|
| Joins | A busy relay's queue shrank the fragment window to requests of 1 KB: 35,843 requests for 1,100 create events, each a packet and an acknowledgment |
| | Edges fetched create events 533 times from homes, 15 MB |
| `reconnect-storm` | A backlog tried every path, so pages came from a remote holder although the connection's own relay was a home, and crossed two uplinks |
| Hung relays, catch-up | Message pages waited 2 s on an idle link, behind the drafts' comparisons at relays that had never answered |
| Hung relays, live | Two complete disjoint paths do not exist, so each returning sender waits for the fallback before it seals |

## Changes

### One fetch of a create event per home

The edge's cache missed in three ways. In a storm nearly all reads overlap the first, whose answer waits for a congested link. Each home needed
its own entry, although a create event is the first at every holder. Events below 16 KiB were not cached, although devices ask for 2 KB.

A first read now waits for one that is already on its way to the same holder. Waiting for any holder would save up to two more copies, but
one stalled home would then delay every path. A read waits once, so readers of a short event do not queue behind each other.

| `join-storm`, one run each on a busy machine | Before | After |
|---|---|---|
| Long pages between relays | 533, 15.0 MB | 148, 4.2 MB |
| All devices joined | 24.2 s | 23.0 s |

### Long epochs

An epoch can have 16,000 messages. The best of 20 or 30 calls, with a warm cache:

| Operation | Epoch of 490 | Epoch of 16,000 |
|---|---|---|
| A relay reads a page of 16 KiB, at any position | | 69 µs |
| A relay compares with a device that lacks the last 10, before | 0.24 ms | 6.5 ms |
| The same, subtracting the later events from the epoch's digest | | 8 µs |
| The same in the worst case, a device that has half | | 3.9 ms |
| A device lists its newest 50 messages | 0.46 ms | 23 ms |
| The same for 1,000 messages | 3.3 ms | 31 ms |

The relay's page never sorted anything; the device's page does. At 23 ms in the largest epoch it does not justify a display index, which every
applied message would have to write. The relay's comparison was the real cost: 690 returning members would have taken 4.5 s of its readers.

### T4's bound

The benchmark counted only each device's link. It now also queues all deliveries on the sum of the relays' uplinks, if the scenario states
their rate. The ten-second check does not use that, because promise 6 names only the device's link. No rate is stated for the two
scenarios that are limited by packets: their spare capacity is not a number of bytes.

### Pages from local holders

A connection whose relay is a home no longer reads a backlog from another holder. Both variants ran side by side on the idle machine, in one build
with concurrent rounds.

| `reconnect-storm`, three runs | Every path | Local holders |
|---|---|---|
| Median catch-up, s | 49.8, 49.8, 49.3 | 41.9, 41.9, 41.9 |
| Slowest catch-up, s | 60.1, 59.8, 60.0 | 52.9, 53.3, 53.1 |
| Above T4's bound, of 355 | 114, 105, 108 | 0, 0, 0 |
| Uplinks, MB | 324 | 299 to 301 |

Letting the edge answer any fetch from its own store would need no change in devices. It was not built: a device that asks for another holder
may be avoiding the edge's slow disk.

## Regressions that the storms caught

The simulator and the tests showed none of these. Three runs each on the idle machine:

| Build | `join-storm`, s | `failover-storm`: p99, s | Its runs with missing deliveries |
|---|---|---|---|
| A defect made every device open two listeners; fixed in `0055ac9` | 40, 49, 39 | Infinite | 3 |
| `6a0a8d0`: trials of a third relay, judged by their handshake | 22, one run on a busy machine | 11.0, 4.1, 7.5 | 0 |
| The same with fragments clocked by the work table, first version | 32, 44, 57 | 7.3, 12.6, infinite | 2 |
| The same without trials | 28, 31, 41 | 6.3, 10.9, 11.5 | 0 |

A relay does not pace handshakes and keeps its router's queue short, so every trial looked fast while paced frames waited for seconds. Each
listener then added announcements and rounds. Since `58b4711` a trial must answer a query promptly.

## Not built

- **Reporting a fragment's wait at the relay**, so that the device's window ignores it. The fragment window was being replaced meanwhile.
- **Omitting repeated checkpoints.** In `failover-storm` two thirds of them repeat what the connection has been told. But a device forgets
  versions when it restarts a stream, and ignores them on a silent connection, without telling the relay. The repetition is what repairs that.

## What remains

`failover-storm` fails the ten-second check in every run of every build. Half of its groups keep at most one home. Their stand-ins never equal that
home, so the members compare about once a second for at least 30 s, which takes as many packets as live traffic. More than half of the answers are `Equal`.

## Last comparison

[performance.md](../docs/performance.md#storms) has `85bcf72` against `9a82dee`. The criterion is not met there: joins, the median of `reconnect-storm` and
the live p99 with hung relays are worse. `join-storm` took 46.8, 30.8 and 37.5 s, so the one run of 22 s at `0055ac9` was not representative, or something
regressed after it. An unfinished version of the new transfers took 28.8 and 37.9 s, and did not finish within 62 s in the third run. Those runs
shared the machine with the second build's, which may have slowed it.
