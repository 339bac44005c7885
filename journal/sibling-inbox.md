# A revocation for a group that only the lost device was told of

## Problem

Bob adds Alice's phone while it is off. The phone links a laptop by file and is lost, and the laptop revokes it. Only the phone's inbox has the
group's ID, so the revocation never reached the group, the phone read on, and the laptop was never admitted. The [check of mishaps](membership-mishaps.md) found it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The granter repeats its lookups | A dormant device never ends the repetition, and the granter can be gone. |
| Members poll each other's revocation inboxes | Up to 1,000 queries per group and connection, and relays learn who shares a member. |
| The granter leaves its address in the revocation inbox | Everyone with a contact learns who added the user. |
| Siblings read each other's inboxes | That key also opens wraps. A child key whose public half anyone derives reveals its parent. |
| Publish a user's key only in the revocation inbox | The phone of the failing history never connects. |
| One key per user as a permanent log entry, replaced at each revocation | A link and a revocation would take 526 bytes instead of 360, and concurrent revocations leave no valid key. |
| The entry has a control key, as in the recovery inbox | A revoked device with an old secret would read the control history. |
| The entry lists some members' devices | 64 bytes each, and they can all be gone. |
| **Each device hands out a derived key, and the entry names an inbox on the group's own topic** | Chosen |

The key is a leaf of the log and is not stored, so a contact grows by 166 bytes (222 characters) once. Its secret derives from the device's seed and the
log's exclusions, so no device has to agree with another on a replacement, and existing stores need no migration step.

A notice on the group's topic needs no particular member. It is part of the control events that a sender syncs before it seals, also for someone who joins later.
Former members can read it, but they have the user's contact and so its revocation inbox. Recovered devices now use it too, which removed
their dependence on members that they know.

## Wrong guesses

- **The key can stay out of groups.** People copy contacts from a group's member list, and a user with one device has nothing in its revocation
  inbox. A grant now keeps the entry if the lookup found none, so such a contact takes about 335 bytes in a grant instead of 170.
- **A merge carries the key.** It ignores a log that changes no device, so a lookup after a group had shown the revocation lost it.
- **Reading the inbox once after a revocation suffices.** A granter can publish long after its lookup. A device whose user has a revocation or reset therefore
  stays subscribed. All others read the inbox once, after their link.

## Changes to tests

Two bounds on a contact's length grew by the entry's 222 characters, and two comparisons of contacts ignore it. The simulator's model decodes the new
notices, and expects sibling secrets only after the link, like labels. The test of a thief that fills the log ignored whether its counter-revocation
succeeded; it now requires that.

## What remains

A contact that an earlier release made has no key. If that user's revocation inbox has none either, the granter writes no entry, and only a reset finds the
group. The same holds for grants from before this release, and for an exported grant whose author never connects, because an entry without a lookup
could show the group to a revoked device.
