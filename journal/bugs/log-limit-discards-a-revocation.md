# Near the log limit, a revocation is discarded, and recovery and promotion fail

Row N52, rank 1. Status: fixed.

**Found by** an independent tester (a model) of membership. The lost phone read on after a revocation that had returned 204.

**Cause.** The limits hold per log, and a union can exceed them. A failed merge kept the old log, and contacts encoded the union.

**Fix.** `displaced_logs` keeps up to 32 logs per user that are too long to merge, and a key event carries them separately; views never limited unions. A contact has as much of the log as can be encoded.

**Other options and wrong guesses.** Refusing links from 200 entries would not help the logs that exist, nor forks. My first version stored the group's union as one displaced log, which could not be read back, so a
recovered device stayed pending. It now stores the parts that the group's events carry.

**Cost.** At the limit, a contact from a group can lack entries, and a device can fail to revoke a sibling, with an error. A reset shrinks the log.

**Tests.** `revocation_whose_union_with_the_known_log_is_too_long_binds`; the script `membership/revocation_beyond_log_limit_is_discarded`. `user_whose_log_is_full_recovers`; the script `membership/full_user_log_blocks_recovery_and_promotion`.
