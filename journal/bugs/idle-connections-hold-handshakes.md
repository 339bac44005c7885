# Idle connections without a credential kept out devices and relays

Row K67, rank 2. Status: fixed.

Found by an independent reviewer (a model), by reading. 16,384 connections that send nothing held every handshake slot for 15 s each.

## Fix

When the table is full, a new connection replaces a handshake whose peer has stalled for 3 s, or the newest of an address that has over twice as many as the newcomer's (`runtime/handshake_table.rs`).
Handshakes in the relay's own queue are never taken for stalled, so a storm is still served in order. A fixed limit per address would refuse a fleet behind one NAT.

The same worked one step later, since TLS accepts any key: a connection without `Hello` counted against `max_connections` for 15 s. At that limit it now gives way after 2 s.

## What remains

A flood of over 5,000 connections per second from the victim's own address, or from thousands of addresses, still needs a firewall.

Tests: `idle_connections_give_way_to_an_operator`, `connection_without_a_credential_gives_way_at_the_limit`, and the unit test of the table.
