# A joiner is listed and never invited

Row K21, rank 1. Status: fixed wherever another member has the grant.

**Found by** an independent tester (a model) of membership, with a paused relay. The admin was lost after its grant was saved and before the invitation was.

**Cause.** The grant and the invitation are on different topics, and the grant was published first.

**First fix.** A create or grant follows its invitations in the upload queue, and the publisher sends no batch of the group while one of them is unanswered (`sync/publisher/invitations.rs`). That includes a grant that a
message would pull in as its dependency. An invitation without its grant shows nothing.

**Other options.** Waiting for two receipts would stop a side of a partition. Holding the events in the store fails, because the publisher supplies dependencies from there. Invitations by every member would cost
476,000 notices for a group of 690 devices, and a few designated members can all be absent.

**Cost.** One round trip before a create, grant or link is published, and before the group's events behind it. Invited devices can subscribe before the group's first event is stored.

**What that left.** A refused invitation does not hold its grant, or whoever fills an inbox could stop a group. The one relay that has signed can be lost with the admin. A create that was sealed offline is uploaded while its invitations wait for the
lookup, and a courier uploads a file in any order.

**Second fix.** Members no longer assume that a grant's invitations exist. Its author puts a `Confirmation` into the group's inbox once they are saved. A member without one takes its turn after 10 s plus at least 1 s per
roster position: it looks up the users, invites their live devices, writes the entries of the recovery and sibling inboxes, and confirms (`engine/outbound/unconfirmed_grants.rs`). That ends the other members' turns, so one member
does the work, and any member suffices. The timers count connected time and are stored, so devices that return together keep their order. A grant whose key was not uploaded gets a new key first.

Three things went wrong on the way. A joiner whose only invitee was itself published a confirmation. The timer ran before the catch-up that brings the confirmations. And the client sent an upload that a receipt had queued only with
its next heartbeat. The extra event also exposed [a delayed announcement](ping-delays-an-announcement.md).

**Cost of that.** One notice of about 300 bytes per create or grant, which every member stores and shows as an `opaque` feed entry. Such a joiner waits 11 s or more: about 12 minutes if only the last of 690 devices is connected, and
200 ms per position and invitation for a larger grant. A grant by an earlier release is invited twice. If no other device that was a member at the grant ever connects, nobody invites: a later member takes no turn, because it would
repeat every grant of earlier releases. A new group of which no invitation left its creator has no saved message and no member that lists anybody.

**Tests.** `mishaps/unconfirmed_grants.rs` and the script `membership/joiner_of_a_lost_admin_is_never_invited`. For the first fix,
`listed_joiner_joins_although_its_admin_is_destroyed_at_once` in the simulator. Its first version passed without the fix, so it now also requires the invitation before the admin is destroyed.
In replays of its steps with six seeds, the invitation arrived 1.3 to 2.1 s after the grant without the fix, and 1.4 to 1.9 s before it with the fix.

**Third fix.** [The key after a grant carries the invitation](../invitations-in-key-events.md). The order of uploads from the first fix is deleted:
a grant and its key are one publish. The simulator's test now requires that the joiner joins within 2 s of the admin's loss. Turns remain for a grant whose key was never uploaded, and for the entries of recovery and sibling inboxes.
