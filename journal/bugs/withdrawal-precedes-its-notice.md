# A withdrawal was lost if it preceded its drop notice

New in this round, rank 2. Status: fixed.

**Found by** a fixer (a model), by reading every notice's processor for a dependency on arrival order.

**How it showed.** A revoked device passes on a forged drop notice, a reset revives it, and it withdraws the notice. A member that got the two in the
other order showed `dropped` and sealed nothing.

**Cause.** The withdrawal named no notice and only deleted a row.

**Fix.** A `Withdrawal` notice names the cause, and is stored. Storing the old form would have cancelled that device's later, true notices.

**Cost.** A new notice, and up to 4,096 rows. A device keeps one notice per sender, so a withdrawn one that arrives after a true one still
replaces that, until a member answers the next key request.

**Test.** `withdrawal_counts_if_it_precedes_its_drop_notice` in `mishaps/notices.rs`.
