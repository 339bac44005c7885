# Two concurrently added admins have each other as dropped

Rank 1. Status: fixed by [author proofs](../author-proofs.md).

**Found by** the simulator, seed 85000247. It fails at `cee197a` too.

**How it shows.** Two devices of the last admin each add an admin at once. One device then leaves and is replaced, and the other updates its user's devices offline.
Each new admin shows itself as a member, and has the other as dropped.

**Cause.** Each branch voids the other's grant: one by the leave, and the other by the revocation of the leaving device. The admin on the revoking branch could not open the
leave, and ignored its announcement because its sender was revoked. So it ratified on its own branch, and ignored the other admin's `Dropped` notices, whose sender was not live for it.

**Fix.** The leave now blocks that admin although its signer is revoked. Its pending decision makes it request the key by notice, and devices that are live for it answer that it is dropped.
The scenario failed with 24 of 24 seeds before, and with none of 24 afterwards.

**Test.** `regressions/concurrent-admins-drop-each-other-85000247`, which is not shrunk.
