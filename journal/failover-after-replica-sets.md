# Failover with replica sets, before leases

Release 0.2.0 and a build with replica sets and quorums ran alternately on an otherwise idle 32-core virtual machine, with real device processes on the reference link. Seeds 7101 to 7103 were unused, and all 18 checks were clean.
The two cases with twelve relays ran at the same time. Each cell is the range of three runs in milliseconds, before and after; the maximum is that of the worst run.

| Case | p50 | p99 | Worst window's p99 | Maximum | Connections per device |
|---|---|---|---|---|---|
| Two of twelve relays down, mostly idle senders | 108–113 → 101–106 | 3,506–3,834 → 141–201 | 3,801–4,225 → 147–221 | 4,225 → 271 | 2.25 → 2.0 |
| One zone of three down, likewise | 105–106 → 101–106 | 3,441–3,703 → 967–1,556 | 3,637–4,731 → 1,442–2,261 | 4,731 → 3,558 | 6.1–6.2 → 2.06 |
| One of four relays silent | 95–100 → 95–152 | 1,212–1,376 → 1,245–1,933 | 1,311–1,475 → 1,311–2,097 | 1,748 → 3,067 | Not measured |

The silent relay did not improve, and its worst run is worse. In that run the machine's CPUs waited 403 s for their host, against 4 to 201 s in the others, so three runs do not show whether the product has regressed.
An idle sender still makes a round before it seals, and that round can go to the silent relay. Leases and takeovers are meant for that. The zone's worst window misses its target of 1 s, and was not traced.
The benchmark does not count `sealed_unsynced`, so it does not show that every seal had evidence.

On the development machine, at load averages of up to 300 on 32 cores, one run of the zone case was void: 53 deliveries exceeded ten seconds, by up to 0.8 s.
