# Excluding at once, and deciding later

## The problem

In release 0.1.0 a removal, leave or revocation fixed its cutoff from whatever its author had. A laptop that had been off while
the phone added 42 people revoked the phone, and the group fell from 44 members to 2. An admin who left, replaced his phone and
rejoined ejected everyone he had added. Nobody was told. The cutoffs also put every group ID into the user's contact. All of
these have one cause: one event both excluded its target and judged the target's history, and only the first can be done offline.

## Options

| Option | Why not |
|---|---|
| Queue the exclusion until a sync | An export or a LAN peer needs it before that, so the stale case needs an answer anyway. |
| Keep the rules, and regrant the victims automatically | Safe by construction, but a regrant is a new authority. What a suspended admin did meanwhile stays void, and a user who left meanwhile is brought back, because its leave has a void authority. |
| Blind the cutoffs in the log | 8 bytes per group and revocation still outgrow a QR code, and stale cutoffs stay stale. |
| A revocation covers nothing until its decision | Revoking the creator's phone would suspend everyone, including the member who has to carry the revocation. |
| It covers the past of *any* carrier | The accomplice can author a carrier and admit itself. |
| **It covers the past of *every* carrier, and an admin ratifies the rest** | Chosen. A backdated carrier can only suspend. |

[membership-goals.md](membership-goals.md) had found five attacks that all revive a void grant, so revival needed an argument and not
only tests. It is a reduction: a ratification is judged exactly like a grant by its author, so it gives nothing that this admin could
not grant directly. Four restrictions came from trying to break that argument on paper.

| First draft | Attack | Rule |
|---|---|---|
| A ratified grant stands whatever happens to its authority | The thief's accomplice grants a friend and leaves. An honest admin ratifies the leave, and the friend survives the revocation. | A ratification overrules objections to the event, never a void authority. |
| It overrules every exclusion | The thief grants and then leaves as its user. The ratified grant survives the concurrent revocation. | It overrules only what its author knew, or what comes from a party that was already out. |
| Any admin ratifies anything | A former senior admin backdates an admin grant, which a junior ratifies to outrank the others. | The ratifier must be senior to a ratified admin grant. |
| A void ratification leaves its exclusion open | Voiding it makes an honest admin ratify everything backdated since. | Any ratification closes. |

A demotion was first a removal with a member grant in the same event. That grant is concurrent with the target's leave and exempt
from it, so the leaver stayed. A demotion now only caps the role.

## When a device decides

"Synced" is not enough, because a live connection lags. The engine discards the group's confirmations at the exclusion, and decides
after rounds that started later. A revoking device also delays its carrier until then, so in the usual case nobody is suspended for a
moment. Grants are ratified after the control round and messages are cut off after the message round, which on a slow link is minutes later.

An undecided exclusion marks nothing. File-only use needs marks, so an export or import adds a provisional cutoff.

What cannot be had: a grant that the thief saves between an offline revocation and the decider's sync looks exactly like the phone's
honest one, and stands. Only a clock could tell them apart, and the thief owns its clock. The device does reject what it *imported* after
its own exclusion, which it knows was not saved before.

A removal costs one more small event. It costs no more keys, because a membership event need not follow a cutoff. Removing an admin or
revoking a device adds one key before the next membership event.

## The creator's handover

Every grant descends from the creator's, so a backdated leave by the creator voids the group. Release 0.1.0 asked for the recovery key.
Without it, two histories have the same events: a thief hands over with the revoked phone, or the creator hands over and later backdates a
revocation. We tried five rules (void leaves, pins by the successor, a co-root, cancelling only by a reset, ending the membership
without voiding) and each lets one of the two win. We let the creator win: its own concurrent revocation cancels an unsigned
resignation. A leave with the recovery key stays final.

## Resets

A reset has no parents and discards lower generations, so a full log, a linked accomplice and a counter-revocation all vanish in one
step, and the contact shrinks to the kept devices. Two details were not in the first sketch:

- A device that starts from the recovery key alone would be dead on arrival after any reset. Its link therefore has a generation too, from the clock.
- The group must go on judging old events by the old log. Otherwise a reset would revive each grant that an old revocation had voided.

## What the goals test found

The coalition now also authors every amendment, resets and recoveries, and the honest users decide as a device does.

| Histories | Finding | Response |
|---|---|---|
| 59 of 3,000 | A backdated void admin grant made a ratification due without a change of state. | Only a non-void admin grant does. |
| 3 of 60,000 | **A head of an old revocation arrived after a reset and revived a grant.** Its signer had no revocation in its own generation. | A head must precede every carrier of a later generation. |
| 20 of 60,000 | Voiding its own earlier cutoff makes an honest admin author one. | None: it happens once per exclusion and only marks more. The new goal was too strict, and now concerns ratifications. |
| 33 of 1,000,000 | **A restored user left again, which gave a key that it had been restored to the current state.** | A send key follows every restoration in the frontier. |
| 1 of 1,000,000 | **The thief carried its own revocation first,** so the creator never did, and a backdated handover counted. | Any concurrent change by the creator that follows the revocation disowns it. |
| 33 of 1,000,000 | An honest revocation of format version 1 voided a ratified grant. | None: no release authors both. The generator no longer does. |

After these responses 500,000 histories passed, before the later changes to unread keys and regrants.
The test skips the histories in which a stolen device hands the group over before its revocation. That is a limit in the threat model.

## The quota of late messages

After 20,000 marks an author's messages were held, covered ones too, so histories depended on arrival order. Any quota by count has
that fault, and one by sequence fails because an author can reuse sequences. We removed it. Its other purpose was to bound the walk along
the chain, so a message that extends a marked one under the same key is now marked without a walk.

## A log before its group

A device kept another user's log only if that user was in one of its groups, so that strangers could not fill its store. Seed 2004101302
delivered a reset just before the group, and the device then sealed for an excluded phone. The rule had protected nothing, because the notice
itself is stored. Every verified log is now kept.
