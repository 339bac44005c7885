# An urgent draft waits for all drafts of another group

Row N78, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the device.

**How it showed.** An urgent message was saved after 19 s, behind 300,000 drafts of a group with a lower ID.

**Cause.** Deferred work always took the first synced group.

**Fix.** The groups take turns, one batch each. A failed batch also ends a turn, so a group that cannot seal blocks no
other.

**Left.** Within a group, drafts are sealed in the order of their calls, which decides who can read them. A pending
cascade still precedes all sealing, because it may apply a removal.

**Cost.** None measured.

**Tests.** `backlog_of_one_group_does_not_delay_the_draft_of_another`,
`tests/reproductions/device/urgent_draft_waits_for_other_groups_backlog`.
