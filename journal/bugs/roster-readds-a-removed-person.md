# A roster adds a removed person again once the admin has left the old group

Row: new, rank 2. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. Eve was `new` in the successor of a group
that had removed her.

**Cause.** Removals were searched only in current groups.

**Fix.** They are searched in all stored groups.

**Tests.** `compositions::removed_user_needs_a_readmission_after_the_admin_has_left_that_group`;
`tests/reproductions/clients/roster_readds_a_person_removed_from_a_former_group`.
