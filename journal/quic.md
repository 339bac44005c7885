# QUIC or TCP

**Verdict: keep TCP with TLS.** With the same congestion controller and the same redial rule, QUIC wins by little where it wins,
loses on short uptime, and costs a relay 2.1 to 3.2 times the CPU per frame and about six times the memory.

## Problem

The product took 2.1 to 5.3 times as long as plain TCP on lossy links, and late after an address change. QUIC promises better loss
recovery, migration and a shorter handshake. The question was how much of the gap is the transport's.

## Method

Commit `b35ab2a` has the experiment, and the next one removes it. There, run `hoska-bench transports cubic`, `transports bbr`,
`transport-cost` and `transport-cost --quic`.

Both transports use the product's TLS configuration, without resumption, over the benchmark's [packet links](packet-links.md).
quinn 0.11.12 has its defaults, but no idle timeout. Each row is ten hosts, and both transports get the same messages and fault
times. In the address and uptime cases, both follow one rule: ping after 5 s of silence, give up after three round trips or 1 s,
dial every 2 s, and resume at the exact byte. The machine was a shared 32-core VM at a load of 20 to 50.

## Links

Seconds, with CUBIC on both sides unless the row says BBR.

| Case | Figure | TCP and TLS | QUIC |
|---|---|---|---|
| 1.17 MB down, 800 ms, 5% loss | median, worst | 77, 101 | 66, 78 |
| The same with BBR | | 14.7, 20.5 | 8.3, 10.0 |
| 1.17 MB up, 800 ms, 5% loss | | 81, 95 | 65, 87 |
| The same with BBR | | 28.5, 30.1 | 24.6, 28.7 |
| 1.17 MB up, 2G, 1 s, 5% loss | | 214, 228 | 210, 226 |
| The same with BBR | | 223, 226 | 226, 231 |
| Live, 1.5 s, 10% loss, 2,160 messages | p99, max | 6.5, 10.7 | 5.7, 8.0; with a stream per message 5.3, 9.1 |
| Live, 300 ms, 2% loss | | 0.76, 2.1 | 0.69, 1.1 |
| Address changes, 100 ms | | 5.7, 6.3 | 4.6, 5.1 |
| Address changes, 2G, 600 ms | | 8.7, 9.3 | 6.2, 6.7 |
| Up 5 s per minute, 2G, 300 ms | p99, max, in uptime | 2.3, 2.3 | 3.0, 3.4 |
| Up 5 s per minute, 2G, 1 s | | 4.4, 4.8 | 8.7, 8.8; with BBR 4.8, 4.9 |
| 60 KB up, 2G, up 10 s per minute | median, in uptime | 13.6 | 17.9 |

- The controller matters far more than the transport: BBR speeds up TCP's download 5.2 times, and QUIC adds 1.2 to 1.8 times.
  Comparing QUIC with BBR against TCP with CUBIC would have shown a ninefold win. BBR behind a congested relay uplink was not measured.
- The maximum of live messages under loss is noise. In four runs, 3, 8, 4 and 0 messages took over 10 s with TCP, and 0, 3, 1 and 5
  with QUIC. With a stream per message, none did.
- Migration is QUIC's one steady gain: 1.2 s at 100 ms and 2.6 s at 600 ms. A receiver learns of the change only from its own ping,
  so the 5 s interval dominates with either transport.
- Without redials, neither survives short uptime, because retransmission timers back off past the next window. On the 300 ms link, TCP
  delivered none of 720 messages within ten minutes, and QUIC was over 10 s with 475.
- QUIC's handshake saves a round trip, and loses it again on 2G, where each padded 1,200-byte packet takes 0.2 s.
- On the lossy 2G upload, QUIC with CUBIC moved 2.19 MB and TCP 1.44 MB.

## Relay cost

One thread writes 400-byte frames to 2,000 loopback connections, five times a second each. Ranges are over three alternating runs.

| | TCP and TLS | QUIC |
|---|---|---|
| CPU per frame, 1 per write | 16.3 to 17.9 µs | 40.3 to 43.1 µs |
| 4 per write | 4.2 to 4.7 µs | 10.1 to 10.5 µs |
| 16 per write | 1.07 to 1.16 µs | 3.2 to 3.4 µs |
| CPU per handshake | 0.30 to 0.37 ms | 1.09 to 1.12 ms |
| PSS per connection | 7.7 to 7.9 KiB | 44.5 to 44.9 KiB, and 55 to 85 after 16 per write |

PSS omits the kernel's TCP sockets, which favours TCP by a few KiB.

## What went wrong

The first run showed QUIC delivering everything on short uptime and TCP not finishing. That was my dial loop: after an attempt timed
out, it polled no other until the next tick, which stalled only TCP, because quinn runs its handshake in a task. I fixed it and
ran everything again; the table is the second run. The first had 16.9 s for the 60 KB upload over TCP, and medians within 10% of
the table in the bulk rows.

## When to look again

If devices with round trips of 600 ms or more change their address often, and a ping interval under 5 s costs too much.
