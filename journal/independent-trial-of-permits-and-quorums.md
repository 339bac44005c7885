# An independent trial of permits and quorums

A model that had written none of the code tried to break the sealing check, author proofs, invitations in keys, replica sets and binding exclusions. It used real processes on loopback,
unmodified programs, and only the HTTP API, the command line, exports and LAN peers. A leak was judged by giving the removed user the sender's export. Most histories ran once, on a
loaded machine, so "held" means that one run showed nothing. The runs with quorums and invitations used their branches shortly before they landed, unless a fix was checked.

## Finds

| Find | In 74fb5d5 | State |
|---|---|---|
| A stale revocation of the device that set `hold` ended the hold, and a removed member read a held draft. A removed admin's backdated `allow` was ratified. | No setting | Fixed: [script](../tests/reproductions/membership/stale_exclusion_ends_a_hold.md) |
| A successor group started as `allow`, although its predecessor held. | No setting | Fixed |
| A removed admin sets `allow` and hands that to a member who lacks its removal, whose held draft it then reads. | No setting | A trade-off, now in the threat model |
| One export that nobody received made relays invite a revoked device, which read the group's name, members and a message. | No | Fixed before it landed: [script](../tests/reproductions/membership/undelivered_export_invites_a_revoked_device.md) |
| Relays that were added during an outage made a cutoff final, and a saved message was marked in 10 of 24 groups. | No | Fixed: [script](../tests/reproductions/operator/added_relays_finalize_a_cutoff_without_a_saved_message.md) |
| A removed admin adds an accomplice as an admin. After the ratification it restores its own absence, and reads messages from before its addition. | Yes | Fixed: [script](../tests/reproductions/membership/ratified_admin_restores_its_own_absence.md) |
| A removed admin's stale device readmits a dropped user. The ratification confirms that restoration, and the user reads messages from after the removal. It was found by reading the fix of the row above. | Yes | Fixed: [script](../tests/reproductions/membership/removed_admin_readmits_a_dropped_user.md) |

Most are one step away from a history that the design had listed: one more export, one more directory change, or another role. The listed histories all passed. Three finds have
the same cause: a ratification confirms whatever a removed admin did, and the code that seals or shares trusted that result. Every new amendment or admin call should be tried once by a
removed admin's stale device, and once by an admin whom that device has added.

## What held

| Area | Histories |
|---|---|
| `hold` | A message, file, rename, addition, promotion and link, over a LAN and an export. A leave behind a held draft. An offline creation and an exported addition with an outdated contact, also after a promotion, after a restore, and on another member. One, two and three of three relays down. |
| Lookups | With 5 of 12 relays down, 5 of 10 additions waited with `incomplete_lookup`, also across a restart and an export. The override, a cancellation and `allow` each ended the wait, and only the last set `sealed_unsynced`. |
| A returning creator | She also demotes or removes her remover, promotes another member, or readmits herself. Senders that were offline, restored or recovered stayed blocked. Her leave and a readmission ended the block, and she read nothing from the time of her removal. |
| Unopened keys | The block survived a restart and a restore, and bound a new sibling, an addition and a rename. A dismissal, an earlier member and the removed member each ended it. |
| Absences | A ratified member gained nothing by a link, a recovery, a second addition, or a removal and a new addition. A recovered admin could restore it. After the fixes, a revoked device gained nothing by a stale readmission or by adding an admin. |
| Link requests | Another user was refused, also after a restart and with a truncated request. |
| Invitations | Two forwarders in a row, a LAN peer as the forwarder, a sender killed as soon as its message was saved, all relays wiped, and a file of 74fb5d5. |
| Pending exclusions | They survived a restart and a restore. They ended after a leave, closure, deletion, self-demotion, reset or directory change, and on a blocked or revoked device. |
| Quorums: 12 relays in 3 zones, 24 groups, half of them holding | One zone or two relays down during a removal or revocation, and others while the sender reconnected. A start without a zone. Growth, shrinking and replacement during an outage. A sender with an outdated directory. Five random outages with a rolled-back relay and a suspended sender. No binding exclusion was missed without `sealed_unsynced`, and no holding group sealed for its target. |
| Durability | Two runs of eight random faults and directory changes lost none of 2,252 messages. Nor did replacing all 12 disks in turn lose any of 1,200 that were saved in one zone. |
| Upgrade from 74fb5d5, with 7 to 12 relays | Queued drafts, additions and creations, unaccepted invitations and links, held events, an unsaved removal, a returned creator and a hidden removal. A removal that only two old relays had still bound a sender while one of them was down. |

## Limits that showed as designed

- A removal that was saved in one zone stayed pending. A sender that reached only the other two sealed for its target with evidence, even in a holding group.
- One zone missed a binding removal, a second was rolled back or wiped, and the third was paused. After 10 s the first two vouched for all 24 groups, and the target read the
  drafts without a mark. That is two old disks in a set, and the quorums tolerate one.
- If a zone restarts just as another fails, there is no evidence for 10 s. Holding groups waited 13 s, and the others sealed with the mark.
- A network whose relays had changed was upgraded while a zone was down. No relay became ready until that zone returned, and every message was `sealed_unsynced`.
- A member that has an addition only from a LAN peer saves a message before the joiner's invitation is on a relay. If it and the admin then stay away, the joiner does not find the group, as in 74fb5d5.

## Wrong guesses

- A promotion waives the member's lookup in the code, but it did not end an earlier one.
- A removal alone hides nothing from a concurrent joiner, because it is sealed under a key that the joiner can open. Six histories tested nothing until the remover first caused a rotation.
- Three networks never became ready. When that recurred with the logs kept, one relay's port had been taken by a parallel script. `tests/reproductions/run.py` avoids that with a network namespace per script.

Not tried: dishonest relays, modified clients, partitions between running relays, retention, full disks, the web client and the bindings.
