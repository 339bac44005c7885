# `missed_count` includes messages from an absence

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools. A user that was removed and added again was told of 20 lost messages that it could never have read.

**Cause.** The count summed every expired epoch since the user's first grant.

**Fix.** It omits an epoch if the user is entitled to none of its keys. `find_last_missed_epoch` is unchanged, because a cutoff must also cover what its author could not read.

**Concurrent keys.** Relays count per epoch, so an epoch with two concurrent keys, of which the user has one, counted whole. No new data was needed: a tombstone's ID starts with
its key's prefix, so the count subtracts the tombstones of the other key. Only messages that releases without tombstones have expired still count whole.

**Tests.** `missed_count_omits_the_messages_*`; `tests/reproductions/operator/missed_count_includes_an_absence`.
