# An outdated operator copy kept its revoked credential

A new find, rank 3. Status: fixed.

An independent tester (a model) of the operator's tools saw it once. The copy preceded the revocation of the operator's own credential, so `publish` and `cluster status` stayed refused after the runbook's remedy.

Only the command that revoked that credential replaced it. Now every change does, if the directory revokes it. That has no cost.

Test: `outdated_copy_replaces_its_revoked_credential_at_the_next_change`.
