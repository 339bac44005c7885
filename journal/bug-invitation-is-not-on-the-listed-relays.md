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

## Homes that were down, and new homes

The group's homes did not replicate invitations to each other. One that was down at the time, or became a home later, could be listed for a later message without
having them. The stored invitation does not name its group, and the envelope format is fixed.

Each partition now has a reserved topic (`invitation_archive.rs`). A holder of the group stores, in the same commit as an invitation, an event of that topic whose body is the
invitation. Offers, scans, handover, completeness, the scrub and a rebuilt index treat it like any other, and a relay that stores it also stores the invitation. A stand-in pulls
the topic with a group's control events. Devices may not read it, because it names the inbox topics of strangers.

| Rejected | Why |
|---|---|
| A log record of (partition, inbox, event), with its own offers and pulls | It repeats the replication of topics. |
| Offer whole inboxes to the group's homes | A device in 20 groups would have its inbox on up to 60 relays. |

**Cost.** The group's holders store each invitation twice, and `stored_events` counts both. A stand-in copies the invitations of the whole partition.

## Stand-ins that reach no home

Such a stand-in gets the control events from a member, and members do not have the invitations of others. The edge therefore sends each invitation to every stand-in that is up, without waiting for receipts.
Inviting all silent members again instead would put up to 690 notices ahead of the first message of an outage.

**Cost.** Every relay stores every invitation. That was not measured at the fleet's size.

**Limit.** A stand-in that was down, full or not yet installed misses that copy. A courier does not know an invitation's group, and
earlier releases did not name it. A returning home that hears no other also signs without them. The loss then takes the inviting device and every disk that has the invitation.
Refusing to sign in those cases would stop all saving on a side without a home. Closing it needs the invitations inside the grant, which changes the event format.

**Tests.** `invitations::*` in the relay's core tests, one of them an expected failure for the limit, and `saving::invitation_is_uploaded_with_its_group`.

## Homes that are catching up

An independent tester (a model) of the operator's tools lost over 50 of 80 saved messages with `operator/catching_up_home_saves_without_the_invitation`. A returning home fetched a message's keys ahead of its scan
and signed, long before the scan reached the archive.

A home that has caught up on a partition with none of the homes that it hears now copies the archive from one of them before it signs. It delivers the event meanwhile. Waiting for every relay would let one
that hangs stop all saving. A stand-in now asks every linked home for the archive, and not only the first.

**Cost.** During a catch-up, the first receipt of each partition takes up to three more round trips between relays.

A home still signed between its start and its first link, and the script failed in 3 of 5 runs. A starting home now holds its devices' publishes until it hears another, for at most 1.5 s,
and 10 of 10 runs passed. The script is listed as racy, because a home whose links are slower than that, or silent, signs like one on the far side of a partition.

**Test.** `home_that_is_catching_up_signs_only_with_the_invitation`.
