# A dropped user could delete a conversation that it had not left

Row N34, rank 1. Status: fixed.

Found by independent testers (models) of the device and of the clients. The deletion hid the group with its queued drafts and its
warning, and a readmission did not bring the history back.

The check was "this device is not live", which also holds for a dropped user and for a pending or revoked device. It is now
`Membership::Removed`. `list_own_topics` had the same mistake, so `delete-carried` expired the messages that a dropped user had
missed, and a full device refused the event that readmits it. `storage show` printed "(left)" for all of these, so `GET /v1/storage`
now has `membership`.

Cost: a revoked device cannot delete single conversations. Its user deletes the data directory.

Test: `deletion::dropped_user_can_delete_neither_its_conversation_nor_the_messages_that_it_has_missed`.
