# Storms, lossy links and slow disks exceed ten seconds

Rows K57, K58, K59, K74, K75, K76, K77 and K81, rank 3. Status: not reached.

**Found by** the developers' own benchmarks and reviews.

**How it showed.** Deliveries were late when half of the relays failed (K57), the whole fleet reconnected (K58), 400
devices returned behind narrow uplinks (K59), 550 joined at once (K74), two lossy 2G links were crossed (K75), or an
fsync took 0.5 s (K76). A restart repeats the transfer of a long event (K77), and an address family that drops large
packets is not avoided (K81). None was measured again.

**Cause.** Relays accept work that their uplinks and disks cannot finish in time. See [join storms](join-storms.md),
[uplink congestion](uplink-congestion.md) and [the fleet runs](fleet-runs.md).

**Candidate.** Refuse new catch-ups explicitly while accepted ones would be late.

**Tests.** `scenarios/*-storm.toml` and `t11-lossy-live.toml`, which CI does not run, because their results depend on
the machine. K77 has the expected failure `upload_resumes_after_a_restart_of_the_relays`, and K81 has `operator/silent_address_family_is_not_avoided`.
The simulator does not show K76: with commits of 8 s on every relay, neither a grant nor ten messages were late.
