# Coalescing only under pressure

## Problem

Above 8,000 deliveries/s a relay delayed every delivery by 30 ms ([relay-fan-out.md](relay-fan-out.md)). At the reference rate per device that was nearly
all of its latency, while it used a sixth of its four cores. Pushes between relays waited for a fixed 4 ms as well.

## Design

A delay saves a write only if another frame arrives meanwhile, and the saving matters only if something is scarce. So there are two inputs:

- **Pressure** is (u / (1 - u))², where u is the highest utilization of the thread, the process's cores and the uplink, averaged over 0.5 s.
  [quorum-reads-in-storms.md](quorum-reads-in-storms.md) has the uplink's measure.
- Each connection has a **budget** of one write per 5 ms times the pressure, with a burst of four. Within it a delivery is written at once. Beyond it, the
  write waits for that interval, and at most 30 ms.

| Option | Outcome |
|---|---|
| No delay, so that only a queue of writes coalesces | Measured below. It has the lowest latency, and needs a third more CPU time under load. |
| One delay for all connections, from the utilization | Not built. At 13 deliveries/s, 7 ms would save 9% of the writes and add 7 ms to every delivery. |
| A minimum interval between writes, without a burst | Not built. With random arrivals it delays 6% of those deliveries at 5 ms, which sets the p99. |
| The budget | Kept |

The first version charged a delayed write when it was scheduled. The budget refilled during the delay, so every second write left at once: 378 writes
instead of 250 in the unit test.

## Measurements

Light clients on an otherwise idle 32-core AMD EPYC virtual machine, three alternating runs of 6 s with seed 9403, all with a clean check and no refusal. Old is `8ec59394`.
The new build had an interval of 15 ms. NATS 2.10.27 ran in the same rounds, without TLS and with its default sync.

| `t5-reference-rate.toml` | Deliveries per CPU-second | p50, ms | p99, ms |
|---|---|---|---|
| Old | 66k, 62k, 62k | 31.2, 31.0, 31.0 | 37.4, 37.4, 36.9 |
| Budget | 47k, 52k, 51k | 3.6, 3.3, 3.4 | 8.8, 8.1, 8.2 |
| NATS JetStream | 32k, 33k, 33k | 4.3, 4.2, 3.9 | 20.7, 20.7, 12.8 |

| `t6-headroom.toml --scale 0.125` on three two-core relays | Deliveries per CPU-second | p50, ms | p99, ms | Frames per write |
|---|---|---|---|---|
| Old | 128k, 136k, 128k | 34, 33, 33 | 57, 54, 54 | |
| Budget | 121k, 124k, 121k | 34, 28, 31 | 61, 53, 62 | 2.5 |
| `max_coalescing_delay_ms = 0` | 95k, 91k, 92k | 19, 18, 21 | 44, 40, 45 | 1.6 |

| `t5-saturated.toml` | Deliveries per CPU-second | Deliveries per second | Frames per write |
|---|---|---|---|
| Old | 594k, 538k, 654k | 5.3M, 4.8M, 6.3M | |
| Budget | 639k, 648k, 613k | 6.1M, 6.3M, 5.8M | 31 to 37 |
| `max_coalescing_delay_ms = 0` | 491k, 525k, 519k | 4.5M, 5.1M, 4.4M | 19 to 21 |
| NATS JetStream | 196k, 252k, 261k | 1.9M, 3.0M, 2.9M | |

At the reference rate the p99 is 0.40 of that of NATS by medians (0.39 to 0.64 by round), at 1.5 times its efficiency. Saturated, the efficiency is 2.5 times, and the goal is 3.

I had expected no delay to lose on latency too once the cores were 95% used. It won, so the interval is now 5 ms, which moves the start of coalescing from 50% to 63% of utilization.
**That value was not measured.** The links' interval was changed together with the budget, and has no figure of its own.

## The sender's `saved`

Reports showed `saved` 500 ms after sealing, which equals the publisher's `MAX_REPORT_DELAY`. That was a coincidence: the benchmark polled every 500 ms. The publisher postpones
a receipt's commit only while each step has new arrivals, and asks for the next step at once. The benchmark was changed, and the device was not.
