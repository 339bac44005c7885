# Membership faults without a fix

Rows K3, K7 to K10, K12, K21 and K28, ranks 1 and 2. Status: not reached.

**Found by** the simulator and by independent testers (models) of membership. The README has each trigger and effect,
and [the mishaps](membership-mishaps.md), [open exclusions](open-exclusions.md) and [merging keys](merging-keys.md) have
the causes and earlier attempts.

[bug-indistinguishable-exclusions.md](bug-indistinguishable-exclusions.md) has the other open rows.

**Tests.** `open-violations/creator-returns-*` (K3). The others have none.
