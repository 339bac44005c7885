# An edit changed who reads a draft

No rows, ranks 1 and 2. Status: fixed. Found by an independent tester (a model) of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A user who was queued before the draft, and again after it, never got the edited draft. | The edit excluded every user of a later change, and moved the draft ahead of that user's first. | Users with an earlier queued grant are not excluded. |
| A program that does not know `excluded_user_ids` sent the edited draft to a later joiner. | An absent field counted as an empty list. | The HTTP API keeps the stored list unless the request has one. |

**Tests.** `compositions::edited_draft_stays_behind_an_addition_that_is_repeated_after_it`, and the scripts `web/edit_hides_a_draft_from_an_earlier_addition` and
`clients/edit_without_the_new_field_reaches_a_joiner`.
