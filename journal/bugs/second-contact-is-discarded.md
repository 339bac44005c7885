# The web client discards a user's second contact

Row: new, rank 1. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. A roster had Bao's old and new contact, and
his revoked phone joined and read.

**Cause.** The picker dropped every row with the status `duplicate`, although only that one had the revocation.

**Fix.** It submits all contacts of each user that it adds or updates. `reuse_direct_group` accepts several contacts of
one user; it would otherwise have created a second conversation.

**Tests.** "a user's second contact keeps its revoked device out";
`tests/reproductions/web/second_contact_with_a_revocation_is_discarded`.
