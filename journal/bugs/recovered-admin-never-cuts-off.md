# A recovered admin that lacks one secret never marks a removed member

Row: new, rank 1. Status: fixed.

**Found by** an independent tester (a model) of recorded histories. A removed member's later urgent message kept its alarm for good.

**Cause.** A final cutoff waited without limit for the secrets of all keys in the frontier. Nobody has the secret of a key that only the lost phone had.

**Fix.** After the existing wait of 8 s for keys, those keys are listed as unread, and the cutoff is authored.

**Cost.** Messages under a key whose secret arrives later than that are never marked by this cutoff.

**Tests.** `recovered_admin_cuts_off_although_nobody_has_an_old_secret`; the script `history/recovered_admin_never_marks_a_removed_member`.
