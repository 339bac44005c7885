# A failed `open` was reported as a failed fsync, and real ones of the redo log were ignored

Rows N43 and N46, ranks 2 and 3. Status: fixed.

Found by an independent tester (a model) of the device, with strace.

The switch back to the WAL relied on a checkpoint to open it, and SQLite discards that error. The WAL was then opened without the
wrapper that records syncs, which the next commit took for a failed fsync. The switch now opens the WAL with a read, requires the
wrapper, and otherwise returns to the rollback journal and fails only that request. It starts from that journal too, because SQLite
reports `wal` after a switch whose commit has failed.

`RedoLog::append` turned every error into a fallback to the main database. A failed fsync now stops the device, as the manual says.

Tests: the scripts `device/failed_wal_creation_stops_the_device` and `device/failed_redo_log_fsync_is_ignored`. They fail one system
call on one path, which the Rust tests cannot.
