# Where the time goes

## The question for many machines

The fleet last ran before replica sets, quorums and the round before a seal. One machine cannot show how those behave with
110,000 devices and dozens of relays: which stage of a message takes the time, what grows with the number of relays, and what a
silent relay and a lost zone cost at that size.

All runs use `scenarios/t1-reference.toml` with three zones, on AMD EPYC virtual machines that differ in speed. Their network is a
tunnel in user space that uses each machine's own cores. The builds have no LTO. Each figure is from one run.

**The limit for a message is 46 ms:** 40 ms of link, three fsyncs of 0.6 ms (sender, replica, recipient), and four crossings of a
network whose shortest round trip is 2 ms. **For CPU it is 330 µs per delivery:** one wake-up with a durable append, and one signature.
That is 480 cores for the reference load. **For joining it is about 14 s:** an estimated 36 GB through 72 relays at 35 MB/s each.

[The manual](../docs/benchmarks.md#stages) defines the stages. The edge's write is not visible from outside the relay, so `transit` runs
from the seal to the recipient's kernel. Subtracting half of the network's round trip gives the edge's write.

## `8ec59394` at full size: it never started

110,819 device processes on 280 machines of 6 cores, and 72 relays on machines of 5. The devices started over 50 s. The run was
stopped after 265 s, before any message, and had cost 340 core-hours.

| Phase | Limit | Half of the machines | 90% | Last |
|---|---|---|---|---|
| Provisioning | | 16.4 s | 16.7 s | 17.0 s |
| Joining | 14 s | **Never** | Never | Never |

| Time after the last device started | 5 s | 65 s | 125 s | 185 s |
|---|---|---|---|---|
| Devices that had joined | 32% | 36% | 38% | 40% |

About 18% of the devices are in no group, and have nothing to download. The best machine reached 51%.

| Mean of a 5 s sample, a minute after the last start | User | System | Softirq | Steal | Disk wait | Idle | Tunnel |
|---|---|---|---|---|---|---|---|
| Device machines | 64% | 23% | 3% | 7% | 0% | 3% | 0.8 cores |
| Relay machines | 30% | 32% | 7% | 7% | 0% | 24% | 1.5 cores |

Nobody was last: all machines were busy, and with work that achieved nothing. The run's logs and metrics were lost, because they were
to be collected at its end. The same symptoms appear on one machine, with 336 devices and with the relays confined to one core:

| Relays on that core | Result |
|---|---|
| 24, first run | 13 devices joined in 35 s, with 7 connections each. Relays logged links that were down. |
| 24, second run | All joined in 20 s, with 2.9 connections each. No link was down. |
| 40, two runs | 8 and 5 joined. The first had 1,022 link timeouts, and 10 connections per device after 25 s. |

A relay that is late times its links out. It then reports its peers as unreachable and reaches no read quorum, so devices add
listeners, whose subscriptions and rounds make it later still. Each device spends 7 ms per second in the sync client meanwhile: 29% in
ordered maps and 3% in TLS. That the large run had the same trigger is likely and not shown. `917a70c` joined over 60 s.

**My mistake:** the pilot predicted this. Joining cost each of its relay machines about 15 core-seconds, so ten times the devices needed three
of five cores for the whole ramp. I sized the full run by the traffic alone.

## `8ec59394` at a tenth, with 72 relays

11,184 devices on 27 machines of 5 cores, relays on machines of 2, 601 messages and 137,599 deliveries per second for 65 s. 42% of
the senders were idle. One relay was paused at 20 s, and a zone from 35 to 50 s. **The run is void:** 192,497 deliveries were late, and 2,682
were missing when it ended 15 s after the last send. Its device machines were saturated, so it shows that state and not the product's best.

| Phase, by machine | Half | 90% | Last |
|---|---|---|---|
| Provisioning | 10.9 s | 11.1 s | 11.1 s |
| Joining, with starts over 15 s | 26.9 s | 27.7 s | 28.4 s |
| A machine's p50 of send-to-apply | 0.64 s | 1.05 s | 1.79 s |

| By request, before the first fault | Limit | p50 | p90 | p99 | Last | Mean in the slowest 1% |
|---|---|---|---|---|---|---|
| A device joins, s | | 9.0 | 20.7 | 25.4 | 27.5 | |
| `call`, ms | 0 | 1.8 | 15 | 446 | 3,189 | 206 |
| `seal` | 0.6 | **179** | 727 | 3,462 | 6,133 | **4,159** |
| `transit` | 45 | 62 | 134 | 695 | 3,903 | 254 |
| `socket` | 0 | 5.0 | 30 | 151 | 1,984 | 62 |
| `apply` | 0.7 | 14 | 71 | 562 | 3,160 | 144 |
| **Send-to-apply** | **46** | **307** | 1,059 | **3,808** | 9,818 | 4,824 |
| Seal-to-saved, whole run | 46 | 205 | 1,802 | 6,619 | 17,083 | |

| Whole run | User | System | Softirq | Steal | Disk wait | Idle | fsync p50, p99 |
|---|---|---|---|---|---|---|---|
| Device machines | 47% | 27% | 5% | 9% | 2% | 10% | 2.1, 86 ms |
| Relay machines | 11% | 23% | 6% | 14% | 0% | 46% | 0.8, 13 ms |

- **Devices waited for a core.** A delivery took 746 µs of the writer thread and 10 KB of disk writes, and the writer was runnable without
  a core for 32 ms per delivery. The network's own round trip was 4.3 ms at p50 and 150 ms at p99.
- **The last ones waited for the seal,** which was the largest stage in 90% of the slowest 1%. Four large groups had 66% of those, and 23% of all
  deliveries. No relay had more than 2%. A machine's p50 followed its steal time (correlation 0.65), and its p99 its number of deliveries (0.88).
- **Relays paid for their number.** At 1,900 deliveries/s each, the router thread took 21% of a core and the shards 9%. That is 5,300 deliveries per CPU-second.
- **The silent relay was not visible** in the p99. The lost zone raised the p50 to 1.0 to 2.3 s, with 8,800 dials per second, 3.5 connections per
  device and 1,258 seals without evidence. Its return was worse: a p50 of 2.6 to 3.3 s until the run ended. The relay that was paused first is in another zone, so
  this was one failure more than the quorums tolerate.

## Half of the senders cannot be idle

A device can send one message in 30 s as an idle sender. About 91,000 of the devices are in a group, so they can send 3,030 per second if each
does so on the dot, and the target needs 3,000. `traffic.idle_sender_share` reaches 38% over 300 s, and 44% with a `sender_skew` of 2. It was 14% before.

## The second question for many machines

Do leases, takeovers, one pusher per edge and the changes to the uplink hold where the network is real, at the devices per relay and the
join ramp that collapsed? A quarter of the fleet runs the old and the new build on the same machines.

## `8ec59394` and `b06c1550` at a quarter

27,767 devices on 70 machines of 8 cores, and 18 relays on machines of 5. Both builds had the same machines and seed: 1,506 messages and
362,000 deliveries per second for 45 s, 42% from idle senders, and one relay paused at 22 s. The new build ran first. Each cell is old → new.

**Both runs are void.** None of 16.3M deliveries was missing, but 723 → 2,394 took over 10 s, at most 17.6 → 32.5 s. The hosts took 19% → 15%
of the device machines' time, and up to 59% of one.

| Phase, by machine | Half | 90% | Last |
|---|---|---|---|
| Provisioning, s | 13.1 → 15.5 | 13.4 → 15.8 | 13.8 → 16.3 |
| Joining, with starts over 50 s | 54.0 → 54.4 | 54.3 → 54.8 | 55.2 → 55.2 |
| A machine's p50 of send-to-apply, ms | 283 → 128 | 344 → 178 | 467 → 631 |
| A machine's p99, ms | 2,163 → 1,835 | 2,228 → 2,163 | 6,750 → 8,192 |

| By request, before the fault, ms | Limit | p50 | p90 | p99 | Last sample | Mean in the slowest 1% |
|---|---|---|---|---|---|---|
| `call` | 0 | 1.5 → 1.5 | 5 → 4 | 125 → 52 | 1,550 → 2,406 | 92 → 150 |
| `seal` | 0.6 | **153 → 36** | 580 → 232 | 1,363 → 1,533 | 3,203 → 5,821 | **1,653 → 1,596** |
| `transit` | 45 | 91 → 79 | 143 → 147 | 422 → 793 | 2,165 → 29,533 | 256 → 1,202 |
| `socket` | 0 | 0.3 → 0.4 | 7 → 9 | 51 → 112 | 1,583 → 2,019 | 10 → 70 |
| `apply` | 0.7 | 3.2 → 2.7 | 24 → 33 | 135 → 443 | 1,998 → 4,054 | 23 → 231 |
| **Send-to-apply** | **46** | **272 → 137** | 748 → 562 | **1,622 → 2,132** | 3,672 → 29,902 | 2,035 → 3,249 |
| Seal-to-saved, whole run | 46 | 89 → 101 | 197 → 287 | 713 → 1,753 | 5,091 → 4,118 | |

Over the whole run the p50 was 291 → 139 ms, the p99 2.29 → 2.06 s, and the worst 5 s had a p99 of 4.4 → 2.8 s. The failure raised the old
build's p99 from 1.5 to 2.5 s, and is within the new build's variation.

| Whole run | User | System | Softirq | Steal | Disk wait | Idle | fsync p50, p99 in ms |
|---|---|---|---|---|---|---|---|
| Device machines, % | 28 → 35 | 17 → 20 | 3 → 4 | 19 → 15 | 6 → 7 | 27 → 19 | 1.5, 32 → 1.8, 43 |
| Relay machines, % | 11 → 11 | 24 → 25 | 5 → 5 | 19 → 17 | 1 → 1 | 41 → 40 | 1.1, 13 → 1.2, 15 |

| | Old | New |
|---|---|---|
| The network's own round trip: p50, p90, p99 in ms | 9.6, 47, 184 | 13.4, 59, 340 |
| A relay machine sends, per second | 11.1 MB in 19,750 packets | 10.8 MB in 27,040 packets |
| Writes to devices per delivery | 0.66 | 1.00 |
| Relay threads, % of a core: shards, router, holder, reader | 33, 26, 14, 6 | 41, 24, 16, 5 |
| Writer thread per delivery: CPU, and times scheduled | 636 µs, 3.3 | 755 µs, 5.0 |
| Connections per device | 2.01 to 2.10 | 2.11 to 2.19 |

### What stands in the way

1. **The first seal in a large group.** With leases, 52% of the seals in groups of 200 users or more still took over 40 ms, against 13% in direct conversations.
   A device's first send there took 28 ms at p10, 48 at p50 and 325 at p90; its later ones took 1.8, 21 and 148. Less than a round trip is no round.
   It matches the 22 to 24 ms for recomputing 690 wraps, which a device must do before it seals under a key. That was not profiled.
   The seal was the largest stage in 60% of the slowest 1%.
2. **Slow machines.** A machine's p50 follows its steal time (correlation 0.76) and its fsync p99 (0.88), and not its number of deliveries (0.05). Three
   of the four machines with the highest p99 had over 50% steal. The median machine's p99 is 1.8 s all the same, so most of the tail arises before the
   recipient. The slowest delivery was to a device in over 100 groups, on the fourth machine.
3. **The network.** Four crossings at the median round trip are 27 ms of the 39 ms by which `transit` exceeds the link.
4. **Writing at once costs the devices.** Half as many writes again came with 19% more CPU per delivery, and with a longer tail of `transit` and
   `apply`. Other changes are in the same difference.

### Joining

Both builds joined at the rate per relay that collapsed with 72 relays, so this run cannot show that the collapse is fixed. With starts over 35 s
instead of 50, `b06c1550` had 70% of its devices joined 5 s after the last start, and 94% after 25 s. By then the relays had refused 292,000 requests as
overloaded and 85,000 as unavailable, and devices had 2.8 connections each. No link was down, so listeners also grow without link timeouts.
I had allowed joining too little time, and ended that run. It was to lose a zone, so that case has no figure for the new build.

## The relay budget on one machine

`scenarios/t1-relay-budget.toml` and `t12-relay-budget.toml` with 9,100 storeless clients for 35 s, on 32 cores that ran nothing else. One run each, all clean.
`97044ad6` adds the standby's takeover to `d8ab452e`. Cells are in ms, with windows of 5 s.

| Share of the relays' load | Failure | Commit | p50, p99 outside the failure | Worst window's p99 | Steal |
|---|---|---|---|---|---|
| A quarter: 176,000 deliveries/s | One relay | `d8ab452e` | 52, 130 | 1,524 | 9% |
| | | `97044ad6` | 51, 68 | 246 | 0% |
| | A zone | `d8ab452e` | 93, 1,065 | 2,982 | 15% |
| | | `97044ad6` | 71, 274 | 1,393 | 14% |
| Half: 365,000 deliveries/s | One relay | `d8ab452e` | 166, 565 | 1,737 | 11% |
| | | `97044ad6` | 122, 270 | 983 | Unknown |

**The full share does not fit on this machine.** At half of it the machine was 81% busy, and the relays used 7.6 of its cores. The rest is the
clients: without LTO a sync client takes about 90 µs per delivery, in a flat profile with 21% in ordered maps and 13% in the kernel.

In both runs of `97044ad6` with one failed relay, the process of the clients could not read `/proc` at the end, so the relays' CPU time is unknown. It had
probably used its 20,000 descriptors, although only two connections per client were established. The scenarios now have fewer clients.
