# The joiners of a removed admin stay dropped if its promotion is void

New in this round, rank 1. Status: open; no fix was tried.

**Found by** the simulator, in seed 3042002563. It also fails without this round's changes to cutoffs.

**How it showed.** A phone promoted a member, who added a user. The phone's offline sibling removed that member and demoted its own user. The joiner's saved message was marked
after the next admin's decision, and the joiner was told that it is dropped.

**Cause** (by reading the trace). The demotion voids the concurrent promotion. The deciding admin is too junior to ratify it, so it adds a `RatifyMessages`, which revives
the promotion for marks only. `awaits_ratification` needs an admin grant that is not void, so the removal gets a final cutoff and no ratification, and still objects to the joiner's grant.

**Candidate.** Ratify an exclusion in the same event if the decision accepts an admin grant of its target, and grant its joiners again. A backdated void admin grant must not make
a ratification due; see [open-exclusions.md](open-exclusions.md). Until then, a readmission restores the user and lifts the marks.

**Test.** The expected failure `stale_removal_and_resignation_mark_no_saved_message_of_a_joiner` in `mishaps/open_standing.rs`. The shrunk scenario fails with only 1 of 10 seeds.
