# How a new device reaches groups that do not know it

## A recovered device

A device that started from the recovery key knew no group. Its revocation of the lost phone reached only the groups to which someone had
added it again, and the phone went on reading the others.

| Option | Why not |
|---|---|
| Members poll each other's revocation inboxes | 250 lookups per group and device, for a rare event |
| List the groups in the revocation inbox | Everyone with a contact reads that. |
| A directory key derived from the recovery seed | Users of release 0.1.0 have only the public Ed25519 key on their devices, and contacts have nothing else. |
| The user's own devices write the list | A phone that is lost and off writes nothing, but still gets the invitations. |
| **The granter writes to the X25519 form of the recovery key** | Chosen. It works with every contact that exists. |

The price is that the X25519 secret is the signing scalar. We looked for a way to store only a shared secret, but the writers' keys are
unknown at that point, and a key that everyone can derive protects nothing. So the store has the scalar from `init --recover` until the
first sync of that inbox, and a test searches the files for it afterwards. Each grant costs one more notice per user.

The device could author its own key event on the old past that the entry opens. That key would be wrapped for members who have been
removed since, and as the carrier of a revocation it would suspend every later grant. It sends its log to members instead.

The first version wrote the entries of a migrated store when opening it, which changed the feed of the released fixtures. They are now
written at the first sync.

## Concurrently linked devices

Two users link phones concurrently and switch the old ones off. Each new phone has a key event that the other cannot open, and neither
answers a stranger's request. A key request now carries the requester's log from its third attempt on, encrypted under a key from the
create event, which every member has and no relay. The holder rotates with the log, and that key event opens the rest.
