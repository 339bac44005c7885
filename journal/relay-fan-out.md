# Fan-out

## Problem

A four-core relay must make up to 340,000 deliveries/s to about 9,000 active connections. A TCP write to a connection
that is not in the CPU cache costs about 16 µs here, three quarters of it in the kernel (on loopback that includes the
receiving side). So the number of writes decides the cost, and the bytes hardly matter.

All figures are from `cargo run --release -p hoska-relay --example fan_out -- --seconds 5 …` at commit e0eaaa5, on an
otherwise idle 32-core AMD EPYC virtual machine, two runs at a time on 16 cores each, three rounds. Receivers only count.
Relays use TLS and fsync, and their whole CPU time is counted. No run had a missing delivery or a refusal.

## Coalescing

`--devices 9000 --groups 38 --rate 490`: 13 deliveries per device and second, as in the reference load.

| Maximum delay | Deliveries per CPU-second | p50, ms | p99, ms |
|---|---|---|---|
| 0 | 44-47k | 4-5 | 10-14 |
| 15 ms | 50-53k | 17-18 | 23-28 |
| 30 ms | 55-62k | 32 | 39-44 |
| 45 ms | 62-66k | 46 | 51-52 |

At this rate a 30 ms window holds only 1.4 events, so it gains about a quarter. The gain grows with the rate: at 37
deliveries per device and second the relays make 78-80k per CPU-second, and at 620 (`--rate 10000`, 3.0M/s on 5 cores,
p99 245-317 ms) they make 575-626k. I kept 30 ms, which leaves the reference link inside 150 ms.

Fixed against adaptive, on a quiet relay (`--devices 300 --groups 1 --rate 10`):

| | Deliveries per CPU-second | p50 / p99, ms |
|---|---|---|
| Fixed 30 ms | 37-38k | 31 / 34-35 |
| Adaptive | 34-35k | 3.4 / 6.3 |

The fixed delay saves 7% of 2% of a core and costs 28 ms. Under load the two are the same by construction. The fixed
variant is `COALESCING_RATES = -2.0..-1.0`.

## Wake-ups

With writes coalesced, the next cost was waking threads: the router woke every shard for every event, and every event
had its own timer. `--relays 6 --devices 9000 --groups 200 --groups-per-device 5 --rate 1500`, each change by itself:

| Variant | Deliveries per CPU-second |
|---|---|
| None of them | 59.5-61.0k |
| A shard with a pending timer is not woken, and timers share a 4 ms grid | 70.5-74.5k |
| Pushes share one write per link every 4 ms | 61.8-68.0k |
| `send` in place of `writev` for a single record | 61.0-65.5k |
| All three | 77.6-80.0k |

The last two are close to the noise by themselves. At 490 events/s all three together gain nothing that can be told
from noise (54-57k without, 55-62k with), because events are then about as rare as the timers.

## Edge fan-out against connecting to the homes

`--relays 12 --devices 3000 --groups 66 --groups-per-device 5 --rate 500 --skew 1`, with and without
`--connect-to-homes`, in which a device subscribes to each group at one of its homes, chosen at random.

| | Connections | Deliveries per CPU-second | Router cores | Shard cores | Busiest / idlest relay, cores |
|---|---|---|---|---|---|
| Edge | 3,000 | 49-53k | 0.82-0.90 | 1.03-1.11 | 0.22-0.25 / 0.15-0.16 |
| Homes | 12,600-12,700 | 51-54k | 0.42-0.45 | 1.37-1.45 | 0.24-0.27 / 0.11-0.12 |

I expected edges to win on CPU time. They tie: edges halve the router's efficiency, since every relay receives every
event, and gain it back by coalescing across groups and sending fewer heartbeats. This run has only 250 devices per
relay, and the router's share does not grow with devices. Edges stay because of the other columns: a quarter of the
connections, each of which costs a phone heartbeats and a failover, and a hot group that spreads over all relays.

## Overload

The first version admitted 24 MB of publishes at each edge, counted almost by length. With three one-core relays and
80,000 publishes/s offered (`scenarios/t9-overload.toml`), that was more than 3 s of work, so every publish was stored
and then timed out: saved events fell from 5,900/s to 0. Counting 8 KiB for each publish bounds an edge at about 2,500.
Saved events then stayed at 8,000 to 10,700/s (one run, shared machine at load 60).

On an idle machine at commit 3c274ca, three runs each, as the mean of seven seconds of the overload:

| | Saved events/s |
|---|---|
| 80,000/s offered | 17.5k, 16.5k, 17.9k |
| The same, with refusals coalesced like deliveries | 18.5k, 18.7k, 16.0k |
| Closed loop, 6 in flight per sender, refusals coalesced | 19.6k, 17.6k, 19.4k; the best seconds reach 22-24k |

So goodput is about 90% of the closed loop's mean and 75% of its best seconds. The closed loop was itself refused at
times, so it is a weak measure of capacity. I expected the writes of 62,000 refusals/s to matter, but coalescing them
gained nothing beyond the noise, and I did not keep it.

The reads mattered too. A connection is now not read for 100 ms after a refusal, and only the deciding receipt is written at
once (91771ff; not measured separately). Three alternating runs of 18 s, the mean of nine seconds, on a machine at load 40
or more, which halves every figure. Capacity is the rate saved with 22,000/s offered, about twice what is saved.

| | Saved events/s |
|---|---|
| 80,000/s offered, before | 9.1k, 8.5k, 9.0k |
| With deferred reads and coalesced receipts | 10.3k, 11.0k, 9.5k |
| Also refusing within the retry delay before hashing (e9e2deb, removed) | 10.2k, 10.1k, 10.5k |
| Capacity of that last build | 10.1k, 9.3k, 10.4k |

In a quieter minute, single runs gave 9.6k before, 12.7k after, and 13.1k and 15.9k with 18,000 and 22,000/s offered, which
is 80 to 97%. Peak RSS was at most 137 MiB, and p99 was under 140 ms in the second second after every overload.

Two of the six runs of the new builds at 80,000/s (11.0k and 10.5k) were void: clients got exactly 170 unknown events, which
is a group's 34 control events for five subscribers. I infer that a home had missed them before the run and pushed them
later, which is legitimate; 42 short runs did not reproduce it. Light clients now accept exactly those events.

## Reconnect storms

Handshakes first ran on one thread behind a listen queue of 16,384. On a cluster with 9,308 devices and three relays,
deliveries stopped after one relay was paused, and that thread seemed to be at 100%. The reading was wrong
(`fleet-runs.md`), but devices did keep closing connections and dialing again. Devices now back off. On the relay, handshakes have as many threads as there are shards, at a lower
priority, and a connection beyond 512 per thread is closed before any cryptography.

I could not reproduce the collapse on loopback, so the relay's half of the fix is reasoned and not shown. With 15,000
clients that give up after 1.5 s and a relay on one core of a busy machine, the old version connected all of them in 8
and 12 s, and the new one in 10 and 12 s. A connection costs about 0.6 ms, with a flat profile.

## What remains

At the reference rate per device, the kernel's share of the writes alone is about 11 µs per delivery. Three times the
efficiency of NATS would allow 12 µs in all, so that half of T5 is out of reach at 30 ms. The profile of the rest is flat,
mostly cache misses on per-connection state. io_uring would save only the entry into the kernel, and was not tried.

A later profile of `t5-reference-rate.toml`, at 16 µs per delivery: `send` 54% (over half of it the loopback's receiving
side), the rest of the shards 22%, storing 14%, the router 10%. Entering the kernel and finding the socket, which batched
submission would save, is about 5%. Reaching 11 µs would need two thirds of everything but `send` to go.

Three alternating runs of 10 s on a busy machine gave 46k, 59k and 50k before uplink pacing, 45k, 52k and 45k with it, and
38k, 29k and 29k for NATS. The start of the load is a burst, so deliveries are paced for its first 1.2 s, with a `TCP_INFO`
call before and after each write.
Two runs of 30 s gave 46k and 54k without pacing, and 47k twice with it.

Pacing first cost saturated fan-out much more (`t5-saturated.toml --set duration_s=3`, everything on six cores): 244k and
317k per CPU-second against 342-371k before, with a quarter of the sends refused. The window was not full, but a round
wrote only 16 sockets and then polled all. With 128 per round, and pacing that ends once a burst has been acknowledged
without filling the window, it is 340k and 363k, against 150k and 154k for NATS. That closed loop still has 7-12% of its
sends refused, where it had none. One more run of the reconnect storm gave live p50 79 ms and p99 1.13 s, with none missing
and the last device caught up after 75 s.
