# A group without an admin

## The problem

Honest users could end every admin grant: both admins step down offline or leave by files, the successor leaves while it is being
promoted, or the stale laptop of a former admin removes the successor or revokes the phone that promoted it. Nobody could then add,
remove, ratify or readmit, so suspended members stayed dropped for good. Each of the seven histories in
`tests/engine/mishaps/successions.rs` that expects an admin failed at 6391715.

## Options

| Option | Why not |
|---|---|
| Queue a step-down until a sync, like a leave | It fixes one history of seven. Files, partitions and two connected admins who act within a round trip remain. |
| A resignation waits for another admin's acknowledgment | It blocks a leave while that admin is away, and the acknowledger's stale laptop can still leave. |
| A view without an admin makes its senior member one | The review had rejected it: a thief's backdated leave would give an accomplice the role in a branch. It also changes how stored events are judged. |
| Any member may claim the role | No group would wait for an absent member, but any member could take over and remove the rest. |
| A claim is void if any admin grant is concurrent with it | A former admin could void it again and again, and an honest stale promotion would drop everyone added since. |
| **The senior member authors a `Succeed`, which is void only if a resignation is disowned** | Chosen. |

We expected to need the fifth rule, and then found that a branch cannot lie about having no admin. Removals and demotions are permanent,
void ones too. An admin grant outside the branch has an author whose exclusion is in the branch and does not follow it, so it is void.
Only a ratification revives it, and the first ratifier would need a live grant. Two released rules are not monotone, and each got a guard:
a creator's resignation can be disowned, and a head of a version 1 revocation revives a grant when it arrives.

A succession is automatic, because the ratifications of the suspended members wait for it. Its cost is in the threat model: an attacker who
could only destroy a group before now promotes its senior member, which repairs the group unless that member is an accomplice.

## Checks

| Check | Result |
|---|---|
| `goals/successions.rs`: no succession stands while the other events give an admin | 300,000 histories pass. 38,504 successions stood, and 7,589 met an admin. |
| The coalition test, whose coalition now claims the role whenever a branch has no admin | 300,000 histories pass. |
| Without the guard for disowned resignations | The first fails within its default 3,000 histories, and so does a directed test. The second passes. |
| Without the guard for heads | Only the directed test fails at the default count. |
| 1,200 random engine histories in which the creator and the other admins resign often | Each ended with an admin or with no connected member. Seed 776 found the abandoned cutoff below. In 549 and 757 the members never applied a stale admin's exported leave, probably because none could open its key. That is not fixed. |

The first version of the goal compared the sets of admins, and failed in seed 2381. There the succession was itself a listed head, and revived
another user's grant as any event would have. The goal now asks whether the succession is a live admin grant.

## Decisions by a junior or uninformed device

A successor is junior to every earlier admin, and often reads less than they did, so these faults matter more with it.

| Fault | Fix | Rejected |
|---|---|---|
| A cutoff marked saved messages under a key that its author could not open. The earlier fix listed only applied keys. | It lists each unreadable key whose past lacks the device. | Listing every unreadable key lets the target omit one wrap and stay unmarked. Waiting for the key lets it prevent every mark. |
| It marked all messages that relays had deleted before the decider got them. | A `last_seen` entry names a key, which the released rules read as a message in transit. | A list of keys is bounded at 256. |
| An admin whose grant was too senior to ratify is granted again, but not if it has left. All its messages were marked. | `RatifyMessages` | Ignoring seniority for all marks changes stored histories. Granting and removing it again would give it a control key. |
| A stale promotion evaded a removal that was ratified afterwards. | An admin repeats the removal. | Letting a ratification end grants changes stored histories. |
| Adding a removed user restored its absence while that removal awaited its ratification, or after a stale revocation had voided its leave. | A plain addition restores only after a rejected removal. | Ratifying for plain members too: a thief's leave voids the owner's cutoff, and would then be ratified. |
| The key after a ratification had a wrap for a device that the decider knew as revoked. | It carries the known logs. | |
| The stale laptop of a removed user revoked its phone and exported. Its provisional cutoff stayed outside the frontier, and marked saved messages for good. | An admin replaces it, once per user. | Replacing every one lets a removed user force keys at will. Ignoring void cutoffs lets a thief unmark its messages with a leave. |
| With a removal and a stale leave of one admin, neither ratification followed its saved grant (seed 3007501875). | The first one ignores the user's undecided exclusions outside the frontier. | Naming those too lets the target inflate the event. |

A succession that a later disowning voids drops the users granted under it. They are told, and an admin readmits them. The simulator's
model first took that objection for an open exclusion (seed 3007603675).

## A ratification that becomes void

Any ratification closes its exclusion. In seeds 3007701327 and 3008001780 the only one was void, because its author was excluded concurrently.
The joiner that it had accepted stayed dropped, and all its saved messages were marked.

| Option | Result |
|---|---|
| No ratification while a key cannot be opened | It covers only the first seed, and a target could stall the decision. |
| The exclusion stays undecided while its ratifications are void | Voiding the honest one would unmark every backdated joiner. |
| For marks, a void ratification counts if its author is only dropped | It covers only the second seed. |
| **For marks, void ratifications count if all that name the exclusion agree** | Chosen. An honest one that lacks or rejects a grant keeps it marked, void or not. |

The goals tests pass 30,000 histories with it. It can remove marks from a stored history, and never adds a member.

Two other seeds showed faults beside it. In 3007900467 a sender's frontier lost a suspended branch, so its next message had a lower epoch than
the one that it linked to, and a reader that lacked the rest of the chain marked the earlier one. The sender now starts a new branch. In
3007905034 a restoration was void before its reopened messages were evaluated, which gave them a second `opaque` entry.

## Evaluation time

Each former author's cutoffs evaluated every user's open exclusions. That set is now computed once per change. With 250 revoked devices,
`cargo bench -p hoska-group -- revocations` went from 205 ms (193 to 208) to 2.9 ms (2.8 to 3.1), in five runs each of the `quick` profile on a loaded machine.
