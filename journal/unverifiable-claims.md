# Imports, notices and resets that a device cannot verify

The [membership review](membership-review.md) and the simulator left faults with one shape: a device acted on its own view where
someone else had the missing fact.

## A saved grant that first arrives in a file

A device that had excluded someone distrusted that party's imported grants, because a thief could have backdated them. It also rejected those that
relays had saved: 2 of the 5 violations in one batch of seeds, and seeds 1000101539 and 2005201989.

| Option | Why not |
|---|---|
| Trust imports | A thief without a relay credential could admit an accomplice with a file. |
| Fetch the distrusted events by ID | It needs an "every path has answered" signal, and a way to hold back uploads, which would otherwise come back as proof. |
| Read the answer from a round's surplus | That is reported per path, and only by rounds that may upload. |
| **Hide the imports from relays until the group is synced** | Chosen. Digests, lists and uploads omit them, so the ordinary round downloads those that relays have. |

The reconciler did not change. Every imported control event of the group is hidden, because the author of a held one is unknown. The cost is a
second download of those. LAN peers still see them: a device without relays would otherwise never pass them on.

The older test of a dropped joiner had used this fault to drop it. It now uses a grant that no relay has.

## A dropped user who knows no remaining member

A notice counts only from a device that the recipient has as live, or anyone could silence anyone. In seeds 3000101945 and 3005002174 two siblings
revoked each other after each had added a user, so the only remaining member was a stranger to the dropped one.

| Option | Why not |
|---|---|
| Share the control key of the cause | It opens what was sealed after the exclusion. |
| Believe whoever proves that it has a key of the recipient | Any member could silence another anonymously. |
| Forward the sender's signed invitation | A new format, and it proves one step only. |
| **Excluded devices tell** | Chosen. Their word counts only with those who have missed their exclusion. |

A removed admin reads its removal and sees whom that drops. A revoked device cannot read the event, so a member asks it to pass the notice on, and it
does so unchecked, once for each user. A reset could make it live again and the unchecked notices with it, so it then withdraws them.

Devices that had revoked each other also kept both revocations from the group, and both read on. They now send the log to the members. That took the last credible
sender from the dropped user, so the devices of a member without a live one count too. A thief who counter-revokes can therefore stop others from sending until a reset or
the user's removal. Before, it could go on reading.

Seed 3006001184 had a different cause. The user had applied the named cause and its ratification, and lacked only the leave that voided the ratification.
An answer to a key request now also names a key that the requester lacks. That works for removed users too, and fixed seed 3006003177, in which
such a device authored a final cutoff.

## Generations from clocks

A reset with a slow clock lost against an earlier recovery. The device now keeps the recovery key until a lookup of its own user is complete, and resets again.
Always doing so was wrong: a laptop that is stolen between an offline reset and its next connection would undo its owner's reset by merely connecting. So it yields to a
reset that is not ahead of its clock. It then shows that it is revoked.

A reset also discarded a revocation that it had not known. A reset has no parents, so nothing shows what it knew. The revoking device at first always
repeated its revocation, which cut off a found phone that its owner had deliberately kept. It now looks up its user after a revocation, and repeats it once
if the reset was already published or is the earlier one by the clocks. That lookup also finds the devices whose links the revocation voids, so they are told without a common group.

## A dropped device that stopped listening

In seed 3010000391 a ratification readmitted a user whom its author had never seen as dropped, so nobody invited its device. Inviting everyone whom the ratified party
had added would cost a notice per member. A dropped device now stays subscribed instead, and holds what it cannot open within the quota.

## A cutoff beside a held reply

In seed 3011000523 an admin had downloaded the target's last message and still marked it. It was a reply to a message from before that admin's
grant, so it was held while its parent was fetched. A final cutoff now waits for held events as a review does for missing keys, and as briefly,
because anyone can publish an event that never applies.

## A recovered device with an old view

It knows a group only as of its user's grant. It now looks up those members' logs, and former members pass its log on. It had also been able to rotate itself
into that view by any membership call, and then sealed for everyone removed since. Those calls are now refused.

Having every member poll the revocation inboxes of all the others would reach each group. It was rejected: up to 1,000 queries on two paths per group and connection,
and each relay would learn which connections share a member.

## Offline resets, reviewed

| Fault | Fix |
|---|---|
| A laptop that was lost after an offline reset took its owner's later recovery for an earlier one, and reset again. | It yields to a recovery that is not ahead of its clock, as to a reset. |
| An offline reset lost against an earlier one with a fast clock that kept both devices, so the lost phone read on. | A reset is recorded as a revocation of each device that it excludes, and those are repeated. |
| The erased recovery key stayed in the WAL. | The commit that erases it truncates the WAL, unless a backup is being read. |

A backup with a passphrase that is made before the lookup still contains the key.

In seed 2008401642 a lookup of the own user showed a sibling's revocation, and the device sealed a grant for that sibling 11 ms later, before the
lookup had ended. A found log that leaves the device live is now merged at once.
