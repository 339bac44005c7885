# One invalid event kept the rest of its publish from being stored

New in this round, rank 2. Status: partly fixed.

Found through reading by an independent tester (a model) of the access guards.

A courier cannot check the epoch of an imported event, and repeated the same refused publish. A holder now stores the other valid events
before it refuses, so members get them. The courier still has no receipt for that batch, and keeps retrying.

Test: `invalid_event_does_not_keep_the_rest_of_its_publish_from_being_stored`.
