# What a send waits for

## Problem

On many machines, 1 to 3% of the sends reported an error without any fault, and `seal` was the largest stage of the tail ([fleet-and-120-relays.md](fleet-and-120-relays.md)).
On one machine, `silent-relay.toml` missed both of its targets ([failover-after-overload-control.md](failover-after-overload-control.md)).

## The errors were the device's own

I expected a refusal that the relays' counter missed. But every refusal passes that counter, and the benchmark counts any `error` of an unsaved operation. These set one:

| Source | Without a fault |
|---|---|
| A relay's refusal of the message, or an overload that pauses its class | No, since the counter did not move |
| A blocker that is not transient, a restored draft, a damaged upload | No |
| **Two receipts, and not yet `saved`** | **Yes** |

The last one said that membership changes or invitations were not on two relays. Since [the audit follows the seal](bad-wraps.md#the-audit-follows-the-seal), it also applied whenever the receipts
overtook the audit, which takes 24 ms of CPU time in the largest groups and several times that on a busy machine. The text was then false.
It now needs a deferred invitation, or an earlier upload that a relay has answered without saving it. Two tests fail without that change.

On a starved machine, `silent-relay` had 2 such sends of about 900 before. A message whose key has failed its audit now shows no cause until a relay answers its repair.

## Which sends wait before the seal

A temporary trace recorded each call of `send_messages`: its wait for the writer, its time, its writes, and why it left a draft.
The run was `t1-reference.toml` at a scale of 0.0065 with 9 relays and ten times the churn, at a load average of 270 on 32 cores. **It was void:** 38 deliveries took over 10 s. So only its counts mean anything.

| Of 1,895 calls | Number | Cause |
|---|---|---|
| Sealed in the call | 1,859 | They waited only for the writer and their commit. The median was 1.4 ms of CPU time and 104 KB. |
| Of all calls, over 200 KB written | 364 | The live messages since the last commit, and often a checkpoint. The trace cannot tell the two apart. |
| Queued, because another device's key was expected | 20 | They held a valid lease. The ten sends with the most deliveries in the slowest 1% were among them. |
| Queued behind an earlier draft | 6 | |
| Queued for a group that was not synced | 6 | Not traced |
| Queued for an expired lease | 4 | The writer or the relay was over a second late. |

In `two-relays-down-sparse`, none of 581 calls left a draft. So leases are not what sends wait for, and none of their rules was changed.

The next pilot on many machines (`0d7efe9a`, 13,843 devices, before the change below) agrees. Its only errors were 46 real refusals, at the loss and return of a zone. Among its 79,370 sampled sends, the seal's p99 was 270 to 400 ms
for every size of group. It followed how long the sender's own machine took to commit a delivery:

| The sender's `apply` at p90, ms | Share of the sends | `seal` p50, p90, p99 | Share of the seals over 100 ms |
|---|---|---|---|
| Below 3 | 19% | 2.4, 7.2, 25 | 1% |
| 3 to 9 | 32% | 3.4, 14, 59 | 3% |
| 9 to 27 | 29% | 6.1, 35, 161 | 14% |
| 27 to 81 | 14% | 19, 129, 408 | 39% |
| More | 6% | 47 to 124, 285 to 1,383, 950 to 1,810 | 44% |

So a seal costs two to three deliveries on the same machine: it waits for the writer, and then commits 11 to 200 pages where a delivery appends one. Sending through the redo log would remove that, and needs a new format of the store.

**The checkpoint.** The commit of a send includes up to 256 live messages from the redo log, so it is often the one that fills the WAL. SQLite then copied the WAL and synced twice more
before the call returned. Commits of calls and pending work now leave that to the end of their iteration, after the uploads and replies have left, where it overlaps with the round trip.
The commit of the receipts then restarts the WAL, which costs a further fsync. An earlier attempt, in [live-commits.md](live-commits.md#a-plain-file), made checkpoints after every kind of commit and also on a full disk. This one changes nothing while space is short.

**The expected key** is left as it is. The draft waits for a round even if the key arrives live meanwhile, although no promise needs that. At T1's churn I estimate that it affects 0.02% of the sends, which cannot move a p99.

## The benchmark's own 2 ms

Tokio rounds a deadline up to a millisecond, and then its wait too. One such timer started each send, and another released it from the emulated uplink. Device processes now use a `timerfd` for both, which is never early.
**That is no gain of the product,** and figures from before `dc6bbff7` are about 2 ms higher. Storeless clients keep the old timers, because a process has thousands of links and too few descriptors.
The uplink still adds 0.5 ms, which makes up for a downlink that may be as much early.

## One disk for all recipients

A message to 200 devices makes 200 processes sync one disk at the same instant. A bare program that only overwrites 400 bytes and calls `fdatasync` shows what that costs (100 rounds, load average 93):

| Processes | The median process, ms: p10 and p50 of the rounds | Until all have finished |
|---|---|---|
| 1 | 0.5, 0.9 | 0.6, 1.2 |
| 30 | 0.6, 1.1 | 1.9, 2.9 |
| 200 | 2.3, 3.9 | 7.1, 8.7 |

`silent-relay` with all these changes and seed 11320, once with its stores on the disk and once in memory. Other jobs shared the machine, which was 37 and 49% idle. Both checks were clean. The second row has no fsync, so it only explains the first.

| ms | p50 | p99 outside the failure | `call`, `seal`, `transit`, `socket`, `apply` at p50 | Their means in the slowest 1% |
|---|---|---|---|---|
| Disk | 54.8 | **91** | 0.1, 2.3, 45.3, 0.6, 3.7 | 0.4, 5.9, 80.1, 6.2, 12.2 |
| Memory | 46.6 | 65 | 0.1, 1.1, 43.3, 0.7, 0.4 | 0.2, 2.0, 70.0, 2.4, 0.8 |

The slowest 1% coincide with other large messages. The sends from 65 ms before to 15 ms after theirs had 545 recipients, against 264 for all deliveries. The relays share the cores and the disk with those recipients.

The relay's write budget and push interval are negligible without pressure, and its path has no timer. With stores in memory, the fastest 1% of `transit` took 42.5 ms, of which the emulated link is 41.1.
Pushing in parallel to the relay's fsync [was tried before](scale-out.md#pushing-in-parallel-to-the-fsync), and not again.

Three alternating runs on the shared machine, with 43 to 50 devices and seeds 11303 to 11305, had a `seal` p99 of 17, 31 and 16 ms before the changes, and 6, 13 and 14 after. The load average was 38 to 264, so they establish no gain.
Their `call` had a p50 of 1.3, 1.2 and 1.2 ms, and then 0.1 each time.

Five alternating runs of `silent-relay`, all clean, could not compare the builds either. Old is `6371146b`. **The new build was worse in both pairs,** each time on a busier machine, so a regression is not excluded.

| Seed | 11321, old | New | 11322, old | New | 11323, old |
|---|---|---|---|---|---|
| Load average before; idle share | 12; 60% | 97; 34% | 81; 3% | 110; 0% | 124; 0% |
| p50; p99 outside the failure, ms | 55; 71 | 56; 133 | 69; 108 | 82; 162 | 82; 193 |

## Both relays of a device

On the virtual clock, with 12 relays and the reference link (`sync_client/takeover.rs`, and a sweep of 56 phases):

| Its edge and standby fall silent together | The slowest message |
|---|---|
| A sender that was just active; an idle one | 1.4 s; 1.2 s |
| A recipient that was just active | 1.4 s |
| An idle recipient | 4.8 s, until a lease is overdue |

Nobody is left to tell the device. Two relays of different zones are the pair of 2.1% of the devices among twelve, and no choice of pairs gets below 1.5%. An active device has messages over 1 s for 0.4 s of the window,
so by calculation 0.2% of a 10 s window exceed 1 s at peak load, and T12's p99 holds. If all devices are idle it is about 1%, so that case can go either way, and with fewer relays it is worse.

| Option | Why not |
|---|---|
| An idle device notices within 1 s | Four to five times the frames, against T10 |
| A third connection | T12 allows 2.2. |
| Ping after half the timeout of an unanswered publish | It would bring only idle senders to 0.9 s, and make lossy links dial sooner. Not built. |

`two-relays-down-sparse.toml` kills its relays, so their connections are reset and this case does not occur in it. With `pause_relay` instead, seed 11306 had a clean check, a worst window of 143 ms against
115 before the failure, a maximum of 785 ms and 2.10 connections. That is one run on a saturated machine, and with about seven such devices it says little about them.

## The window of 2.1 times

A window of the sparse scenarios has 60 sends, and one to a large group is 4% of its deliveries. Its p99 is therefore the slowest such send. The two scenarios had run at the same time with the same seed, and both had it,
so one stall of the machine for 60 ms would explain it. Repeated with that seed on a busy machine, no send was queued, and the window had 93 ms between 96 and 84. **The cause remains unknown.**
