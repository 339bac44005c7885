# `group add North Shelter CONTACT` adds to the group North

Row: new, rank 2. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. The command succeeded without a note.

**Cause.** "Shelter" was ignored as part of a pasted greeting.

**Fix.** `group add` and `group create` refuse leading words that have no sentence punctuation, or that continue the
name of a group.

**Rejected and left.** Refusing all leading words would break the documented pasting of a whole message.

**Cost.** An unquoted greeting without punctuation is refused.

**Tests.** `typed_input::pasted_tokens_are_accepted_by_every_command`;
`tests/reproductions/clients/unquoted_group_name_adds_to_another_group`.
