# An interrupted deletion breaks the list of urgent messages

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model), by reading. The list failed with `NotFound`, for all groups.

**Cause.** Marks were deleted in the first and the last step. An urgent message that arrived in between lost its content and kept its mark.

**Fix.** Each step deletes the conversation's marks.

**Test.** `interrupted_deletion_leaves_no_urgent_mark_without_its_message`.
