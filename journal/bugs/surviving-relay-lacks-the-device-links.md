# A linked device never gets a saved message, although a listed relay survives

No row, rank 2. Status: fixed. Found by an independent tester (a model) of the operator's tools.

**How it showed.** On six relays, a user linked ten offline devices and sent a message. The sender and five relay disks were lost. Five devices stayed unlinked.

**Cause.** The notice of a link was stored only on the homes of the new device's inbox. Invitations are also saved on the holders of their group, but a link belongs to no group.
A message could also be `saved` before the link.

**Fix.** The device selects partitions whose homes include every relay, and publishes the link like an invitation of each. Their archives repair a relay that was down. No message of that device is `saved` before them.

| Rejected | Why |
|---|---|
| Send the link with each invitation of a sibling | Other users create groups too, after the linking device is gone. |
| A device adopts its user from a group's events | Only the link has the token, without which anyone who knows the device's keys could claim it. |

**Cost.** One notice per three relays instead of one, and every relay stores it. A relay that is added later gets it with [the archives](invitation-is-not-on-the-listed-relays.md#every-relay-has-every-archive).

**Tests.** `saving::link_is_saved_through_every_relay_before_a_later_message`; the script `operator/surviving_listed_relay_lacks_the_device_links`.

**Since replica sets.** [The archives are deleted](../invitations-in-key-events.md). A link is one ordinary event on the six replicas of its inbox, so the script passes on its six relays, and no message is `saved` before
the link. In a larger network, the device must be linked again if the linking device and those six disks are lost before it connects.
