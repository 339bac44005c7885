# A dropped user loses its missed messages after a stale grant

Rank 1. Status: fixed, except that a stale promotion needs a readmission.

**Found by** an independent tester (a model) of recorded histories, in two forms.

| How it showed | Cause | Fix |
|---|---|---|
| A readmission was void, and the next one restored only the second absence. | `since` came from the deepest grant alone. | It includes the causes of earlier grants that the void `Restore` has named. |
| An offline admin promoted a dropped user, who became a member without the missed messages. | Only a void removal gave an absence. | A live grant that follows a void one and none of its causes gives one too, which a readmission restores. |

Copying the void `Restore` unchecked would let its excluded author choose the interval. Taking every earlier grant would give the user of a backdated one the time before its honest addition.

My first version restored that absence unasked. An independent tester (a model) of the fix showed that this shares messages from before the addition (`membership/stale_promotion_shares_messages_before_an_addition`).

No event orders the void grant and those messages, so an admin must choose. Every device lists the user in `members_with_absence`, which `group show`, `read` and the web client's member list report.

**Cost.** None. No stored event is judged differently.

**Tests.** `readmission_after_a_void_one_restores_both_absences`, `readmission_after_a_stale_promotion_restores_the_absence`, and the scripts `history/second_readmission_omits_the_first_absence` and
`history/stale_promotion_of_a_dropped_user_loses_its_messages`. The expected failure is `stale_promotion_of_a_dropped_user_restores_its_absence`.
