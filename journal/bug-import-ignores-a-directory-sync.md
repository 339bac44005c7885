# A large import ignored a failed sync of the data directory

Row K44, rank 2. Status: partly fixed.

Found by an independent reviewer (a model). A large import deletes the WAL and uses a rollback journal. SQLite discards the result of the directory sync, so after a
power loss the journal could be absent, or the old WAL present. The switch now syncs the directory itself, and a failure stops the device like any failed fsync.

Cost: one fsync per switch.

Open: after a failed fsync no program can tell whether the write is on the disk; the device confirms nothing and stops. The simulator still does not lose truncations or deletions.

Test: the script `device/import_ignores_a_failed_directory_sync`.
