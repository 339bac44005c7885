# Clients ignore the second group of a direct conversation

No row, rank 2. Status: fixed. Independent testers (models) of the clients found the first and, by reading, the last. A search for the same mistake found the others.

| How it showed | Cause | Test |
|---|---|---|
| A restored draft raised no alert. | The bar tested only a conversation's first group, for all four alerts. | `tests/reproductions/web/restored_draft_in_second_direct_group_has_no_alert` |
| Review would have offered no Readmit. | It read the first group's `dropped_count`. | "Review offers Readmit in the second group of a direct conversation", with modified responses |
| The page sent to a group with a queued leave, which refused. | It chose the lowest ID. | "a message avoids the direct group with a queued leave" |
| `follow` skipped a group for good. | It cached that the device was no member. It now compares the other user. | `tests/reproductions/clients/follow_skips_a_direct_group_after_a_leave` |

**Cost.** Each refresh of the page reads the groups of the conversations that have several.

**Regression.** An independent tester (a model) found that `follow` then skipped the last messages before the other user's leave: the group had no other member to compare.
Taking that user from a message's author still skipped the user's own earlier messages, so a group now has `peer_user_id`, from its first key. Tests: `tests/reproductions/clients/follow_skips_*`.
