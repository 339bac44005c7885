# An independent check of the promises

## Problem

The project's tests share their authors' assumptions. [`check/`](../check/README.md) was written by a model that read the
requirements and the documentation, and no implementation or test. It drives real processes through the command line and
the HTTP API, and keeps its record outside every store.

## Promises

| Promise | Source | Rules |
|---|---|---|
| Saved means two distinct relays after fsync; a saved event and what is needed to read it are never lost | Requirements, README | `receipts`, `no-loss` |
| Nothing is shown or reported before it is durable on the device | api.md, architecture.md | `durability`, `no-loss`, `append-only` |
| A restored device catches up, and shows a resealed draft once | api.md, protocol.md | `ten-seconds`, `no-loss`, `at-most-once` |
| Dependencies apply first; an unreadable parent is opaque | Requirements, api.md | `dependencies-first`, `removal` |
| Held events survive restarts, and every event has a state | Requirements | `event-states` |
| At most once, also with a repeated idempotency key or a restored store | Requirements, api.md, protocol.md | `at-most-once` |
| Removed members and revoked devices read nothing later; joiners nothing earlier | Requirements, threat-model.md | `removal`, `revocation` |
| Delivery within 10 s once dependencies are reachable | Requirements | `ten-seconds` |
| A side with one relay delivers and does not save; a side with two saves | relays.md, sync.md | `ten-seconds`, `receipts`, `saving` |
| The same members and messages in the same order | Requirements, README | `convergence` |
| The feed is append-only and resumable; messages are not altered | api.md | `append-only`, `integrity` |
| A relay loses nothing in a power loss, and catches up from an old or empty disk | operations.md | `no-loss` |
| A connected admin does not admit a revoked device from an outdated contact, with at most one faulty relay | threat-model.md, api.md | `admission` |
| A full relay refuses with an explicit error, and nothing is lost | Requirements, README | `refusal`, `receipts`, `no-loss` |
| Keys rotate every 500 messages | Requirements, protocol.md | `rotation` |
| An overloaded relay refuses; unread counts exclude held events; lying relays and members gain nothing; clocks do not matter | Requirements, threat-model.md | **Not checked here** |

## Design

- **Entitlement comes from the dependency graph.** Wall-clock times leave every message near a membership change
  ambiguous, and those are the interesting ones. One admin per group makes one request at a time, so each membership event
  maps to a request, and the members under a key follow from the key's past.
- **A witness tests durability.** Devices upload again what relays lose, which would hide a missing fsync. The load ends
  with a power loss everywhere. All relays but one return, and a member that has never connected must read every saved
  message before any other device starts.
- **A crashed store is read offline.** The reverse also hides a missing fsync: relays supply what a device lost, possibly
  in the same order. The first version could not see that. Now a copy of the store is opened without a connection before
  every start, and compared with what the device had reported.
- **Each outdated contact belongs to a new user.** Members and siblings pass on every revocation that they know, which would
  hide a missing lookup. The revoking device is killed once it has nothing unsaved, so only relays can inform the admin. Both of
  the user's devices then import that admin's export offline, so a withheld invitation alone does not pass.

## Separate machines, with revocation lookups

The run at bb692fd added `admission`, `refusal` and `rotation`. It had three networks as in the next section, with 388 s of
load. They shared five relay machines, with one relay of each network on each, and had three device machines each. The
destroyed machine returned after 36 s: with the old key in one network, and with a new key, port and directory in the others.
Most partitions lasted 16 s.

| Sum of three networks | bb692fd |
|---|---|
| Saved messages; key events; membership events | 79,292; 1,588; 1,418 |
| Stores read offline after a kill or power loss | 333 |
| Device rollbacks and wipes | 21 |
| Timed saves; timed deliveries | 42,764; 1,102,258 |
| Outdated contacts within the promise; revoked devices admitted | 420; 0 |
| Outdated contacts outside the promise; revoked devices admitted | 695; 5 |
| Most messages under one key | 405 |
| Violations | 0 |

| Fault | Longest delivery, s | Longest save, s |
|---|---|---|
| Three power losses of each device machine in 21 s | 0.3 | 0.2 |
| One relay paused; two relays paused | 1.3; 1.9 | 1.3; 1.9 |
| Partition with two and three relays | 1.9 | 2.4 |
| Partition with one and four relays | 2.4 | 1.8 |
| Partition with two, two and one relays | 2.2 | 2.4 |
| One relay cannot send; another cannot receive | 2.1; 2.6 | 2.2; 2.6 |
| Power loss of all relays | 1.2 | 1.2 |
| Relays split three ways while devices reach all | 3.3 | 3.6 |
| One device machine cannot receive from the relays; another is paused | 1.1; 0.6 | 1.7; 0.4 |
| Devices killed, paused, rolled back and wiped, while one relay is rolled back, one wiped and one killed | 1.8 | 1.4 |
| Partition with two and three relays, 31 s, with a device power loss on the smaller side | 2.8 | 2.6 |
| All relays full, 12 s | 2.6 | 2.9 |
| A relay destroyed and replaced | 1.4 | 0.2 |
| Power loss of every machine, then the witness with four relays | 1.6 | 0.1 |

**The side with one relay was fast again.** Its longest deliveries in the partition with one and four relays were 2.4, 2.3
and 2.0 s, against 5.9, 7.4 and 6.8 s at aed4ce3.

**The documented limit of the lookup occurs in practice.** In each of the five admissions, the revoked device decrypted a message
from the admin's export. Two admins could receive from no relay. Two asked within 0.3 s after a partition healed. One reached
every relay while the relays were split from each other. The last three requests returned in under 0.1 s.

**Controls show that the new rules notice.** With an admin started `--offline`, the revoked device applied the message after both
a create and a grant. `refusal` failed in two local runs in which a mistake in the check's own edit of `relay.toml` stopped the
relays instead of filling them.

## Separate machines, with the redo log

Each run has three independent networks with different seeds, under the same faults at the same time. A network has five
relay machines in three zones and three device machines, with 24 devices, four groups and about 395 s of load. The machines are
virtual, with 2 cores and a round trip of about 2 ms. Waits exclude the time in which delivery or saving was impossible.
One network replaces its destroyed relay after about 40 s with the old key and address. The others do so after 17 s with a
new key, address and directory, on a machine with one core.

| Sum of three networks | 134b278 | aed4ce3 |
|---|---|---|
| Saved messages; key events; membership events | 81,497; 1,699; 1,481 | 80,730; 1,713; 1,480 |
| Stores read offline after a kill or power loss | 378 | 378 |
| Device rollbacks and wipes | 21 | 21 |
| Timed saves | 43,843 | 43,491 |
| Timed deliveries | 1,157,775 | 1,109,885 |
| Violations | 0 | 0 |

| Fault; longest delivery and longest save, in seconds | 134b278 | aed4ce3 |
|---|---|---|
| Four power losses of each device machine in 41 s | 0.3; 0.1 | 0.4; 0.1 |
| One relay paused, 14 s | 1.3; 1.4 | 1.4; 1.4 |
| Two relays paused, 15 s | 1.9; 2.1 | 1.8; 2.1 |
| Partition with two and three relays, 18 s | 2.8; 2.9 | 2.8; 2.8 |
| Partition with one and four relays, 18 s | 4.7; 2.9 | 7.4; 2.0 |
| Partition with two, two and one relays, 18 s | 3.9; 3.9 | 5.8; 3.9 |
| One relay cannot send; another cannot receive; 15 s each | 4.6; 4.7 | 4.6; 3.9 |
| Power loss of all relays | 1.2; 1.1 | 1.4; 1.3 |
| Relays split three ways while devices reach all, 18 s | 5.2; 2.5 | 4.6; 3.7 |
| One device machine cannot receive from the relays, 15 s | 1.2; 1.7 | 1.1; 1.4 |
| One device machine paused, 8 s | 0.5; 0.3 | 0.3; 0.2 |
| Devices killed, paused, rolled back and wiped, while one relay is rolled back and another wiped | 1.8; 0.9 | 1.4; 1.1 |
| Partition with two and three relays, 28 s, with a device power loss on the smaller side | 3.9; 3.4 | 4.0; 3.8 |
| A relay destroyed and replaced | 1.9; 1.8 | 1.8; 1.7 |
| Power loss of every machine, then the witness with four relays | 1.6; 0.1 | 2.2; 0.1 |

**The side with one relay became slower.** In the partition with one and four relays, the three networks' longest
deliveries rose from 2.9, 4.7 and 3.0 s to 5.9, 7.4 and 6.8 s. Those over 5 s were all on the side with one relay, and
ended 5 to 8 s after the partition began. The [overload fixes](overload-feedback.md) lie between the two commits, but the cause
was not isolated. Each commit ran once.

**A control shows that the power losses drop data and that the check notices.** On another machine, devices ran with `fsync`
and `fdatasync` replaced by empty functions through `LD_PRELOAD`. One power loss at 134b278 gave 423 violations of
`durability`; one store came back at sequence 13 after reporting 525.

The injected power loss kills the processes and then drops unsynced writes. It tears no 4 KiB block, and any fsync saves all
creations and renames. An fsync takes under a millisecond, so a report that precedes its fsync only briefly would pass.

## Separate machines, before the redo log

Five relay machines with 2 cores and two device machines with 4 cores, all virtual, with a round trip of about 2 ms; their
speed varies between runs. 22 devices, four groups, 318 s of load. Waits exclude the time in which delivery was impossible.

| | Commit 9e6f376 | Commit 2b1c1df |
|---|---|---|
| Saved messages; key events; membership events | 19,088; 464; 408 | 19,066; 464; 406 |
| Links, revocations | 9, 6 | 9, 6 |
| Feed entries | 306,841 | 305,102 |
| Timed deliveries | 235,724 | 221,087 |
| Violations of `ten-seconds` | **953**, and 8,034 caused by the recorder | 0 |
| Violations of any other rule | 0 | 0 |

| Fault, and the longest wait during or after it | 9e6f376 | 2b1c1df |
|---|---|---|
| One relay paused, 14 s | 1.2 s | 1.2 s |
| Two relays paused, 15 s | 1.4 s | 1.9 s |
| Partition with two and three relays, 18 s | 4.9 s | 2.8 s |
| One relay cannot send, then another cannot receive, 15 s each | 1.4 s | 2.0 s |
| Partition with one and four relays, 18 s | **21.1 s** | 2.8 s |
| Power loss of all relays | 2.8 s | 1.0 s |
| Power loss of one device machine | 0.3 s | 0.2 s |
| Relays partitioned from each other while devices reach all, 18 s | **19.3 s** | 3.8 s |
| One device machine cannot receive from the relays, 15 s | 5.9 s | 0.9 s |
| A relay destroyed and replaced after 50 s: with its old key, then with a new key and directory | 17.8 s (recorder) | 1.8 s |
| One device machine paused, 8 s | 1.2 s | 0.4 s |
| A relay killed and wiped | Not run | 0.1 s |
| Power loss of every machine, then the witness with four relays | 1.0 s | 1.1 s |

The second run also had three zones. The relays ran without systemd, so the unit file is not tested here.

## One machine

The machine was shared and heavily loaded. A round is eight faults: pausing one relay, pausing all but one, killing all,
wiping one and rolling one back; and pausing, killing and rolling back devices. The partitions among relays were routing
rules in a network namespace. Only `ten-seconds` ever failed.

| Commit | Run | Saved | Deliveries | Longest wait | Violations |
|---|---|---|---|---|---|
| 9e6f376 | One round, with three relays killed for 3 s instead of paused | 3,140 | 35,971 | 7.7 s | 0 |
| 9e6f376 | One round | 4,446 | 56,034 | 10.9 s | 24 (finding 1) |
| bc7f512 | One round; another with a debug build on two cores | 5,009 | 62,822 | 6.4 s | 0 |
| b00f167 | Three rounds with each of seeds 1 and 3 | 22,717 | 254,851 | 11.7 s | 64 (finding 3) |
| b00f167 | Five partitions among relays | 7,532 | 89,473 | 11.2 s | 622 (recorder) |
| 2b1c1df | Three rounds with each of seeds 1 and 3 | 22,718 | 258,884 | 4.7 s | 0 |
| 2b1c1df | Five partitions among relays | 7,429 | 90,121 | 5.9 s | 0 |
| d6ea7a6 | One round with a debug build, as in CI | 950 | 12,106 | 3.7 s | 0 |
| e1cce56 | One round, with 24 devices and a wiped device as a ninth fault | 5,956 | 88,927 | 4.5 s | 0 |

## Findings

The first three are absent from the runs at 2b1c1df.

1. **A side with one relay stopped delivering.** From about 7 s after the partition, some senders' messages reached nobody
   on their own side until it healed: 120 deliveries took 10 to 21 s.
2. **Relays that were partitioned from each other split the devices.** Messages were saved in 0.1 s, but 833 deliveries took
   10 to 19 s, although every device could reach every relay.
3. **The fix for reconnection storms slowed failover.** With three of four relays paused, one device received nothing for
   10 s in two of six injections.
4. **An empty `idempotency_key` dropped messages.** Every later text got status 200 and the first operation. It is now
   refused. This came from about 90 ordinary mistakes tried on the command line and the API. The other results were
   minor: blank names, a silent one-relay network, a byte order mark in JSON, and gaps in the operator's guide.

## Where the check was wrong

The recorder twice reported its own lag. A newly linked device catches up on thousands of messages, and the thread that
timed the feed also requested each message. After that moved to another thread, it still read only 450 entries/s on the
loaded machine, while the same store streamed 6,776 entries in 0.18 s to an idle reader. In both cases the device's own
message was recorded as saved 10 s or more before it was recorded in its own feed.

The limit, workload and seeds did not change. An event's time is now the earlier of its streamed entry and the first
status whose sequence includes it; both are upper bounds on when it was applied. The cost is that a slow event stream
alone no longer fails the rule. `independent-review.md` has a review of this change.
