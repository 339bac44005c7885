# Through the bindings, an edited draft reached a later joiner

Row N91, rank 1. Status: fixed. Found by an independent tester (a model) of the clients, with `tests/reproductions/clients/bindings_send_an_edited_draft_to_a_joiner`.

**Cause.** Only the HTTP layer told an omitted `excluded_user_ids` from an empty list, which is the user's consent.

**Fix.** The field is optional in the model, and the engine keeps the stored list, so HTTP, the bindings and Rust share one rule.

**Cost.** The field's type changes in Rust and the bindings, where a composition without exclusions has no list.

**Test.** `edited_draft_stays_ahead_of_an_addition_if_the_caller_omits_the_excluded_users`.
