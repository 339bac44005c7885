# The outbox and late sealing

A message that is sealed offline uses the last key that the device knew. If a member was removed meanwhile, that member
can read it. The removal promise allows this, because the sender had not applied the removal, but no user would expect it
after six hours in a dead zone.

So a send is a draft until the group's control events and the device's inbox have been compared with a relay, and no
cascade is pending; a pending cascade may contain the removal. A connected device meets that condition already and seals
in the transaction of the send. An export seals everything, because the file may be the only way out.

## Revocations cross groups

The revoking device rotates in every group, but those key events arrive separately. A member can have applied the
revocation in one group and still seal for the lost phone in another. Each device therefore keeps the merged log of every
user who has revoked a device, and rotates with it before sealing in any group that lacks it.

Siblings that learn of a changed log wait two seconds of connected time before they rotate. Without the delay, a notice
that overtakes the key events makes every sibling rotate in every group. The delay never applies to a send.

The first version did not tell a revoked device, so as not to alert a thief. Using the web client showed the cost: an
honest device kept reporting messages as saved that everyone else collapsed. It now gets the log in its inbox.

## Restores

A restored device seals its queued drafts again. Letting it recognize its own earlier copies is not enough, because it
seals after control sync and before message sync. So the operation ID is signed into a queued draft, and recipients show
the copy that sorts first. An operation ID with an idempotency key is derived from that key, so a bot that repeats a send
after a restore is covered too, and no index of keys is needed. Other sends omit the ID and cost recipients nothing.

## Acknowledgments

As group messages, the acknowledgments of one urgent message to 690 devices would make 476,000 deliveries. They are
notices to the sending device's inbox instead: 690. The cost is that only the sending device shows them.
