# The documented undo of a creator's leave does not work

Row N66, rank 3. Status: the documents were wrong, and are corrected.

**Found by** an independent tester (a model) of membership. A connected laptop revoked the phone that had left, and the creator stayed `removed`.

**Cause.** Only a revocation that is concurrent with the leave disowns it, and a connected device applies the leave first.

**Fix.** None in the product: an undo that always works would let a departed creator void every later removal of itself, which is K3 at will. The documents and the command's help no longer offer it.

**Tests.** None. The script `membership/creator_cannot_undo_leave` asserted the withdrawn sentence, and is deleted, as its report proposed.
