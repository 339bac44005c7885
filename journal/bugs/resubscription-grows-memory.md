# Replacing subscriptions grew a relay's memory without bound

Row N12, rank 2. Status: fixed.

Found by an independent tester (a model) of the relays. One connection alternated between two sets of 16,000 topics, and the relay reached 1 GiB in 20 s.

## Cause

The limit counted a connection's handles, not the work that changing them causes. A shard is faster per topic than the router, whose mailbox has no bound of its own.

## Fix

Each credential has a rate for topics that the shard does not follow yet, and a limit on its subscriptions over all connections. Beyond either, the connection is closed with `Overloaded`.
Waiting for the router instead would have moved the queue to the holders of other relays, which read a digest per topic. Changing the mode of a subscription, which every failover does, is free.

A lead of the same tester was a bug too: one topic under 16,384 handles made each removal and delivery scan them all. A connection may now have four per mode.

## Cost

Devices that share a credential share 16,384 new topics per second and 262,144 subscriptions at each relay. Both grow with `max_connections_per_credential`.

Tests: `connection_that_keeps_replacing_its_topics_is_refused_and_one_that_repeats_them_is_not`, `topic_under_many_handles_is_refused`.
