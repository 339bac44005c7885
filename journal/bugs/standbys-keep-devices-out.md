# Standby connections kept devices out of full relays

Row K69, rank 2. Status: fixed.

Found by the simulator (journal/simulated-overload.md). With every relay at `max_connections`, some devices had two connections and others none.

## Fix

At the limit, a shard that has a standby admits a connection for 2 s. If that subscribes as an edge, a standby is closed with `Overloaded`; otherwise it is closed itself (`shard/capacity.rs`).
Evicting at the time of the connection would let standbys replace each other forever, since the role is not known yet.

## Cost

The device that loses its standby relies on one relay until there is room. Up to 32 connections exceed the limit for 2 s.

Test: `standby_gives_way_to_an_edge_at_the_limit_and_not_to_another_standby`.
