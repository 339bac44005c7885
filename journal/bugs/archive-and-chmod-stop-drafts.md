# An archive and a `chmod` before an upgrade fail the drafts of an original store

Rank 2. Status: open.

**Found by** an independent tester (a model) of `599d5aab`.

**How it showed.** On f0017b5 and ext4, queue a draft and stop the device. Archive its directory with `tar`, run `chmod -R`, and upgrade. It fails as "from a backup or a copy", and keeps its content.

**Cause.** `is_preallocated` in `engine/backup/copies.rs` expects `SEEK_DATA` to find nothing in `reserve`. On ext4, an unwritten block counts as data while it is in the page cache, as after a read.

**Runs.** 3 of 3 fail, and the control passes. `cee197a` passes, so this is a regression. `f0017b5` was not run as the upgraded binary.

Expected failure: `operator/archive_and_chmod_before_an_upgrade_stop_drafts`.
