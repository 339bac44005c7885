# An upgraded network accepted an outdated copy of the operator's files

New in this round, rank 1. Status: partly fixed.

Found by an independent tester (a model) of the operator's tools. A backup restored a retention period of 30 days, and 820 saved messages were deleted.

The [fix of N6](bug-outdated-directory-is-adopted.md) did not compare relays and retention while the relay's own directory had no history,
so that it could catch up with changes of earlier releases. That is the state of every upgraded network.

The exception now applies only to directories from other relays. `publish`, files and devices must show the descent.

This fix was reverted once, because the simulator's `seed-1000012285` became 0.24 s late. The simulator's operator only raised
the version and signed no history, like 0.1.0, so an isolated relay refused the directory that a device brought. It now calls
`Directory::build_successor`, like the real one. The scenario, its seeds and the checker are unchanged.

Cost: a change that an earlier release signed, and that no relay has received, is refused and must be repeated.

## What remains

A new relay that is added from an outdated copy passes that branch on, until the network's first change of relays or retention with this release.
A relay without a history gets the same bytes from it as from a peer whose changes it has missed.

Tests: `directory_without_a_history_is_not_replaced_by_one_with_other_settings` and repro/operator/upgraded_network_accepts_outdated_operator_copy.py.
