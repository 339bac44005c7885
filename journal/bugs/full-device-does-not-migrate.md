# A full device did not open after an upgrade

Row N38, rank 1. Status: partly fixed.

Found by an independent tester (a model) of the operator's tools. Opening released only enough of the reserve for a checkpoint, and
the migration needs about 200 KiB. It now releases the whole reserve before a migration, and truncates the WAL afterwards, also after
a failure, so that the reserve is refilled and the earlier release still opens the store.

A store of 0.1.0 has no reserve. If its migration does not fit, it stays in an open transaction, with the replay of the redo log. Reads work, writes are refused as on a full disk,
and the first transaction with enough space commits it. An error that rolls it back stops the device. This costs memory for the changed pages: the drafts and about 0.5 MiB.
`operator/full_store_without_a_reserve_does_not_migrate` tests it with three stores of that release.

Such a store cannot delete until then. An atomic deletion must write its journal before it frees anything, and the directory has no file to give up. Overwriting pages in place would
risk the only copy of unsaved messages at a power loss.

Test: the script `operator/full_device_cannot_open_after_upgrade`, which needs a small file system and an earlier release.
The expected failure is `operator/full_store_without_a_reserve_sends_nothing`.
