# `remove-everywhere` misses the groups that a catch-up reveals

Row N114, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the leads. The call returned one of two groups, and the target read on.

**Cause.** The removal ran once, on the view before the catch-up.

**Fix.** It still runs at once, and `queued_removals` repeats it in each group after its next sync, before any draft. That includes groups that the inbox reveals and groups in which the device is pending. The response lists those that are done within the call's wait.

**Other options and wrong guesses.** My first version skipped groups that were synced before the inbox was processed. The test caught that. It also repeated the removal in groups that the caller
created later, after a later addition had followed the first removal, and when a removed caller was added again. Those now end the row. A device that uses only files queues nothing.

**Cost.** One comparison per group. A user whom another admin adds to a further group between an offline call and the next sync is removed too.

**Tests.** `removal_from_all_groups_*`; the script `followup/remove_everywhere_misses_groups_after_reconnection`.
