# An upgraded network accepted an outdated copy of the operator's files

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. A backup restored a retention period of 30 days, and 820 saved messages were deleted.

The [fix of N6](outdated-directory-is-adopted.md) did not compare relays and retention while the relay's own directory had no history,
so that it could catch up with changes of earlier releases. That is the state of every upgraded network.

The exception now applies only to directories from other relays. `publish`, files and devices must show the descent.

This fix was reverted once, because the simulator's `seed-1000012285` became 0.24 s late. The simulator's operator only raised
the version and signed no history, like 0.1.0, so an isolated relay refused the directory that a device brought. It now calls
`Directory::build_successor`, like the real one. The scenario, its seeds and the checker are unchanged.

Cost: a change that an earlier release signed, and that no relay has received, is refused and must be repeated.

## Relays that are installed from the outdated copy

Such a relay still passed its branch on, and gave the same bytes as a peer whose changes a relay has missed. Dropping the exception altogether
would strand every replaced disk of an upgraded network, whose configured directory dates from its installation.

So the exception now needs a sender that vouches for the directory: its own is confirmed, and the receiver lists it or has no confirmed one itself.
A directory is confirmed if it was saved, or if a confirmed relay or a majority of all has the same one. Before, any peer confirmed it, even with another
directory or an empty disk. A relay on a branch now admits no device, is not ready and saves no directory, so correcting its file is enough.

Cost: a new network admits devices only once a majority of its relays runs. If a majority loses its disks while the others are down, they confirm each
other's configured directory. They cannot tell that from the first start of a network whose other relays are not installed yet.

Tests: `directory_without_a_history_is_not_replaced_by_one_with_other_settings`, `network_without_a_history_adopts_no_branch_from_a_relay_of_an_outdated_copy`,
`two_of_five_relays_on_empty_disks_do_not_confirm_each_other`, `relays_that_have_missed_a_change_of_an_earlier_release_adopt_it` and
tests/reproductions/operator/upgraded_network_accepts_outdated_operator_copy.py.
