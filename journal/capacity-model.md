# Scale-out, and a model beyond it

## Measured: 3 to 48 relays

`scenarios/t6-headroom.toml` with `--scale R/12 --set relays.count=R --set duration_s=20 --set drain_s=4`, so every relay
has 9,200 light clients. Each relay was pinned to four cores of its own six-core virtual machine, with as many client
machines (twice as many in one run). The build is `c2a28b2` before its last rebase; "old" is `d443ca4`. The network is a tunnel in
user space that never used more than one core of a machine, and machines differ in speed. One figure is one run.

| Relays | Offered, deliveries/s | Delivered | p50, ms | Sends refused | Deliveries per relay CPU-second |
|---|---|---|---|---|---|
| 3 | 0.18M | All; p99 287 ms | 40 | 0 | 64k |
| 3 | 0.37M | 0.36M, 0.37M | 54, 78 | 1.3%, 0.2% | 86k, 77k |
| 3 | 0.48M; 0.73M | 0.48M; 0.71M | 89; 115 | 0.7%; 3% | 96k; 136k |
| 3 | 1.06M | 0.78M, 0.83M, 0.93M, 1.01M | 130-303 | 4-26% | 134-178k |
| 12 | 0.73M | 0.73M; p99 244 ms | 51 | 8 sends | 59k |
| 12 | 1.44M | 1.41M | 95 | 1.9% | 74k |
| 12 | 1.9M; 2.9M | 1.7M; 2.4M | 166; 197 | 9%; 16% | 86k; 111k |
| 12 | 4.2M | 2.87M, 2.92M | 397, 401 | 32%, 30% | lost, 126k |
| 48 | 16.9M | 7.1M | Most were refused | 57% | 70k |
| 3, old | 0.37M; 1.06M | 0.37M; 0.81M, both void | 195; 2,818 | 0; 0.7% | 105k; 129k |
| 12, old | 1.44M; 4.2M | 1.34M; 2.83M, both void | 1,606; 6,750 | 2%; 32% | 90k; 115k |

T6 is missed on these machines. Twelve relays deliver 2.9M/s, and hold p99 under 250 ms only at 0.73M/s. Against the mean
of three relays, saturated throughput per relay is 82% at 12 and 50% at 48. In the saturated runs the sampled relay used
1.8 to 2.0 of its four cores and its tunnel 75 to 97% of one. So the tunnel set the ceiling, but the loss at 48 is the
design's: see the copies below.

Every run of the new build had a clean check; 622 and 4,646 clients in two saturated runs were interrupted, which exempts
them from it. The old build queued until deliveries missed the end of the run, and at 12 relays also delivered duplicates
and messages that the client could not verify. The likely cause, not verified, is pushes later than the 12 s for which an
edge remembers IDs, and front coding of a duplicate, which a light client does not expand. A run of 48 relays at light load
was lost to a timeout in my script, as was one run's CPU time.

One attempt at the same load per relay on loopback is void, because the clients and two of the relays shared busy cores.

## Model

Nothing below is measured at its size.

A device chooses its edge and standby at random, and all three homes push each event to every relay with a subscriber. A
group of `n` devices on `R` relays has `R (1 - (1 - 2/R)^n)` of those. Over the traffic of the reference load, in which an
event makes 241 deliveries, that gives:

| Relays | 12 | 48 | 120 | 1,000 |
|---|---|---|---|---|
| Copies between relays per event | 31 | 113 | 245 | 934 |

| Unit | Cost | Source |
|---|---|---|
| Delivery at 13/s per device, with its share of storing | 12 µs, 370 B | The runs of 3 relays at 0.37M/s |
| Copy between relays, both ends, at 1,300/s per link | 10 µs, 480 B | 48 against 3 relays at 16-17/s per device: 14.2 and 10.4 µs, 0.42 and 0.03 copies per delivery |
| The same below 250/s per link, where each has its own write | 30 µs | Assumed: 5 µs, plus 25 µs for a write and a read |
| Heartbeats and announcements | 16 µs per device and second | Assumed: one write |

| Users | Relays | Connections each | Cores each: deliveries + copies + heartbeats | Egress each | Disk each |
|---|---|---|---|---|---|
| 40,000 | 12 | 18,400 | 1.45 + 0.15 + 0.15 = 1.8 | 0.4 Gbit/s | 70 GB/day |
| 400,000 | 120 | 18,400 | 1.45 + 1.36 + 0.15 = 3.0 | 0.8 Gbit/s | 70 GB/day |
| 400,000 | 1,000 | 2,200 | 0.17 + 1.68 + 0.02 = 1.9 | 0.3 Gbit/s | 8 GB/day |
| 640,000 | 1,000 | 3,500 | 0.28 + 2.69 + 0.03 = 3.0 | 0.4 Gbit/s | 13 GB/day |

Copies all pass through the one router thread, and the model gives it 1.4 cores of work at 120 relays. So as built, 120
relays carry about 290,000 users, and 1,000 relays, with 499,500 links, about 240,000. Ten times the users needs either
fewer and larger relays or fewer copies, and at 48 relays the router would still need 1.1 cores. 1,024 partitions also
balance poorly over 1,000 relays.

Two changes would remove that, and neither is built. Links could be spread over threads, which makes the rows above hold.
Pushing payloads from one home to edges only, and IDs in batches otherwise, would cut the copies at 1,000 relays from 934
to 191, at the price of a delay whenever that home is silent.
