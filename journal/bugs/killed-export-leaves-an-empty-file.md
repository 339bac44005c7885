# A killed export left an empty file under the final name

Row N113, rank 3. Status: fixed.

Found by an independent tester (a model) who followed up a lead. `VerifiedFile::commit` reserved the name with an empty file before
the rename, because FUSE drivers lack `RENAME_NOREPLACE`. It now checks that the name is free and renames.

Cost: a file that another process creates between those two system calls is replaced.

Test: the script `followup/killed_export_leaves_an_empty_file`, which kills the process at its `rename`.
