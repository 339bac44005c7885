# Checks of what users expect

## Problem

At `9a82dee` more than a million simulator seeds passed, and honest users still lost their group, had their history marked and
leaked drafts. The reference model is a second implementation of the same rules. It finds a product that deviates from
the rules, and cannot find a bad rule.

## Options

| Option | Verdict |
|---|---|
| One named scenario per mishap | Kept for regressions only. It covers the order of steps that its author thought of. |
| Extend the model with the desired outcome | The desired outcome would again be a rule, written from the same document. |
| State expectations over the users' calls, the relays' logs and what devices show | Chosen. The model only decodes and decrypts for them. |

The four expectations and their conditions are in `docs/testing.md`. The generator had to change too: it kept the *target*
of a removal offline, to backdate, and never the *remover*. Mishaps are now scripts of several steps, in every kind of
seed, and dense from seed 3,000,000,000 on.

## Each check fails at the release

Commit `69606c8` before its rebase ("Check what users expect of membership") was applied as a patch to the source of `9a82dee`. A run
ends at its first violation, so each row is a run with only that check enabled. Seeds 3,000,000,000 to 3,000,000,499:

| Check | Failed seeds of 500 | First ones, less 3,000,000,000 |
|---|---|---|
| `StaysOrIsTold` | 27 | 19, 23, 32, 41, 59 |
| `SavedStands` | 123 | 11, 14, 24, 25, 31 |
| `SavedRemovalBinds` | 7 | 73, 103, 176, 270, 304 |
| `DraftBeforeGrant` | 158 | 2, 6, 10, 11, 12 |

All 123 were marked messages, which end a run before the check of grants. The seeds draw differently on later commits.
Those runs were not shrunk or diagnosed one by one, and the conditions were narrowed afterwards as listed below.

## The model for the new rules

It was written from `docs/protocol.md`. In the first 400 seeds it disagreed with the product once, and the model was wrong: it
had left out that an undecided exclusion's objections are ignored for marks. The marks had been a partial oracle; they now
follow the document, except where only an epoch decides.

## What the checks found in the new rules

| Fault | Cause | Fix |
|---|---|---|
| A revoked device read a grant (`grant-after-revocation-*`) | The sealer knew the revocation from another group. The user was a stranger to this one, where a concurrent grant of its outdated contact had passed the control key on. | A device that knows a stranger's revocation seals membership events under a new key. Putting the log in the group would reveal whom the sealer knows, and has no bound. The cost is one key event per membership change. |
| Honest joiners' messages were marked for a while | A junior admin wrote the final cutoff but could not ratify, and any cutoff ended the leniency. | Only a provisional cutoff ends it. Withholding the cutoff would instead leave the excluded user's own messages unmarked. |
| A covered message was marked for a while | The cutoff's last message and its key were both in transit. | An unknown key counts as the highest epoch, and a concurrent key recomputes the marks. |
| All messages of a replaced phone were marked for good | The new phone left with a final cutoff before it had the old keys. | A leave is final only on a device that has never had a sibling and lacks no key. |
| The same, after a concurrent grant | A stale admin granted the new contact, so the revocation seemed to arrive with the user and covered nothing. | An entry is also open if a non-void grant does not follow it. |
| **A joiner read messages from before its grant** | Its granter was dropped by an older exclusion, and the joiner's `Restore` began there. The model agreed with the product; `DraftBeforeGrant` did not. | A cause that precedes the grant is replaced by the grant. The removal check now also refuses any restored key that precedes every grant of the user. |
| A joiner's messages were marked during two nested removals | The inner admin's grant was still void, so its removal awaited no ratification and was not suspended. | The set of undecided exclusions is a fixed point. |
| A readmitted admin marked saved messages for good | Its cutoff listed a last message from before its own absence, and it could not read the later ones. | It lists nothing for such a device. The first version measured from its first *live* grant, which the same event's ratification could move back; seed 50 found that. |
| A message was opaque and then applied in one transaction | A cached verdict outlived the restoration. | That verdict is not cached while its group has changed. |
| An explicit readmission restored nothing | The engine called the ordinary grant, which restores only what a live device has built on. No random check requires a `Restore`; a named test in `mishaps.rs` found it. | The engine calls the readmission. |
| A revoked device that reset its user stayed out of its groups | Its standings were not evaluated again. | They are. |
| A draft was sealed for a revoked device | The quota of held events expired the revocation during a catch-up, and expired events count as present in a comparison. | Group work waits while expired events are in their first, quick requests. |

## Open

An excluding device that imports a file before it has synced rejects its target's grants in that file, even those that relays had
saved before the exclusion. It uploads the file itself, so it cannot tell them from backdated ones afterwards. Their users are dropped
and told, and their messages are marked until an admin readmits them. `SavedStands` reports this and has no exemption for it. Accepting
the grants would let a stolen device add an accomplice by file. Asking the relays for those events before uploading them would
separate the two cases, and is not built.

## Where the checks were wrong

- A reset can keep a device that was revoked. Four checks had assumed that a revocation is permanent.
- A creator's leave does not count if its device was revoked concurrently, so it binds no sender.
- A device can learn its own revocation from a lookup, which is no applied event.
- A copy of a device from a backup can seal both a draft and the grant.
- "Never marked unless the *excluding* device exchanged files" was too strict for the documented rule: any admin's export
  writes a provisional cutoff, because the file's reader may never get another. The mark ends with the final cutoff. This is a real,
  temporary mark on an honest message, and the check now allows it.

## Results

At `29ec434`, with `--allow-late`, on a machine with a load of 120 to 340. That is 9,900 seeds, of a goal of 200,000 without a failure.

| Seeds | Kind | Late | Other violations |
|---|---|---|---|
| 100,000 to 102,699 | Ordinary | 2 | 1 |
| 1,000,100,000 to 1,000,102,399 | Overlapping relay faults | 2 | 1 |
| 2,000,100,000 to 2,000,102,399 | Overload | 5 | 0 |
| 3,000,100,000 to 3,000,102,399 | Membership mishaps | 2 | 2 |

| Seed | Violation | Cause |
|---|---|---|
| 101400 | `Removal` | The checker. A creator's leave did not count, and a later removal made it seem that it had. It now requires the same removal in both views; the batch was not rerun. |
| 1000101539 | `SavedStands` | The open fault above, with an import before the sync. |
| 3000100654 | `SavedStands` | The creator left from a stale device. Its sibling had added an admin who outranks every remaining one, so nobody can ratify that grant. A fresh, junior grant in the decision would fix it. |
| 3000101945 | `StaysOrIsTold` | The creator's devices revoked each other. The only `Dropped` notice came from a member who had joined on the other branch, and so was probably unknown to its recipient. Not shrunk. |
| 102214 | Late | A removal had not reached a device 91 s after its deadline. Not diagnosed. |

18,000 earlier seeds ran on intermediate commits and found the faults above. Seeds 1000010769 and 3000001421 violated `SavedStands` there and
passed after other changes, without a confirmed cause. In the first, a device that a reset had excluded wrote a cutoff, and void cutoffs count.
