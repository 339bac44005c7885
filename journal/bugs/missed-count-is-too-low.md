# `missed_count` was too low, and removals then marked saved messages

Row N15, rank 2, and three new finds, of which one has rank 1. Status: fixed.

Found by independent testers (models) of the relays and of the operator's tools. A device reported 0 missed messages after the homes' disks
were replaced, if it had late messages of its own in the epoch, or if late messages had expired after the rest of their epoch. Its
removal of a member then marked that member's saved messages as `after_removal`.

## Cause

A relay kept one count per expired epoch, and never copied it. The device subtracted all its own messages of the epoch, although a
count does not say which of them it includes.

## Fix

A home keeps a tombstone, the short ID, of each event that it deletes (`store/tombstones.rs`). Scans copy tombstones and counts to other
homes. Sets merge by union, so an event that expires twice counts once. A device lists an epoch's tombstones when their fingerprint
changes, and counts those that it lacks. The list is part of the round that precedes a cutoff. It also records epochs whose keys it has yet
to download, which it used to discard.

Summing the counts of successive sweeps would count twice what members upload again. Subtracting only what the device had before the
expiry would keep an import from lowering the count.

## Cost

One index row per expired event, for good. A device downloads about 14 bytes per expired event of its epochs, and stores at most 2^20
tombstones per group. A dishonest relay could overstate the count before, and can now also pass false tombstones to other homes.

## Rebuilt indexes

Tombstones were only in the index, so three rebuilds, or three stores from copies of `data/log`, lost them. Tombstones, counts and the horizon
now have records in the log too (`store/expiry_log.rs`), which compaction carries along. That takes 14 bytes per expired event for good.

## What remains

Events that earlier releases deleted have only the old count, which is a lower bound. A device with one late message in such an epoch cannot tell
whether the count includes it: the relay's store is the same if that message expired, and if another one did that the device has missed.
A cutoff therefore marks nothing in an expired epoch without tombstones (`removal_marks_no_message_that_has_expired_without_a_tombstone`), at the cost that a removed
member can backdate unmarked messages to it. The wrong count is the expected failure `message_that_has_expired_without_a_tombstone_is_counted_beside_a_late_one`.

That rule missed an epoch in which a late message had expired after the upgrade: it had a tombstone, and so seemed fully listed. The first sweep of an epoch that has a count and no
tombstone now adds one that stands for the unlisted events. It replicates and reaches devices like any other. Covering every expired epoch would have been simpler, but leaves the late
messages of removed members unmarked in new networks too. The tests are `tombstones_name_the_deletions_of_an_earlier_release_in_their_epoch` and
`removal_marks_no_message_without_a_tombstone_after_a_late_one_has_expired`.

Two more ways to correct the count were weighed. Leaving out the messages that relays still store overstates it for each one that was uploaded again. Leaving out those that the device sealed
after it learned the count would pass the test, but a real device has the later keys by then.

Tests: `tombstones_survive_compactions_and_the_loss_of_every_index`, `late_message_that_expires_after_its_epoch_is_counted`,
`own_late_message_does_not_reduce_the_missed_count`, `missed_count_survives_the_replacement_of_every_disk`,
`removal_by_an_admin_with_a_late_message_marks_no_expired_message`, `empty_disk_copies_several_pages_of_tombstones_and_counts_no_message_twice`, and the
scripts `operator/*missed_count*`, `operator/expired_late_messages_are_not_counted` and `relay/new_disks_lose_the_missed_count`.

If all three homes lose their disks together, no count or tombstone remains. A cutoff then marks the deleted messages that its author lacks. It sees the same relays if nobody wrote in that epoch and the message is backdated. Two ways to cover them were
weighed and not built. The holders' horizon is lost with the same disks. Covering every message that claims to be older than the retention period lets a removed device
post unmarked for good by setting its clock back. The expected failure is `removal_marks_no_message_that_relays_have_deleted_without_a_record`.

A third look found no rule that is not worse. Covering the epochs that ended while the admin was away for the retention period, if relays report no expiry, also matches an admin who returns to a quiet group without any fault.
A stolen phone on the previous key would then post unmarked. Covering everything when the admin finds the homes empty misses the loss whenever another member has connected first, and covers the current key.
The message itself is shown, and its three disks are beyond the promise of `saved`.
