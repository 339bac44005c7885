# When a removal, revocation or reset is binding

**Problem.** The README promised that a *saved* removal binds later messages. Saved means any two relays, and a sender hears from two others, so that held only
through reports between all relays, which took up to a second. A removal that only fallback replicas had saved was missed in that second. An offline
removal looked finished, although every other member could still write to its target.

**Decision.** An exclusion is pending until a write quorum of the replica set has signed for it under one directory version
([quorum-model.md](quorum-model.md)). The guarantee speaks of binding exclusions, and the device lists the pending ones.

## Where the further receipts are collected

| Option | Result |
|---|---|
| Keep the upload in the queue until it has a quorum | Rejected by reading. Every message of the group waits for the queue's control events, so with three of six relays down nothing would be `saved`. The batch table also takes a batch with two receipts for finished in about ten conditions. |
| Publish each exclusion a second time, apart from the queue | Simple, but it doubles the upload of a key event with its wraps, once per group for a revocation. |
| **Watch the receipts that follow the second, and repeat the publish as a repair only if they do not suffice** | One publish in a healthy network of 2 to 12 relays (`removal_becomes_binding_with_one_publish`), and none while no write quorum is reachable. |

Receipts stay in memory, because a restart costs only one repeated publish. The store has the events that each exclusion waits for.
Repetitions rotate over the connections: an edge that forwards only two receipts would otherwise keep a removal pending for good.

A flag in `Publish` could spare the further three receipts of other control events, about 350 bytes down each. It was left out: the device verifies only those that it needs, and
control events are rare beside messages.

## What a revocation waits for

A removal is one publish in one group. A revocation is a notice in the revocation inbox, one in each sibling's inbox, and a key event in every group, which is authored
only when that group is synced.

- The first idea was to track the key events that this device authors with the new log. That confirms nothing in a group to which a sibling has taken the log first.
- So once every group has the log, the revocation also waits for each group's frontier, whoever has authored it. A receipt covers an event's dependencies.
- Heads outside the frontier are left out. They may be an excluded author's imports, which the device deliberately keeps from relays, and a repetition would upload them.
  For the same reason nothing is repeated while the group has queued or withheld events.
- Until then, it waits for every control event that the device queues. That is more than necessary, and needs no hook in the many places that pass a log on.

**Not listed.** Leaves, demotions, and a removal that waits for a sync because the device knows no grant to end. It is listed from when it is sealed.
