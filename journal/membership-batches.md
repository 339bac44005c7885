# Batches of membership changes

## Problem

`membership-burst` (36 changes by four admins in 4 s; 115 devices; 240/60 kbit/s) had 19 and 53 late deliveries with seed 9500, and 82 to 84 keys. I logged every
frame and the caller of every key.

- The busiest admin made 17 keys for 12 changes, and its last upload left at 16.5 s. A message of its own waited 8.5 s behind them.
- A removal restarts the round that an admission waits for, so one joiner was invited 6 s after its grant.
- That joiner then read 78 KB of control events in sequential pages, beside 130 KB of live ones.

**The limit.** A key has 36 B per device: 4 KB, or 0.55 s of that uplink. A membership event must be hidden from every user whose removal its author has applied, so
a key separates any two events of one admin. Nine changes cost 6.3 s, or 1.0 s as one event and one key. Changes that arrive over 3 s can therefore reach all members about 2 s
after the last call. A joiner also needs its history, 85 KB or 2.9 s, and five round trips, so about 7 s. Wrapping takes about 33 µs per device, and limits nothing.

## Options

| Option | Result |
|---|---|
| Several removals under one key, as separate events | A removed user could read every later one. Not built. |
| Make the key after a change only when something needs it | Still one key per removal, and other senders would rotate meanwhile. Not built. |
| Batch until the round after the previous removal ends | A 25 KB key takes 4 s on 2G and the round 0.5 s, so the queue would grow. A removal would wait for a sync. Not built. |
| **Batch until relays have answered the device's last key, for at most 5 s** | Chosen. An isolated change does not wait. |

The cost is that the users of one batch can read each other's removal, and that a removal can be sealed one upload later.

## Each step

One run per seed on a loaded machine. Keys are for 36 changes.

| Step | Keys | Late deliveries |
|---|---|---|
| Before, seed 9500 | 82, 84 | 53, 19 |
| A batch per kind, and one admin merges; seed 9500 | 53 | 0 |
| No key for a stranger's log without an exclusion, and every connected admin waits for the merge; seeds 9531 to 9533 | 42, 49, 66 | 0, 6, 103 |
| One batch for both kinds, which a waiting draft does not end, and other admins' cutoffs wait for a pause; seeds 9532 to 9537 | 37, 47, 36, 50, 44, 48 | 4 with seed 9535, else 0 |
| A joiner reads its history in two halves; seed 9535, then the unused 9561 to 9565 | 45; 42, 45, 49, 42, 41 | 0. The slowest took 9.3; 9.9, 5.9, 8.4, 4.5, 5.6 s. |

`continuous-membership-changes` was clean with seeds 9541 to 9545 at the third step, with 19 to 24 keys and at most 6.1 s.

The benchmark had called `Engine::add_members`, which skips the lookup and needs a second key to invite. No client does that, so it now calls `admit_members`. The figures
before and after differ by that too. It also showed that every lookup of a user with two devices stored a log, which counted as a stranger's revocation and cost a key.

**Wrong guesses.** I first ended a batch whenever a draft was queued. A draft that waits for a sync is bound anyway, and one admin made nine keys behind it. Separate batches for removals
and additions let each kind's keys overlap the other's. And I had not counted the admins' other devices: seven of them each made a key and the same cutoffs within one second.

**A leak that a review found.** While a removal was stored, its user still counted as a member. A promotion, or a leave with that successor, sealed the removal and granted the user again.
After a restart an addition cancelled the removal, and immediate renames and key shares reached the user. I had guarded one caller, in memory. Now the sealing check reads the stored removals and
gives no permit, and calls seal them before they read the members. The figures on this page precede that fix.

## 200 changes in ten seconds

`membership-burst-large`, 25 groups and about 720 devices, alternating on an otherwise idle machine with 32 cores, without LTO:

| Seed | Keys at `8ec59394` | Keys now | p99 before | p99 now | Check before | Check now |
|---|---|---|---|---|---|---|
| 9580 | 352 | 254 (1.27 per change) | 0.75 s | 0.46 s | Clean | Clean |
| 9581 | 353 | 264 (1.32) | 0.68 s | 0.71 s | Clean | Clean |
| 9582, on a busy host | 406 | 310 (1.55) | 6.2 s | 11.8 s | 10 late | 2,798 late |

In the last row the machine waited 194 and 423 CPU-seconds for its host, against 7 to 79 above, and fsync took 225 and 315 ms at p99. So those two runs are not comparable. They do show that
the burst has no headroom: on a saturated machine changes overlap more, and each overlap costs a key. The admins make two changes each here, so the gain is from the merges and not from batches.

`membership-burst-partition` made 235 and 241 keys. Seed 9580 was clean, and seed 9581 had 6 deliveries up to 0.5 s late after the heal, which I have not traced.

A change costs 1.3 ms beside 10 concurrent branches and 1.7 ms beside 100, or 1.6 and 2.3 ms if half are additions (`cargo bench -p hoska-group -- branches`).

## The message that a removed device never applied

It recurred in one saturated run. A sender sealed for the device 0.5 s before its removal, and its upload was seconds late. The device had applied the removal by then, unsubscribed and made its last
round. It would have fetched the message at its next connection. It now compares once more after 9 s. A later upload still waits for that connection.

## What stands in the way

- Each removal restarts the group's rounds, because its cutoff needs evidence from after it. Additions wait for those rounds.
- While branches are concurrent every sender makes a key: 8 to 16 in the small burst.
- The worst run took 1.4 times the limit above. The late deliveries that I traced were joiners', who validate the whole history before they read a message.
- The simulator calls `remove_member`, which is not batched, so only the engine's tests and the benchmark cover batched removals.

## A removal whose user is promoted meanwhile

A second review found that the guards for a stored removal applied only while its user was an ordinary member. After another admin's promotion, an addition cancelled the removal, and the user read the waiting drafts.
A test reproduced that. The guards now apply to every stored removal that this admin can seal, and those that cannot share an event are sealed singly.
