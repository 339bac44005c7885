# A queued leave fails when the group is closed

Row N64, rank 2. Status: fixed.

**Found by** an independent tester (a model) of membership.

**Cause.** A closure failed every queued change, although a member may leave a closed group.

**Fix.** It fails only drafts and grants while the device is live.

**Cost.** None.

**Tests.** `queued_leave_survives_a_closure`; the script `membership/queued_leave_fails_in_closed_group`.
