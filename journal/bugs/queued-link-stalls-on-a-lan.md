# A device that is linked on a LAN joins no group, and a queued admin cannot be demoted

Rows: new, both caused by [queuing grants](grant-sealed-before-its-checks.md). Status: fixed.

**Found by** an independent tester (a model) of that change. With no relay and each other as the only peer, a linked laptop got no group. And a user who was added as an admin offline could not be made a member before the sync.

**Cause.** A link waits for a sync, and only the invitees of queued grants stood in for a group on a LAN. A change of role looked only at members, and at queued users for a promotion.

**Fix.** A live sibling whose link waits stands in too. A demotion lowers the role in the queued grant, and adding that contact as a member is refused as for any admin.

**Cost.** A user who is demoted out of a queued addition of several admins is added after the other queued changes.

**Tests.** `linked_device_joins_when_it_is_the_only_peer` and `demotion_changes_the_role_of_a_queued_addition`; the scripts `membership/device_linked_on_a_lan_joins_no_group` and `membership/queued_admin_addition_cannot_be_demoted`.
