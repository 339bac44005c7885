# Slack in the ten-second promise

## Problem

Every 100,000 fresh seeds had about five late deliveries ([ten-second-promise.md](ten-second-promise.md)). Four scenarios still
failed, and a side with one relay had become slower on real machines ([independent-check.md](independent-check.md)).

## Method

A temporary change ran the deadline check every 0.5 s from 5 s after the last fault, and logged each miss. Two scripts drew
scenarios with denser faults than the seeds, and each stored scenario ran with other seeds. All times are virtual.

I expected many near misses in ordinary seeds, and 4,000 had 11 above 5 s. Reseeding a failed scenario was far more productive:
597364 looked like a rare coincidence, and failed with 64 of 120 seeds.

## Timeouts

The main cause was one number with three uses. A late heartbeat raised a connection's tolerance to as much as 3 s for a
minute. That also made the publish timeout 4.5 s and the audit's grace period 2 s, and exempted the edge from demotion. So
after any short partition, an omitting edge cost up to 5 s for each event of a chain. Requests now have their own tolerance,
which only demotions raise. Under overload it still stops demotions for omission after two.

Each row disables one change. The figures are for eight stored scenarios with 64 seeds each, at about e4fe5b7:

| Without | Runs of 512 above 6 s | Above 8 s | Failed |
|---|---|---|---|
| Nothing | 19 | 0 | 0 |
| The request tolerance | 90 | 27 | 0 |
| Dials every 0.5 s until one is accepted, and a standby after 0.5 to 3 s instead of 1 to 4 s | 34 | 1 | 0 |
| `Unreachable` as evidence against the device's own connection to that relay | 26 | 3 | 0 |
| A new edge uploads the gaps that the previous sessions found, without confirming twice | 31 | 3 | 0 |
| Announced notices are fetched at once | 26 | 0 | 0 |
| Comparing with a home that another connection does not reach | 29 | 10 | 9 |
| Repeating that comparison | 24 | 8 | 8 |
| A repair starts on a route to the holder that lacks it | 43 | 23 | 23 |
| An edge's answers are incomplete while two homes have no link, or while it uses a stand-in | 23 | 0 | 0 |

The last row matters when no member can upload. In such a scenario, 2 of 800 seeds fail without it and none with it.

Four changes were not measured separately. A standby with a high tolerance is pinged early, so it counts as silent after 5 s
instead of 7 s. A stuck publish takes a new standby at once. The comparison that replaces a missing standby follows after 6 s
instead of 8 s, and repeats. The first history requests are 1.5 s apart.

| Scenario | Failed of 120 before | Failed at 0879c98 | Slowest |
|---|---|---|---|
| 1000140995 | 19 | 0 of 200 | 8.5 s |
| 1000137155 | 1 | 0 of 200 | 8 s |
| 519300 | 5 | 0 of 200 | Under 5 s |
| 597364 | 64 | 0 of 120, at e085685 | Under 5 s |

Revocation lookups shifted the timing of every scenario in between. Before they did, 1000140995 still failed 1 of 300 seeds,
because a swap discarded a confirmation that was running, and the other three had no failure in 120.

## Broken links between homes

519300 was not a timeout. Two homes had no link, the third discarded, and every comparison ended at the third. Two special
cases already handled other arrangements of that fault, and the denser scenarios found five more.

| Rule | Result |
|---|---|
| Always compare with all three homes | Not built. It adds half to the comparisons of every reconnect. |
| Only if a connection reaches at most one other home; repeated only while a third home bridges (de798ae) | Failed 9 of 300 seeds where that connection's homes are one full and one dishonest, and 2 of 500 where only a member can carry the event |
| **Any home that only some connections reach; repeated after new events** (0879c98) | None of 200 and of 500 |

The chosen rule costs traffic while relays are partitioned and devices reach both sides. With 20 members and 10 messages per
second, a member sends 10 queries per second instead of 3.2, and all bytes rise from 2.1 to 3.2 MB in 20 s. Comparing only the
classes with new events saved 4% of the queries, and was dropped. A failed relay causes no dispute, because no connection
reaches it. Flapping links do, so a device starts at most two such audits per second on average, and none while it is
catching up or finds relays busy. That was not measured with a fleet.

## The side with one relay

I suspected dial pacing. On the virtual clock, with five relays and 100 seeds, messages sent within the side took at most
3.9 s. The late ones had been in flight when the partition began, so only some members had them, and they waited for a history
request. That needs `Unreachable`, which was delayed by 4 s from a relay's third outage, and the real check runs its faults in a row.

| Slowest delivery of 100 seeds | Before | At 0b935a6 |
|---|---|---|
| Sent within the side | 3.4 s | 2.4 s |
| In flight | 6.2 s | 4.4 s |
| In flight, after two short partitions | 9.5 s | 6.5 s |

The delay is now 2 s, the first request follows within 1 s instead of 3 s, and since e4fe5b7 an outage of over 10 s does not count as
flapping. On separate machines that side then resumed in 2.0 to 2.4 s ([independent-check.md](independent-check.md)).

## Later runs

Eight failures of 120,000 seeds at 9aa0ad4 involved bursts of 16 KB messages, and passed once the publisher probed long publishes.
Reseeding them, and further dense scenarios, showed three more causes, which b2ad8a1 fixes:

| Cause | Before | After |
|---|---|---|
| A long publish stayed on a silent standby, and held the window until that was closed | 5 of 104 seeds above 8 s | None above 6 s |
| A repair for a discarding home took an edge that reached no other home | 11 of 200 fail | None |
| Without a standby, the second comparison waited 6 s after a failover | One scenario failed | It passes with 4 s; not reseeded |

The next 120,000 seeds had two more, which e5ab15a fixes. Each then passes 104 seeds:

| Seed | Cause | Failed of 104 |
|---|---|---|
| 1019161 | An overloaded standby refused the fetch of an announced event, the edge omitted it, and the audit forgot it. **Unbounded.** A comparison now follows. | 10 |
| 1003001854 | A listener's audit began just before a failover, and downloaded the backlog beside the new edge on a 2G link. | 8 |

Two of 2,500 further dense scenarios had one cause. `Full` paused a lane because every route was assumed to lead to the same homes,
which a broken link makes false. Such a batch now takes the next route. The shrunk scenarios went from 27 and 19 failures in 100 seeds
to none, though the second, with two full relays, a dropping edge and a broken link, still takes up to 9.5 s.

## What remains

Seed 1116018 fails at 5315a03; [slow-edges.md](slow-edges.md) has the later fix. Its shrunk scenario passes 400 other
seeds. A device catches up at an edge whose own link is full of live events, and gets one page every 2 to 6 s. Each counts as progress,
and the audit waits for the round. I guessed that leaving a drained relay had raised the query timeout, but without that it still
fails. Starting the audit early should help, and was not built, because every device of a reconnect storm would then download twice.

With full relays, slow commits and bursts added to the dense scenarios, 2 of 2,500 failed at b2ad8a1. Neither is fixed:

- One home discards, one is full, and the third is cut from both and from the device, whose connections go to the first two. They
  agree that the third has failed, although a fourth relay reaches it. Trying further relays would make devices dial after every
  relay failure. The shrunk scenario fails 1 of 100 seeds.
- One home omits, one is paused, and the third is full and cut from the first. The standby cycles through five holders with a growing
  backoff, and reaches the stand-in after 9.8 s. The shrunk scenario fails none of 100 other seeds.

[docs/sync.md](../docs/sync.md#time-budget) adds up the timers. Its worst chain has three faults and no slack. The next
candidates are the 3 s that confirm a gap and the 3 s of tolerance, and both protect overloaded relays.
