# Sealed drafts, deleted messages and a copy of the store stayed on the disk

Row N41, rank 2. Status: fixed, with the limits below.

Found by independent testers (models) of the device, of field use and of the operator's tools, with `grep` on the data directory.

| What stayed | Cause | Fix |
|---|---|---|
| The text of sealed drafts | SQLite does not overwrite freed bytes | `secure_delete` |
| Deleted messages in `redo.db` | Its slots are overwritten only by later records | A deletion ends by emptying and vacuuming it |
| `device.db-rewrite` | Only a finished rewrite removed it | Each start removes it |

`secure_delete = ON` writes every freed page to the WAL, so cancelling a 16 MiB file would need 16 MiB that a full device lacks.
Below 196 MiB of free space, three times the largest composition, the store uses `FAST`, which overwrites only within pages.
A deletion removes the free pages from the file in either case.

Limits: bytes that an earlier release has freed stay until SQLite reuses them, and the WAL of a running device has old pages until
it wraps.

Tests: `deletion::sealed_drafts_and_deleted_messages_stay_in_no_file` and
`store_faults::copy_of_an_interrupted_rewrite_is_removed_at_the_next_start`.
