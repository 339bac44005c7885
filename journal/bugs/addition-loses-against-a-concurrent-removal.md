# An addition silently loses against a concurrent removal

Rank 2. Status: fixed.

The simulator found it with seed 2057000149, once it checked queued grants. Two admins remove one user at once. The first then removes the second
admin and adds the user again. The call succeeds, and the user is no member afterwards.

**Cause.** A removal ends every concurrent grant, or is repeated if the grant is exempt from it. Nothing told the granter.

**Fix.** The removal still wins, because its author may know what the granter does not. A device records its last addition of each user, and shows it as failed in `queued_changes` when a concurrent removal or leave ends it.

**Cost.** One row per added user. Additions from before the upgrade are not recorded.

**Tests.** `addition_that_a_concurrent_removal_ends_is_shown_as_failed`, and the simulator's `addition-loses-against-a-concurrent-removal-2057000149`.
