# A completed restored addition is shown as failed

Rank 2. Status: fixed.

An independent tester (a model) of `b7a932e` found it. A restore fails queued additions. One that the original has made is hidden, but returns as failed when its user is removed.
`f0017b5` did not queue it, so this is a regression.

The row was filtered by the current view in `queued_changes.rs`. [Another file](removals-and-siblings-are-not-ordered.md) has the fix and its test.

Script: `clients/completed_restored_addition_fails_after_a_removal`.
