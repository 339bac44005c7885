# An exclusion marks every message of the users whom its target has added

Parts of K26 and K29, rank 1. Status: fixed, except after a demotion.

**Found by** the simulator, last in seed 3047000127. A phone added a user, and both the grant and the user's message were saved. Its sibling revoked the phone in a partition, and ratified after 3 s
without the grant. The message stayed marked. An exported removal of an admin had the same effect until a sync.

**Cause.** A user with only void grants had one cutoff, which covered nothing. That the decider lacked a grant is no evidence against the messages under it.

**Fix.** Such a user has the cutoffs of the exclusions that void its grants, and their authors list its messages. So it can post unmarked no longer than its granter can. Stored cutoffs list none of its messages,
and lift only the marks under their `unread_keys`.

**A mistake of mine.** The first version marked nothing while such an exclusion had no cutoff. I extended the goals test to accomplices, and its seed 1610 failed: a leave outside the frontier never gets a cutoff.
I took that for an old limit, and filtered it out; the seed failed again with a second accomplice. The filter is gone. Requiring a cutoff that is not void marked the messages for up to 10 s after
the ratification (seed 1051002177), so such a ratification suffices too.

**Rejected.** Ratifying only after a confirmed sync would keep the user too. It would also admit every accomplice that the target adds during the outage, and share the missed keys. So the user is
still dropped and told (K29), which the simulator reports as `SavedStands` in rare seeds.

**A regression.** An independent tester (a model) of this fix showed that the final cutoff lifted the marks of an accomplice who was added while two relays were down. A cutoff now lists only the messages of
such a user that are not marked yet (`final_cutoff_lifts_no_mark_of_a_user_who_was_added_after_the_ratification`, `tests/reproductions/membership/final_cutoff_unmarks_a_late_accomplice`). So what an honest joiner writes later in a
partition stays marked until its readmission.

**Cost.** An accomplice's message is not marked if it arrives before the final cutoff, and its time is below that of any provisional one. A cutoff has about 70 more bytes per such device.

**Left.** A demotion has no cutoff. Authoring one when a grant turns up would let the demoted member choose the time. A user with an earlier, ended membership is judged by that removal.

**Tests.** `exported_removal_of_an_admin_marks_only_what_its_joiner_writes_afterwards`, `final_cutoff_covers_the_saved_messages_of_a_joiner_that_its_ratification_has_missed`, and the accomplices of `expelled_coalition_gains_nothing_from_further_events`.
