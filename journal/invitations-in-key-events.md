# Invitations inside key events

## Problem

A message was `saved` when two relays had it, but a new member found it only through an invitation in another topic. [Four fixes](bugs/invitation-is-not-on-the-listed-relays.md) tried to keep the two
together. They ended with an archive of every invitation on every relay, and a wait for that archive before a receipt. That left four faults:

| Fault in release 0.2.0 | Evidence |
|---|---|
| A relay that hears no other signs without the invitations | The expected failure `relay_that_hears_no_other_signs_only_with_the_invitation` |
| A forwarding device uploads a message and its invitations separately | `membership/forwarded_message_is_saved_without_its_invitations`: no member gets the message |
| An admin is lost between its grant and its invitation | [The joiner waits for a member's turn](bugs/joiner-is-never-invited.md) |
| One relay with hung reads blocks the receipts of the others | `relay/hung_reads_on_one_relay_block_saves`: 8 of 24 messages saved after 35 s |

The archive also involved every relay in every partition, which replica sets cannot allow. The common cause is that a relay cannot tell whether it lacks an invitation.

## Decision

**Whatever a recipient needs in order to find an event is part of its dependencies.** Relays already store an event only with those. The key event's header commits to a list of invitations, a relay stores no key
without its list, and a device seals a message only under a key that has invited its whole roster, unless it lacks the lookups for that. [protocol.md](../crates/hoska-core/README.md#invitations) has the format.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What an entry is | An unsigned inbox event of 144 bytes in the list | A signed notice takes 306 bytes, and only its author could recompute it. One ephemeral key for all entries would save 32 bytes and an X25519 operation each, but any credential could then link the inboxes of a group. |
| How it names its key | By the control commitment | The key's ID covers the list, so the list cannot contain it. |
| How the body names invitees | 8 bytes from the user and device IDs | Roster indices need the view of every inviting key, which a joiner otherwise never evaluates. Full IDs add 64 bytes per device to an event that every member downloads. |
| Who checks the list | Every member, as part of validity | An audit by senders only, as for wraps, is cheaper. But one key with a false hash could then never be uploaded to an empty relay again, and neither could anything after it. |
| A key without its list at a relay | Refused | Storing it, as for a key without wraps, lets an edge strip the list of an early key. Later keys and their messages would still get receipts. |
| When an invitation counts | If its key follows every grant of the user | "Once per device" fails after a removal and a new grant, because the device has stopped syncing. |
| Pending lookups | The key defers all invitations or none | With a list of omitted users, the first invited member rotates for its first message and invites a revoked device before the lookup has ended. |
| How the author's LAN peers get it | The author stores each entry as an own notice | Deriving them at the recipient would need the peer to know the group already. |

## Wrong guesses

- The first trailer was split by a count of wraps in the header, so a list could follow only all wraps. A later member can recompute the list of an old key and not its wraps. The list now ends with its own count.
- **The design had a leak.** It let every key for a message invite, also at an export or on a LAN without a lookup, and I extended that to every export. That fixed the forwarding device's fault above. I judged the price small,
  because whoever imports the file uploads its invitations anyway. An independent tester (a model) showed that nobody has to import it: the author's own upload then invited a stolen phone, whose revocation was long saved, and the phone
  read the exported message through relays alone. Release 0.2.0 did not do that. Two existing tests had failed for this reason, and I had adapted them; they have their old steps again.
  A key that is made without a lookup now always defers, and a deferring device seals without the invitations. A header that hashes each entry would let an upload omit a revoked device's, but it would also let an edge strip any.
- A rejected key used to end the invitations that name it. Anyone can copy a commitment into a key that is rejected, so only an applied key ends one now.
- Deleting the old order of uploads was not enough. In `regressions/cutoff-by-an-admin-too-junior-to-ratify`, an admin on a slow link disconnected between a ratification and the key after it, and the readmitted member heard
  nothing until the admin returned. A membership event and its key are now one publish, which a relay commits at once.

## Gain and cost

| Change | Gain | Cost |
|---|---|---|
| Deleting the archive and the wait for it | With hung reads on one relay, 24 of 24 messages are saved at once. The relay of the version 6 fixture has 61 events instead of 68. | A link notice is on the six replicas of its inbox, and no longer on every relay. |
| The list in the key | The expected failure passes. A connected admin who is lost right after its upload has invited its joiner. An invitation takes 152 bytes of the author's uplink instead of 306 and a publish of its own. No grant waits a round trip for its invitations. | Each replica of the group stores an invitation twice: in the key, and as an inbox event. Relays learn which inboxes a group has invited. |
| Validating the list | Every applied key can be uploaded again by any member. | Each member spends 50 µs per invitee when it joins: 33 to 36 ms for 690 devices, beside 51 to 58 ms for their create event (five runs of a test build on a loaded machine). |
| Deferral | A revoked device gets no invitation, as before. | A create or an addition without a sync and its lookups takes a second key. |

Keys have other sizes now, which shifts the simulator's timing. Three stored scenarios with deadlines near their limits each failed with one of their four seeds on some intermediate commit:
`seed-309998`, `lookup-times-out-on-a-slow-link` and `upload-through-a-slow-edge`. In the two traces that were read, no invitation was on the late path. The last one fails with 2 of 40 seeds on release 0.2.0,
with 6 of 40 on an intermediate build, with 0 of 60 just before this change, and with 1 of 60 after it. That seed is one of its four, so it is among the known failures again. Its cause was not traced.

The fuzz target `relay_to_device` lost its valid session, because the recipient never got an invitation. The first guess, that the session was too short, was only half of it. A withheld invitation is now released by the
group's work, which that test's endpoint never ran, unlike every real driver. It runs it now, and the session lasts 6 s instead of 4. On real processes with one of two relays killed or paused,
an exported group reached its member after 3 and 5 s, against 2 s with release 0.2.0 (one run each, on a loaded machine).

## What remains

- A message that is sealed before the lookups of its new recipients has no invitations in its past. Its own author reports it as `saved` only after the later key. A forwarding device uploads the notices separately, as before.
- A device needs its link notice before it can use any invitation. With more than six relays, a message can outlive that notice: if the linking device and all six replicas of the new device's inbox are lost before it
  first connects, it must be linked again. The notice belongs to no group and contains the link token, so no key can carry it.
- The same holds for the invitations of keys from release 0.2.0 and earlier, once the relays that had converted their archives are replaced too, and for entries of recovery and sibling inboxes.
- A grant and its inviting key are separate publishes if either exceeds 20 KiB, and can be if the key follows a deferral. If their author is lost between the two, the joiner waits for a member's turn, as before.
