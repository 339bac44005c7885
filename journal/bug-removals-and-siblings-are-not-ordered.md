# Removals are not ordered against a sibling's additions

Status: open, not attempted. An independent tester (a model) of `707fb65` found three cases. The causes are from reading `queued_removals.rs`.

| Rank | Expected failure in `repro/clients` | Cause | At `f0017b5` |
|---|---|---|---|
| 1 | `removed_user_joins_a_group_created_offline` | A sibling's `RemovedUser` notice fails only queued additions, and a creation is not queued. | Fails |
| 2 | `earlier_removal_fails_a_later_addition` | That notice has no time, so it also fails an addition that was called later. | Passes |
| 3 | `repeated_removal_ends_a_later_addition` | The removal of a queued user is repeated after the sync, and has no time either. | Fails |

The fix stays, because without it a removed user read on. Call times could order the last two cases, but a wrong clock would then admit a removed user.
