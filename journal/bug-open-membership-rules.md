# Membership faults without a fix

Rows N55, K3, K7 to K12, K16, K21, K25 to K30, K32 to K34 and K42, ranks 1 and 2. Status: not reached.

**Found by** the simulator and by independent testers (models) of membership. The README has each trigger and effect,
and [the mishaps](membership-mishaps.md), [open exclusions](open-exclusions.md) and [merging keys](merging-keys.md) have
the causes and earlier attempts.

**Candidate for N55.** Confirm no history while every connection reports two unreachable relays, and repeat those rounds
at the heal.

**Tests.** `repro/history/removal_in_a_partition_marks_saved_messages` (N55) and `open-violations/creator-returns-*`
(K3). The others have none.
