# A role change moves a queued grant, or discards its devices

No row, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Two admins were queued in one call, followed by a message and another change. One of them was demoted, and never got the
message. By reading, a role change of a member also deleted the newer devices in its queued contact.

**Cause.** The split grant got the last position in the queue. `set_role` rebuilt the contact from the group.

**Fix.** The split grant stays ahead of the later changes. `set_role` first seals the device update, which never has to wait.

**Test.** In `mishaps/overlapping_calls.rs`: `demoted_user_of_a_queued_addition_gets_the_later_drafts` and
`role_change_keeps_the_new_device_of_a_queued_contact`. `tests/reproductions/clients/demoted_queued_admin_misses_later_messages`.
