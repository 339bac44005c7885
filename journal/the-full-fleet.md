# The full fleet

## The questions for many machines

One machine holds 2,000 device processes or 9,000 sync clients, has no real network, and cannot lose power. It reproduced neither failure of [the previous runs](fleet-and-120-relays.md).

1. Does an eighth of the fleet now stay within ten seconds when a zone is cut off and returns? That run is also the pilot of the third.
2. Do 1.1M sync clients join 120 relays while relays are paused, now that [reports share writes](unreachable-reports.md), and do those then carry 60,000 messages/s?
3. Does the fleet of 110,000 device processes meet T1 and T12, with a real power loss in the same run?

All machines are AMD EPYC virtual machines that differ in speed, and whose network is a tunnel in user space. Builds have thin LTO, and each figure is from one run.
Device stores are on the root disk. The relay that loses power is on a volume that then drops its unsynced writes, and is in the zone that is cut off later.

## An eighth of the fleet

`0d7efe9a`, seed 11110: 13,843 devices on 44 machines of 7 cores, and 9 relays on machines of 4. They sent 748 messages and made 175,875 deliveries per second for 160 s, 38% from idle senders.
They started over 60 s, and all had joined 2 s later. It cost 34 core-hours.

**The run is void, by one delivery of 28.1M.** None was missing. That one took 11.1 s, to a user who had been added to the group 0.35 s before the send. The user's machine had 69% steal and an fsync p99 of 336 ms.

| Time | Fault | p99 of each 10 s, in ms | Slowest delivery | The same at `cbdcc553` |
|---|---|---|---|---|
| 0–20 s | None | 1,114, 1,147 | 11.1 s | 4.7 s |
| 20–50 s | One relay is silent for 15 s | 655, 598, 471 | 3.4 s | 7.5 s |
| 50–80 s | One relay loses power, and restarts 5 s later | 639, 582, 705 | 5.4 s | 5.4 s |
| 80–130 s | The relays of one zone are cut off | 1,130, 504, 487, 512, 446 | 5.7 s | 13.1 s |
| 130–160 s | They return | 463, 512, 598 | 2.9 s | 23.3 s |

- **The return of a zone is fixed.** Its first window had a p99 of 13,763 ms before. Some relay is still unready for 25 s.
- Devices had at most 2.05 connections, and no seal lacked evidence.
- **46 of 119,625 sends reported an error,** against 1.8% before. All were `relay is overloaded`, 44 of them when the zone was cut off. The earlier ones were no refusals, but a text of the device itself, which `32c950ce` removed.
- The p50 was 115 ms and the p99 664 ms. The p50 was 80 ms before. The hosts took 21% of the device machines' time instead of 12%, and the network's own round trip was 18 ms instead of 11.
- **The seal's tail is not a round.** A relay got under one comparison for a draft per second, for 83 sends. The tail follows the sender's machine.

## 120 relays

`b10dd714`, seed 11120, `t6-events.toml`: 1,108,057 storeless clients in 288 processes on 96 machines of 5 cores, and 120 relays on machines of 4. The clients were to start over 45 s.
Three relays were paused for 12 s, at 13, 17 and 40 s. It cost 109 core-hours, of which 61 went to starting the machines.

**The run is void, and sent no message.** I stopped it after 160 s, to limit its cost. Eight processes had finished joining, and 285 had started 3,000 or more of their 3,850 clients.

| For each relay, per second | 3–8 s | 28–33 s | 88–93 s | 153–158 s | Before the change, at 60–80 s |
|---|---|---|---|---|---|
| Connections at the end | 2,967 | 11,321 | 16,231 | 18,282 | |
| Writes to devices | 3,855 | 11,689 | 12,885 | 14,350 | 21,500 |
| Handshakes | 411 | 226 | 139 | 91 | 71 |
| Queries | 1,607 | 4,945 | 3,881 | 2,749 | |
| Refusals, nearly all `unavailable` after 40 s | 0 | 539 | 2,037 | 1,645 | |
| Suspicions | 0.3 | 3.8 | 2.4 | 1.9 | 1.3 |
| Linked relays at the end | 119 | 117 | 114 | 111 | 111 |
| Ready | 100% | 0% | 0% | 0% | |
| Client machines busy, with steal | About 50% | 91% | 90% | 90% | |

The reports of unreachable relays were one cause, and I was wrong to take them for the only one. Three others remain, and this run cannot rank them.

1. **One late report makes every relay unready.** A relay that is reachable and has not reported counts as missing in all partitions, and not only in those that it is a candidate of (`collect_evidence` in `catch_up.rs`).
   From the second pause on, nearly all relays were catching up on all their 51 partitions in 25 of 30 samples. With two such relays anywhere, every answer is `Partial`, and a storeless client has joined only once it has caught up.
   The chance of that grows with the number of relays. I did not count the answers, so that last step is inferred. The rule is evidence for a promise, so it needs a design and not a threshold.
2. **A slow relay attracts the devices that it has just lost.** About 16 machines were 85 to 94% busy, with 10 to 32% steal, and two of the three paused relays were among them. They kept losing links and connections.
   The other relays filled their 20,000 descriptors, so only those 16 had room. Each made 270 to 930 handshakes per second, against 65 elsewhere, and stayed saturated. The test leaves 6% of the descriptors spare, which no operator should.
3. **The client machines were saturated** from 30 s on, which lengthens every round trip and deadline.

A next attempt needs the first one fixed, and a third more relays or descriptors. It should also count answers by completeness.
