# A readmission shares keys with a revoked device

Row K1 and a new find, rank 1. Status: fixed.

**Found by** the simulator (a readmission concurrent with the revocation), and an independent tester (a model) of recorded histories (a revocation that had been saved for 11 s).

**Cause.** A sender that knew a dropped user's revocation did not rotate, because the user is no member. A readmission made no lookup, and shared the missed keys at once.

**Fix.** A dropped user's revocation forces a key before any message. A readmission is queued until its lookup has ended, and a ratification looks up the dropped users first.

**Cost.** One lookup before a readmission, or before a ratification in a group with dropped users. An export still readmits without one.

**Tests.** The regression `restoration-concurrent-with-a-revocation-…`; `readmission_gives_no_key_to_a_device_whose_revocation_is_saved`.
