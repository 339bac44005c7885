# Figures before the benchmarks of release 0.3.0

This was the performance page before [those benchmarks](release-benchmarks.md). It is kept for the runs that were not repeated, each with its commit and method.
Its verdicts describe those commits.

Figures are medians, with the lowest and highest run in parentheses. Every run checks its answers, and one that violates
a promise is marked void. T5, T6 and T9 use [light clients](../docs/benchmarks.md#light-clients), which have no store or
cryptography. Relays always use TLS and fsync.

| Target | Goal | Measured | Peer | Hardware limit | Verdict |
|---|---|---|---|---|---|
| T1 on one machine, one of four relays silent | p50 ≤ 55 ms, p99 ≤ 80 ms outside the failure, worst 10 s ≤ 200 ms | p50 58–60 ms; p99 81–97 ms; worst window 88–114 ms | | 45 ms | Worst window met; **p50 and p99 missed** |
| T12, two relays or a zone down | Worst window ≤ 1 s | Idle senders: 60–127 ms. A zone at peak load: 590 ms (520–1,737) | | 45 ms | Met when idle; **missed in one of three runs at peak load** |
| T1 on many machines | 110,000 devices on 12 relays: p99 ≤ 150 ms, worst 10 s ≤ 300 ms, max ≤ 10 s, no refusals | [An eighth of the fleet](#the-fleet) on 9 relays: p50 80 ms, p99 681 ms, worst window 1.1 s, max 7.5 s; 1% of sends report an error before they are saved | | 46 ms | **Missed, and the run is void** |
| T12 on many machines | Worst window ≤ 1 s, max ≤ 10 s | The same run. A zone is cut off: 1.5 s, max 13 s. It returns: 13.8 s, max 23 s | | 46 ms | **Missed, and void** |
| T2 unblock storm | ≥ 150,000 events/s on 4 cores | 88,000 (80,000–90,000) | topo: 1,862 | SQLite inserts: 173,000–228,000/s | **Missed** |
| T2 with 2M orphans | At most 1.2 x slower | 115,500 (87,000–116,900), against 98,400 without at that commit | topo: 1.4 s for one event with 1M orphans | | Met when idle; 1.08–1.41 x slower on a busy machine |
| T3 catch-up, 4 cores | ≥ 150,000 events/s | 100,000 events: 96,000 (92,000–108,000). 1M: 78,300 (71,600–90,800) | topo: 1,336–2,377 | Verification: 143,000–308,000/s | **Missed** |
| T3 catch-up, 1 core | ≥ 50,000 events/s | 100,000 events: 49,300 (43,500–52,600) | | Verification: 36,000–77,000/s | **Missed** narrowly |
| T3 memory | RSS ≤ 64 MiB | At most 41 MiB | | | Met |
| T4 reconnection, 371 devices | ≤ 1.25 x link time + 2 s; new messages first | All 22 returning devices within it. On 2G the slowest took 22.8 s (22.4–23.7), and the newest message at most 6.1 s | | 21 s on that link | Met |
| T4 with 27,746 devices | The same | p50 2.0 s, p99 3.8 s, max 6.4 s; 1,038 of 2,382 above the bound | | | **Missed** |
| T5 fan-out, saturated | ≥ 3 x NATS JetStream's deliveries per CPU-second | 639,000 (613,000–648,000) | NATS: 252,000 (196,000–261,000) | 990,000 at 16 frames per write | **Missed**: 2.5 x |
| T5 at reference rates | ≥ 1.5 x, at ≤ 0.5 x its p99 | 51,000 (47,000–52,000); p99 8.2 ms (8.1–8.8) | NATS: 33,000 (32,000–33,000); p99 20.7 ms (12.8–20.7) | 90,000–125,000 at one frame per write | Met by the medians, not in every round |
| T6 headroom | 4.1M deliveries/s on 12 relays at p99 ≤ 250 ms | 2.9M/s with 30–32% of sends refused; that p99 only at 0.73M/s | | The test machines' network | **Missed** |
| T6's load per relay, on loopback | 1.03M/s on 3 relays | 1.06M/s at p99 77 ms (72–82), no refusals | | | Met, but it does not show T6 |
| T6 scale-out | ≥ 80% efficiency from 3 to 48 relays; ≤ 40 copies per event | 63%; 35.5 copies | | | Copies met; **efficiency missed** |
| Elasticity | Connections within 20% of the mean in five minutes; p99 ≤ 2 x while relays are doubled or restarted | Within 6%; p99 from 75 to 328–451 ms in the worst 3 s, at half the reference load ([method](rebalancing.md)) | | | Balance met; **p99 missed** |
| T6, [120 relays](#120-relays) | 1.1M devices and 60,000 events/s; a relay's cost ≤ 1.5 x that among 12 | Light clients in small conversations: p99 631 ms; CPU per delivery 1.29 x, idle 1.18 x, stored bytes 1.01 x. Sync clients never finished joining | | | Met by light clients with a sixteenth of the deliveries; **missed by the sync client** |
| T7 footprint | PSS ≤ 10 MiB | p50 4.6 MiB, p99 7.3 MiB, max 18.6 MiB, in the void run of T1 | | | **Missed by the largest devices** |
| T7 with 2M held | RSS ≤ 64 MiB, start-up ≤ 1 s | 16.3 MiB; 6.1 ms (5.8–15.4) with a warm page cache | | | Met |
| T8 in a hot group | ≤ 220 B per message; key events ≤ 1.3 x required | 180–195 B; 0.72–0.99 x | | | Met |
| T8 under churn, at 8 messages/s | The same | Grants and removals: 384 B; 1.03 x. With links and revocations too: 620 B (532–680); 1.17 x (1.17–1.24). In a partition: 490–500 B; 1.31–1.42 x | | The events alone: 305 B | **Bytes missed; key events missed in a partition** |
| T8 with delayed keys | Key events ≤ 1.3 x required | 0.99 x (0.98–1.01). With churn too: 0.82 x, and 1.58 x at a load average of 250 | | | Met, except with churn on a saturated machine |
| T9 overload at 4 x | Goodput ≥ 90% of capacity, bounded memory, recovery ≤ 10 s | 96% (89.7–105) of a capacity of 19,800 events/s (17,300–21,100), the rest refused explicitly; RSS at most 139 MiB; recovery in 1 s | | | Met in five of six runs |
| T10 idle device, IPv4 | ≤ 120 KB per hour; ≤ 40 KB in low-power mode | 118 KB; 101 KB, counted on a virtual clock | | | Met by default. Low-power mode misses: noticing a lost connection within ten seconds costs at least 50 KB. |
| T13, enrollment | 100 users a second; existing users' p99 ≤ 1.5 x | 66–71 a second, for 300 users; p99 from 9–12 to 67–122 ms, on a saturated machine | | | **Missed** |
| T14, the app with a slow CPU | First load ≤ 3 MB; offline start ≤ 1 s; catch-up ≥ 3,000 events/s | 2.76 MB; 2.4–3.1 s; 2,025 events/s | | | First load met; **the rest missed** |
| T11 [bad links](#bad-links) | Backlogs at ≥ 80% of plain TCP's rate; live messages within 10 s wherever plain TCP is | Downloads 152% (110–206); uploads 129% (121–164), on 2G 88% (84–89) | Plain TCP | | Met, narrowly on 2G; **`slow-link-drafts` missed** in one of three runs |

The hardware limits come from microbenchmarks of one operation. They and topo (`0ebd1d3`, the closest design) were measured
earlier on the same kind of machine, where rates drift by up to 50%. NATS 2.10.27 ran alternately with Hoska, without TLS and
with its default sync interval.

## Method

All machines are AMD EPYC virtual machines with ext4. Unless stated, a run had one otherwise idle machine with 32 cores.
[benchmarks.md](../docs/benchmarks.md) describes the commands and defines the figures.

| Figures | Arguments of `hoska-bench` | Commit | Runs |
|---|---|---|---|
| T1 on one machine, T12 | The failures in [the journal](failover-after-overload-control.md) | `73575b78`; at peak load [`d53f8019`](failover-after-leases.md) | 3 each |
| T1 and T12 on many machines; T7 footprint | See [The fleet](#the-fleet) | About `cbdcc553` | 1 |
| T6, 120 relays | See [120 relays](#120-relays) | About `d63e1ca8` | 1 each |
| T2, and T3 with 100,000 events on 4 cores | `unblock`; `catch-up --cores 4 --messages 100000` | `73575b78` | 3 |
| T2 with orphans | `unblock --orphans 2000000` | `56285a2` | 3 |
| T3 on 1 core | `catch-up --cores 4,1` | `9566640` | 3 |
| T3, 1M events | `catch-up --messages 1000000` | `56285a2` | At least 3 |
| T4, 371 devices | `run scenarios/t4-reconnect.toml`, among the [storms](#storms) | About `695b190` | 3 |
| T4, 27,746 devices | `run scenarios/t1-reference.toml --scale 0.25`, with 16 relays, a tenth of the devices away for 40 s and later all for 3 s | `e815924` | 1, with devices on 56 eight-core machines |
| T5 | `run scenarios/t5-saturated.toml` and `t5-reference-rate.toml`, each also with `--set clients=nats` | Before `b06c1550`, with a longer write interval ([journal](coalescing-under-pressure.md)) | 3 each, of 6 s |
| T6 scale-out | `run scenarios/scale-out.toml` with 3 to 120 relays on one machine | See the journal on [copies](scale-out.md) and [efficiency](merger-threads.md) | 3 each |
| T6 headroom | `run scenarios/t6-headroom.toml --scale S --set relays.count=R --set duration_s=20 --set drain_s=4`, where S is R / 12 | `c2a28b2`, before a rebase | 4, 2 and 1 with 3, 12 and 48 relays, each on four cores of its own machine |
| T6 on loopback | The same with R = 3, as one relay node and two client nodes on disjoint cores | `3124e48` | 3 |
| T7 with 2M held | `start-up` | `8c6d7c7` | 3, side by side |
| T9 | `run scenarios/t9-overload.toml --set timeline.0.factor=F` | `8c6d7c7`; `94616b3` | 3 each, on three one-core relays. Capacity is measured before each run: the highest goodput with 20,000, 26,000 or 32,000 events/s offered, or at the second commit with 26,000 only |
| T8 | `run scenarios/t8-bytes.toml`; `t8-churn.toml`, also with `--set churn.device_changes_per_second=0.3`; `partition-churn.toml` | `a64e50b` to `fddd9df`; the hot group also at `b18fdff` | 1 each; seeds 1 to 3 with device changes |
| T8 with delayed keys | `run scenarios/t8-delayed-keys.toml --set seed=N`; `t8-delayed-keys-churn.toml` | `a64e50b` | Seeds 21 to 23; 2 |
| T13; T14 | `python3 -m check.enrollment` ([method](enrollment.md)); Chromium slowed 3.4-fold ([method](browser-app.md)). Both at a load average of 90 to 190. | About `03afe0f1`; about `1001d799` | 3; 1 |
| T10, T11 | `run scenarios/t10-idle.toml`, also with `--set low_power=true`; the scenarios in [Bad links](#bad-links) | `b18fdff`; about `0055ac9` for T10 by default, NAT drops, new addresses, the portal and short uptime; about `4d1bf14` for uploads and the `slow-link` scenarios | 1 each; seeds 1 to 3 on lossy links |

The commits of T6's headroom, T7, T9, the orphans, 1M events and one core predate release 0.1.0.
T8, T10 and T11 were built with `--profile quick`, and ran on a shared machine at a load average of 40 to 250.

## What limits the misses

- **T1** on many machines has its tail in `seal` and `transit`, on hosts that take 12% of the time. **T12** is bound by the comparisons and uploads after a zone returns. See [The fleet](#the-fleet).
- **T2 and T3** are bound by the one thread that writes SQLite. Its phases take 9 µs per event and run in sequence, so the
  threads that verify signatures are idle for a third of a catch-up, while it reads the network or commits.
- **T4** with many devices shares the relays' egress. The goal allows time for that, but that run's bound counted only each
  device's own link. With 8 relays instead of 16, whose network live traffic nearly fills, the p99 at `de798ae` was 9.3 s and the run
  failed the ten-second check; nothing was missing.
- **T5** is bound by TCP writes. At reference rates a delivery costs about 20 µs, of which a bare `send` is 8 to 11. Batching them with io_uring gained at most 9%.
- **T6** headroom is bound by the test machines' network, a tunnel in user space that took up to 97% of a core while the relay
  used two of its four.
- **T7:** a device in 120 groups keeps the logs of about 8,000 devices in memory. SQLite's larger cache after a catch-up probably
  accounts for the rest; that has not been reproduced. The CPU of a live delivery has [no single hot spot](device-instructions.md).
- **T8:** a membership change costs 1,080 B, so the events alone exceed the goal at 8 messages per change. At 80 messages/s the same churn
  gives 209 B. An admin's first membership event after each new revocation by a stranger costs a second key, as a safety rule. A partition adds
  rounds, checkpoints and announcements on each of a device's connections.

## Bad links

The `t11` scenarios use [packet links](../docs/benchmarks.md#packet-links) with the kernel's TCP and CUBIC. Plain TCP runs at the same time on a copy
of the link, without TLS, and reconnects at the ideal moment. Its losses are drawn separately, so its own time varies by a factor of two.
A live figure is the slowest message between that link and a fast one, without the link's downtime. A miss here also fails the benchmark's
ten-second check, and is shown although that voids the run.

| Scenario | Link | Hoska | Plain TCP | Verdict |
|---|---|---|---|---|
| `t11-lossy-download`, 1.17 MB | 800 ms, 5% loss | 49 s (37–51) | 75 s (56–76) | Met |
| `t11-lossy-upload`, 1.17 MB | The same | 52 s (40–54) | 70 s (49–86) | Met |
| `t11-lossy-2g-upload`, 1.17 MB | 2G, 1 s, 5% loss | 241 s (236–251) | 210 s (208–215) | Met, but an almost identical build reached only 77–81% |
| `t11-lossy-live` | 2G, 1.5 s, 10% loss | 8.9 s (8.2–9.8) | 15.5 s (9.5–15.5) | Met, but one message across two such links took 10.2 s |
| `t11-nat-drop`, `t11-address-change` | 100 ms | 1.5 s | 0.14 s | Met |
| | 2G, 1 s | 8.9–9.1 s | 2.6 s | Met |
| `t11-nat-timeout` | 100 ms | 0.09 s | 0.06 s | Met |
| `t11-captive-portal` | 100 ms | Caught up 3.3 s after its end | | Met |
| `t11-short-uptime` | 2G, 300 ms, up 5 s per minute | 2.8 s | 0.9 s | Met |
| | The same with 1 s | 4.9–9.2 s over five seeds | 2.5 s | Met |
| `t11-large-text`, 60,000 B | 2G, up 10 s per minute | 13.3 s | 11.6 s | Met: 87% |
| `t11-text-mix` | 2G | 12.2 s | 10.9 s | Met: 89% |
| `slow-link-live-lag` | 56/24 kbit/s, a 2 s burst | 11.4 s, including the link's time for the burst | | Met: the check is clean |
| `slow-link-drafts` | 56/24 kbit/s, drafts and a backlog | 0, 0 and 212 deliveries are late; new messages wait up to 24 s behind other members' drafts | | **Missed** in one of three runs |
| `partition-heal`, 292 devices | Reference | 4.7 and 8.0 s in two runs; 441 B of overhead per message | | Ten seconds met; **T8's bytes missed** |

The figures of `t11-lossy-download`, `t11-lossy-live`, `t11-large-text` and `t11-text-mix` predate the current transfer of fragments and receipts.

## Storms

`crates/hoska-bench/run-storms.sh` alternated release builds three times, with all scenarios side by side and stores on tmpfs.
The newer build is `695b190` with the current checkpoints and connection trials. **Joins are slower than at `9a82dee`.**

| Scenario | Measure | `9a82dee` | Now | Verdict |
|---|---|---|---|---|
| `backlog-storm` | Slowest catch-up | 6.4 s (5.8–8.2) | 6.8 s (4.8–7.3) | Equal |
| | Joining before the run | 8.1 s (7.7–8.3) | 16.4 s (15.9–18.3) | **Worse** |
| `join-storm` | 550 devices have joined | 26.2 s (25.8–27.2) | 51.2 s (41.8–53.4) | **Worse** |
| | Bytes on the uplinks | 126 MB (126–130) | 257 MB (213–269) | **Worse** |
| `reconnect-storm`, void | Slowest catch-up | 55.7 s (55.5–56.6) | 53.1 s (53.0–53.2) | Better; none of 355 above T4's bound |
| | Median catch-up | 40.9 s (39.8–40.9) | 41.4 s (41.4–41.9) | **1% worse** |
| | Newest message at p99 | 22.3 s (20.2–23.1) | 12.2 s (11.5–13.1) | Better |
| | Joining before the run | 6.5 s (5.9–6.9) | 15.4 s (14.2–16.0) | **Worse** |
| `failover-storm`, void | Send-to-apply p99, by run | 6.8 s, 5.2 s, infinite | 3.1, 13.4, 7.9 s | Too variable to rank |
| | Deliveries after 10 s, of 165,528 | 324; 23; 25,937 | 0; 5,859; 387 | The same |
| | Runs with missing deliveries | 1 | 0 | No worse |
| | Joining before the run | 16.1 s (15.9–16.1) | 20.1 s (20.0–20.2) | **Worse** |
| `reconnect-with-hung-relays` | Slowest catch-up | 5.1 s (5.1–5.2) | 4.9 s (4.8–4.9) | Better |
| | Send-to-apply p99 | 1.8 s (1.7–2.2) | 2.9 s (2.4–3.9) | **Worse** |
| `t4-reconnect` | Slowest catch-up on 2G | 25.8 s (25.1–26.0) | 22.8 s (22.4–23.7) | Better |
| | Joining before the run | 9.3 s (8.5–10.7) | 12.1 s (11.9–12.3) | **Worse** |
| `overload` | Send-to-apply p99 | 5.8 s (4.8–6.2) | 0.69 s (0.66–0.76) | Better |

The void scenarios fail the ten-second check in both builds, except in one new run of `failover-storm`.

- **Joins** publish over three times as many bytes of notices, for links and grants, which relays copy to three primary replicas and push to the edges.
  Create events travel in fragments of 4 KiB, which cost more packets than one page. That explains only part of the loss in `join-storm`.
- **With three of five relays hung,** a returning sender cannot confirm its group on two paths, and waits 3 s before it seals.
- **Devices use more CPU per delivery:** 6 to 31% by median. A profile shows no single cause.

## The fleet

```sh
hoska-bench run scenarios/t1-reference.toml --scale 0.125 --set relays.count=9 --set duration_s=160 --set timeline=… --node-count 53 --relay-node-count 9 …
```

13,859 device processes on 44 seven-core machines sent 752 messages/s, which made 181,500 deliveries/s, through 9 four-core relays in three zones.
They started over 60 s, and all had joined after 63 s. **The run is void:** none of 29M deliveries was missing, but 125,965 took over 10 s, nearly all when the zone returned.

| Time | Fault | p99 of each 10 s, in ms | Slowest delivery |
|---|---|---|---|
| 0–20 s | None | 442, 836 | 4.7 s |
| 20–50 s | One relay is silent for 15 s | 778, 1,065, 852 | 7.5 s |
| 50–80 s | One relay loses power, and restarts on its disk | 623, 418, 438 | 5.4 s |
| 80–130 s | The relays of one zone are cut off | 1,491, 438, 496, 504, 1,114 | 13.1 s |
| 130–160 s | They return | 13,763, 7,930, 606 | 23.3 s |

| [Stage](../docs/benchmarks.md#stages) in the first 79 s, in ms | Limit | p50 | p90 | p99 | Mean in the slowest 1% |
|---|---|---|---|---|---|
| `call` | 0 | 1.4 | 2.9 | 20 | 24 |
| `seal` | 0.6 | 4.4 | 32 | 337 | 410 |
| `transit` | 45 | 67 | 111 | 316 | 408 |
| `socket` | 0 | 0.2 | 3.9 | 44 | 62 |
| `apply` | 0.7 | 1.5 | 11 | 136 | 233 |
| Send-to-apply | 46 | 80 | 182 | 681 | 1,136 |

The machines' own network adds a round trip of about 11 ms, and 15 machines had an fsync p99 above 20 ms. A delivery cost a device 743 µs of CPU and 10 KB of disk writes.
The current design has not run with all 110,000 devices. [The journal](fleet-and-120-relays.md) has the causes, and [an earlier design's clean run](fleet-runs.md).

### The whole fleet reconnects

```sh
hoska-bench run scenarios/t1-reference.toml --set relays.count=24 --set traffic.messages_per_second=600 --set duration_s=50 \
    --set 'timeline=[{at_s=8, duration_s=20, action="disconnect_devices", share=1.0}]' --node-count 80 --relay-node-count 24 …
```

One run at `1179495`, at a tenth of the reference rate: 110,428 device processes on 56 eight-core machines returned in the same
instant, with 12,000 drafts. No delivery was missing, and no relay used more than 324 MiB. New messages had a p99 of 5.9 s from
2 s after the return, and of 125 ms from 12 s after it. **The run fails the ten-second check:** 6,520 of 7.3M deliveries were
later, and the report's examples took up to 12.3 s. The sampled relay and device machines were 80–97% busy meanwhile.

## Against release 0.1.0

`9a82dee` alternated with `470b0b2` for three rounds of `hoska-bench baseline`. No run is omitted. The latency and CPU figures are of 40 devices.

| | 0.1.0 | `470b0b2` | Ratio of medians |
|---|---|---|---|
| Unblock, events/s | 103,900 (94,400–128,500) | 125,000 (121,500–126,100) | 1.20; the ranges overlap |
| Catch-up on 4 cores, events/s | 105,500 (94,500–109,700) | 98,400 (87,000–109,400) | 0.93; the ranges overlap |
| Send-to-apply p50 on loopback, ms | 6.1 (6.0–6.4) | 6.5 (6.2–6.7) | 1.07; the ranges overlap |
| Send-to-apply p99 on loopback, ms | 11.1 (10.5–11.1) | 10.9 (10.6–11.1) | 0.98 |
| Device CPU per delivery, µs | 531 (526–532) | 568 (566–582) | 1.07, a regression |
| Device PSS, MiB | 2.4 (2.3–2.4) | 2.9 | 1.21, a regression |
| Peak RSS in unblock, MiB | 23.3 (22.9–23.7) | 25.0 (24.8–25.2) | 1.07, a regression |
| Peak RSS in catch-up, MiB | 32.3 (32.2–32.5) | 36.1 (35.2–40.4) | 1.12, a regression |

[The journal](idle-machine-timings.md) has the comparison with `66b279a`, the first commit in which the whole system ran.

## 120 relays

```sh
hoska-bench run scenarios/t6-events.toml --set clients=light --set 'links=[]' --node-count 360 --relay-node-count 120 …
```

**1,108,263 [light clients](../docs/benchmarks.md#light-clients) sent 60,000 messages/s for 25 s, with a clean check.** Each had one connection and no emulated link. The conversations
with traffic had 15 recipients on average, so this is 0.9M deliveries/s and not the 14.5M of the reference mix, which the test network cannot carry.
The comparison has `--scale 0.1`. Each relay had its own four-core machine.

| For each relay: 9,236 connections, 500 messages/s | 12 relays | 120 relays | Ratio |
|---|---|---|---|
| CPU per delivery, all work included | 91 µs | 117 µs | 1.29 |
| Idle | 0.051 cores | 0.060 cores | 1.18 |
| Stored bytes: mean; largest | 15.6 MB; 19.0 MB | 15.7 MB; 26.8 MB | 1.01; 1.41 |
| Payload copies between relays, per event | 6.5 | 14.2 | |
| Refused sends, which a light client does not repeat | 1.2% | 0.4% | |

With 120 relays the p50 was 57 ms and the p99 631 ms, which counts the refused sends as infinite. The p99 rose from 459 to 852 ms during the run.

**With the production sync client, 1.1M clients never finished joining** (`t6-connections.toml`). After about 500,000, two relays fell silent, and the
network had not recovered a minute later. [The journal](fleet-and-120-relays.md) has the probable cause. On 12 relays, 103,000 such clients joined in 45 s and ran cleanly.
[Sizing](../docs/operations.md#sizing) follows from these runs.

## Commands and routes

`cargo bench -p hoska --bench interfaces -- MESSAGE_COUNT` times every command and route, and fails if it omits one. The
device is offline and starts with 100 groups. One has 250 members and the messages, and a tenth as many foreign events
are held. The figures are milliseconds, from one run per column on 20 shared cores at a load average of 20 to 90, so they
vary by a factor of two. Interactive rows are medians of five calls.

| Operation | 1,000 messages | 5,000,000 messages |
|---|---|---|
| Routes: identity, status, one message, event or operation | under 1 | under 1 |
| Routes: the newest 50 messages; send one | 1.6; 4.1 | 2.3; 0.8 |
| Routes: list groups; mark as read | 0.7; 1.5 | 10; 30 |
| Routes: send 10,000 messages; remove a member | 68; 24 | 98; 36 |
| `hoska status`; `hoska read` | 12; 25 | 12; 36 |
| The same without a running device | 35; 41 | 31; 134 |
| `hoska devices link`, with and without a running device | 177; 964 | 378; 1,271 |
| `hoska device` after SIGKILL | 35 | 35 |
| `hoska follow --after 0`, for up to 100,000 messages | 30 | 4,200 |
| `hoska read --all` | 42 | 98,000 |
| `hoska import` of the messages | 80 | 69,000 |
| `hoska export`, with 50,000 more messages | 440 | 39,000 |
| An incremental export without new events | 0.7 | 3,100 |
| `hoska backup`; `hoska restore` | 550; 540 | 11,600; 7,900 |

A page of messages sorts its epoch. The newest 50 take 0.5 ms in an ordinary epoch, and 23 ms in the largest, of 16,000 messages.

Linking and revoking a device are the slowest interactive operations, because they write to every group; no other
has a median above 0.4 s. An incremental export repeats every held event. Sends continue during long operations: the
slowest took 26 ms during a backup, 0.6 s during an export, and 1.6 s while an export sealed 50,000 drafts.
