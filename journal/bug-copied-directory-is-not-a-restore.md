# A copied data directory was not treated as restored, and a restore reused feed sequences

Rows N110 and N32, rank 1. Status: fixed, with the limits below.

Found by independent testers (models) of field procedures and of earlier leads.

| Row | How it showed | Cause | Fix |
|---|---|---|---|
| N110 | A copy accepted a reset that kept the stolen original live, and sealed a cancelled addition | Only `restore` recorded a restore | The store records its file's time of birth, or its inode where there is none. Opening it in another file records a restore. |
| N32 | `export --after` omitted new messages and verified | The restored feed assigned the original's later sequences again | After a restore, the feed continues at least 2^32 sequences higher, at [a random offset](bug-second-restore-reuses-sequences.md). |

**A copy over the same files** keeps their inodes. So the store counts its openings, and an empty file beside it has that count in its name. Copying earlier files
leaves the later name in place. The name follows the commit, so no crash looks like a copy. Comparing `ctime` was rejected, because `chmod` and relabeling change it too.
This costs one commit per opening, and misses a copy that was made during the device's last run.
Test: `restores::copy_over_the_own_files_does_not_seal_a_draft_that_was_cancelled_offline`.

**A disk image** refuses a reset once it applies a message of its own device that it has not sealed. Test: `restores::disk_image_refuses_a_reset_once_it_has_a_message_of_its_original`.

**Open.** A snapshot of the whole directory has the files of a plain restart, after which its drafts must be sent. Until an event of its later state arrives, no program can tell
the two apart. A store that only earlier releases have opened records no file. Comparing its time of birth with its drafts' times would rest on the clock, and fail the drafts of
stores that must migrate whole. The expected failures are `followup/snapshot_sends_a_draft_that_was_cancelled_offline` and `operator/copy_from_before_the_upgrade_is_not_restored`.

**Cost.** A directory that is moved to another file system counts as restored: it refuses a reset, and its queued additions fail. Feed
sequences can have gaps and exceed 32 bits; they stay below 2^53.

**Tests.** `restores::copied_directory_refuses_a_reset_and_fails_its_queued_additions` and
`restores::sequence_of_the_original_skips_no_event_of_a_restored_store` in the engine tests.
