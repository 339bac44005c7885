# Edits and retractions

## Problem

A wrong address in an urgent message must be correctable. A correction must give the same result on every device in any arrival order, show no text to somebody who could not read the original,
and add no rule of membership.

## Who reads an edit

| Option | Flaw |
|---|---|
| Seal it under the target's key | A member who was removed since reads it, and its author could not be told from a backdating one. |
| Seal it under the current key | A joiner learns the text of a message from before its admission. |
| Both: an ordinary message whose text is encrypted again under the target's key | Chosen. A joiner learns only that a message was edited, and the new length. |

A correction is an ordinary message, so the permits, chains, cutoffs and `after_removal` apply unchanged. A marked correction does not count.
Its target is no dependency: a joiner can never apply that, and retention can delete it. A table maps targets to corrections, and a read evaluates them.
Nothing is overwritten, so the arrival order cannot matter.

The last edit in display order won at first. An edit that a phone had queued in a dead zone then replaced a later one from the laptop. Clocks alone would let a fast one block all further edits,
so a revision is the time of the draft, raised above the edits that the device has.

## An admin's authority

"Is an admin now" would undo every retraction when its admin resigns. The rule instead asks for the role in the view of the retraction's key, which is the same on every device.
That key must be or follow the target's, so a demoted admin cannot use an old key against later messages. It can still retract those from its time as an admin.

Two things can change the answer later: an exclusion can mark the retraction, or void the grant of the role. No moment exists after which neither can arrive.
So no erasure is final. Relays keep their copies, and a device fetches what it has erased if the retraction stops counting.

## Erasure

A retraction hides its target at once. An admin's at first did no more, because erasing on an authority that turned out void lost another user's message; [that has changed](#erasing-on-evidence). An idle device prunes the message, its edits and the chunks of its file to their headers, as `hoska delete` does, so the sync digests do not change.
It waits until relays have them. A small remainder keeps the author, time and position in the chain, for cutoffs and the display order.

In a network with retention, devices have the only copies of old messages, which a stolen phone could retract. There a device erases only what is younger than 7 days and than half of the period.

A message with a reply keeps its own ciphertext. Relays and devices take no reply without its parent, so after the loss of all relays nobody could upload that reply again.
If a reply arrives after the erasure, devices fetch its parent again, and a device refuses a new reply to what it has erased.
An index of replies would slow every catch-up, so one pass over the later feed finds them for all pending retractions.
An export omits what is erased, so a device that has only imported sees a gap in the chain where an edit was, until it connects.

An edit erases nothing, because a later mark of that edit brings the earlier text back.

## Erasing on evidence

An erased message whose retraction stopped counting was treated as a damaged event: requested, and left out of pages. So an offline device showed no trace of it
(`clients/erased_message_vanishes_when_its_author_is_excluded`). Hiding instead of erasing had avoided that for admins, who then could not remove a patient's name from anybody's disk.

| Option | Counterexample |
|---|---|
| Never erase | A retracted text stays on every phone that is later stolen. |
| Erase after a fixed delay | A partition outlasts any delay, and the text stays for all of it. |
| Erase only on final evidence | None exists. An admin removes the retractor in an offline export, and the provisional cutoff marks a retraction that relays have saved. A former admin can backdate an exclusion at any time. |
| Erase at once, and keep a row | A stolen admin's phone, already removed at the relays, reaches a member who is offline. That member erases the whole conversation, and cannot read it until it connects. |
| Erase once relays show that the retraction stands, and keep a row | Chosen, for authors and admins alike. |

The evidence is that the device has caught up with the group's control events at relays, has no unsaved import there and no key that may hide an exclusion, and that its own retraction is saved.
The retractor must be live or have a final cutoff. The final cutoff of a later exclusion covers what is saved, so such a retraction normally counts for good. A fresh round per retraction would close a race of milliseconds,
in which the device is connected and fetches the message again anyway. It would also delay the next send of every member, so there is none.

What can still undo it is an exclusion that relays lacked: a provisional cutoff until its final one, a final one that was not uploaded, a promotion by an admin who was excluded concurrently, or a backdated one.
The message then keeps its row, position, unread state and alarm, with `is_content_missing`. Only the presence of the content depends on the arrival order, and the request removes that difference.
A void promotion marks no event, so each change of a group reviews what is erased for admins who have one. Waiting for a read could outlast the retention period.

The content is lost, visibly, if every relay has also lost or expired it. A retraction that counts only after a ratification hides its target and erases nothing, since no table records that it once did not count.
No store or event format changed.
