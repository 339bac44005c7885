# An admin with the creator's revoked device makes the creator leave

Rank 1. Status: fixed. It was a regression of the partial fix of K3.

**Found by** an independent tester (a model) of that fix. After a saved revocation or reset, the stolen device steps down and an admin removes the creator.
The creator's own device then leaves.

**Cause.** A creator leaves if its revocation has undone a removal by an admin whom it knew. It cannot tell an honest step-down from one that a thief has
backdated, so an admin who works with the thief passes that test. Requiring that the remover still is an admin keeps out a thief's new accomplices,
but lets a removed creator return once its remover has stepped down.

**Fix.** Whichever was saved first prevails. The revoking device withholds its exported key from relays until its first sync, as it does with imported grants, so it
downloads that key if a courier has saved it. It leaves only if relays had the removal and lacked the key. It never leaves after a reset, or if it has excluded the remover.
The remover need no longer be an admin. The evidence ends with the review, so no upgrade or later event causes a leave.

| Rejected on paper | Why |
|---|---|
| Undo the automatic leave | An honest creator would again read on after a removal that was saved long before its revocation. |
| Exempt only a reset | A plain revocation would still lose the group. |
| Leave if the remover's final cutoff lacks the revocation | It also covers a courier, but an accomplice can author that cutoff without a sync. |

A second independent tester (a model) found two gaps. Each has a script of that name in `tests/reproductions/membership`, and a test in `mishaps/conflicts.rs`.

| Script | Cause | Fix |
|---|---|---|
| `removed_creator_stays_after_a_revocation_on_a_lan` | A sync with a LAN peer released the key, so the device was its own courier. | Only a sync with relays releases it. |
| `creator_leaves_after_its_own_saved_revocation` | A postponed review kept the evidence after the key was uploaded. | A removal that applies after the release discards the evidence. |

**Cost.** In a group with another admin, a creator's exported revocation is uploaded one round later (3 s with two relays down), with the control events after it. Its notices are not delayed.
If a courier saves an honest creator's stale revocation, the creator stays (K3). If a thief and an admin save their handover before anyone saves the exported revocation, it stands,
as it does without an export (K16). Before the automatic leave, the export undid it.

**Tests.** In `mishaps/conflicts.rs`: `creator_stays_if_a_courier_has_saved_its_revocation`, the four after it, and `removed_creator_does_not_stay_after_its_remover_has_left`. The scripts
`membership/junior_admin_with_a_revoked_device_removes_the_creator` and `membership/creator_returns_after_its_remover_steps_down`.
