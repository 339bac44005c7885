# The first idempotency key selected the group of a whole batch

Rank 2. Status: fixed.

An independent tester (a model) of `b7a932e` found it. In a direct conversation with two groups, a repeated first key sent the new messages of its batch to the replaced group,
and a repeated later key was sent twice.

Only the first key was looked up in the other group. Now each is, and only the ID of a repeated operation comes from there.

Cost: one query per keyed message; not measured. Test: `clients/keyed_batch_goes_to_another_direct_group`.
