# `follow NAME` and `urgent NAME` omit one group of a direct conversation

Row: new, rank 2. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. `urgent Bao` said that no message had a mark,
while Bao's had one in the pair's other group.

**Cause.** Both filtered by the one ID that the name selects.

**Fix.** `follow`, `urgent` and `outbox` cover all direct groups with that user. `follow` decides at each group's first
message, so it includes one that arrives later.

**Rejected and left.** `download` and `storage` still take one group.

**Tests.** `typed_input::direct_conversation_that_both_users_started_is_found_by_name_and_hides_no_message`;
`tests/reproductions/clients/follow_misses_half_of_a_direct_conversation`.
