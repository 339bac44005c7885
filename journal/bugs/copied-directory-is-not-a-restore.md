# A copied data directory was not treated as restored, and a restore reused feed sequences

Rows N110 and N32, rank 1. Status: N32 fixed, N110 partly fixed. A fix for snapshots was not attempted, for the reason below.

Found by independent testers (models) of field procedures and of earlier leads.

| Row | How it showed | Cause | Fix |
|---|---|---|---|
| N110 | A copy accepted a reset that kept the stolen original live, and sealed a cancelled addition | Only `restore` recorded a restore | The store records its file's time of birth, or its inode where there is none. Opening it in another file records a restore. |
| N32 | `export --after` omitted new messages and verified | The restored feed assigned the original's later sequences again | After a restore, the feed continues at least 2^32 sequences higher, at [a random offset](second-restore-reuses-sequences.md). |

**A copy over the same files** keeps their inodes. So the store counts its openings, and an empty file beside it has that count in its name. Copying earlier files
leaves the later name in place. The name follows the commit, so no crash looks like a copy. Comparing `ctime` was rejected, because `chmod` and relabeling change it too.
A cancellation raises the count too, which covers a copy from the device's last run. The store also records the marker's time of birth, which covers a tool that deletes the later
name. This costs one commit per opening and one query per fsync.
Test: `restores::copy_over_the_own_files_does_not_seal_a_draft_that_was_cancelled_offline` and `copy_from_the_last_run_*`.

**A copy from before the upgrade** records no file. It counts as restored if its file was born after each of the last 1,000 sends up to its oldest queued draft.
Comparing only the oldest draft took an original with one wrong time for a copy, as an independent tester (a model) showed with `operator/upgrade_treats_the_original_as_a_copy`.
Comparing later sends too fixed that script, but then one new draft on a copy hid it, and a cancelled draft was sent (`operator/used_copy_sends_a_cancelled_draft_after_the_upgrade`).
No send separates the two, but the device's own link date does: `init` reads the clock just after it creates the file. A date up to 60 s after the birth proves the original.
A later one may be from a linking device's fast clock, and decides nothing.

Two weaker signs fail requests without counting the store as restored:

| Sign | What fails | An original that has it too |
|---|---|---|
| The link date precedes the birth. | Queued changes, which have no time of their own | Its linking device had a slow clock. |
| Every database file has a `ctime` after the last `mtime`, as after `cp -a` over the files, and the reserve is sparse, written or absent. | Queued drafts and changes | It had `chmod`, `chown` or a hard link, and is of 0.1.0 or on a file system that reports no unwritten blocks. |

The second sign first ignored the reserve, and a tester (a model) of the fix showed that any `chmod` then stopped the drafts (`operator/chmod_before_an_upgrade_stops_drafts`).
The remaining false alarms were kept: they fail visibly and keep the content, while a missed copy sends cancelled text. An overwrite that preserves no times, or that an earlier release has run on since, equals a snapshot.
A send from a fast clock hides a copy.
Tests: `formats::copies`, which has the two false alarms as expected failures, and `fixtures_of_every_release_open_with_their_whole_content`.

**A disk image** refuses a reset once it applies a message of its own device that it has not sealed. Test: `restores::disk_image_refuses_a_reset_once_it_has_a_message_of_its_original`.

**No fix is possible for a snapshot.** Take two histories. In one, a device queues a draft offline and restarts. In the other, it queues the draft, a snapshot is taken, it cancels the draft
offline, and the machine is rolled back. Every byte and time of birth on the disk is equal, and no other party has heard anything. The draft must be sent in the first. Holding every draft after
every restart would stop offline sending for all users. A second record outside the data directory would cover only a snapshot of that directory alone, and a boot ID changes at an ordinary restart too. The expected failure is `followup/snapshot_sends_a_draft_that_was_cancelled_offline`.

**A reset that is safe on any store** must replace the resetting device's keys, because a silent copy is as undetectable. That was designed and not built. The new keys would be a recovered device,
which cannot send or remove until another member connects, so every reset would silence its user, also offline and on the usual store that has no copy. `init --recover` already offers that.
The command and the dialog now say that a snapshot or disk image is kept.

**Cost.** A directory that is moved to another file system counts as restored: it refuses a reset, and its queued additions fail. Feed
sequences can have gaps and exceed 32 bits; they stay below 2^53.

**Tests.** `restores::copied_directory_refuses_a_reset_and_fails_its_queued_additions` and
`restores::sequence_of_the_original_skips_no_event_of_a_restored_store` in the engine tests.
