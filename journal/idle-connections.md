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
