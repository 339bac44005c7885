# An upgrade from 0.1.0 voided the removals of a device that was revoked later

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. With 0.1.0, an admin removed a user and later revoked that phone. After
the upgrade the user was listed as dropped, and a plain addition gave it every message of its absence.

## Cause

Release 0.1.0 could void only grants, so a `RevokeWithCutoffs` lists only grants as its heads. Later releases applied those heads to every
membership event, which voided each removal and leave after the device's last grant. The tests built such revocations as 0.1.0 did, but none had a removal.

## Fix

An event that gives no role also stands if it is in the past of every carrier, which is the rule of a current `Revoke`
(`membership/coverage.rs`). This judges stored events differently, and only closes the leak: a void removal ends the same grants, so no
roster changes, and the validity of a stored `Restore` does not depend on a user being dropped.

Exempting every removal, as 0.1.0 did, was rejected. A thief with a current release could then backdate removals for good.

## What remains

A removal that the revoking device had not received is void, as with a current revocation. Keys that were restored before this fix stay known.

Tests: `revocation_with_heads_keeps_the_removals_that_precede_it`, `revocation_with_heads_voids_a_concurrent_removal` (the unchanged side),
and tests/reproductions/operator/upgrade_voids_a_removal.py.
