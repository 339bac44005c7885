# A former member could not learn its own state

Rows N59, N60 and N61, rank 2. Status: fixed.

**Found by** two independent testers (models), of membership and of histories.

| Row | How it showed | Test in `mishaps/notices.rs` |
|---|---|---|
| N59 | A user who imported a void removal stayed `removed`, while admins listed it as dropped. | `user_is_told_that_the_removal_which_it_has_applied_is_void` |
| N60 | A dropped user whom an admin removed stayed `dropped`, and its sends stayed queued. | `dropped_user_is_told_of_its_removal_and_can_be_added_again` |
| N61 | A recovered device stayed `device_pending` in a group that its user had left, and kept requesting keys. | `recovered_device_is_told_that_its_user_has_left_and_can_be_added_again` |

**Cause.** The deciding event is under a key that a former member does not get or no longer downloads, and the only notice could say "dropped".

**Fix.** A `Removal` notice reports whether the user's removal stands. Admins send it when a dropped user has a new void removal or is removed after all.
Any member sends it in answer to a key request, also to a device that is only in the request's introduction. The recipient believes the live device that has
applied the most changes. A report ends when the recipient applies the sender's head, or a deeper grant than the sender knew, so arrival order does not matter.
Sharing the control key instead would open the later history to a removed user.

**Cost.** A member can lie, as with a drop notice (K36); [false-removal-report.md](false-removal-report.md) limits the effect. A former member learns the
number of changes in the group. A device that was dropped before its removal stays subscribed, because the report may be false.

**The drafts of N59.** A draft that is queued when the device applies a void removal fails: until more arrives, the device has the same events as after a valid
removal. Letting drafts wait instead is N60. So they fail, and are queued again when the user turns out to be dropped, or is a member again without a plain grant. The second
condition covers a readmission that overtakes the report. A plain grant shows that the removal stood, and old drafts must not be sent months later.
`failed` is therefore no longer final. Test: `drafts_that_a_void_removal_has_failed_are_sent_after_the_readmission`.
