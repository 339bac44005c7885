# A full device refused its recovery inbox

Rank 1. Status: fixed.

Found by an independent tester (a model) of recorded histories. A recovered device with a full disk joined none of its 12 groups, and missed an urgent message. A reset there reached no group, so the stolen device read on.

**Cause.** Only the device's own topics may use the reserve, and their list lacked the recovery inbox and the sibling inbox.

**Fix.** Both count while the device reads them. The cost is that whoever has the user's contact can fill the reserve through them, as through the device's inbox.

**Test.** `tests/reproductions/history/full_recovered_device_finds_no_group` and `reset_on_a_full_device_reaches_no_group`.
