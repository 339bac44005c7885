# A deleted conversation hid later messages and broke `urgent` and `follow`

Row N35, rank 1. Status: fixed.

Found by independent testers (models) of field use and of the clients.

A trigger ended a deletion when the device became live. A grant and a removal in one batch never show that state, so the messages
between them stayed hidden. A message that was imported after the deletion was applied in a group that the API answered with 404,
and `hoska urgent` and `hoska follow` exited at it.

Two rules now end a deletion, and neither depends on batches: a message is applied after it (a trigger on `buckets`), or a grant
that was applied after it admits this device (`show_readmitted_group`). The second rule restarts the download. The migration applies
the first to existing stores.

Rejected: pruning later messages on arrival loses those of a readmission and the only copy of an import. Ending the deletion whenever
`last_epoch` grows would revive a conversation at each key that is concurrent with an offline leave.

Cost: a message that was in flight during the deletion brings the conversation back, with only that message.

Tests: `deletion::deleted_conversation_returns_with_a_message_that_arrives_later` and
`deletion::deleted_conversation_is_downloaded_after_a_grant_and_a_removal_in_one_batch`.
