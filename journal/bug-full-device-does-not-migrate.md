# A full device did not open after an upgrade

Row N38, rank 1. Status: partly fixed.

Found by an independent tester (a model) of the operator's tools. Opening released only enough of the reserve for a checkpoint, and
the migration needs about 200 KiB. It now releases the whole reserve before a migration, and truncates the WAL afterwards, also after
a failure, so that the reserve is refilled and the earlier release still opens the store.

Open: a store of 0.1.0 has no reserve. On a full disk it opens only once the user frees the size of its drafts and about 0.5 MiB.
`operator/full_store_without_a_reserve_does_not_migrate` shows it in CI, with the fixture of that release. An atomic migration must write its journal before it frees anything, and such
a directory has no file to give up. Reading without a migration needs a second, read-only engine, which was not attempted.

Test: the script `operator/full_device_cannot_open_after_upgrade`, which needs a small file system and an earlier release.
