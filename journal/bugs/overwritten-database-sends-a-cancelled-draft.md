# A database that was overwritten before its upgrade sends a cancelled draft

Rank 1. Status: open.

**Found by** an independent tester (a model) of `599d5aab`.

**How it showed.** On f0017b5, queue a draft, copy `device.db*`, cancel the draft, and put the copies back with `cp -p`. Upgrade and connect. The reader shows the cancelled text.

**Cause.** `has_earlier_modification_times` in `engine/backup/copies.rs` takes an unwritten `reserve` as proof of a `chmod`. A copy that omits that file leaves it unwritten too.

**Runs.** 2 of 2 fail, and the control passes. `cee197a` fails too, so this is no regression. `f0017b5` was not run as the upgraded binary.

Expected failure: `operator/overwritten_database_sends_a_cancelled_draft_after_the_upgrade`.
