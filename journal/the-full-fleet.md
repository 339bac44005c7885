# The full fleet

## The questions for many machines

One machine holds 2,000 device processes or 9,000 sync clients, has no real network, and cannot lose power. It reproduced neither failure of [the previous runs](fleet-and-120-relays.md).

1. Does an eighth of the fleet now stay within ten seconds when a zone is cut off and returns? That run is also the pilot of the third.
2. Do 1.1M sync clients join 120 relays while relays are paused, now that [reports share writes](unreachable-reports.md), and do those then carry 60,000 messages/s?
3. Does the fleet of 110,000 device processes meet T1 and T12, with a real power loss in the same run?

**All three runs are void.** Nine relays withstand the loss and return of a zone, 72 do not, and 120 are not joined.

All machines are virtual machines that differ in speed, and whose network is a tunnel in user space. Builds have thin LTO, and each figure is from one run.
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

- **The return of a zone is fixed at this size.** Its first window had a p99 of 13,763 ms before. Some relay is still unready for 25 s.
- Devices had at most 2.05 connections, and no seal lacked evidence.
- **46 of 119,625 sends reported an error,** against 1.8% before. All were `relay is overloaded`, 44 of them when the zone was cut off. The earlier ones were no refusals, but a text of the device itself, which `32c950ce` removed.
- The p50 was 115 ms and the p99 664 ms. The p50 was 80 ms before. The hosts took 21% of the device machines' time instead of 12%, and the network's own round trip was 18 ms instead of 11.
- **The seal's tail is not a round.** A relay got under one comparison for a draft per second, for 83 sends. The tail follows the sender's machine.

## 120 relays

`b10dd714`, seed 11120, `t6-events.toml`: 1,108,057 storeless clients in 288 processes on 96 machines of 5 cores, and 120 relays on machines of 4. The clients were to start over 45 s.
Three relays were paused for 12 s, at 13, 17 and 40 s. It cost 109 core-hours, of which 59 went to starting the machines.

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

## The whole fleet

`fc2546ce`, seed 11130: 110,734 devices on 184 machines of 8 cores, and 72 relays on machines of 4. It cost 281 core-hours, of which 115 went to starting the machines.

**It differs from T1's load:** 3,600 messages and 882,000 scheduled deliveries per second instead of 6,000 and 1.4M, 160 s instead of 300, and 72 relays instead of 12. The devices started over 75 s instead of 60.
The rate gives a device machine's core as many deliveries as in the pilot. At that rate, 50% of the senders are idle.

**The run is void, and meets neither T1 nor T12.** All devices had joined within 10 s of the last start. At the end, 15 s after the last send, 1,093,538 of 141.1M deliveries were missing, and 6.3M had been late.
Of the missing ones, 1,007,924 belong to 4,888 sends that were neither saved nor refused yet. 72,507 belong to saved sends. The backlog had not drained, so the run cannot show whether those would have arrived.
Also, 13 member lists still differed from the expected ones, and 49 operations failed, such as sends to a group that a new member did not list yet.

| Time | Fault | p50 of each 10 s, in ms | p99, in s | Missing at the end |
|---|---|---|---|---|
| 0–30 s | None | 117, 108, 102 | 1.2, 2.1, 1.8 | 208 |
| 30–50 s | One relay is silent for 15 s | 109, 103 | 2.7, 1.8 | 3,620 |
| 50–90 s | One relay loses power at 55 s, and restarts 5 s later | 103, 110, 114, 120 | 2.8, 3.3, 3.9, 4.7 | 10,637 |
| 90–130 s | The 24 relays of one zone are cut off | 256, 242, 246, 229 | 37, then infinite | 498,236 |
| 130–160 s | They return | 487, 252, 217 | Infinite | 580,837 |

The cut and the return each took up to 5 s to reach all machines. The hosts took 19% of the device machines' time, and over 40% on 13 of them. The network's own round trip was 23 ms at p50.
A delivery cost a device 755 µs of CPU, and its PSS was 4.4 MiB at p50 and 6.9 at p99.

### Before the zone is cut off

These are sampled deliveries of the first 88 s, so they exclude the missing ones. Twelve sends were refused as overloaded, and 29 sealed without evidence.

| Stage, in ms | Limit | p50 | p90 | p99 | Mean in the slowest 1% |
|---|---|---|---|---|---|
| `call` | 0 | 0.2 | 3.2 | 42 | 670 |
| `seal` | 0.6 | 5.2 | 47 | 1,117 | 5,639 |
| `transit` | 45 | 88 | 168 | 696 | 7,443 |
| `socket` | 0 | 0.3 | 6.7 | 146 | 641 |
| `apply` | 0.7 | 2.2 | 19 | 545 | 889 |
| **Send-to-apply** | **46** | **108** | 311 | **2,406** | 15,282 |

| Both devices are on machines with an fsync p99 of at most | Machines | Their steal | Samples | p50 | p90 | p99 | Over 10 s |
|---|---|---|---|---|---|---|---|
| 10 ms | 50 | 9% | 21,561 | 89 | 151 | 322 | 0 |
| 20 ms | 93 | 12% | 72,151 | 93 | 160 | 328 | 0 |
| 100 ms | 159 | 16% | 208,040 | 101 | 184 | 427 | 0 |
| Any | 184 | 19% | 276,775 | 108 | 311 | 2,406 | 503 |

- **The tail is that of 25 slow machines.** This selection was made afterwards, so it explains the miss and is no result. Even the best machines miss T1's 150 ms.
- **A device in 120 groups does not keep up on such a machine, and then hardly seals.** Such devices are in 2.4% of the samples and in 381 of the 503 late ones. The slowest seals took 146 to 158 s, on machines with 56 and 66% steal
  and an fsync p99 of 0.5 and 1.1 s. They began before any fault. What those drafts waited for was not traced.
- The silent relay and the power loss do not stand out, but the p99 grows throughout. All relays were unready for about 30 s from the end of the pause, as [among 120](#120-relays).

### The zone

| For each relay, those cut off included, per second | Before | 25 s after the cut | 15 s after the return | 40 s after it |
|---|---|---|---|---|
| Deliveries | 12,500 | 9,200 | 19,200 | 350, after the last send |
| Comparisons for drafts | 0.8 | 282 | 24 | 14 |
| All queries | 87 | 1,211 | 752 | 2,716 |
| Checkpoints | 6 | 270 | 273 | 448 |
| Uploaded repairs | 0 | 0 | 1,552 | 61 |
| Refusals | 0 | 224 | 85 | 803 |
| Overloaded | 3% | All that remained | 99% | 100% |

In the sample, 15% of the deliveries took over 10 s while the zone was down, and `seal` was the largest stage in 92% of those. 7,877 seals lacked evidence, and 21,645 sends reported an error, nearly all `relay is overloaded`.
Devices had at most 2.07 connections until the return, and 2.23 afterwards.

**The probable cause: with a zone down, a quorum needs all four remaining replicas.** Two of the 48 remaining relays had 50 to 60% steal, and made a tenth of the others' deliveries. Together they are replicas of about 16% of the partitions.
In 21 of the 150 largest groups, which is 14%, over 65% of the seals took more than 3 s. In the others 5 to 23% did. I did not map those groups to their replicas, so the match is only one of numbers.
Those two relays are failures beyond T12's. But the more relays a network has, the more certain it is to have a slow one, and the pilot's worst had 30% steal.

**It did not recover.** Until the run ended 45 s after the return, no relay was ready and nearly all were overloaded. Queries and refusals grew after the last send. The rule about late reports would explain why no relay was ready.
So the pilot's clean return does not carry over to 72 relays, and **I was wrong to treat it as predictive:** it had the load per relay, but neither their number nor the slowest of 72 machines.

## Recovery on one machine

**Two starved relays reproduce the stall, and no saved message was lost.** The network recovered from it, even while they stayed starved. That does not show that the fleet would have: these relays had 1% of its connections.

`fc2546ce`, `zone-returns-with-starved-relays.toml` and variants: 328 device processes and 36 relays, with stores in memory. The zone is paused from 10 to 50 s, and the rate falls to 2% at 80 s.
Each row is one run, on eight to ten cores that other programs also used. The marked runs saturated those cores when it mattered, which lengthens their times. Readiness was sampled every 2 s.

| Zone is paused | Slow relays | Messages/s | Missing | Slowest delivery | Backlog applied, after the return | The other relays are ready, after the return |
|---|---|---|---|---|---|---|
| Yes | None (saturated) | 20 | 0 | 0.4 s | No backlog | 4 s |
| Yes | Two share a core with one busy loop, throughout | 20 | 0 | 3.4 s | No backlog | 8 s |
| Yes | Two are paused for 3.6 of every 4 s, until 110 s (saturated) | 20 | 0 | 7.8 s | 3 s | 6 s, steadily from 32 s |
| Yes | Two are paused for 0.6 of every 0.63 s, until 110 s (saturated) | 20 | 0 | 3.9 s | 2 s | 9 s, steadily from 27 s |
| Yes | **Two are starved by six busy loops, throughout** | 40 | 0 | **35.6 s** | **4 s** | 7 s, then fewer than 30 in 10 of 37 samples |
| Yes | The same, until the return (saturated) | 40 | 0 | 73.0 s | 36 s | 30 s |
| No | One is paused for 3.6 of every 4 s | 20 | 0 | 0.3 s | | All, but for one sample |
| No | One is starved by twelve busy loops (saturated) | 40 | 0 | 3.9 s | | Fewer than 30 in 11 of 60 samples |

The two runs with six busy loops violate the ten seconds, and the others pass. Two further runs are void, because their paused relays died of a SIGHUP when the launching shell exited, and the machine's load average was over 300.
One had the six busy loops and was stopped. The other paused one relay for 1.1 of every 1.12 s without a zone, and had no missing delivery and a slowest one of 18.8 s. Two more were stopped at their start.

- **A starved relay is worse than a paused one.** In the bold run, `seal` was over half of 98% of the late deliveries, and the slowest seal took 32 s.
  That matches the 30 s for [a relay that sends heartbeats and no answers](../docs/sync.md#sealing), but no draft was traced.
- **One starved relay makes nearly all others unready, but only intermittently.** By itself it caused no late delivery, and at most 2 queries per relay and second. With the zone down, two caused up to 108.
  No run kept the others unready for good, so the effect of that state on queries is still unknown.

### What the fleet's records add

- **The stall belongs to groups.** Of 458 groups with 20 sampled sends while the zone was down, 69 had over 60% of their seals above 3 s, and all others under 40%. That is 15%, where the two relays predict 16%. The records have no topics, so the groups cannot be mapped to replicas.
- **It ended with the return.** In those groups, 97% of the sampled seals took over 3 s just before it, and 4% in the last 10 s of sends. The sample excludes missing deliveries.
- **The two relays are the probable reason that none was ready.** While the zone was down, two samples had exactly those two unready, and four had all 48 unready.
  After the devices had left, still no relay was ready. The routers of those two used 60 and 66% of a core, and no other more than 15%.
- **Replication was converging.** The sum of `under_replicated_partitions` fell in every sample, from 73,728 at the return to 13,399 after 45 s and 4,806 after 60 s. The two relays still reported all 1,024.
- **The load after the last send was comparisons:** 2,473 of the 2,716 queries per second, beside 33 repetitions, 448 checkpoints and 803 refusals. By then four more relays had routers at 54 to 79% of a core. The records do not say what started each round.
- **The causes of the 72,507 missing deliveries are mostly unknown.** 8,417 were not received, and 1,626 lacked a dependency. The other 62,464 have no recorded event, as happens beyond 10,000 affected sends.

**The most promising fix is that a relay whose router stays far behind withdraws,** so that the others treat it as silent. They already handle that case within ten seconds, as the third row shows at half the rate.
It would address both the seals and the readiness, and leaves the rules for evidence as they are. It needs a bound, so that a general overload does not make every relay withdraw. It is not built.

## What a relay costs

| Without a fault | Connections | Own messages/s | Deliveries/s | Cores | By [the formula](fleet-and-120-relays.md#what-a-relay-costs) | Sent, MB/s |
|---|---|---|---|---|---|---|
| Among 9 | 3,077 | 83 | 21,800 | 0.60 | 0.65 | 7.8 |
| Among 72 | 3,120 | 50 | 12,500 | 0.60 | 0.38 | 6.0 |

Among 72 relays, a pushed message serves an eighth as many deliveries, so the formula is 1.6 times too low there. The three runs cost 425 core-hours.
