# A large import ignored a failed sync of the data directory

Row K44, rank 2. Status: fixed.

Found by an independent reviewer (a model). A large import deletes the WAL and uses a rollback journal. SQLite discards the result of the directory sync, so after a
power loss the journal could be absent, or the old WAL present. The switch now syncs the directory itself, and a failure stops the device like any failed fsync.

Cost: one fsync per switch.

A review of every sync in the device and the relay found three more cases that fell back to SQLite's unchecked one: a data directory whose path is not UTF-8, a lack of descriptors
when the WAL is opened, and systems other than Linux. All now sync the directory themselves. Test: `directory_sync_is_checked_without_descriptors_and_in_a_path_that_is_not_utf_8`.

Limits: after a failed fsync no program can tell whether the write is on the disk; the device confirms nothing and stops. The simulator still does not lose truncations or deletions.

Test: the script `device/import_ignores_a_failed_directory_sync`.
