# A replica set per partition

## Problem

Three rules involved every relay: completeness, readiness and retention. A primary replica was complete only with reports from all
other relays but one, so any two failures stopped all evidence. Among 100 relays that would be the usual state. Devices then sealed on a
timer, after 3 s:

| Release 0.2.0, 12 relays, 328 devices, loaded machine | p50 | p99 | Worst window p99 |
|---|---|---|---|
| Two relays down | 118 ms | 3,834 ms | 4,111 ms |
| A zone down | 112 ms | 3,834 ms | 4,114 ms |

It was unsafe too. A saved removal is on two of three primaries, and a device read from two, so the only common one could be dishonest.

## Decisions

### Placement

Six replicas, with write and read quorums of four. Each rank takes the best-scoring relay of a zone with the fewest earlier ranks. For
the first three ranks that equals the earlier rule, so an upgrade moves no message, and a test pins a hash of those ranks. Ranks 4 to 6 were
already the first fallbacks. They now have the keys in advance, which also lets them save a joiner's reply without any other member.

### Who collects the read quorum

| Option | Queries per idle send | Why not, or why |
|---|---|---|
| The device asks each replica through both connections | 16 to 24, from 4 | About 1.2 KB, or 200 ms on a 2G uplink, and it must hedge silent replicas |
| The edge asks each replica | 4, and 24 between relays | Each differing replica still needs its own round by the device |
| The answering replica compares digests with the others | 4, and 20 between relays | Five reads of the index per query |
| **The answering replica asks for a watermark per link** | 4 | Chosen. One short frame per link covers all waiting queries and reads no disk. |

Only the last was built; the counts are calculated. It relies on what anti-entropy already knows: the sender of offers tracks which
control events each peer has not confirmed. The writer tells the router before it signs, so a watermark that was requested after a
receipt names that event's partition. Only then does the replica pull the topic. A lease will need the same frame, sent periodically to edges.

A replica that does not count itself answers at once. Otherwise every query during its recovery would download the topic's history from five
peers, beside the scan.

### Receipts of control replicas come after the save

Any two receipts make an event saved. If two control replicas could sign first, no primary would have the event while all of them claimed
to be complete. The edge therefore sends control events to the rest of the set only after the second receipt. Binding costs one more fsync and round
trip between relays, and an overloaded edge sends no extra copies.

### Two levels of completeness

"Has every saved event" cannot hold while two relays that may have saved one together are down. Keeping only that level would make
devices poll during every such outage. `CaughtUp` says that no reachable relay has more, which suffices to stop polling. `Complete` counts the first nine
ranks instead of all relays, and is unchanged up to nine. The cost: an event saved beyond the ninth rank, on one side of a partition, no longer
withdraws it.

The first version let an isolated primary claim `CaughtUp`, since it had copied from everybody that it reached. A simulator trace showed
that, and the level now needs another primary.

### Transfer after a change of the directory

A new relay has only the new directory, whose history is hashes, so it cannot compute the previous set.

| Option | Result |
|---|---|
| Copy from all relays but two | Implies four of every earlier set of six, but counts all relays, and a restart cannot tell whether it is needed |
| Put the earlier relays into the directory | Changes the signed format, and every restart would depend on the old set for good |
| **Members claim their previous set** | Chosen |

Each report names the settings from which its sender came directly, and the partitions that it had then. Four equal claims contain three honest
members, whether or not the fourth was one. Because they came directly, no settings in between can have had a quorum, so several `add-relay`
commands before one `publish` need nothing special. A claimed size of one would let a single relay form the quorum, so three claims are the minimum.

The result is stored in the index. Unlike completeness it may be, because it stays true of an old copy of the disk. Without that row, a restart of all
relays needed all but one of them back.

The earlier rule, copies from all relays but one, remains for small sets and overlapping changes. We assumed that it implied a transfer. The
model (`crates/hoska-wire/tests`) found a counterexample for sets of four and five that lose a member, so those need every relay.

### The scan has two passes

With one pass, an empty disk counted only after it had copied the messages, and a network that grew from three to six relays had no read
quorum until then. Control events now go first. The sender also keeps what it has scanned across directories, so a revocation no longer
rescans every topic on every link.

## Cost of six copies

Bytes per control event of 497 bytes, on 12 relays in three zones, in the deterministic cluster of `tests/core`. The edges take turns, nobody
subscribes, and idle traffic is subtracted. The first row is the same code with `REPLICA_COUNT = 3`.

| | Stored | Between relays, at 10 events/s | At 300 events/s |
|---|---|---|---|
| Three copies | 1,539 | 2,138 | 2,177 |
| **Six copies** | 3,078 | 5,558 | 5,514 |
| Six copies, offered only once a second | 3,078 | 5,333 | 4,052 |

Traffic grows 2.6-fold and not 2-fold, because 30 pairs of replicas confirm each event instead of six. Offering after 50 ms costs up to 36% more. We keep it, because
a removal then passes a dishonest edge at once, an invitation reaches its inbox in that time, and a quorum read needs a pull only during those 50 ms.
Messages cost what they did. The device gets six receipts of 108 bytes instead of three.

## Checks

The model in `crates/hoska-wire/tests` checks the rules, and `tests/core/random_quorums.rs` the real relays: cuts that are no partition, restarts, added and
drained relays, beside one dishonest relay or one wiped disk. In 240 further seeds, none of 13,798 answers with a read quorum missed a binding event, and every
set recovered. Eleven mutations, such as skipping the pull, the recovery or each way of transfer, each fail a directed test. The random test caught only the
first of the four that we tried on it, so it does not replace those.

Nine relays of release 0.2.0 were killed with events on two fallbacks only, and restarted with this code. With those two killed again, a new member got every message.
`tests/core/upgrade.rs` repeats the move from the logs of such a run.

## What went wrong

**Waiting for the third of three.** A comparison waited up to 1 s for the watermark of a relay behind a saturated uplink, whose heartbeats still
trickled in. Devices took that for the path's latency and kept reading through the slow relay. `slow-relay-and-a-discarding-one-2000002534.jsonl`
failed for 17 of 40 seeds, from 0. A replica now measures each peer's watermark delay and skips one that is as slow as a silent one: 0 of 40.
A flag on the queries that need a quorum would keep all other comparisons from waiting, but makes the first draft after a connection take another round.

**New relays hid saved events.** A tester (a model) saved a message on two replicas, stopped those, and added six relays. That moved both beyond the ninth rank, the primaries became
`Complete`, and a cutoff became final without the message in 10 of 24 groups. The transfer covered only binding events, whose quorum is large; we had dismissed the same case for saved ones as rare, although
adding relays is how an operator reacts to an outage. After a change, every relay now counts as a candidate until the partition has been complete once. Keeping only the earlier candidates would be more available,
but a new primary does not know them. While two relays are down, a change therefore leaves answers at `CaughtUp`, which suffices for sealing.

**Slow disks now delay rounds.** A replica must store a competing key before it answers. With two of three disks at 700 ms per commit, nine of 14 senders
paused for one commit at a rotation. Before, such a replica answered at once without the key. Our first guess, that the first round of the idle senders was to blame, was wrong.

## Structure

`Router` had 133 methods on one struct of 30 fields. It now only dispatches to `Peers`, the edge's `Coordinator` and the `ReplicaServer`, which do
not call each other. `Peers` reports links and directories as events. They share a thread, because each frame would otherwise cross one more queue.
The store's writer, `Replica`, is still one struct whose methods span eleven files.
