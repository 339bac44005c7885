# Timings on idle machines

Most earlier figures for T4, T5 and T9 came from a machine that was also compiling, where one binary varied by a factor of two.
We repeated them on four fresh 32-core AMD EPYC virtual machines with ext4 that ran nothing else, one for each heading below.
Builds are the default release build. Every run on those machines is listed, in order, and every check was clean.

Only the last section includes the overload fixes `4572dc4` and `e815924`, which change relays and sync.

## `66b279a` against `9566640`

Three alternating rounds of `baseline`, `unblock` twice and `catch-up --cores 4,1`. Semicolons separate rounds.

| | `66b279a` | `9566640` |
|---|---|---|
| Unblock, events/s | 39,086, 53,408, 52,479; 41,824, 43,910, 46,487; 38,861, 46,223, 55,662 | 88,263, 113,356, 81,806; 110,752, 134,270, 103,539; 129,567, 92,669, 100,876 |
| Its peak RSS, MiB | 20.7, 20.7, 21.0; 20.9, 21.1, 21.5; 21.0, 20.7, 21.1 | 22.9, 23.2, 22.7; 22.6, 22.3, 22.9; 22.6, 22.8, 23.0 |
| Catch-up on 4 cores, events/s | 59,529, 61,059; 45,913, 61,536; 50,545, 54,052 | 105,485, 93,456; 101,806, 89,549; 89,914, 87,132 |
| Its peak RSS, MiB | 28.9, 29.9; 29.3, 28.6; 29.6, 30.2 | 32.7, 31.1; 32.9, 32.8; 32.6, 30.8 |
| Catch-up on 1 core, events/s | 36,706; 35,406; 37,969 | 52,580; 43,514; 49,290 |
| Its peak RSS, MiB | 25.0; 25.2; 25.1 | 29.8; 29.6; 29.4 |
| Send-to-apply p50, ms | 7.4; 7.7; 7.3 | 6.1; 6.6; 6.4 |
| p99, ms | 14.8; 15.1; 13.6 | 10.6; 12.2; 11.1 |
| Maximum, ms | 19.9; 20.3; 19.5 | 16.3; 16.1; 13.6 |
| Device CPU per delivery, µs | 809; 811; 794 | 514; 523; 500 |
| Bytes per message | 211 in each | 195 in each |

The ranges of the rates do not overlap between the commits. Peak RSS is 9 to 18% worse. The storm lasts about 0.1 s, and its runs
lie on both sides of the target. `baseline.md` explains the harness's share of the gains in CPU and latency.

## T5 and T6 at `3124e48`

Each round ran the four rows in this order. NATS is 2.10.27 from Debian trixie. No send was refused on either side.

| Workload | Deliveries per CPU-second | Deliveries/s | p50 / p99, ms | Peak RSS, MiB |
|---|---|---|---|---|
| Saturated, Hoska | 811,473; 824,466; 878,733 | 6.87M; 6.94M; 7.41M | | 125; 122; 118 |
| Saturated, NATS | 300,080; 255,425; 272,742 | 3.53M; 2.99M; 3.20M | | 173; 185; 193 |
| Reference rates, Hoska | 72,663; 72,573; 73,159 | 117,859 | 31.0 / 36.9; 30.5 / 36.4; 30.5 / 36.4 | 50 in each |
| Reference rates, NATS | 34,222; 33,851; 32,403 | 117,859 | 3.8 / 10.6; 3.8 / 11.0; 4.0 / 11.4 | 215; 216; 215 |

The ratios by round are 2.7, 3.2 and 3.2 saturated, and 2.1, 2.1 and 2.3 at reference rates. The saturated workload is 60,277
messages, which Hoska finishes in 2.4 to 2.6 s, so it says little about sustained saturation. We expected the refusals of
`relay-fan-out.md`. They seem to need contention: a short trial of an earlier build, on a machine at 95% CPU with an fsync p99 of
90 ms, had 11% refused, where NATS had none.

T6 ran at a quarter of its size: 27,746 light clients, 87,675 sends and 1,057,484 deliveries/s. One process may not open that
many sockets there, so the clients were two nodes. `INDEX` 0, 1 and 2 had `CORES` 12-21, 22-31 and 0-11:

```sh
taskset -c "$CORES" hoska-bench run scenarios/t6-headroom.toml --scale 0.25 --set relays.count=3 \
    --set duration_s=20 --set drain_s=4 --set window_s=2 --node-index "$INDEX" --node-count 3 \
    --relay-node-count 1 --coordinator 127.0.0.1 --host 127.0.0.1
```

| p50 / p99 / max, ms | p99 of the first 2 s; of later windows, ms | Refused or missing | Deliveries per CPU-second | Cores per relay |
|---|---|---|---|---|
| 30.7 / 81.9 / 353 | 205; 45–65 | 0 | 138,342 | 2.5 |
| 30.5 / 71.7 / 427 | 199; 44–57 | 0 | 147,395 | 2.4 |
| 30.5 / 76.8 / 389 | 229; 44–48 | 0 | 136,300 | 2.6 |

On separate machines an earlier build had 4 to 26% of this load refused (`capacity-model.md`), which supports the reading that their
tunnel was the limit. It does not show T6: twelve relays make more copies between them than three.

## T4, T7 and T9 at `8c6d7c7`

**T9.** A closed loop is a weak measure of capacity (`relay-fan-out.md`), so each round first offered three rates for 7 s each, took
the highest goodput as the capacity, and then offered at least four times that for 10 s. Figures are saved events per second,
as means without the first second. The options were `timeline.0.at_s=2`, `drain_s=4`, the factor and the durations.

| 20,000 / 26,000 / 32,000 offered | Overload offered | Goodput (worst and best second) | Of capacity | Sends refused | Peak RSS, MiB |
|---|---|---|---|---|---|
| 19,845 / 21,060 / 20,415 | 86,000 | 20,594 (17,429–22,975) | 98% | 646,944 of 886,352 | 134 |
| 16,715 / 16,889 / 19,463 | 78,000 | 18,709 (13,752–22,683) | 96% | 588,318 of 806,436 | 139 |
| 16,711 / 17,260 / 16,999 | 70,000 | 16,516 (12,787–18,490) | 96% | 529,191 of 725,920 | 135 |

Only the first of the nine capacity runs had no refusal. Capacity fell by 18% between rounds on an idle machine, so only ratios within
a round mean much: the last goodput is 78% of the first capacity. Refusals ended within a second of each overload, and from the next
second on p99 was 33 to 41 ms. No client was asked to resynchronize.

**T4.** `t4-reconnect.toml` has 371 devices. In each run all 15 measured catch-ups on the reference link and all 7 on 2G were within
the bound. The former took 0.4 to 0.6 s, for link times of 0.1 to 0.4 s. On 2G, in seconds:

| Link time | 10.8 | 21.1 | 9.6 | 10.6 | 10.8 | 21.3 | 20.9 | Newest message, at most | Other devices, p99 / max |
|---|---|---|---|---|---|---|---|---|---|
| Run 1 | 11.7 | 22.9 | 13.5 | 12.8 | 12.2 | 23.9 | 27.0 | 4.8 | 0.41 / 2.0 |
| Run 2 | 12.3 | 22.4 | 12.9 | 12.0 | 12.7 | 21.9 | 25.4 | 4.1 | 0.41 / 2.0 |
| Run 3 | 12.5 | 23.6 | 12.8 | 12.3 | 12.2 | 22.5 | 24.9 | 4.4 | 0.41 / 2.0 |

The closest was 13.5 s against a bound of 14.0. These reports also say "12 key events for 1.2 required". That is no figure for T8:
1.2 corresponds to the 600 messages of the run, without the 12,000 of its history.

**T7.** Three `start-up` commands side by side, with 2M held events and a warm page cache: 5.8, 6.1 and 15.4 ms, with a peak RSS of
16.3, 16.3 and 16.2 MiB. A cold cache was not measured.

## After the overload fixes, at `94616b3`

Three rounds, to look for a regression. T2, T4, T7 and T5 at reference rates were not repeated.

| | Runs |
|---|---|
| T5 saturated, Hoska, deliveries per CPU-second | 797,823; 798,176; 825,977, none refused |
| The same, NATS | 292,531; 258,651; 317,192, so the ratios are 2.7, 3.1 and 2.6 |
| T6 on loopback, p99 / worst 2 s window / max, ms | 96.3 / 258 / 510; 63.5 / 244 / 417; 64.5 / 205 / 364, none refused or missing |
| T9 capacity, with 26,000/s offered only | 20,077; 17,963; 21,045 |
| T9 goodput with 82,000, 72,000 and 86,000/s offered | 18,008 (89.7%); 18,864 (105%); 19,831 (94%) |
| T9 peak RSS, MiB | 135; 134; 137. Recovery took 1 s in each |
| `catch-up --cores 4,4,1` on 4 cores, events/s | 106,925, 114,302; 84,212, 107,022; 109,582, 98,767 |
| The same on 1 core | 51,561; 48,929; 50,650 |

Every range overlaps the earlier one and the machine differs, so this shows neither a regression nor a gain. It does change two
verdicts. One T9 run is just under the goal, while another at 105% shows that one capacity run is uncertain by 5% or more. Catch-up of
100,000 events has medians on both sides of its goal, depending on the machine.

## The summary against the baseline

`66b279a` is the first commit in which the whole system ran. It alternated with `9566640` for three rounds of
`hoska-bench baseline`, `unblock` twice and `catch-up --cores 4,1`. No run is omitted. A cheaper load generator accounts for
most of the gain in CPU per delivery, about a third of the baseline's figure, and for a small part of the gain in latency.

| | Baseline | Now | Ratio of medians |
|---|---|---|---|
| Unblock, events/s | 46,200 (38,900–55,700) | 103,500 (81,800–134,300) | 2.2 |
| Catch-up on 4 cores, events/s | 56,800 (45,900–61,500) | 91,700 (87,100–105,500) | 1.6 |
| Catch-up on 1 core, events/s | 36,700 (35,400–38,000) | 49,300 (43,500–52,600) | 1.3 |
| Send-to-apply p50 on loopback, ms | 7.4 (7.3–7.7) | 6.4 (6.1–6.6) | 0.86 |
| Send-to-apply p99 on loopback, ms | 14.8 (13.6–15.1) | 11.1 (10.6–12.2) | 0.75 |
| Device CPU per delivery, µs | 809 (794–811) | 514 (500–523) | 0.64 |
| Peak RSS in unblock, MiB | 21.0 (20.7–21.5) | 22.8 (22.3–23.2) | 1.09, a regression |
| Peak RSS in catch-up on 4 cores, MiB | 29.5 (28.6–30.2) | 32.7 (30.8–32.9) | 1.11, a regression |
| Peak RSS in catch-up on 1 core, MiB | 25.1 (25.0–25.2) | 29.6 (29.4–29.8) | 1.18, a regression |
