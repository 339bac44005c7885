# Additions in a partition, and other devices' drafts on a slow link

All runs were on a shared 32-core machine at a load average of 40 to 350, without LTO and with stores on tmpfs. **Each figure is one run.** A temporary log named the caller of
each key, and each frame. With about four cores, the 730 devices of `membership-burst-partition` did not converge within 35 s of the heal, before or after these changes.
So I traced it with 144 devices and the same 200 changes.

The full scenarios later ran once with seed 11548 on a quieter machine, 37 to 45% idle on average, before the limit on broadcasts below. `membership-burst-large` was clean, with at most 6.4 s,
but made 288 keys, 1.44 per change. **`membership-burst-partition` failed**: 232 keys, but 22,600 late deliveries, and up to 34 s around the heal. None was missing.

## Additions in a partition

With 144 devices, 30 deliveries of grants were up to 0.7 s late **during** the partition, where I had expected the heal. Without a quorum, a revocation lookup and a round each end after about 3.3 s.
They overlap, but each removal by the same admin discarded the round, because its cutoff needs evidence from after it. That review was deferred only while the group had no finished round at all,
and started as soon as the outbox waited for a lookup.

| Variant, seed 11504 | Median from the call of a grant to its event | Check |
|---|---|---|
| Before | 3.7 s | 30 late |
| The review waits whenever the outbox has entries, until the device's general work timer ends | 3.3 s. That timer still discarded rounds. | Clean |
| **It has its own timer of 8 s, and also waits for a batch** | Not measured | Clean on 14 shared cores. Saturated runs are late after the heal. |

The timer bounds what a slow lookup adds to a cutoff, and further changes extend it to 32 s. Another admin's device does not wait for it. `Device::add_members` now also starts its round
beside the lookups. The simulator makes those two calls in sequence, which took up to 6.5 s; the gain of the overlap was not measured.
A grant still takes 6.6 s if the lease from before the partition ends during its lookup.

`membership-burst` was clean with seeds 11511 to 11515, with 39 to 54 keys. In the first, a joiner did not list the group yet when its first send was due. Those runs lacked the wait for a batch.

`continuous-membership-changes` was clean with seeds 11541 to 11544, and `orphan-import-with-omissions` with 11541 to 11543, of which the last has no importing device.

## The heal without spare CPU time

Three runs with 144 devices were on time after the heal. In others, whose relay threads waited for a core seven to ten times as long as they ran, deliveries then took up to 25 s. I did not run the earlier code at that load.
In the 15 s after one such heal, about 80 pairs of a device and a group requested keys, once a second and on every connection. Those 3,300 broadcasts became 182,000 frames to devices:
70 of the 90 MB that they received. Late answers cause more requests, and the devices meanwhile double their connections. That grows with the joiners times the members.

An edge limited broadcasts to one per second and topic only while its uplink was congested. It now does so in any overload. Each pair below ran side by side, on five pinned cores each that other work
also used, with the optimized test profile:

| Seed | Worst window's p99 before and after, s | Late deliveries | Bytes per message |
|---|---|---|---|
| 11545 | 19.4, 10.4 | 5,359, 2,320 | 10,462, 5,173 |
| 11546 | 9.0, 7.6 | 932, 1 | 5,943, 5,204 |
| 11547 | 16.6, 14.0 | 3,193, 2,688 | 7,531, 5,762 |

So a heal on a starved machine is still late. A requester now competes with the topic's others for that one broadcast while the overload lasts.

## Keys

| 200 changes, 144 devices | Without a fault | In the partition |
|---|---|---|
| After a change | 199 | 184 |
| Merges | 25 | 25 |
| Before a change or a cutoff | 13 | 18 |
| For a message | 4 | 3 |
| Per change | 1.20 | 1.15 |

The scenarios make 20 changes at the same instant, so about five groups get concurrent ones each second, and each such group needs a key that follows both. Without a fault, that alone makes about 1.2 keys per change.
A saturated machine adds overlaps, and the same partition then had 1.36. I changed nothing.

`partition-churn` has 175 keys for 107 required. 42 of them precede a membership event, by the [rule for strangers' revocations](stranger-revocations.md). That rule prevents a leak, so it stays.

A profile of 80 changes among 293 devices is flat: 27 CPU-seconds, in which signatures are 5% and evaluating views 3%.

## Drafts on a slow link

A relay writes another device's 600 drafts to the socket at once, where no priority applies. Even an urgent message waited for them.

| Option | Result |
|---|---|
| A class that the sender states and every hop keeps | The queue is behind the edge, so the device would also have to pull that class. For a returning fleet that replaces fan-out with reads. Not built. |
| Close every lagging edge | One burst: at most 8 s instead of 20 s. Under a steady excess it closes again and again, and messages took up to 50 s instead of 32 s. |
| The same, only while the device is caught up | The urgent message was still late. |
| **Close it if what the relay wrote within 0.5 s takes 3 s to arrive, and did not start behind a queue** | One burst: at most 7.7 s, and the drafts end up to 5 s later. A steady excess is unchanged. |

Those are simulations of a 56 kbit/s link with three seeds. The standby becomes the edge, and rounds download the rest newest first. With five bursts in 30 s, most messages are
sooner, but the slowest takes 33 s instead of 21 s, because each burst is newer than what is left of the previous one.

| `slow-link-drafts`, seed | 11503 | 11506 | 11507 | 11508 |
|---|---|---|---|---|
| p99 before and after, s | 21.8, 11.3 | 29.1, 19.4 | 28.6, 23.9 | 45.6, 26.7 |
| Live deliveries to slow links above 10 s | 227, 36 | 490, 191 | 339, 150 | 313, 156 |
| Late by the check | 13, 0 | 366, 157 | 169, 33 | 1,205, 1,879 |

**The scenario still fails.** Several slow senders upload drafts at a steady rate above a slow downlink, and only the sender's class could tell those from new messages. The late deliveries
that the reports name are old messages, up to 3 s late; in two seeds they end a backlog of 128 s.

**A regression that a review found.** With 150 messages every 15 s, which the link carries in 6.5 s, three of five runs on real processes had a delivery above 10 s, and none before. The device now closes the
edge only while over two thirds of the recently named events are missing. One of five runs then reached 10.1 s, and the others 7.9 to 10.0 s, against 9.3 s at first. The figures above precede that condition.

A held reply does not fetch its parent if that is among the announced events that are queued. Fetching it anyway gave 15, 101, 59 and 241 in the second row, and 0, 534, 266 and 1,401 in the third,
at a higher load. No simulation showed a difference, so I dropped it.

## Imports

In `orphans-held` the p99 was 110 ms before the import, 365 and 205 ms during it, and 119 ms afterwards. I blamed the writer, but slices of 64 events instead of 256 gave 303, 231 and 238 ms,
and had not finished. The slowest deliveries wait on the 3G uplink, behind the rounds and trial uploads of new topics. One full packet takes 47 ms there, and 1.2 times the usual latency allows 22 ms.
So an importing device could meet that only by sending almost nothing for its imports.

`mixed-links-reconnect` was clean with seeds 11511 and 11512. The slowest catch-ups on GPRS took 16.3 and 9.4 s, and 6 of 13 exceeded T4's bound.

## `join-storm`

It took 63 s, and its uplinks carried 308 MB, which is their capacity. I changed nothing, because the excess has many parts:

| Payload | MB |
|---|---|
| To devices: create events | 84 |
| To devices: other pages, and the rest | 24, 11 |
| Between relays: publishes to six replicas, and their pushes | 27, 20 |
| Between relays: answers to devices' reads and fetches | 23 |
| Between relays: 122,000 pulls and their responses, offers, and watermarks | 35, 13, 7 |

The first 30 s carry almost no create event. They replicate the notices of links and grants. 83,000 pulls are for quorum reads, which ask all five other replicas, and at most 1,800 of them copy an event.
