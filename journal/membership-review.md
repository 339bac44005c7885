# An independent review of the membership rules

The rules for open exclusions, resets and recovery had tests by their author, a reference model and a simulator. A model that had
written none of them then had 45 minutes to break them. It read the protocol, `hoska-group` and the engine, wrote each suspicion as
a test of what a user expects, and fixed some of the faults. The tests are in `crates/hoska-device/tests/engine/mishaps`.

The older engine tests give every device every event, which hides each fault of the kind "nobody tells this device". The new ones
use a relay in memory that delivers only subscribed topics and epochs, and connects devices at different times. Of the first 18
tests, 17 failed. All use only the product's own calls.

## Fixed

| Harm | Cause | Fix |
|---|---|---|
| A removed user reads on | A queued grant was sealed after the removal, also from a restored backup. A removal ends only concurrent grants. | A queued change stores the heads at its call, and fails for a user excluded since. |
| A joiner reads an older message | A restored backup sealed its drafts again, under the current key. | A draft that is in an applied message is not sealed. After a restore and a change, drafts wait for the messages. |
| The lost phone reads a sibling's messages | A stale revocation or reset voided a link that it did not know, and nobody told that device. | The review sends it the log. |
| The lost phone reads on | A recovered device knew only the devices at the time of its grant. A reset missed groups that had only the lost phone. | A pending device introduces itself by broadcast. A reset reads the recovery inbox. |
| The lost phone reads on | With a slow clock, a reset lost against an earlier recovery. | A connected device looks up its user's logs first. |
| A new member reads history | A backdated grant made it "dropped", so a plain addition restored the interval. | Only a readmission restores such a user. |
| Saved messages are marked for good | A final cutoff marked what its author could not read: on a recovered device without old keys, and by a readmitted admin. | No final cutoff while secrets are missing, and no tips from before the admission. |
| The same | Two concurrent grants, one with a newer contact, made the revocation count as closed. | It is open then. |
| No admin remains, or joiners are dropped | Two admins left on stale views, or one left twice, or handed over from a stale sibling. | An admin's leave waits for a sync or an export. |
| A dropped user shows as a member | Its notice was discarded if it was processed before the group, as in any single file. | The notice is stored, and its sender is judged later. |
| A joiner misses a message | SQLite reused a discarded draft's position, so the next draft overtook a queued grant. | A trigger lowers the grant's position. |
| A member can silence another anonymously | A false notice blocks sending until its sender is removed, and nothing named the sender. | `blocked_by` |
| Users whose grants relays had saved are dropped | A device revoked offline, and imported a file before it had synced. | [It hides the imports from relays](unverifiable-claims.md), and trusts those that they supply. |
| The lost phone reads on | Every device that the recovered one knew had been replaced, and no member was connected at the same time. | It looks up those users, and former members pass its log on. |
| The lost phone reads on until a second reset | The reset was made offline, with a clock behind that phone's recovery. | The device repeats it after a lookup. |

For restored drafts, failing them all at the restore would have been simpler, but a backup would then no longer deliver what it holds.
Waiting after every restore would have blocked urgent messages in a partition without need, so they wait only after a change.

## Fixed afterwards

The review reproduced these and had no time for them. [succession.md](succession.md) has the options.

| Result | How | Fix |
|---|---|---|
| No admin remains | Both admins step down offline, or leave by files. The revoked phone of the only admin backdates a leave. The stale laptop of a creator who has left removes the successor. A former admin's stale laptop revokes the phone that promoted the successor, and exports. | The most senior member takes the role. Until it connects, there is none. |
| An admin whose grant was saved is dropped | Its granter hands over and leaves from a stale sibling, and exports. The successor is too junior to ratify that grant. | The successor grants it again, and ratifies its messages if it has left. |
| A saved message is marked for good | An admin's grant is concurrent with the key of the target's last message, and that admin later removes the target. | A cutoff covers the keys that its author could not read or open. |

The review proposed one rule for the first row: without an admin, the most senior member is one. It was rejected, because a member and
any backdated leave would then gain the role in a branch, and that member's events would stand in the merged view. That holds only for a
leave that the creator disowns, which now voids the succession.

## Not broken

| Attempt | Result |
|---|---|
| 500 random histories of 60 steps: 6 users with 2 devices each, who add, remove, leave, change roles, revoke, reset, readmit, crash, export and rarely connect | Devices agreed on the members, no protected member was ejected, no removed user returned, and idle devices authored nothing. Seed 418 marked a saved message, whose key was concurrent with the remover's grant. |
| 60 random histories made with the binary of 9a82dee, by files only, with revocations, removals and leaves | All 403 stores that had the group showed the same members, roles, messages and marks in both releases. |
| Removing 200 members who had each sent a message | 14 to 47 ms for each removal and its decision, on a loaded machine |
| 250 members who each revoke a device | 133 ms for one further change. It grows about quadratically, because each former author's cutoffs evaluate every user's open exclusions. |

A first version of the random check reported 7 of 160 histories for dropped users. It was wrong: those grants had not been saved before
their author's exclusion. It now protects only those that were.

By reading only, the review found no way to get a rejected grant ratified through a second exclusion, to make a removed user count as
dropped, or to put a critical log entry into another user's store. It built no events by hand, and used no real relays.
