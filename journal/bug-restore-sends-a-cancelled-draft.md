# A restore sent a cancelled draft, or sent a draft again for a later member

Rows N109, N112 and N40, ranks 1 and 2. Status: fixed, with the limits below.

Found by independent testers (models) of earlier leads and of recorded histories.

| Row | How it showed | Cause |
|---|---|---|
| N109 | A cancelled draft was delivered, and a joiner read a draft whose first copy had expired | A restored draft was sealed unless its message was found |
| N112 | A delivered draft was `failed` in a closed group | Only sealing looked for that message |
| N40 | A restored device sent nothing in a partition | The wait for the history blocked the whole outbox |

## Fix

A restored draft has a state of its own, outside the outbox. Its message completes it whenever that arrives, also after it has failed.
Once relays have confirmed the history of every group, it returns to the outbox, unless the group has a new member, the device lacks
some of the group's messages, or the original has sent anything since, in any group. It then fails and keeps its content.

In the first version, a removal from the group whose history was awaited left the drafts of other groups waiting until a restart. It now wakes them.

## Limits

A cancellation leaves no event. An original that cancelled a draft and was lost without sending anything has the same history as one that
was lost before the cancellation, and the draft is sent in both. An export or a LAN sync decides on the events that the device has then.

## Cost

New sends can overtake a restored draft. The user must send a failed one again, even if it was never sent or cancelled.

## Tests

`restores::restored_draft_*` in the engine tests. The simulator's rollbacks are not recognized as restores, so it does not test this state.
