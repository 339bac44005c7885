# A former member could not learn its own state

Rows N59, N60 and N61, rank 2. Status: fixed, except for the drafts of N59.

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

**Cost.** A member can lie, as with a drop notice (K36). The recipient then shows `removed` and names it in `blocked_by`, and its queued drafts fail and keep their
text. It still receives messages, and removing the liar ends the state. A former member learns the number of changes in the group.

**What remains.** A draft that is queued when the device applies a void removal still fails, with its text: until a member reports otherwise, the device has
the same events as after a valid removal. A device that was dropped before its removal stays subscribed, because the report may be false.
