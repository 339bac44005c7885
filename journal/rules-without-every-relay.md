# What cannot hold without a rule over every relay

Replica sets made two guarantees of 74fb5d5 weaker. That release met both with evidence from all relays, or all but one, which a network of a hundred rarely has. This file shows that nothing less
can meet them, and fixes a third regression that had no such cause. The arguments assume only that a relay which is cut off looks like a dead one, and that a partition can outlast any timeout.

## A saved message is marked beyond the ninth rank

We want three things:

1. Any two relays that a device reaches can save its message.
2. A final cutoff covers every message that was saved before it.
3. A cutoff becomes final while two relays are down.

Take any two relays X and Y whose failure the third allows. In one history they are dead. In the other they are cut off with a member, and save its message by the first. The remover has the same
input in both, so it makes the same final cutoff, without that message. The second fails. The choice of nine only decides which pairs are exempt from the third.

Evidence after the healing cannot repair it. The removed member can have X and Y sign a later message during the same partition, and receipts have no order relative to the cutoff. It would also change how stored events are judged.

| Give up | Effect |
|---|---|
| The first | Relays beyond the ninth deliver and sign nothing. A side of a partition with few relays saves no message of most groups, although it has two disks. |
| The third, as 74fb5d5 did | No cutoff is final while any two relays are down. Clocks then divide messages, so a removed member's backdated ones are not marked, and its unopened keys block joiners. |
| **The second, beyond the ninth rank** | Kept. The message is readable, with a wrong mark. |

The first nine ranks have three relays of each of three zones, so no cut along zones causes it. The side with the message has at most one of those nine.

## A longer retention period on a relay outside the replica set

We want that no replica deletes after the old period once any relay has the new one, and that a partition's messages expire while a relay outside its set is dead.
A relay that is cut off and has got the new directory looks like a dead one to all six replicas, so they delete in both histories or in neither. The tests
`messages_expire_while_relays_outside_their_replica_set_are_down` and `longer_period_that_only_an_isolated_relay_has_keeps_the_messages` are those two histories.

| Option | Result |
|---|---|
| Delete only what had expired when each relay last confirmed the directory | The weakest rule that restores the guarantee. It needs no two relays to be up at once, but one dead relay still stops retention in every partition until the operator removes it, and full disks refuse messages. |
| `publish` sends nothing unless it reaches a replica of every partition | The guarantee would hold by definition, and fewer messages would be protected. Revocations would wait too. |
| **`publish` counts the partitions without a confirming replica** | Chosen. |

A `publish` that succeeds protects everything, as before. So does one that misses up to five relays, because deletion needs the agreement of all six replicas. In the remaining case the operator
used to read only that the others would adopt the directory, and now learns how much is unprotected.

## An upgrade while a zone is down

A replica counts once its set has been transferred to it. A store of format 1 records no transfer, so if the directory had any history, each relay needed copies from all others but one.

A transfer protects events that became binding under earlier settings, and no release before quorums made any. So a store that is upgraded under its saved directory records that, and needs only its
recovery and a copy from every relay that it reaches. The latter covers a handover that the earlier release had not finished. Answers still become complete only with all relays but one, as in that release.

| Rejected | Why |
|---|---|
| Treat every store without a transfer that way | A rebuilt index and an empty disk have none either, and may follow a change under quorums. |
| Count as transferred at once, like a first directory | A removal on a former primary replica could be missed in the first seconds. |

It relies on the upgrade step that no directory change is pending. A relay that is killed before its first start has opened the store needs the earlier rule.
The test, `network_whose_settings_have_changed_is_ready_after_an_upgrade_without_a_zone`, resets the stores of this release to version 1. No store of 74fb5d5 with a changed directory was tried.
