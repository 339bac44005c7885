# A mistyped name revoked another credential

New in this round, rank 3. Status: fixed.

Found through reading by an independent tester (a model) of the operator's tools.

`revoke-credential 1042` revoked the credential whose ID starts with 1042 if none had that name. A prefix of an ID now needs 12 characters.

Test: `mistyped_name_revokes_no_credential_whose_id_starts_with_it`.
