# A damaged copy of a key keeps a revived device pending for good

Rank 1. Status: fixed. Found by the simulator, with seeds 3057001787 and 3070002529.

**Cause.** The reset overtook the revocation, so the group never got it. The device then waits while it holds a key that it cannot open, which might be that revocation.
A flipped bit in a file had given a key a second ID, and nobody could open that.

**Fix.** A held key does not count if it has the control commitment or the ciphertext of an applied one. A valid key can have either only if its author knows the control key, so a removed member cannot disguise the key that hides its removal.

**Rejected.** Comparing ephemeral keys: a member can copy one into a key that it shares without its secret. A timeout is no evidence.

**Remains.** A forged key, or one with damage in both parts, still keeps such a device pending.

**Tests.** `damaged_copy_of_a_key_does_not_keep_a_revived_device_pending`, and the scenarios of both seeds in `regressions`.
