# The limit of fan-out, and io_uring

## Problem

Without a delay, a delivery at the reference rate is one write. It costs about 20 µs of relay CPU time, and a bare `send` of 330 bytes to one of 3,000 loopback connections
costs 7.6 to 11.2 µs. So the relay is about a factor of two from the limit of one packet per delivery.

A profile of `t5-reference-rate.toml` without coalescing, at 17 µs per delivery on a busy Xeon:

| Part | Share |
|---|---|
| `send` on the shards | 45% |
| Of that, the receiving side of loopback | 22% |
| Of that, finding the descriptor and entering the kernel | About 4% |
| The shards' own code and TLS | 28% |
| Storing and signing | 12% |
| The router | 10% |

The shards' share is flat. Its largest entries are the first accesses to a connection's state, which suggests cache misses.

## Options

`aaf0b6f6` has both variants, and `d6201bd9` removes them. The method is that of [coalescing-under-pressure.md](coalescing-under-pressure.md). The figures are thousands of deliveries per CPU-second.

| Variant | Reference rate | 88,000 deliveries/s per core | Saturated |
|---|---|---|---|
| One `send` after each encryption | 47, 52, 51 | 121, 124, 121 | 639, 648, 613 |
| Phases: load 32 connections' state, encrypt all, send all | 48, 48, 50 | 123, 131, 121 | |
| The same with one io_uring submission | 52, 52, 46 | 126, 135, 124 | 596, 691, 571 |

io_uring gains 2 to 9% in the middle column, and nothing that differs from noise elsewhere. That does not pay for unsafe code, a dependency and a second write path.
A program of bare sends on a busy machine had promised more: 8.2 µs against 10.3 in batches of 128, and no gain in batches of 20. An event at the reference rate makes 20 writes per shard.

## Connections

From 300 to 5,000 light clients per relay, three relays each: a connection takes 9.7 KiB of anonymous memory, without the kernel's socket, and 0.43 to 0.49 ms on the handshake threads.
At that cost, four cores accept 18,400 connections in about 2 s. Session resumption was not built. It would save a signature and a verification, and only at a relay that the device has
used before and that has kept its ticket keys.

## What stands in the way

The kernel's work for each packet. Only fewer packets reduce it, and those cost latency.
