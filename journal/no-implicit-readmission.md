# No implicit readmission

## Problem

A merge could widen who reads without anybody's decision. Both cases reproduced on real processes of 74fb5d5:

- A creator steps down and is removed. Her stale laptop revokes the phone that stepped down, and another device saves that export. She is an admin again and reads her remover's next message
  ([bug](bugs/creator-returns-by-a-stale-revocation.md)).
- An admin removes another offline and exports a message. The removed admin then adds a user, and the ratification's `Restore` gives that user the message
  ([bug](bugs/stale-addition-reads-earlier-messages.md)).

Each has a twin history with the same events in which the other answer is right, so [every rule about validity](open-exclusions.md) fails one of the two.

## Decision

Judge stored events as before, and change only what a device seals and shares.

**A returned creator blocks.** A device seals nothing while the creator is a member in spite of another user's removal that no independent admin's grant follows.

**A ratification restores nothing.** The user becomes a member. If it has missed a message, it is told, admins are prompted, and one call restores all such users.
To keep ordinary histories free of such gaps, messages wait for the ratification: on a device that can ratify until it has, and elsewhere for 5 s.

This deleted the automatic restoration, the rule that made a gap "due", and the rejection of unchecked grants after a self-demotion.

## Options for "this device once had the removal in effect"

| Option | Result |
|---|---|
| Derive it from the order of application, which the store keeps. It needs no table, and covers old stores. | Rejected. A revoked phone can backdate a step-down and a removal at any time. A later joiner or a device that catches up may apply those before the revocation, in one batch, and would be blocked for good while nobody else is. |
| Record it at the end of each transaction in which the device is in the group. | Chosen. A batch that contains both branches records nothing. A catch-up that is split exactly between them still can. |
| Use the history alone. | Rejected. The creator demotes her remover concurrently and rejects the removal in her own ratification. `remover_stays_blocked_although_the_creator_rejects_the_removal` is that case. |

The proposal counted a void removal only if the creator had excluded its *author*. I first counted any exclusion by the creator that awaits a ratification, because her laptop
can also revoke the phone that had promoted the remover. That was still too narrow: the simulator had a third admin remove the remover concurrently, and a member sealed for the creator
before that admin ratified. Whose exclusion it is does not matter, so a removal now counts while any pending ratification could confirm it.

## Which gaps are listed

Every ratified user has missed at least one key, the one that the ratification is under. Listing all of them would prompt admins after every offline removal of an admin, and teach them to
restore without looking. A device therefore lists a gap only if it has a message under such a key.

A prompt that only a restoration ends would push an admin toward the leak, so a device can dismiss a gap. The dismissal is local: it shares nothing, so it needs no event.

A void grant starts a gap only if a junior ratifier has replaced it, or an unaware admin has built on it. Otherwise a thief could backdate a grant for a later member, and the
prompt would offer that member the history from before its addition.

The simulator found two faults in my first version. A concurrent event between a junior ratifier's new grant and its ratification hid the gap, because I required that no event lay between
them; now only the ratifier's own events count. And a blocked device recorded an answer to a key request as if it had sent the secret, and did not answer again after the block.

## Who may restore

I had assumed that an admin's call is an honest decision. An independent tester (a model) had the removed admin add its accomplice *as an admin*. The ratification kept that role, the accomplice
restored its own gap, and members shared the keys.

| Rule | Result |
|---|---|
| Nobody restores itself. | The accomplice adds a second admin who does. |
| Only an admin who can read under the key restores it. | Safe, but an honest admin who joined later could no longer readmit anybody with the missed messages. |
| No admin whose own addition was in doubt under the key restores it, nor one whose authority comes from such an admin without a member of that time between. | Chosen. |

The same tester then had the removed admin's stale device readmit a dropped user itself. The ratification accepted that `Restore`, which also covered the keys after the removal.
So a restoration does not count for a key whose past has an objection to it. That user is entitled and gets no secret, so it holds those messages, and replies to them, until an admin restores its gap.

The rule governs sharing and the list of gaps, not entitlement, so stored histories are judged as before. Its cost: if only such admins remain, the gap stays.
A restoration of this kind that an earlier release has authored no longer yields secrets, also not for a device that is linked later.

## Counts

No seed failed in these runs. I did not run the same seeds on the earlier code, whose simulator has no such counts.

| Seeds | Members with a gap | Drafts blocked at the end | Of those, by a returned creator with no admin to readmit her |
|---|---|---|---|
| 200 ordinary, from 7,200,000 | 0 | 9 | 0 |
| 200 that force blockers, from 5,200,000,000 | 3, each closed by a restoration | 91 | 67 |

The last figure is the main cost: where the creator returns, the only exit is often a successor group.

## Cost

- A thief with the creator's device can stop a group until another admin readmits the creator, or for good if there is none. It must act before the first sync after its revocation, or reach
  a member that lacks the revocation. The exit is a successor group.
- A member who is dropped while its ratifier stays away for over 5 s lacks the messages of that time until an admin restores them. Before, it got them by itself.
