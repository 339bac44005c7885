# The fleet, and 120 relays

## The questions for many machines

One machine holds 9,000 sync clients or 2,000 device processes, has no real network, and cannot lose power. So these are open:

1. Does the fleet join at the devices per relay and the ramp of the full run? What do a silent relay (T1) and a zone that is cut off
   and returns (T12) cost, and is the check clean when a relay loses power in the same run? An eighth of the fleet on 9 relays answers that, and sizes the full run.
2. Do 120 relays hold 1.1M sync clients and 60,000 events/s, and does a relay then cost what it costs among 12 (T6)? A tenth of it on 12 relays is both
   the pilot and the comparison.

All machines are AMD EPYC virtual machines whose hosts take 8 to 18% of their time on average, and over half on some. Their network is a tunnel in user space.
Builds have no LTO, and each figure is from one run. The runs cost 194 core-hours: 62 for the first question and 132 for the second.

**Neither question ended with a yes.** The fleet joins and loses nothing, but a returning zone breaks the ten-second bound. 120 relays carry light clients, and collapse under sync clients.

## An eighth of the fleet

13,859 devices on 44 machines, 9 relays on machines of 4 cores, seed 10404, 750 messages and 180,000 deliveries per second, 40% from idle senders.
Both runs paused a relay, cut another's power and restarted it on its disk, and cut off one zone's relays for 50 s. **Both are void.**

| | About `d63e1ca8` | About `cbdcc553` |
|---|---|---|
| Cores of a device machine; busy, with steal | 5; 83% | 7; 63% |
| Duration | 240 s | 160 s |
| All have joined, with starts over 60 s | 63 s | 63 s |
| Missing deliveries | 0 of 42.9M | 0 of 29.0M |
| Deliveries over 10 s; the slowest | 62,424; 57 s | 125,965; 23 s |
| Worst window's p99 before any fault | 1,425 ms | 836 ms |
| The same with the silent relay | 1,360 | 1,065 |
| After the power loss | 2,130 | 623 |
| When the zone is cut off; the slowest delivery | 1,917; 9.7 s | 1,491; 13.1 s |
| When it returns, in three windows | 14,811, 9,568, 5,571 | 13,763, 7,930, 606 |
| Connections per device with the zone down; afterwards | 2.09; 2.26 | 2.14; 2.32 |
| Seals without evidence | 0 | 0 |
| Sends that reported an error before they were saved | 4.4% | 1.8% |

| Stage in ms, in the first 48 s → 79 s | Limit | p50 | p90 | p99 | Mean in the slowest 1% |
|---|---|---|---|---|---|
| `call` | 0 | 1.6 → 1.4 | 5.7 → 2.9 | 54 → 20 | 67 → 24 |
| `seal` | 0.6 | 14 → 4.4 | 160 → 32 | 594 → 337 | 523 → 410 |
| `transit` | 45 | 90 → 67 | 161 → 111 | 433 → 316 | 530 → 408 |
| `socket` | 0 | 1.2 → 0.2 | 16 → 3.9 | 91 → 44 | 101 → 62 |
| `apply` | 0.7 | 5.1 → 1.5 | 44 → 11 | 311 → 136 | 363 → 233 |
| **Send-to-apply** | **46** | **139 → 80** | 375 → 182 | **1,093 → 681** | 1,583 → 1,136 |

That difference is the machines and not the code. **My mistake:** I sized the first run for 500 µs per delivery. It took 738 and then 743 µs, 708 of them in
the writer thread, and 10 KB of disk writes. The quarter fleet had needed 755 µs, so the gains on one machine do not show here. A device here is woken 4.4 times per delivery.

- **The first seal in a large group no longer stands out.** Its p50 is 4.7 ms in the largest groups and 2.8 in direct ones. It was 36 ms over all groups.
  The seal is still the largest stage in 44% of the slowest 1%, and `transit` in 34%. Slow machines are the suspect: six had 21 to 54% steal, and 15 an fsync p99 above 20 ms. That was not profiled.
- **The silent relay and the power loss are within the variation of the windows.** The relay listened 1 s after its restart. In the second run it was ready only after 31 to 41 s, which
  overlaps the loss of the zone. So that run's 13 s may be due to one failure more than T12 has. In the first run, two windows after the restart had deliveries of 10.7 and 10.9 s.
- **1 to 3% of the sends report an error without any fault,** and are saved later. The relays' `refusals_total` does not move meanwhile. The cause was not traced.

### The returning zone

| For each relay, per second | Before | After the return, first run | Second run |
|---|---|---|---|
| `deliveries_total` | 19,600 | 114,000 | 25,600 |
| `late_messages_total` | 0.6 | 640 | 16 |
| `checkpoints_total` | 0 | 1,290 | 980 |
| Reader threads, % of a core | 1 | 49 | 44 |
| All threads | 60 | 151 | 137 |

The counters of the first run cover about 10 s, and those of the second 10 to 20 s. In the first, subscribers got the outage's messages a second time. I first blamed the pulls
of replication, but a scan pushes nothing. In ten seconds a returned relay stored 17,600 events: 3,600 pulled, 4,000 new, and 10,000 that members uploaded. It pushed 86,000, which is about those 10,000 for eight edges, and
the edges had forgotten their IDs. A replica that is catching up now pushes no repair, and edges do not request what only it announces. That removed the duplicates and halved the duration, but twice as many deliveries were late.

**What stands in the way:** no relay is ready for 20 to 40 s after the return. Without two complete primary replicas, edges send checkpoints, every member compares, and members upload what
replication is about to copy. The seals wait behind those queries: 7.7 s on average in the slowest 1%. The slowest senders are in 120 groups.
One machine with 9 relays and 1,660 storeless clients did not reproduce it: no duplicates, and a worst window of 137 ms. Probably its scan is too short, since it has no inboxes with events.

## 120 relays

| Clients | Relays | Messages and deliveries per second | Result |
|---|---|---|---|
| 102,947 storeless | 12 | 560; 133,000 | Clean. p50 91 ms, p99 479 ms, with client machines 88% busy |
| 103,185 storeless | 12 | 5,578; 86,800 | Clean. p50 63 ms, p99 158 ms |
| 1.1M storeless | 120 | None | **Never finished joining,** and was stopped after 85 s |
| 1,108,263 light | 120 | 60,000; 893,000 | Clean. p50 57 ms, p99 631 ms; 6,328 of 1.5M sends refused |
| A tenth of those | 12 | 6,000; 90,000 | Clean. 1,797 of 150,000 sends refused |

The first two are of about `ad6c2763`, and the others of about `d63e1ca8`. [The manual](../docs/performance.md#120-relays) compares the last two. The reference conversations never ran on 120 relays.

### The collapse

The clients started over 45 s, at the rate per relay of the clean pilot. They were on schedule for 21 s. Then two relays fell silent, on machines with much steal, and their links timed out 10 s later.

| For each relay, per second, with no message sent | 0–20 s | 18–40 s | 60–80 s |
|---|---|---|---|
| Writes to devices | 4,200 | 21,300 | 21,500 |
| Live bytes per write | 250 | 58 | 176 |
| Handshakes | 405 | 70 | 71 |
| Suspicions | 0.2 | 2.4 | 1.3 |
| Retransmitted segments | 40 | 850 | 860 |
| Linked relays at the end | 119 | 118 | 111 |

**The probable cause:** a relay writes every change of its unreachable set to all its connections. That is 1.1M writes per change in this network, the number of changes grows with the
number of relays, and the writes make further relays late. The rate and the growing length of the writes fit that. It was not traced, and no fix was tried. A device needs only the changes
among the nine candidates of its topics. The run of light clients had no such failure, so it does not show that they are immune.

**The pilot could not predict this,** because it had the load per relay and no failure. The next one should pause relays while sync clients join.

## What a relay costs

| Run | Connections | Messages/s | Deliveries/s | Cores |
|---|---|---|---|---|
| Storeless, idle | 17,160 | 0 | 0 | 0.09 |
| Reference conversations | 17,160 | 47 | 11,200 | 0.42 |
| Small conversations | 17,200 | 465 | 7,700 | 0.66 |
| Devices, on 9 relays | 3,080 | 84 | 19,800 | 0.58 |

The first three give 5 µs per connection and second, 0.8 ms per message and 26 µs per delivery. That predicts 0.60 cores for the fourth. With a zone down, the busiest relay made 43,000 deliveries/s with 1.06 cores, and
nothing above that was measured. Among 120 relays a message costs about 0.3 ms more for 7.7 further copies, so large conversations will cost more there than the formula says.

A relay wrote 1.8 times per delivery to storeless clients at 1.3 deliveries per client and second, probably because the standby announces the first event after a pause at once. Joining cost it 2.2 ms per connection of a storeless
client, and 36 ms and 340 KB per real device. Its peak RSS was 279 MiB with 17,160 connections.

## Sizing the full run

A device machine spends 0.84 ms per delivery, the tunnel included. So 110,000 devices need 2,460 cores to be as busy as in the second run, and 1,760 make them as busy as in the first.
With 1,760, the rate should be 4,200 messages/s. Starting 240 machines took 195 s, so 251 machines of 7 cores and 72 of 4 cost about 330 core-hours for 160 s of traffic, and 410 for 300 s.
The pilot does not show that 72 relays join, and the run will be void if its zone returns.
