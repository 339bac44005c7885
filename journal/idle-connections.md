# Idle connections

## Problem

An idle device used 742 KB of IP traffic per hour, and its radio was never silent for more than 0.8 s. The target is 120 KB, and 40 KB in
low-power mode, without slower failover and inside the ten seconds.

## Options

A heartbeat and its acknowledgment cost 130 bytes over IPv4, so the budget is one every 3.9 s on all connections together. A ping costs 214.

| Option | Both connections lost | Silent edge | Silent standby beside an omitting edge | Verdict |
|---|---|---|---|---|
| 5 s on the edge, 30 s on the standby | 5.5 s | 5.5 s, or the next announcement | 30 s | Breaks the promise under a pair of faults that the simulator draws |
| 5 s on the standby, 30 s on the edge | 5.5 s | The next announcement | 5.5 s, but 30 s with the roles reversed | The same |
| 8.5 s on each, in phase | 9 s | | 9 s | No time to reconnect over 2G |
| 8.5 s on each, interleaved | 4.8 to 6 s | The next announcement | 9 s | Chosen, and the only one built |

The device interleaves them with one ping whenever the next promised frame is more than 5.5 s after the last one. That also corrects
drift. A silent edge needs no heartbeat once the standby announces the first event after a pause at once. Later announcements are batched
for up to 3 s, so the edge keeps its 0.8 s heartbeat for 4.8 s after each frame. `Idle` tells the device when that ends.

## What failed

- We first pinged only an idle edge, before each request. A standby that had lost power then stayed for 9.6 s with unanswered queries, although the
  edge reported it (seed 1000001706). Now any overdue frame causes a ping, and so does any report.
- Keeping a silent connection for 20 s left topics synced for that long, so drafts were sealed on stale membership. Sealing is now suspended while
  all connections are silent.
- Dialing the relay of a silent connection at once discarded a stream that was about to resume. It is now the last resort.
- A link that drops only the device's packets still carries one heartbeat per connection, so it is noticed after up to 13 s (seed 1000001017, 0.8 s
  late). Pings would notice it, but the budget allows one every 6.4 s, or 12.8 s per connection. This is not fixed.

## Results

IP bytes per hour over IPv4, from `t10-idle.toml`. A run includes 1 to 2 KB of start-up, so the steady rate is the slope between a short and a long run.

| | Before | Default | Low-power mode |
|---|---|---|---|
| A run of 900 s | 742 KB | 121 KB | 34 KB |
| Runs of 240 s and 840 s, on a later commit | | 129 and 119 KB | 54 and 32 KB |
| Steady rate | | 115 KB | 23 KB |
| Virtual clock, computed from frames | | 109 KB | 23 KB |
| Longest silence of the radio | 0.8 s | 4.9 s | 60 s |

The longer header of IPv6 would raise the default to about 145 KB, above the target.

On the virtual clock, a silent edge delays a message by 0.7 to 1.05 s while traffic flows, as before, and by 0.82 s after a pause in both
modes. Recovery from the loss of both connections takes at most 4.4 s, or 6.7 s over 2G. In two seeds of `silent-relay.toml` at a load
average of 20 to 45, the maximum latency was 1.43 and 1.35 s before, and 1.58 and 1.35 s after. The p99 of the worst window rose by 50 and 80 ms.

## With leases

The pings that were added later, for the loss of only the device's packets and for low-power mode, had raised the cost to 208 and 164 KB. [Leases](leases.md) need a frame on each connection every 9 s anyway. I built both designs on top of them.
The figures are from the virtual clock (`idle::` in `sync_client`), with 50 groups and each write counted as one packet. Delays are the worst of nine phases.

| | Pings of the standby every 5 s ("Ping the standby every 5 s beside the leases", removed by the next commit) | **Leases in turn, no pings** |
|---|---|---|
| Default mode | 212 KB | 118 KB |
| Low-power mode | 153 KB | 101 KB |
| A message after the loss of both connections, reference link and 2G | 5.1 and 7.4 s | 4.5 and 6.3 s |
| The same in low-power mode | 5.3 and 7.7 s | 4.7 and 6.8 s |
| A message while the standby is cut and the edge omits it | 5.1 s | 8.5 s |

The last row is the price, and needs two faults. Over 2G it can exceed ten seconds.

If only the device's packets are lost, each connection carries one more frame, so an idle device notices that after up to 13 s again. No message waits that long: it is either that frame, or it is announced by that frame,
or both connections are stuck and the next lease is missed within 5 s. That is an argument; the simulator stalls both directions after 300 ms, and I ran no packet-level test of it.

Without pings, `earlier_stalls_do_not_hide_a_gap` failed: one late heartbeat took up to 3 s to cause a ping of the other connection, and that another 3 s. Pings now follow the base timeout.

### Low-power mode cannot reach 40 KB

A NAT can drop both connections silently, and the next message must still arrive within ten seconds. So some frame must be missed in time to reconnect. The shortest frame and its acknowledgment cost 130 bytes.

| Longest silence | Bytes per hour | |
|---|---|---|
| 11.7 s | 40 KB | The target. It breaks the promise on any link. |
| 9.2 s | 51 KB | Leaves the 0.8 s that a reconnection takes on the reference link |
| 7.2 s | 65 KB | Leaves the 2.8 s of 2G, and nothing for a second fault |
| 5 s, and the edge every 60 s | 101 KB | Today. It also keeps the 6 s after which an outage is a gap. |

Only a push service of the operating system, which shares one connection among all applications, could do better.
