# An admin with the creator's revoked device makes the creator leave

Rank 1. Status: open. It is a regression of the partial fix of K3.

**Found by** an independent tester (a model) of that fix. After a saved revocation or reset, the stolen device steps down and an admin removes the creator.
The creator's own device then leaves.

**Cause.** A creator leaves if its revocation has undone a removal by an admin whom it knew. It cannot tell an honest step-down from one that a thief has
backdated, so an admin who works with the thief passes that test. Requiring that the remover still is an admin keeps out a thief's new accomplices,
but lets a removed creator return once its remover has stepped down.

**Why the fix stays.** Without it, a creator reads on after a saved removal with only honest users. This bug needs a stolen device and a malicious admin.
Exempting a reset with the recovery key was not tried.

**Tests.** The expected failures `membership/junior_admin_with_a_revoked_device_removes_the_creator` and `membership/creator_returns_after_its_remover_steps_down`.
