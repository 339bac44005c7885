# The joiners of a removed admin stay dropped if its promotion is void

New in this round, rank 1. Status: fixed.

**Found by** the simulator, in seed 3042002563. It also fails without this round's changes to cutoffs.

**How it showed.** A phone promoted a member, who added a user. The phone's offline sibling removed that member and demoted its own user. The joiner's saved message was marked
after the next admin's decision, and the joiner was told that it is dropped.

**Cause** (by reading the trace). The demotion voids the concurrent promotion. The deciding admin is too junior to ratify it, so it adds a `RatifyMessages`, which revives
the promotion for marks only. `awaits_ratification` needs an admin grant that is not void, so the removal gets a final cutoff and no ratification, and still objects to the joiner's grant.

**Fix.** A decision that accepts an admin grant which it cannot revive also ignores the exclusions of that admin (`defer_exclusions_of_void_admins`). Its joiners then get a new grant and a `Restore`, like
any other user of such a decision. No ratification becomes due that was not due before, and no stored event is judged differently.

**Rejected.** A second `Ratify`, for that admin. If the first one waits for a key, the second would be authored alone and close its exclusion without the joiners.

**Cost.** The users whom that admin has added up to the decision are accepted, as in K11.

**Test.** `stale_removal_and_resignation_keep_the_joiner_of_a_newly_promoted_admin`. The seed itself had stopped failing before the fix.
