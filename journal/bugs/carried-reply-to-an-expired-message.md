# A courier's reply to an expired message was never saved

New in this round, rank 2. Status: fixed.

Found by an independent tester (a model) of the operator's tools. The parent's author was connected throughout.

The homes refused the reply for its missing parent, and members answer no requests of a courier. A home now delivers a publish whose missing parent is below
the horizon, as a stand-in does. A member that has the parent applies the reply, finds that the homes lack it, and uploads both. The courier repeats its
publish every 5 s, so the member need not be connected at the import.

If the reply's own key has expired too, members apply it and do not upload it. It is saved when its sender connects or a member imports it, and
the courier's `unsaved_imports` says so meanwhile.

Tests: `carried_reply_to_an_expired_message_is_saved_through_a_member_that_has_the_parent` and tests/reproductions/operator/carried_reply_to_an_expired_message_is_never_saved.py.
