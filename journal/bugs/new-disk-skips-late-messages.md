# A new disk did not copy unexpired late messages

Row N5, rank 1. Status: fixed.

Found by two independent testers (models), of the relays and of the operator's tools. A rolling disk replacement lost messages that had 22 of their 30 days left.

## Cause

Below its horizon, a home copies only what its peer has stored for under a quarter of the period, so that homes do not restore each other's deletions. A new disk adopted the horizon from its peers,
and applied the filter although it had deleted nothing.

## Fix

The filter uses the horizon of the relay's own deletions. The adopted one still tells devices what not to upload.

Copying each event's age would make the filter exact. It was rejected because a dishonest peer could then make an honest home delete early.

## Cost

A new disk may copy events that one lagging home has not deleted yet, and keeps them for a period. A home that was down for over a quarter of the period still skips a late message; the two other copies remain, and any new disk copies them.

Test: `late_message_survives_the_replacement_of_every_disk`.
