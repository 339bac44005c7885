# The documented undo of a creator's leave does not work

Row N66, rank 3. Status: open.

**Found by** an independent tester (a model) of membership.

**Cause.** Only a revocation that is concurrent with the leave disowns it, and a connected device applies the leave first.

**Fix.** None in the product: an undo that always works would let a departed creator void every later removal of itself. The documents no longer offer it.

**Cost.** The script `membership/creator_cannot_undo_leave` still fails.

**Tests.** None.
