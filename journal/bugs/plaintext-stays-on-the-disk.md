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

## The WAL of a running device

Deleting a conversation or a file already truncated the WAL and emptied the redo log, which has only envelopes. What stayed was input that
the user had taken back: a cancelled or edited draft, text removed from a composition, and a removed file. Their commits now truncate the WAL,
at the cost of one checkpoint. So do opening the store, in case a kill came between the two, and the first commit after a backup, which forbids checkpoints.

Sealing a draft does not truncate it. That would add a checkpoint to most sends, and the store can decrypt the sealed message anyway until it is deleted.

Limits: bytes that an earlier release has freed stay until SQLite reuses them. The file system and the disk can keep the blocks of a truncated file.

Tests: `deletion::sealed_drafts_and_deleted_messages_stay_in_no_file`,
`deletion::cancelled_draft_and_removed_input_stay_in_no_file_of_a_running_device` and
`store_faults::copy_of_an_interrupted_rewrite_is_removed_at_the_next_start`.
