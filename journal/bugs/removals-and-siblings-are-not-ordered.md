# Removals are not ordered against a sibling's additions

Status: the leak is fixed. The two other cases have no safe fix by the argument below, and none was built.

**Found by** an independent tester (a model) of `707fb65`.

**The order.** A removal ends every addition whose device had not received it. Sealed removals always had that rule. Those that no event shows applied it only to queued additions.

## A user joins the group that a sibling has created offline (rank 1)

**Cause.** The notice of a removal failed only queued additions. A creation is sealed at once, and so is an addition for an export or a LAN peer.

**Fix.** A store records its sealed grants in `own_grants`. At a sibling's notice it removes the user after the group's next sync and before any draft, unless a removal has ended that grant already.
An unsynced creation publishes its invitations only after that sync, so nobody joins and writes before the removal.

The notice `RemovedEverywhere` lists the groups in which its sender has the user. It can overtake the removals there, and a second removal would end the sender's later addition.

| Rejected | Why |
|---|---|
| Act only on grants that are not saved yet | A grant can be saved between the remover's sync and its notice. |
| Find the grants by their author | A restored store would read an old notice again, and end a grant that its original has made afterwards. |
| The remover repeats until each sibling has answered | A dormant or older sibling never answers. |

**Cost.** One row per grant. The invitations of an offline creation wait for one more round if the device has a sibling. Siblings of earlier builds hold the new notice until their upgrade. The user still learns the group's name and members,
which were sealed before its removal. If a courier uploads the creation, the user reads until the creating device connects (K13).

**Tests.** In `mishaps/overlapping_calls.rs`: `removal_from_all_groups_ends_the_unpublished_grant_of_a_sibling` and the two after it. The script `clients/removed_user_joins_a_group_created_offline`.

### What a second tester found

An independent tester (a model) of `eb739906` found three more cases. Each has a script of that name.

| Script | Cause | Fix |
|---|---|---|
| `clients/revocation_discards_a_saved_removal` | The notice counted only if its sender was live on arrival. | It counts until the inbox is synced after the exclusion, against unsaved grants only. A thief can therefore end those once, visibly. |
| `operator/removal_misses_a_group_created_before_the_upgrade` | `own_grants` started empty. | The migration records the unsaved grants. |
| `clients/dormant_sibling_extends_a_finished_removal`, a regression | The notice listed only the groups with a sealed removal, so a sibling later made one that had been refused. | It lists each group that has the user. |

## An earlier removal ends a later addition (ranks 2 and 3)

Two histories give both devices the same events and clock readings:

1. The phone removes Dana on Monday, and the laptop, which has not synced, adds her on Tuesday.
2. The laptop adds her on Sunday with a clock that reads Tuesday, and the phone removes her on Monday.

Admitting her leaks in the second. Durations since a common event would cancel a constant error, but not the correction of a clock. The phone's later addition to another group shows nothing either:
removing someone everywhere and adding them to one group is how their access is narrowed.

So the removal wins. A queued addition fails, and its error no longer claims that the removal came later. A sealed one gets a removal in the feed.
`removal_fails_the_earlier_addition_of_a_sibling_with_a_fast_clock` is the second history.
The expected failures are `clients/earlier_removal_fails_a_later_addition` and `clients/repeated_removal_ends_a_later_addition`.

## A restored addition is shown as failed after a removal (rank 2)

**Cause.** A change that a restore had failed was hidden only while the current view agreed with it.

**Fix.** It is also hidden once the history since its call has a removal of its user, or that rename. The same holds for restored removals and leaves.

**Tests.** `restored_changes_that_were_made_and_reversed_are_not_shown_as_failed`; the script `clients/completed_restored_addition_fails_after_a_removal`.
