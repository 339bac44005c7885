# Off-boarding by the operator

## The problem

IT could revoke a credential by name, but could not remove a volunteer from groups in which it is no admin, and did not know those groups.
With enrollment links it does not even know the credentials.

## How the order travels

| Option | Against |
|---|---|
| IT is an admin of every group | It reads everything. It cannot remove a creator either. |
| An event that the operator signs in each group | A new rule of membership, and the operator must know the groups. |
| A topic of orders that all devices follow | One more subscription for each of 110,000 devices, and a second signed list with its own freshness. |
| **One more entry in the directory's revocations** | The order is permanent, like every revocation. |

The entry is a hash of the user ID. Certificates from links carry the same hash, so the one entry also ends all of the person's credentials,
and the operator needs no list of them. The directory's format, paging, descent check and gossip are unchanged.
The hash starts with four fixed bytes. Without them, a device could not tell it from a revoked key, and would load all its groups after every revocation.

A device acts with the queued removal that `remove-everywhere` uses, so it seals nothing more in that group before the removal. It checks a group
when a new tag arrives and when the group changes, one group per step of pending work. A live message costs it nothing.

## Evidence

Nobody knows all groups of a user, so no report can say "all". The status lists what devices have said, and states that limit each time.

- `removed` needs a removal that is binding, if the reporter has made it, and otherwise one that came from relays or is saved there.
- If only admins reported, the worst case would be silent: a group whose only admin is the leaver. Every member would be 690 reports for a large group. Sixteen members report.
- A credential from a file is tied to no user. An unmodified device that sees its own tag reports the credential that relays still accept, signed with that key.
- Reports have the group's ID and the reporter's name. With the group's name, off-boarding would have been a way for the operator to read names.

## What remains

All connected admin devices get the directory at the same moment, and each seals a removal and a key. Turns would save those keys, but a device that
waits for its turn must hold its messages. The concurrent removals converge like any others.
