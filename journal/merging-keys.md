# A key after concurrent admissions

## Problem

A stale admin adds Carol while a saved branch adds Dave and then removes Mallory. The removal is under a key that has no wrap for
Carol, so she holds it, and seals for Mallory until some member sends a message or answers her key request. The stale admin had
synced and applied the removal long before, but a device rotated only for a message of its own. A phone that links a laptop does the same.

## Options

| Option | Result |
|---|---|
| A device that holds an unreadable control event seals nothing | Anyone with the group ID can publish such an event, and would block the group |
| Every synced device rotates when no key has the current state | One key per device after a heal, and after every leave |
| **The author of a branch's last key rotates, if that branch has a live device that another lacks, and the other has a change** | Chosen |

The next sender needed that key anyway, so the cost is at most one key per branch beyond the first. The new key follows all branches
and has every live device, so the condition ends with it.

## A stale device that leaves

A leave under a key that the leaver has just made has the same fault, and its author can no longer rotate. Sending that control key to the
missed devices fails too: a device that has left stops reading the group, so it may never see their grants. Such a leave therefore waits for
a sync or an export, like an admin's, and is then under a key that reaches every saved member. Nobody else could have seen it earlier. A leave
under another user's key stays immediate, because that key's author merges.

## Invitations wait for the merge

I first accepted that the joiner is unaware between the upload of its invitation and the merging key. On real processes that leaked in six of
eight runs: the admin reported everything as saved before it had made the key, and was stopped. An invitation that is sealed without a sync now
enters the upload queue after the group's next step of work, behind that key, and counts as unsaved until then. Eight of eight runs then passed.
My first version also held the invitations of a new group until its sync, which made two stored simulations late by up to 1 s. A new group has no other branch.
Holding those of a promotion, which admits no device, shifted two others by milliseconds and made them late by up to 3.1 s. Over 30 seeds each, those
scenarios failed 2 and 1 times with that version and 3 and 0 times without it. They are no longer held, so a member whom a stale promotion revives
after a void removal still has the original race.

## The admission waits with its invitation

A review found that holding only the invitation loses a member: the grant was saved, its admin was lost before a sync, and the listed user never learned
of the group. The grant or link is now held too, and is uploaded just before the merging key. If members invited instead, each would send a notice for every
join. A later removal by the same device made the publisher supply the held grant as its dependency, which lost the joiner in 3 of 3 runs on real processes, so
it is held too. The grant and the invitation are still two uploads: killing the admin as soon as a member listed the joiner lost it in 1 of 3 runs.

## A stale grant that a courier uploads

The stale admin then never merges, and its joiner seals for the removed user until a member connects. I compared these by reasoning:

| Option | Result |
|---|---|
| A joiner that no member has confirmed waits while it holds an unopenable key outside its admission's future | Two joiners cannot exchange an urgent message while no earlier member is connected, which breaks promise 6. A concurrent addition, a rotation or a forged key has the same header. |
| The same, only if a membership event is under that key | An honest concurrent addition still blocks them. |
| The remover leaves a signed hint in the group's inbox | It blocks only after real removals, but still both joiners, and tells former members of every later removal. |
| The key of a removal is also encrypted under the first key since the previous one | The joiner opens one removal and not a second. A concurrent grant of an outdated contact passes that first key on. |
| **Keep delivering** | Chosen, and listed as a trade-off in the threat model. |

The test of what does hold, that the joiner is bound once any member has connected, failed at first. The joiner had opened the other branch's first
addition and rotated for its own message. Its key then had every live device, so the other branch's author saw no reason to merge, and the
stale admin's key was no longer a last one. Now every synced member merges if a branch has both an excluded device and a live one that another branch lacks. It waits as for a
missing revocation, so few do it concurrently.

An export used to release queued invitations too, although it merges only the branches that the device has.

## A device of a removed user

Seed 407 of `random_devices.rs` admitted a recovered device concurrently with its user's removal. No later key has a wrap for it, so it showed as a member, and a
device that was revoked afterwards read its message. Members told it only in answer to a key request, which needs both to be connected at once. My first fix sent the
notice with the merging key. That missed a link by the removed user's own device, whose branch is outside the frontier and is never merged. Each member
now sends it once, when it has both branches. That is one notice per member, like the invitations after a concurrent link, because no particular member need ever connect.

## What remains

The key and the invitation are published concurrently, so the admin can still fail after only the invitation has arrived. A joiner that gets its
admission in a file, or whose branch ends in the key of another device that is offline, depends on its key request as before. So do the members
that a leave has missed if it is exported or has the recovery key, which cannot wait.

## Turns instead of repeated merges

With [author proofs](author-proofs.md), a merge is no longer what prevents the leak: the joiner waits, and asks for the key. So a merge can be late.
`membership-burst` (36 changes by four admins in 4 s, 115 devices, 60 kbit/s up) made 203 and 218 keys.

Two feedback loops caused that. Every author of a last key merged again for each further change, and each merge made another such author. And the
delay of 100 ms per roster position let ten devices merge in every second that a key was in transit. All groups shared that timer, so any review ended it early too.

| Option | Result |
|---|---|
| No merges but the senders' | A blocked joiner and a member would have to be connected at once. Not built. |
| Restart the delay at each change | Continuous changes would postpone a merge for good. Not built. |
| **Only a key that follows its author's own change merges at once. Others take turns of 2 s with 1, 2, 4 and more devices, and the timer watches the oldest unmerged key.** | 79 keys, of which about 5 only merge |

The table `merged_groups` is gone. All runs below were on a loaded machine, and the new builds had the optimized test profile.

| Scenario | Changes | Keys before | Keys after | Late deliveries before | Late deliveries after |
|---|---|---|---|---|---|
| `membership-burst`, seed 4101 | 36 | 203, 218 | 79 | 270, 281 | 72 |
| The same, seeds 4111 to 4113 | 36 | | 82, 90, 79 | | 42, 243, 106 |
| `continuous-membership-changes` | 36 | | 41, then 37 | | 1, then 0 |
| `membership-burst-large`, 740 devices | 200 | | 438, then 371 | | 5,042, then 1 |

Between the two runs of the last two rows, removals stopped restarting the sync that an admin's uploads wait for: I had seen nothing uploaded for 9 s. The first large run also saturated the machine. In it, two devices never
applied one message. The second run, with the same schedule, showed that the group removes both users during the burst.

The target of 1.3 keys per change is missed. In the second large run, 200 keys followed a change, 57 preceded one, 88 were for cutoffs, 15 for messages, and the rest only merged. A membership
event must be hidden from everyone whose removal its author has applied, so each one that follows another admin's change needs a key first. Delaying cutoffs would save keys, and leave late messages unmarked for longer.

`membership-burst` is still late, for two reasons that merges do not cause. An admin's uplink needs 0.5 s per key, so its last change left after 10 s, and its own messages after that. And a joiner downloads about 200 kB of history at 240 kbit/s.

`has_unopened_exclusion` compared all pairs of branches through a cache of four views. Each last key now keeps its roster as a set of ranges, so a change evaluates one view and
then does one subtraction per branch. `cargo bench -p hoska-group -- branches` times a change in a group of 690 devices (medians; optimized test profile, loaded machine):

| Branches | Before | After |
|---|---|---|
| 10, all removals | 76 ms | 1.0 ms |
| 100, all removals | 3,800 ms | 1.4 ms |
| 10, half of them additions | 11 to 17 ms | 1.2 ms |
| 100, half of them additions | 27 to 29 ms | 1.8 ms |

The second row ran once, because it takes minutes. My first benchmark had only the mixed branches, in which the old search ended at the first pair.

**A ratification without its key.** With the announcements gone, the stored simulation `cutoff-by-an-admin-too-junior-to-ratify` uploaded a ratification and lost its link before the following
key, with 9 of 16 seeds. The readmitted device had no wrap, and a dropped device requests no keys. I first took that for a late merge. Letting dropped devices request keys would add a broadcast every 5 s
for each of them. Instead every member takes a turn to rotate in that state, and 16 of 16 pass.
