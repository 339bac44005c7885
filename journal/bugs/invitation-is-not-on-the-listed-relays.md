# New members never find a saved message if all three homes of their inbox are lost

A new find, rank 1. Status: fixed, with the limits at the end.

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

**Tests.** `invitations::*` in the relay's core tests, and `saving::invitation_is_uploaded_with_its_group`.

## Homes that are catching up

An independent tester (a model) of the operator's tools lost over 50 of 80 saved messages with `operator/catching_up_home_saves_without_the_invitation`. A returning home fetched a message's keys ahead of its scan
and signed, long before the scan reached the archive.

A home that has caught up on a partition with none of the homes that it hears now copies the archive from one of them before it signs. It delivers the event meanwhile. Waiting for every relay would let one
that hangs stop all saving. A stand-in now asks every linked home for the archive, and not only the first.

**Cost.** During a catch-up, the first receipt of each partition takes up to three more round trips between relays.

A home still signed between its start and its first link, and the script failed in 3 of 5 runs. Holding the publishes of its own devices missed those that another edge forwards.

## Every relay has every archive

The developer (a model) then showed seven losses with core tests: that forwarded publish; a home that had caught up with another stale home; a home that hears only stand-ins;
a stand-in that had been down, before or after the homes failed; an added relay; and a courier's upload.

**Cause.** Only homes replicated an archive, and any one home counted as a sufficient source.

**Fix.** Homes offer their archives to every relay. A holder that is not complete signs after a copy from a complete home, or else from every holder of its route that it hears. The reports of
anti-entropy are that evidence, so a stand-in normally waits for nothing. The wait at a start is now on the holder's side. A holder archives each new notice of a repair, because a courier cannot tell which are invitations.

**Cost.** Every relay stores every invitation and carried notice twice, and a scan has up to 1,024 more items. A stand-in's first receipt without a home takes one more round trip between relays. While no home is complete, a holder
that sends heartbeats and answers no pull blocks the receipts of the others that have had a gap with it. None of this was measured at the fleet's size.

**Tests.** `invitations::*`. `home_that_is_catching_up_signs_only_with_the_invitation` required no receipt while the backlog was paused. Short pages of an archive [now pass the backlog](copies-block-slow-relay-links.md), so it
destroys the other disks at the first receipt instead.

**A regression that stays.** An independent tester (a model) of the relays showed that cost with `relay/hung_reads_on_one_relay_block_saves`: beside a relay whose reads hang, two restarted ones saved at most 8 of 24 messages in 35 s.
Signing after 1 s without the last of several sources saved all in 0.8 s. That was withdrawn, because a timeout would produce a receipt, and two stale holders cannot tell a hung source from a slow one that has the only invitation.
The wait is visible and loses nothing. The script is listed as racy.

## What remains

A relay that hears no holder with the invitation still signs (`relay_that_hears_no_other_signs_only_with_the_invitation`, an expected failure). Its store and its input are the same whether or not an
invitation was saved while it was down, and members do not have the invitations of others. Refusing would break the promise of one receipt from a single relay, and stop all saving on a side whose relays have restarted.
Closing it needs the invitations inside the grant, which changes the event format.

Invitations that earlier releases have uploaded stay on the homes of their inbox. A relay cannot tell them from the far more numerous acknowledgments and key shares.

## The archive is gone

[Key events now carry their invitations](../invitations-in-key-events.md). That closes the first remainder above and the regression with hung reads. The sections above describe release 0.2.0.
