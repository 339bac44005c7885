# A copied data directory was not treated as restored, and a restore reused feed sequences

Rows N110 and N32, rank 1. Status: fixed, with the limits below.

Found by independent testers (models) of field procedures and of earlier leads.

| Row | How it showed | Cause | Fix |
|---|---|---|---|
| N110 | A copy accepted a reset that kept the stolen original live, and sealed a cancelled addition | Only `restore` recorded a restore | The store records its file's time of birth, or its inode where there is none. Opening it in another file records a restore. |
| N32 | `export --after` omitted new messages and verified | The restored feed assigned the original's later sequences again | After a restore, the feed continues at least 2^32 sequences higher, at [a random offset](bug-second-restore-reuses-sequences.md). |

**Limits.** These look like a restart: a copy that overwrites the same file, a snapshot of a file system or a virtual machine, and a copy
of a store that only earlier releases have opened.

**Cost.** A directory that is moved to another file system counts as restored: it refuses a reset, and its queued additions fail. Feed
sequences can have gaps and exceed 32 bits; they stay below 2^53.

**Tests.** `restores::copied_directory_refuses_a_reset_and_fails_its_queued_additions` and
`restores::sequence_of_the_original_skips_no_event_of_a_restored_store` in the engine tests.
