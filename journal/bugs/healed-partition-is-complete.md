# Two homes were complete just after a partition

Row N105, rank 1. Status: fixed.

Found by an independent tester (a model) who followed up a lead.

Two homes of five relays were cut off for 4 s, and the other side saved a removal. A sender that connected 0.5 s after the partition got two
complete answers without it, and sealed for the removed member.

## Cause

A home stayed complete for as long as it heard one other home. A relay cannot know when a partition has ended, because TCP resumes only at its
next retransmission. So whatever it claims during the partition, it also claims for a moment after it.

## Fix

A silence of over 1 s invalidates that peer's report ([empty-disk-is-ready.md](empty-disk-is-ready.md)), and a home needs the reports of all
other relays but one. The other side needs 1.5 s to turn to stand-ins, so the claim ends before the removal can be saved. The gap is detected when
bytes arrive, not only by the tick: a process that resumes from SIGSTOP reads old heartbeats before its timers run.

Making homes incomplete only until the silent links close (10 s) would have kept networks with two dead relays complete. But the same race
then follows every longer partition.

## Cost

Two dead relays look like a partition, so devices then seal only by their fallback, and compare periodically.

## What remains

An edge that alone cannot reach the homes saves on stand-ins, which offer the event within a second. Homes that hear everybody are complete
meanwhile. Closing that second would take a lease or a round trip to all relays for each answer.

## Tests

`homes_on_one_side_of_a_partition_are_complete_only_with_what_the_other_has_saved` and `paused_home_is_complete_only_with_what_was_saved_meanwhile`.
