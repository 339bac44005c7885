# A restore sent a cancelled draft, or sent a draft again for a later member

Rows N109, N112 and N40, ranks 1 and 2. Status: fixed, with the limits below.

Found by independent testers (models) of earlier leads and of recorded histories.

| Row | How it showed | Cause |
|---|---|---|
| N109 | A cancelled draft was delivered, and a joiner read a draft whose first copy had expired | A restored draft was sealed unless its message was found |
| N112 | A delivered draft was `failed` in a closed group | Only sealing looked for that message |
| N40 | A restored device sent nothing in a partition | The wait for the history blocked the whole outbox |

## Fix

A restored draft has a state of its own, outside the outbox, and is never sealed. Its message completes it whenever that arrives, also after it has failed.
Otherwise it fails, with its content, once relays have confirmed its group's history, or 3 s after the group is synced. Its `error` says so from the start.

The first version returned it to the outbox unless the history showed that the original had run since. [Testers broke that in four ways](restored-drafts-race.md),
and no such rule can be right: an original that cancelled a draft and was lost has the same history as one that was lost before the cancellation.
Failing it at the restore would be simpler still, but would call every delivered draft `failed` until its message arrives, which is N112.

A store that is rolled back in place is not recognized as restored. So cancelling or editing a queued draft, or cancelling a queued addition, now leaves a notice in the device's own
inbox, which is synced before anything is sealed. It has a hash of the draft, because a cancellation frees the idempotency key.

A draft that a void removal has failed is normally queued again. A restore or a cancellation notice prevents that too.

## Limits

A store that is rolled back in place still seals a cancelled draft if the notice never left the device, or if it exports or syncs over a LAN before it reaches relays. Its
files and its input are then the same as after a plain restart, in which the draft must be sent.

## Cost

The user must send every unsent draft again after a restore or a move to another file system. A draft whose message arrives late is `failed` until then.
One notice of about 250 bytes per cancellation.

## Tests

`restores::restored_draft_*` and `restores::store_that_is_rolled_back_in_place_*` in the engine tests, and `followup/rolled_back_store_sends_a_cancelled_draft`.
The simulator's rollbacks are not recognized as restores, so it does not test this state. The tests of duplicate messages now use such a rollback.
