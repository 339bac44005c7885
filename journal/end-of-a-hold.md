# The end of a hold, and restorations by excluded admins

## Problem

A group that holds its drafts promises that nobody seals without evidence from relays. But any admin could switch it to `allow` offline. A removed admin therefore handed that switch to a
member who lacked the removal, by a file or on a LAN, and read the member's held draft. We had accepted that as the price of the offline switch: a group that has lost its relays needs an exit.

Reading the rule again showed a second way. A removed senior admin removes the author of the hold with a final cutoff, which makes the hold void without any release.

## Options

| Option | Result |
|---|---|
| The switch needs a permit on its author's device | The removed admin runs a modified client, or its own relays. |
| The switch carries receipts of a write quorum | It proves that the event is stored, and not that no removal preceded it. Relays cannot read either. |
| Two admins must agree | Most groups have one, and two can be removed. |
| The end counts only after a sync | Safe, but a group without relays never sends again. |
| **The end counts after a later sync with a quorum, or when the sender accepts it** | Chosen. |

The two histories, a current admin's switch and a removed one's, give an offline member the same input. Software cannot choose between them, and the person who sends can: by radio, or in person.
So the exit moved from the admin to each sender. The rule is about holds and not about releases, so it covers every way in which one can end. It is local state, and no event is judged differently.

The sync must start after the end has arrived. A round from the last 9 s would do for one message, but this decision lasts.

## Cost

- Each member compares the group once more after a switch, and so does each later joiner.
- Without relays, each sender confirms the switch once. Before, one admin's call released all drafts.
- A switch that relays confirm while its author's removal is still pending counts, and so does what is sealed until that removal arrives.

## Restorations

A restoration did not count for a key whose past had an objection to it. That left the earlier keys. We had assumed that the excluded admin could read those anyway, but an admin may restore
messages from before its own addition. So a removed admin's stale readmission, once ratified, made members share keys that neither it nor the dropped user had ever had.

A restoration with any objection now counts for no key, like a release. The narrower rule, which keeps the keys that its author could read, would still let members' devices act on a removed
admin's decision. The cost falls on an honest restoration that is concurrent with its author's exclusion: the gap is listed again, even if the user has the keys already, and one call by an admin closes it.

The first version withheld the keys and listed no gap, because the gap of a readmitted user started only at the objection. The new test showed that no admin could then restore them.

## Tests

`sealing_check.rs` has both ways to end a hold, the later sync and the acceptance. `ratified_grants.rs` has the restoration. On real processes: `tests/reproductions/membership/removed_admin_ends_a_hold`.
