# A recovered device republishes each earlier log of its user

Rank 2. Status: narrowed. Found by `tests/reproductions/membership/full_user_log_blocks_recovery_and_promotion`, which failed in about half of its runs on a loaded machine.

**How it showed.** After 127 revocations, a recovered device sealed about 880 notices, and was admitted after 40 to 50 s.

**Cause.** The revocation inbox has one log per link and revocation. The device merged them oldest first, and sent each result to that inbox and to its groups.

**Fix.** It merges each batch of a lookup with the most revocations first. It still verifies every log (K37).

**Test.** `earlier_logs_in_a_lookup_of_the_own_user_cause_no_notices`.
