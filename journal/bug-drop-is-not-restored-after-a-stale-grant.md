# A dropped user loses its missed messages after a stale grant

Rank 1. Status: fixed.

**Found by** an independent tester (a model) of recorded histories, in two forms.

| How it showed | Cause | Fix |
|---|---|---|
| A readmission was void, and the next one restored only the second absence. | `since` came from the deepest grant alone. | It includes the causes of earlier grants that the void `Restore` has named. |
| An offline admin promoted a dropped user, who became a member without the missed messages. | Only a void removal gave an absence. | A live grant that follows a void one and none of its causes gives one too, and a synced admin restores it. |

Copying the void `Restore` unchecked would let its excluded author choose the interval. Taking every earlier grant would give the user of a backdated one the time before its honest addition.

**Cost.** One `Restore` and one key per stale promotion. No stored event is judged differently.

**Tests.** `readmission_after_a_void_one_restores_both_absences`, `stale_promotion_of_a_dropped_user_restores_its_absence`, and the scripts `history/second_readmission_omits_the_first_absence` and
`history/stale_promotion_of_a_dropped_user_loses_its_messages`.
