# Membership changes are sealed without a current round

Rank 1. Status: fixed, except for removals and demotions.

**Found by** a reading of the code.

**How it showed.** An admin's device is suspended for 1 s, in which a removal is saved. Upon resumption it promotes a member or links a device.
The removed member then saw the new role, or the user's new device log.

**Cause.** Grants and links were sealed at once after any earlier catch-up. Drafts need a round that is under 9 s old and began after the last suspension.
The same mistake was in closures, plain leaves, updates of a member's devices and [exports](cut-off-sender-seals-for-a-removed-member.md), which needed no sync at all.

**Fix.** `has_current_round` decides for all of them. Grants and links are queued without it, as drafts are. The others must also work without relays,
so the two functions that submit own events refuse them while a round is possible. `Device::call_synced` then requests one and repeats the call.

**Not changed.** A removal or demotion never waits. The round that it would wait for seals the group's queued drafts, so its own target would read them,
and a device that cannot sync could exclude nobody. A concurrently removed member can therefore read that exclusion, and the device logs in its key.

**A second bug.** A refused call rolled back the row of a lookup, but kept the group waiting for it in memory. The group then sealed nothing until
another lookup or a restart. The rollback now restores that state (`refused_call_leaves_no_group_waiting_for_a_lookup`).

**Cost.** One round trip for such a call on an idle device, and a comparison of every group for a link. In a dead zone, a closure or leave takes up to 8.5 s
unless the device is in offline mode.

**Tests.** `promotion_waits_for_a_current_round`, `link_waits_for_a_current_round`, `closure_follows_a_removal_that_reachable_relays_have`,
`leave_follows_a_removal_that_reachable_relays_have`, and `tests/reproductions/sync/short_suspension_seals_changes_for_removed_member`.

**Changed test.** The set-up of `late_uploads` now ends the lookup that its grant waits for. Its assertions are the same.
