# A false notice kept a reset from the group, so the stolen device read on

New in this round, rank 1. Status: fixed.

**Found by** a fixer (a model), whose test of withdrawals passed without its fix.

**How it showed.** A stolen device revoked its owner's phone and sent it a drop notice. After the owner's reset, the phone showed `dropped`, the members never got the reset,
and the stolen device read their next message.

**Cause.** The phone judged the notice by the group's old view, which had the stolen device as live. It sent its log to the members only while it showed `device_pending`, and
the notice hid that state. Any member's notice had the same effect.

**Fix.** A device that its own events leave pending sends its log whatever notices say. No notice or report counts from a sibling that the user's log excludes.

**Cost.** A recovered device sends its log to a group that its user has left, once per start.

**Test.** `false_notices_to_a_revoked_device_do_not_keep_its_reset_from_the_group` in `mishaps/notices.rs`.
