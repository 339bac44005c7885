# A relay that refuses the device stops LAN delivery and exports

Rank 1. Status: fixed. It was a regression of [the wait for reachable relays](bug-synced-state-survives-a-gap.md).

**Found by** an independent tester (a model) of the clients.

**How it showed.** The only reachable relays refused the device, for a new disk, a revoked credential or another protocol version. Its drafts stayed queued beside a LAN peer,
and each export failed with `conflict`.

**Cause.** Every completed TLS handshake ended the outage, and the next one came before the new outage's deadline.

**Fix.** After a connection has closed without a `Welcome`, only a `Welcome` ends the outage. Until then a connection counts as a pending handshake, so a slow one is still waited for.

**Cost.** One round trip for the first connection that is admitted after a refusal. A refused device cannot reach a saved removal, so it is a case of K13.

**Tests.** `peers_stand_in_for_relays_until_those_admit_the_device`.
Scripts in `repro/clients`: `refusing_relay_stops_lan_delivery`, `refusing_relays_block_the_export`.
