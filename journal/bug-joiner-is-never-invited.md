# A joiner is listed and never invited

Row K21, rank 1. Status: fixed for an admin that is connected when it seals.

**Found by** an independent tester (a model) of membership, with a paused relay. The admin was lost after its grant was saved and before the invitation was.

**Cause.** The grant and the invitation are on different topics, and the grant was published first.

**Fix.** A create or grant follows its invitations in the upload queue, and the publisher sends no batch of the group while one of them is unanswered (`sync/publisher/invitations.rs`). That includes a grant that a
message would pull in as its dependency. An invitation without its grant shows nothing.

**Other options.** Waiting for two receipts would stop a side of a partition. Holding the events in the store fails, because the publisher supplies dependencies from there. Invitations by every member would cost
476,000 notices for a group of 690 devices, and a few designated members can all be absent.

**Cost.** One round trip before a create, grant or link is published, and before the group's events behind it. Invited devices can subscribe before the group's first event is stored.

**What remains.** A refused invitation does not hold its grant, or whoever fills an inbox could stop a group. The one relay that has signed can be lost with the admin. A create that was sealed offline is uploaded while its invitations wait for the
lookup, and a courier uploads a file in any order. In each case the admin's status counts the invitation as unsaved, and no message of that admin is `saved`.

**Test.** `listed_joiner_joins_although_its_admin_is_destroyed_at_once` in the simulator. Its first version passed without the fix, so it now also requires the invitation before the admin is destroyed.
In replays of its steps with six seeds, the invitation arrived 1.3 to 2.1 s after the grant without the fix, and 1.4 to 1.9 s before it with the fix.
