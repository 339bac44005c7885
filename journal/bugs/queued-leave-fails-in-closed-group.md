# A queued leave fails when the group is closed

Row N64, rank 2. Status: fixed.

**Found by** an independent tester (a model) of membership.

**Cause.** A closure failed every queued change, although a member may leave a closed group.

**Fix.** It fails only drafts and grants while the device is live.

**Cost.** None.

**Tests.** `queued_leave_survives_a_closure`; the script `membership/queued_leave_fails_in_closed_group`.

## In a direct conversation

An independent tester (a model) of histories found the same after the other user had left: the refusal of the draft failed the leave behind it. The leave is now made, and a conversation with a queued leave is not reused for a new one, nor selected by a name (`clients/name_selects_the_direct_conversation_being_left`).
Tests: `queued_leave_of_a_direct_conversation_is_made_after_the_other_user_has_left`; the script `history/queued_leave_fails_after_the_peer_has_left`.
