# One relay hides a key event by stripping wraps or forging keys

Rows N24 and N25, rank 1. Status: fixed.

**Found by** independent testers (models) of the libraries and of recorded histories.

**How it showed.** An edge delivered a key event without the device's wrap, or 4,096 forged key events. The removal under that key stayed
unread, and the device sealed for the removed member. On a LAN, a joiner's copy without wraps left messages held.

**Cause.** No ID or digest covers wraps. A round asked its holder for unopened keys only up to one list's limit, only for control keys, and
nothing started a round after a live delivery.

**Fix.** A round fetches all unopened keys from its own holder, also those of secrets, and continues while one of them opens. A key that stays
unopened repeats the rounds that have not asked for it.

**Cost.** One fetch per unopened key and path.

**Tests.** `edge_that_strips_wraps_hides_no_key_from_a_connected_device`. Scripts: `libraries/stripped_wraps_*`,
`history/lan_copy_without_wraps_leaves_messages_held`, and `libraries/forged_keys_hide_a_saved_removal`, which is the only test of N25.
