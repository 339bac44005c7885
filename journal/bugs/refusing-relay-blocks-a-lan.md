# A relay that refuses the device stops LAN delivery and exports

Rank 1. Status: fixed. It was a regression of [the wait for reachable relays](synced-state-survives-a-gap.md).

**Found by** an independent tester (a model) of the clients.

**How it showed.** The only reachable relays refused the device, for a new disk, a revoked credential or another protocol version. Its drafts stayed queued beside a LAN peer,
and each export failed with `conflict`.

**Cause.** Every completed TLS handshake ended the outage, and the next one came before the new outage's deadline.

**Fix.** After a relay has closed a connection without a `Welcome`, only its `Welcome` ends the outage. Until then its connection counts as a pending handshake.

**Regressions,** both found by another independent tester (a model). In each, a device sealed for a removed member.

| Script in `tests/reproductions/sync` | Cause | Fix and test |
|---|---|---|
| `lan_peer_stands_in_after_one_refusal` | One relay's refusal discounted the handshakes of all relays. | It is recorded per relay: `handshake_ends_an_outage_although_another_relay_has_refused`. |
| `lan_peer_stands_in_after_a_brief_overload` | The retry follows after 5 to 7.5 s, and the wait ended after 6 s. That race was older, but had become likelier. | The wait covers each relay's first retry: `peers_do_not_stand_in_before_overloaded_relays_are_dialed_again`. |

**Cost.** Each relay's first refusal restarts a wait of up to 10 s for LAN peers and exports. One round trip for the first connection that is admitted after a refusal. A refused device cannot reach a saved removal, so it is a case of K13.

**Tests.** `peers_stand_in_for_relays_until_those_admit_the_device`.
Scripts in `tests/reproductions/clients`: `refusing_relay_stops_lan_delivery`, `refusing_relays_block_the_export`.
