# New members never find a saved message if all three homes of their inbox are lost

A new find, rank 1. Status: fixed, with the limit below.

Found by an independent tester (a model) of recorded histories: `history/surviving_listed_relay_lacks_the_invitations`. The sender and four of five relay disks
were lost before 16 new members had connected. A relay that the operation listed survived with the message, and 5 to 8 members never learned of the group.

**Cause.** An invitation was saved on two homes of its recipient's inbox, which need not be the relays of the message.

**Fix.** `PublishInvitations` names the partition of the group. The edge treats it like a publish to that group, so the receipts come from the relays that
also get the messages, and it sends the inbox's holders a copy for delivery. A relay already keeps inbox events of which it is no home, and offers them
to homes with new disks.

| Rejected | Why |
|---|---|
| Intersect the invitations' receipts too | Two sets of three homes among five relays can share only one relay. |
| Members repeat a lost invitation | It needs a member that did join, so it does nothing for a direct conversation. |
| Upload each invitation twice | It doubles the 690 publishes of a large group on the sender's uplink. |

**Cost.** A new frame. Up to six copies of an invitation instead of three. A relay's scan offers the inboxes of its groups' members too, and a home
lists those whose digests differ, so a new link has more to compare; this was not measured at the fleet's size. Relays see the partition of an invitation's group.

**Limit.** The group's homes do not replicate invitations to each other. One that was down at the time, or became a home later, can be listed for a later message without
having them, and a courier uploads them to the inbox only. The loss then takes every disk that has the invitation. Closing that needs the group's
partition in the stored event, which changes the envelope format.

**Tests.** `invitations::*` in the relay's core tests, one of them an expected failure for the limit, and `saving::invitation_is_uploaded_with_its_group`.
