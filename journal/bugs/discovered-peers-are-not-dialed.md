# Discovered LAN peers are dialed late or never

Row N75, rank 2. Status: fixed.

**Found by** an independent tester (a model) of synchronization.

**How it showed.** After an outage or a restart, a peer was not dialed again. Among 40 devices, 28 pairs had no
connection.

**Cause.** An expired mDNS record ended the dials of its address, although a newer name had the same address, and
nothing announces a record when an outage ends. The limit of 32 services was meant to bound unauthenticated dials, but
counted every peer.

**Fix.** An expired service is dialed until new ones displace it. The limit now applies to connections that have not
shown a credential, 64 in each direction, and further addresses wait in turn. Beyond 256 peers, a new one displaces the
oldest, which returns in the same way.

**Wrong guess.** With every pair connected, the script still failed, and so did its control. That was [another
bug](lan-peer-outside-the-group-blocks-sealing.md).

**Cost.** Departed devices are dialed every few seconds. A device has up to 384 LAN connections instead of 64. More than
40 real devices were not tried.

**Tests.** `peers_beyond_the_limits_are_dialed_and_accepted_in_turn`, a unit test in `runtime/discovery.rs`, and the
three scripts `tests/reproductions/sync/restarted_lan_peer_*`, `discovered_lan_peer_*` and `discovery_leaves_pairs_*`.
