# The benchmarks of release 0.3.0

Every run is listed, including void and worse ones. Times are p50/p99/max in milliseconds unless stated. "Late" counts violations of the delivery deadline, which void a run.

## Method

Each series ran on an otherwise idle virtual machine with 32 AMD EPYC cores, from release builds with thin LTO. The host had other tenants. "Steal" is the time that all virtual CPUs together waited for the host during a run. Compare figures only within a series.

`run-targets.sh` and `run-storms.sh` are in `crates/hoska-bench`.

## `2466826` against `66b279a` and `74fb5d5`

Three rounds, each in the order `66b279a`, `74fb5d5`, `2466826`. Each commit ran its own `hoska-bench latency`, `unblock` three times, and `catch-up --cores 4,4,1`. Then `74fb5d5` ran `silent-relay`, and `2466826` ran `run-targets.sh failover`, with seeds 10701 to 10703. No run had a violation. Semicolons separate rounds.

Steal was 2, 51 and 11 s for the two older commits together, and 120, 32 and 3 s for `2466826`.

| | `66b279a` | `74fb5d5` | `2466826` |
|---|---|---|---|
| `latency` | 6.8/14.7/19.6; 12.9/34.3/52.7; 8.3/18.4/27.8 | 5.5/9.7/13.7; 6.7/12.9/16.7; 6.1/10.2/14.7 | 5.2/8.8/13.3; 5.4/9.1/12.4; 5.4/9.0/13.4 |
| CPU per delivery, µs | 739; 976; 814 | 524; 624; 584 | 596; 589; 608 |
| Median PSS, MiB | 2.2 | 3.5 | 3.9 |
| `unblock`, 1,000 events/s | 55, 44, 52; 39, 56, 42; 40, 57, 50 | 119, 123, 107; 92, 97, 88; 118, 101, 115 | 95, 85, 85; 107, 104, 111; 91, 118, 78 |
| Median | 50 | 107 | 95 |
| Peak RSS, MiB | 22 to 23 | 29 to 30 | 30 to 31 |
| `catch-up`, 4 cores, 1,000 events/s | 55, 54; 62, 63; 65, 65 | 100, 109; 80, 85; 104, 99 | 101, 110; 98, 101; 112, 106 |
| Median | 62 | 99 | 103 |
| Peak RSS, MiB | 29 to 32 | 41 to 46 | 46 to 48 |
| `catch-up`, 1 core, 1,000 events/s | 33; 28; 38 | 54; 40; 49 | 52; 53; 50 |
| `silent-relay` | not run | 97/1245/1801; 109/1262/1609; 102/1196/1774 | 55/76/100; 54/74/138; 55/81/114 |
| Worst window's p99 | | 1606; 1311; 1311 | 82; 77; 91 |

The median of `unblock` is 12% below that of `74fb5d5`, with overlapping ranges. Memory grew.

| At `2466826` | Seed 10701 | 10702 | 10703 |
|---|---|---|---|
| `silent-relay`, steady p99 | 78 | 72 | 80 |
| CPU per delivery, µs | 761 | 748 | 804 |
| p99 of fsync | 12.9 | 9.7 | 12.9 |
| `two-relays-down-sparse` | 54/93/117 | 50/56/178 | 50/56/61 |
| Steady p99, worst window's p99 | 90, 112 | 56, 60 | 57, 59 |
| `zone-down-sparse` | 54/101/122 | 51/57/94 | 50/57/81 |
| Steady p99, worst window's p99 | 91, 117 | 57, 58 | 57, 59 |

Seed 10701 is the round with 120 s of steal. `silent-relay` itself reported 0% steal in all rounds.

## `e29b381`

The order was bursts, storms twice, the device with orphans, and storms again. The sets `links` and `bytes` were dropped for lack of time, so their latest figures in this file are the rehearsal's.

### Bursts

The first two scenarios ran together on five seeds each. Then the five imports ran beside both seeds of `mixed-links-reconnect`. `orphans-held` ran beside both waves, and the last four runs ran alone. The stores of `orphans-held` and `mixed-links-reconnect` were on tmpfs. Steal was 261 s in 556 s. Seeds count from 11560.

| Scenario | p99/max by seed | Other figures | Check |
|---|---|---|---|
| `membership-burst` | 4588/9303, 3801/4748, 4325/6215, 4031/5303, 4194/6894 | 36, 42, 42, 43, 44 keys: 1.00 to 1.22 times the required number | clean |
| `continuous-membership-changes` | 1606/3407, 2032/3309, 2196/4952, 2458/4036, 1868/5062 | 21, 19, 21, 21, 20 keys: 0.53 to 0.58 times | clean |
| `orphan-import-with-omissions` | 1802/3357, 1753/3709, 1851/4015, 1950/3935, 2163/4561 | Largest PSS 24.0 to 25.9 MiB | clean |
| `mixed-links-reconnect` | 803/4281, 1622/5710 | 2 and 3 failed operations; slowest GPRS catch-up 8.9 and 10.5 s | **11561: 1 late** |
| `orphans-held` | 244/446 | p99 by window 109, 352, 186, 108, 109, 111; largest PSS 24.0 MiB | clean |
| `membership-burst-large` | 901/2571, 459/651 | 246 and 257 keys: 1.23 and 1.28 times | clean; both reported a bottleneck, whose text was not kept |
| `membership-burst-partition` | 3506/6834, 6095/9004 | 237 and 232 keys: 1.18 and 1.16 times | **11561: 56 late** |

### Storms

`run-storms.sh`, with the scenarios' own seeds. Catch-up is p50/max in seconds.

| | Run 1 | Run 2 | Run 3 | Rehearsal (below) |
|---|---|---|---|---|
| Steal, s | 116 | 148 | 45 | |
| `backlog-storm` | 170/1098/1993 | 156/983/1846 | 172/1163/2511 | 150/1212/2792 |
| Join, s | 23.8 | 22.9 | 21.6 | 19.8 |
| Catch-up; refused | 3.1/5.0; 6 | 3.1/5.1; 2 | 3.5/4.8; 3 | |
| `failover-storm` | 1442/7537/12916 | 1360/7078/18326 | 1229/6685/14198 | 1393/8782/20783 |
| Late; refused | **396**; 183 | **45**; 158 | **28**; 64 | **745**; 214 |
| `join-storm` | 29/58/61 | 25/56/57 | 23/51/55 | |
| Join, s; uplinks, MB | 62.5; 313 | 57.7; 299 | 63.3; 322 | 60.6; 311 |
| `overload` | 17/2556/4254 | 57/2818/5065 | 23/1147/1959 | 18/852/910 |
| Refused | 55 | 66 | 53 | |
| `reconnect-storm` | 122/1040/2122 | 119/1081/2275 | 116/1147/2682 | 113/909/1790 |
| Catch-up; refused | 39.3/50.7; 0 | 39.8/51.1; 0 | 39.8/50.9; 1 | max 50.7 |
| Late | **103,052** | **103,184** | **103,201** | **103,438** |
| `reconnect-with-hung-relays` | 193/5046/7883 | 223/5571/9749 | 193/4456/7162 | 184/3932/5888 |
| Catch-up; late | 2.4/3.2; 0 | 2.0/3.2; **43** | 1.1/3.6; 0 | |
| `t4-reconnect` | 231/418/1454 | 234/664/1599 | 229/414/1454 | |
| Catch-up on the reference link; on 2G | 0.6/0.8; 13.8/23.3 | 0.6/0.8; 14.0/24.3 | 0.6/0.8; 13.2/23.8 | 2G max 23.4 |

`overload` and `reconnect-with-hung-relays` have one core each. Their tails were longer in all three runs than in the rehearsal's one run. These runs cannot separate steal from a regression.

### A device with 2,000,000 orphans

One run each, without steal. `unblock --orphans 2000000` reached 63,731 events/s in 29.1 MiB, against 94,537 in the rehearsal; the timed part lasts 0.19 s. `start-up` took 10.8 ms in 29.2 MiB.

## Earlier series

### Rehearsal with the product of `0b30a5ae`

One run, seed 10601. Its storms are in the table above.

| Scenario | Result |
|---|---|
| `silent-relay` | 55/74/107, steady p99 72, worst window 77, 709 µs per delivery |
| `zone-down-sparse`, `two-relays-down-sparse` | 53/62/139, 53/60/268 |
| `zone-down-peak` | 113/369/938, worst window 639, fsync p99 49, 9 refused |
| `t12-relay-budget`, 1,000 messages/s | 55/455/864, steady p99 78, worst window 573 |
| `t13-reconnect` | 80/130/243, 1 refused |
| `t5-saturated`, deliveries per CPU-second | 667,741; NATS 258,326 |
| `t5-reference-rate`, the same | 58,179 with p99 8.3; NATS 31,867 with p99 11.9 |
| `unblock`, events/s | 104,057; with 2,000,000 orphans 94,537 |
| `catch-up`, events/s | 89,481; on one core 42,188 |
| `start-up` | 10.0 ms, 29.1 MiB |
| `t8-bytes`, overhead and keys/required | 193 B, 9/10 |
| `t8-delayed-keys` | 271 B, 12/11.9 |
| `t8-delayed-keys-churn` | 306 B, 14/17 |
| `t8-churn` | 535 B, 48/49 |
| `partition-churn` | 1,091 B, 168/88; 54/3408/infinite, **524 unsynced** |
| `t11-lossy-download` | 52 s; plain TCP 55 s |
| `t11-lossy-upload` | 84 s; TCP 66 s; **1,218 late** |
| `t11-lossy-2g-upload` | 260 s; TCP 209 s; **1,566 late** |
| `t11-lossy-live` | max 10599; TCP 9299; **2 late** |
| `slow-link-live-lag` | 438/19923/28942; **141 late** |
| `slow-link-drafts` | 475/18350/24513; **16 late** |
| `t11-text-mix`, `t11-large-text`, max | 18727 and 14000; TCP 13226 and 11500 |
| `t11-nat-drop`, `t11-address-change`, `t11-short-uptime`, max | 8774, 8777, 4843 |
| `t10-idle`, 360 s including start-up | 141 KB/h; low power 144 KB/h |

### The rehearsal's build alternating with `b10dd714`

Seeds 10611 to 10613. Round 3 of the former and round 1 of the latter had 41 to 42 s of steal.

| | Rehearsal's build | `b10dd714` |
|---|---|---|
| `unblock`, 1,000 events/s | 95, 101; 106, 100; 69, 62 | 78, 88; 72, 110; 87, 80 |
| `catch-up`, 4 cores | 78, 75; 83, 102; 85, 92 | 107, 107; 98, 93; 107, 100 |
| `catch-up`, 1 core | 43; 49; 43 | 53; 49; 53 |
| `silent-relay`, p50 | 59.4; 59.4; 62.5 | 64.5; 56.3; 57.9 |
| Steady p99 | 91; 83; 109 | 97; 78; 81 |
| CPU per delivery, µs | 833; 814; 876 | 924; 729; 760 |

### The sets `peak` and `relay` at `7a800781`

All checks were clean.

| | Seed 10621 | 10622 | 10623 |
|---|---|---|---|
| `zone-down-peak` | 97/283/1143 | 106/344/1065 | 112/262/682 |
| Steady p99, worst window's p99 | 307, 639 | 287, 631 | 270, 438 |
| p99 of fsync; CPU per delivery, µs | 45; 1,027 | 50; 1,074 | 49; 1,110 |
| `t12-relay-budget`, 239,000 deliveries/s | 53/516/1034 | 54/573/1189 | 53/512/1159 |
| Steady p99, worst window's p99 | 69, 647 | 70, 737 | 70, 647 |
| `t13-reconnect` | 75/120/136 | 75/103/117 | 75/139/189 |
| `t5-saturated`, deliveries per CPU-second | 615,547 | 663,072 | 616,588 |
| NATS | 266,636 | 281,620 | 285,481 |
| `t5-reference-rate`, the same and p99 | 49,761; 9.9 | 58,262; 8.0 | 54,181; 8.4 |
| NATS | 33,373; 14.5 | 35,387; 14.3 | 35,749; 11.8 |
| `t9-overload`, 1,000 saved/s by window, 26,000 offered | 21.8, 19.9, 18.1, 17.1 | 21.0, 19.2, 19.9, 17.7 | 20.7, 20.0, 19.0, 17.5 |
| 88,000 offered | 16.2, 16.6, 15.4, 16.7 | 15.9, 14.4, 13.0, 14.7 | 17.3, 17.4, 16.3, 15.3 |

The machine was 35 to 39% busy in `zone-down-peak` and 66 to 68% in `t12-relay-budget`. At 88,000 offered, the relay's RSS was 196 to 221 MiB. The 2.5 s window after the overload saved 6,700 to 7,200 queued sends per second, and the next the offered 2,000.

## The release's last product commit

`cede2b81`, seeds 10801 to 10803, on another idle machine. It has the three corrections that followed the runs above. Every check was clean. The host withheld 18, 55 and 21 core-seconds.

| ms | 10801 | 10802 | 10803 |
|---|---|---|---|
| `silent-relay`: p50, p99, maximum | 52, 66, 149 | **57**, 86, 153 | **57**, 88, 140 |
| Its p99 outside the failure; worst window | 64; 133 | **94**; 103 | **87**; 92 |
| The disk's fsync at p99 | 6 | 14.3 | 14.5 |
| `two-relays-down-sparse`: p99; worst window | 62; 67 | 60; 67 | 60; 61 |
| `zone-down-sparse`: p99; worst window | 60; 62 | 59; 67 | 60; 63 |

So the three earlier runs, which met the p50 and the p99 with no margin, do not show that those targets hold. The two runs that miss them have the slowest disk of the six.

| Unblocking, thousand events/s, alternating | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `74fb5d5` | 113, 96, 74, 112 | 65, 75, 65, 65 | 85, 70, 73, 99 |
| `cede2b81` | 80, 87, 99, 107 | 70, 122, 118, 84 | 69, 87, 97, 70 |

The medians are in the opposite order of the first comparison.
