# Device names, and other status that was false

## Device names and link dates

Devices were a hex ID, although revoking the wrong one is permanent.

| Where a name could live | Result |
|---|---|
| In the user log | Every contact and every group would have it. |
| On each device alone | The laptop would not know what the lost phone was called. |
| **Chosen:** a notice between siblings | |

Each notice has all labels, which merge by the highest (revision, name) and the earliest date, so order does not matter.
It also has the user's log. Without that, a new device's notice could overtake the notice of its link, and the recipient
would have to drop it or hold notices from strangers. A device sends its labels when it links or renames one, when it is
linked, and to each sibling that it newly learns of.

Any live sibling may rename any device. A thief could swap names, but can as well revoke the others directly; once the
revocation is known, its labels are ignored. Limits: devices linked by the first release have no date, and a device made
from the recovery key learns no label unless an old sibling still runs.

## Recipients

The web client compared acknowledgments with today's members, so someone added later "lacked" the message. Recipients are
the members in the view of the message's key, which is exactly who can read it, and need no storage. A second instance:
only the sending device gets acknowledgments, so a sibling would list everyone as lacking it. There, `recipient_count`
is null.

## Revoked or removed

`is_member` was false for both. `membership` tells them apart by the group's view and the user's log. A test that ran
six commands on a revoked device found five more texts such as "author is not a live device of a member". Each rule
refuses in its own terms, so the engine now replaces any refusal on a revoked device with that cause, in one place.

## One direct conversation per contact

The web client looked for an existing conversation by user ID, which it lacked for a pasted contact. The device now
does, in the same call that would create the group. A contact with new devices updates the existing group, or a
recovered user would never get the messages. Two users can still each create one before either invitation arrives;
both then choose the lowest ID.
