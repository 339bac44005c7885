# After another user's reset has kept a revoked phone, a member cannot send

Row: new, rank 1. Status: fixed.

**Found by** an independent tester (a model) of recorded histories. Sends failed with "no key satisfies the send rule after a rotation".

**Cause.** A key avoided each distrusted change of a live device. That is meant for the key that carries the revocation, but a plain member never forgets such a change, and the reset had made its author live again.

**Fix.** A key avoids a change only if a log that it carries excludes the author.

**Cost.** None.

**Tests.** `member_rotates_after_a_reset_has_kept_the_author_of_a_distrusted_change`.
