# A removal marked the saved messages before an expired gap

New in this round, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. An admin had one recent message of a member, and its cutoff relied on that
message's links to cover the expired ones. A reader that lacked three of those marked the 20 before them.

The fix of N54, which had the same cause, covers it: `Group::cover_epochs` adds an entry for the missed epochs for every device of the user,
whether or not the admin has later messages of it.

Test: tests/reproductions/operator/expired_gap_marks_earlier_messages.py.
