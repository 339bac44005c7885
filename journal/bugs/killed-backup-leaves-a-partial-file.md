# A killed backup or export left its temporary file on the drive

A lead of an independent tester (a model) of the operator's tools, rank 3. Status: fixed.

The file had a random name, so no later process could tell it from one in use, and each attempt left the drive with less space for the next.
Its name now starts with a hash of the final name, and its writer locks it. The next write of that name removes the unlocked ones. A file system without locks keeps them.

Test: `temporary_file_of_a_killed_process_is_removed_by_the_next_write` in `transfer/file.rs`.
