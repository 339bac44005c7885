# New seeds on every commit

## Problem

The last batch of `6391715` had 2 violations in 12,000 seeds. A second one had 11 in 12,000, so a few thousand seeds say little about a rule.

## Method

Each batch used unused seeds of all four kinds on the newest commit, and each violation was shrunk. The share of mishaps varied from a quarter
to 62%, so the rows are comparable only roughly.

| Commit | Seeds | Late | Other violations |
|---|---|---|---|
| `2b9f6cc` | 11,000 | 27 | 5 |
| `a4dcafc` | 11,000 | 15 | 6 |
| `a64e50b` | 11,000 | 19 | 0 |
| `bd34433` | 11,000 | 19 | 0 |
| `f46b459` | 7,000 | 19 | 4 |
| `09cb562` | 11,000 | 16 | 3 |
| `a6bb19b` | 11,000 | 16 | 2 |
| `0055ac9` | 9,000 | 15 | 1 |
| `612e12a` | 13,000 | 27 | 0 |
| `acfcad6` | 13,000 | 16 | 2 |
| `e10e397` | 13,000 | 25 | 1 |
| `85bcf72` | 13,000 | 11 | 0 |
| `abe17e7` | 13,000 | 11 | 1 |
| `b2dd1c4` | 26,000 | 13 | 3 |
| `d3a2cec` | 13,000 | 8 | 1 |
| `c3978c9` | 13,000 | 9 | 1 |
| `1df2d76` | 8,000 | 8 | 1 |
| `daeb686` | 40,000 | 27 | 0 |
| `470b0b2` | 80,000 | 52 | 2 |
| `eb0eb6d` | 20,000 | 21 | 2 |

The simulator's profile is flat: creating stores takes 12% and rebuilding relays' routes 14%. A release build was 1.4 times as fast as one
without LTO, and profile-guided optimization added 1.3 times. Another allocator and a temporary directory in memory gained nothing. Each is one run on a loaded machine.

## What the batches showed

- Two changes made messages or invitations never arrive, and each passed its author's tests. `run` counts those as late, so read the worst lateness too.
  One was an export that emptied the set of groups with work. The other was a round that read 2^32 epochs.
- The rate of violations fell from about 1 in 1,000 to 1 in 35,000, and almost every remaining one has a cause of its own.
- The checker was wrong twice, about forged messages that a restoration reopens ([review](test-change-review.md)).

## Not fixed

`tests/simulation/open-violations` has the scenarios. Three of them fall under limits that the threat model states: the creator's return, the
lookup that times out, and the control history of an outdated contact. They got no exemption, because users would not expect those outcomes.

| Scenario | An option | Its cost |
|---|---|---|
| A grant is ratified without its removal | Reject a grant that an unopenable key follows | It drops honest joiners of a newly linked decider. |
| A restoration is concurrent with a revocation | Rotate before a message when a dropped user has a new revocation | Not tried |
| A cutoff omits a fork from before the decider | List a key for the epochs before the decider's admission, as for expired messages | The target could backdate unmarked messages there. |

Seed 1010306219 does not end. The devices seal few events, but record tens of thousands as opaque. The probable cause, which is not confirmed: a
corrupting relay gives each copy of a notice a new ID, a device that cannot open it records it as opaque and uploads it as a repair, and the
relay corrupts those too. Notices on group topics and in sibling inboxes have made unopenable ones common. A device should probably not upload them.

## Batches before 0.2.0, and at `c2f5126`

These are new seeds from 10,000,000 on in each kind, run on `daeb686`, `470b0b2` and `eb0eb6d`, which have the same membership rules.

| Kind | Seeds | Late | Other violations |
|---|---|---|---|
| Ordinary | 30,000 | 7 | 0 |
| Overlapping relay faults | 30,000 | 14 | 0 |
| Overload | 40,000 | 42 | 1 |
| Mishaps | 40,000 | 37 | 3 |

Ten seeds were over 10 s late, and the worst 28.6 s. Eight had a single fault, and were at most 2.3 s late. A seed takes about 0.3 s of one core.

At `c2f5126`, with stricter checkers, 7 of 8,000 seeds were late and two broke another promise: [2057000149](bugs/addition-loses-against-a-concurrent-removal.md), and
3057001787, in which a device that its own reset has revived stays `device_pending`. The cause of the second was [a damaged key](bugs/damaged-key-keeps-a-revived-device-pending.md).

## At `442e8fd` and `212c7c0`

A batch of 100,000 seeds at `442e8fd` was stopped after about 18,000 of the mishaps, because it slowed other tests. It showed that
every read can fail on a full disk, and a [publish that is repeated whole](bugs/oversized-publish-is-repeated-whole.md) came from an older seed.

At `212c7c0`, 18 of 10,000 seeds were late, and 7 broke a promise other than the ten seconds. In six, a send or a grant stays queued: 72001165, 3072000412, 3072001509, 3072001733,
3072002349 and 3072002461. Two were shrunk, and [wait for an announced leave](bugs/newer-member-misses-a-stale-exclusion.md). The seventh is [3072000071](bugs/former-member-is-shown-as-dropped.md).

| Late seed | Cause in its shrunk scenario |
|---|---|
| 64001344, 3070000360 | A gap of the checker. A grant passes a device a contact of its own user that revokes it, and it stops receiving. The checker now adds that contact's log once the device shows `is_revoked`. |
| 3070009127 | A relay offers long events and withholds their fragments. [Fixed](bugs/withheld-fragments-delay-further-fetches.md). |
| 3057001978 | At 30 kbit/s, an event of 16 KB is still one frame of 4 s. It is delivered and fetched at once, and receipts wait behind both copies. |

## The sealing check, author proofs, quorums and listed invitations

All offsets are from 100,000,000 to 106,000,499 in their kind. The machine was shared and ran about four seeds a second, so the batches are small, and several repeat the same seeds for comparison.
The checkers [changed between the rows](simulator-exemptions.md).

| Product | Kind, first offset | Seeds | Late | Other violations |
|---|---|---|---|---|
| `74fb5d5`, its own checkers | Ordinary; relay faults; overload; membership faults; 100,000,000 | 1,500 each | 1; 1; 3; 0 | 1 (`SavedStands`, not shrunk); 0; 0; 0 |
| `a8c79103`, before these mechanisms; new checkers | Ordinary; membership faults; zones; 100,000,000 | 1,000 each | 0; 0; 1 | 1; 4; 0, all an offline device that is pending |
| The sealing check | Blockers, 100,000,000 | 800 | 4 | 0. Three lacked a secret; the one that we traced was a product bug. |
| | Membership faults, 100,000,000 | Stopped before 800 | 2 | 2 `GapIsRestored`: a product bug, and our definition |
| Author proofs | Membership faults, 100,000,000 | 1,000 | 2 | 0 |
| | Blockers, 100,001,000 | 1,200 | 2 | 2 of the checkers |
| Quorums and a first version of invitations | Zones; relay faults; membership faults; 100,000,000 | 200 each | 0 | 0 |
| | Zones; relay faults; ordinary; blockers; 100,001,000 | 500 each | 2; 0; 1; 1 | 0; 0; 0; 1 of the checkers |
| Quorums | Zones; overload; 100,000,000 | 1,000 each | 0; 2 | 0 |
| | Blockers, 100,003,000 | 400 | 0 | 1, which led to the leak below |
| | Blockers, 100,004,000 | 700 | 3 | 2 of the checkers |
| `9e77d4f4`, with all four | Membership faults, 100,000,000 | 1,000 | 2, of which 1 was the checker's | 0 |
| | Blockers; relay faults; 105,000,000 | 500 each | 0 | 0 |
| | Ordinary, 100,000,000; zones, 105,000,000 | Stopped before 1,000 and 500 | 1; 1 | 0 |
| `d733a369` | Blockers, 106,000,000 | 500 | 0 | 0 |

Seed 4105000188 was 10.3 s late for a sender on 30 kbit/s, and was not traced. In 3100000405 an author published a superseded invitation after 31 s. An invitation's own deadline now starts when a relay has it, and that seed and 100000216 pass.

**A leak.** In 5100003076 a returned creator's device sealed while its removal was void for the moment, because a third admin had removed the remover and not yet ratified. That message had no other reader,
but the same history with another sender leaked with four of four seeds. The blocker had covered only exclusions that the creator made. It is fixed, and the scenario is a regression.

**Before and after, on the same 1,000 seeds.** The counts omit the failed seeds, at most four of each batch. The scenarios drift apart once the product behaves differently, so small differences mean nothing.

| Count | Membership faults: `a8c79103` | Sealing check and proofs | All four | Zones: `a8c79103` | Quorums |
|---|---|---|---|---|---|
| Drafts queued on a connected device | 4,524 | 4,663 | 4,616 | 4,365 | 3,819 |
| Of those, for 1 s or more | 978 | 1,044 | 728 | 1,331 | 577 |
| For 3 s or more | 308 | 318 | 189 | 589 | 124 |
| Late | 0 | 0 | 0 | 0 | 0 |
| Blocked at the end | 48 | 60 | 59 | 17 | 17 |
| Members with a gap | 6 | 4 | 4 | 3 | 2 |

The first and fourth columns count gaps by an earlier, wider definition, so they do not show that gaps have become fewer. They were rare before and after.
One stored scenario became late: `seed-2001004911`, with 2 of 16 seeds and by less than 0.1 s, from none.

**Planted defects.** Without the blocker for a returned creator, `NoImplicitReadmission` failed with both seeds tried. Without the mark `sealed_unsynced`, so did `BindingRemovalBinds`.

**700 seeds of each of the six kinds,** from 110,000,000 on, ran on `13b312c7`, which lacks only the fix for floods. Three were late: 110000032 by 1.1 s, 110000166 by 12.9 s under four faults, and 4110000448 by 0.4 s.
Seed 110000596 fails `Convergence`, and was not shrunk. A copy of a removed user's device seals a message under its old key 48 s after the removal, and that user is added again and leaves. Three devices mark the message,
as a user would expect, and the model expects no mark. The model was wrong. Shrunk to 16 steps, the leave lists no message of that device, and the model covered every epoch before the leaver's second admission, as it does for an admin who could not read those epochs.
A leaver could read every epoch in which its devices had the right to write, so that exemption would only have hidden messages from the time of its removal. The protocol's text had the same omission. The scenario is a regression.

## With leases, takeovers and single pushers

The authors of those changes ran about 10,000 unused seeds on their own builds, from the offsets 120,000,000 to 126,000,000. None showed a leak or a loss. About fifteen were late, most of them on links of 30 kbit/s.

| Seed | Violation | Cause |
|---|---|---|
| 3121000365 | A new device never got its link | It had been asked to add a member before it was linked. The end of that lookup failed with `NotLinked`, which counted as an error of the store, so every download was restarted. The fault was older, and new timings exposed it in 4 of 40 seeds. Fixed. |
| 3130000031, 5122000178 | `GapIsRestored`, `BlockerHasExit` | The checkers ignored the independence of restorations ([simulator-exemptions.md](simulator-exemptions.md)). |
| 5140000817 | `Convergence`, probably a missing mark | Shrunk and not traced. It also fails at `8ec59394`, and is in `open-violations`. |
| 3121000099, 5120000285 | `Convergence`, `BlockerHasExit` | Shrunk and not traced. Both also fail at `8ec59394`, and are in `open-violations`. |

**1,500 seeds of each of the six kinds,** from 140,000,000 on, ran on `04909c0c`. None showed a leak or a loss. 5140000817 is above. Five were late, and were not traced: 140000044 by 21.7 s, 3140000151 by 7.5 s, and
2140000564, 2140001189 and 4140001093 by about 2 s.

### The three open violations, traced

| Seed | Cause | Change |
|---|---|---|
| 5140000817 | My guess of a missing mark was wrong. An offline device revokes two siblings 1.5 s apart, and exports one event with a cutoff and a time for each. The model took the first time for both, and so expected a mark on a message that was saved before its author's revocation. The protocol says that a time belongs to the cutoff before it. | The model |
| 5120000285 | The admin had two grants. A device always acted with the most senior one, which was concurrent with the removal of the creator and so could not answer it. | A grant of a returned creator uses the authority that answers the most removals. |
| 3121000099 | A reset reactivated a device after its user had left. No member gives keys to a former member, the reports came from a member that the device could not know, and only siblings that the reset excludes shared their control keys. | A sibling also shares them for a group in which the user is no member. |

**1,000 seeds of each of the six kinds,** from 210,000,000 on, ran on `73575b78`. None broke a promise other than the deadline. Six were late, and were not traced: 1210000187 by at least 41.5 s, as at `da765739`,
2210000552 by at least 14.4 s, 3210000359 by at least 1.9 s, and 2210000272, 5210000063 and 5210000085 by under 5 s.

## Before release 0.3.0

`fc2546ce` ran 21,000 unused seeds: 3,500 of each kind, from the offset 400,000,000. 22 had a late delivery, and five violated another promise. None showed a leak or the loss of a saved message.

| Seed | Checker | Outcome |
|---|---|---|
| 400002487 | `Refusal` | Drafts stayed queued for good. [Fixed](bugs/former-edge-returns-without-a-round.md). |
| 5400000577 | `Refusal` | A stored revocation stays pending. Open. |
| 3400002463 | `BlockerHasExit` | A readmission is refused. Open, and not diagnosed. |
| 2400003038 | `GapIsRestored` | A member without a live device is not restored. Open, and possibly an error of the model. |
| 4400003246 | `StaysOrIsTold` | A dropped device shows `member`. Open, and not diagnosed. |

The earlier batches of 6,000 were too small to show any of these.

After that fix, `c66b615d` ran 6,500 more from the offset 410,000,000. Of those, 2 were late, and 5410000116 failed `GapIsRestored`. That one has not been examined.
