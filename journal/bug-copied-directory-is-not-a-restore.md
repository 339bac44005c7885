# A copied data directory was not treated as restored, and a restore reused feed sequences

Rows N110 and N32, rank 1. Status: fixed, with the limits below.

Found by independent testers (models) of field procedures and of earlier leads.

| Row | How it showed | Cause | Fix |
|---|---|---|---|
| N110 | A copy accepted a reset that kept the stolen original live, and sealed a cancelled addition | Only `restore` recorded a restore | The store records its file's time of birth, or its inode where there is none. Opening it in another file records a restore. |
| N32 | `export --after` omitted new messages and verified | The restored feed assigned the original's later sequences again | After a restore, the feed continues at least 2^32 sequences higher, at [a random offset](bug-second-restore-reuses-sequences.md). |

**A copy over the same files** keeps their inodes. So the store counts its openings, and an empty file beside it has that count in its name. Copying earlier files
leaves the later name in place. The name follows the commit, so no crash looks like a copy. Comparing `ctime` was rejected, because `chmod` and relabeling change it too.
A cancellation raises the count too, which covers a copy from the device's last run. The store also records the marker's time of birth, which covers a tool that deletes the later
name. This costs one commit per opening and one query per fsync.
Test: `restores::copy_over_the_own_files_does_not_seal_a_draft_that_was_cancelled_offline` and `copy_from_the_last_run_*`.

**A copy from before the upgrade** records no file. It counts as restored if its file was born after each of the last 1,000 sends up to its oldest queued draft.
Comparing only the oldest draft took an original with one wrong time for a copy, as an independent tester (a model) showed with `operator/upgrade_treats_the_original_as_a_copy`.
Comparing later sends too fixed that script, but then one new draft on a copy hid it, and a cancelled draft was sent (`operator/used_copy_sends_a_cancelled_draft_after_the_upgrade`).
Both stores have an early draft followed by later ones, so no rule separates them. The visible failure was chosen, and the first script fails again.
By a review, a copy with a queued addition, no draft and a later send still counts as the original.
Files that were overwritten in place keep their time of birth, and earlier releases left no marker, so that case equals a snapshot.
That was first rejected because it rests on the clock. But a clock that was set back only fails drafts visibly and refuses a reset, while a missed copy sends cancelled text.
Test: `fixtures_of_every_release_open_with_their_whole_content` opens each store as a copy and, with a later time in its draft, as the original.

**A disk image** refuses a reset once it applies a message of its own device that it has not sealed. Test: `restores::disk_image_refuses_a_reset_once_it_has_a_message_of_its_original`.

**No fix is possible for a snapshot.** Take two histories. In one, a device queues a draft offline and restarts. In the other, it queues the draft, a snapshot is taken, it cancels the draft
offline, and the machine is rolled back. Every byte and time of birth on the disk is equal, and no other party has heard anything. The draft must be sent in the first. Holding every draft after
every restart would stop offline sending for all users. The expected failure is `followup/snapshot_sends_a_draft_that_was_cancelled_offline`.

**A reset that is safe on any store** must replace the resetting device's keys, because a silent copy is as undetectable. That was designed and not built. The new keys would be a recovered device,
which cannot send or remove until another member connects, so every reset would silence its user, also offline and on the usual store that has no copy. `init --recover` already offers that.
The command and the dialog now say that a snapshot or disk image is kept.

**Cost.** A directory that is moved to another file system counts as restored: it refuses a reset, and its queued additions fail. Feed
sequences can have gaps and exceed 32 bits; they stay below 2^53.

**Tests.** `restores::copied_directory_refuses_a_reset_and_fails_its_queued_additions` and
`restores::sequence_of_the_original_skips_no_event_of_a_restored_store` in the engine tests.
