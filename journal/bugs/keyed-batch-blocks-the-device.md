# A keyed batch blocks a device with many direct groups

No row, rank 2, a regression of `53d927e`. Status: fixed.

An independent tester (a model) of the clients sent 10,000 keyed messages from a device with 1,800 direct groups. An urgent message arrived after 19 s.

**Cause.** Each key was looked up in every direct group.

**Fix.** A batch of at least 100 keys first lists the groups of its own conversation. Doing so for every send was rejected: it loads each direct group,
and only 256 are cached. Both searches have the same result.

**Test.** `tests/reproductions/clients/keyed_batch_blocks_a_device_with_many_direct_groups`.
