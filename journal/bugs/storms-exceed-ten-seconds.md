# Storms, lossy links and slow disks exceed ten seconds

Rows K57, K58, K59, K74, K75, K76, K77 and K81, rank 3. Status: open.

**Found by** the developers' own benchmarks and reviews.

**How it showed.** Deliveries were late when half of the relays failed (K57), the whole fleet reconnected (K58), 400
devices returned behind narrow uplinks (K59), 550 joined at once (K74), two lossy 2G links were crossed (K75), or an
fsync took 0.5 s (K76). A restart repeats the transfer of a long event (K77), and an address family that drops large
packets is not avoided (K81). None was measured again.

**Cause.** Relays accept work that their uplinks and disks cannot finish in time. See [join storms](../join-storms.md),
[uplink congestion](../uplink-congestion.md) and [the fleet runs](../fleet-runs.md).

**Refusing in time.** `sync/saturated_uplink_delays_accepted_messages` reduces the storms to eight members behind 1 Mbit/s: 1,386 of 2,400 deliveries were late. All 300 messages had
their receipts before the uplink had built a queue. Three remedies were weighed against that run, and none was built.

| Remedy | Why not |
|---|---|
| Tell all edges of one edge's lag, so that they refuse too | The lag follows the receipts. One congested or dishonest relay could also stop all sending. |
| Refuse by the predicted delivery time | An idle relay has the same state behind 1 Mbit/s and behind 1 Gbit/s. It needs a configured rate, and the audience of each topic at every edge. |
| Refuse new catch-ups | Edges already refuse pages after 3 s. The events are saved and reachable, so a refused catch-up is late too. |

**Tests.** That script is an expected failure. The full storms are `scenarios/*-storm.toml` and `t11-lossy-live.toml`, which CI does not run, because their results depend on
the machine. K77 has the expected failure `upload_resumes_after_a_restart_of_the_relays`. The script of K81, `operator/silent_address_family_is_not_avoided`, passes now.
The simulator does not show K76: with commits of 8 s on every relay, neither a grant nor ten messages were late.
