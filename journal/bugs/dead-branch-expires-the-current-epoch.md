# Keys of a removed admin made retention delete the current epoch

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. An admin that was removed while offline made six changes and uploaded them.
After the retention period, relays deleted the 20 saved messages under the key that the group still used.

## Cause

A relay took any key of a higher epoch for the replacement of a lower one. Members build on no key of an excluded author, so their own
branch can be the shallower one.

## Fix

An epoch expires only if each of its keys that has messages is an ancestor of a key that is older than the period
(`holder/replaced_keys.rs`). Dependencies are in the clear header, so the relay needs no new information.

Two other ideas fail. Requiring that the higher key arrives after the messages fails when the removed admin connects later. Letting members
rotate above the dead branch lets an excluded author force rotations.

## Cost

A relay cannot tell the dead leaf from the live one, so it keeps an epoch for good if an excluded author has messages under its own last key there.
Each sweep reads the control events from a candidate epoch to the replacing key: normally two epochs, and at most 1,024 further events.

## What remains

If the dead branch has messages under a key that it has replaced itself, they expire, and the horizon passes the current epoch. Its messages
stay, but members do not upload one again that all homes have lost.

Tests: `deeper_keys_of_another_branch_do_not_expire_the_current_epoch` and tests/reproductions/operator/dead_branch_expires_the_current_epoch.py.
