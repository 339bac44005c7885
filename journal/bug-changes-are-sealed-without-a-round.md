# Promotions and links are sealed without a current round

Status: open.

**Found by** a reading of the code.

**How it shows.** An admin's device is suspended for 1 s, in which a removal is saved. Upon resumption it promotes a member or links a device.
The removed member then sees the new role, or the user's new device log. With a suspension of 5 s it sees neither.

**Cause.** `admit_members` and `link_device` seal at once if `has_current_view` holds, which any earlier catch-up satisfies.
Drafts need `is_synced`: a round that is under 9 s old and began after the last suspension.

**Possible fix, not tried.** Both calls can queue the change unless `is_synced` holds. An idle device has no current round, so nearly every such change would be queued,
and the calls would also have to wait for that round before they respond.

**Tests.** The expected failure `promotion_waits_for_a_current_round`, and `repro/sync/short_suspension_seals_changes_for_removed_member`, which depends on timing.
