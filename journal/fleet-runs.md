# Runs on many machines

All runs used `scenarios/t1-reference.toml` at some `--scale`, on AMD EPYC virtual machines (eight cores unless stated) with one relay or
several hundred device processes each. Their network is a tunnel in user space that shares each machine's cores and
carried about 35 MB/s from one machine before dropping packets. Each row is one run.

| Commit | Devices / relays / device cores | Result |
|---|---|---|
| `5793cea` | 9,308 / 3 / 112, stores on a loop device | Void. Device machines saturated: fsync p99 up to 381 ms, p50 422 ms, and users in 120 groups sent up to 58 s late. |
| `5793cea` | The same on the root disk | Void for the same reason, with p50 about 200 ms. Two deliveries of one send were missing when the run ended. |
| `5793cea` | 5,016 / 3 / 112 | Clean. p50 86 ms; p99 113 ms outside the failure and 1.2 s in its window; max 1.7 s. |
| `bb244ae` | 9,308 / 3 / 160, two relays on one machine | Void, twice. After the third relay was paused, deliveries stopped and did not resume. |
| `bb244ae` | The same, each relay on its own machine | Clean. p50 89 ms; p99 119–123 ms outside the failure and 1.3 s in it; max 2.0 s. |
| `bb244ae`, `3c274ca` | 110,428 / 24 / 1,856 | Never started. A fifth of one machine's devices had joined after 10 s, and hardly any more by 35 to 45 s. |
| `3c274ca` | 27,746 / 12 / 480, 300 s | Void. None of 109M deliveries missing, p50 98 ms, p99 176 ms, but 5,788 took over 10 s, at most 17 s. |
| `8cff6fb` | The same | Void. None missing, p50 94 ms, p99 147 ms, worst window 1.0 s, but 5,960 took over 10 s, at most 20 s. |
| `d443ca4` | 27,746 / 12 / 432, 185 s | Void. None missing, 116 over 10 s. On 8 of 54 machines fsync p99 was 27 to 252 ms, and the fleet's p99 grew from 145 ms to 3.5 s. |
| `6298028` | 9,308 / 3 / 144 | Clean. p50 97 ms, p99 160–182 ms outside the failure, max 3.3 s. Disk writes fell from 24 to 10 KB per delivery. |
| `41dc773` | 27,746 / 8 / 448; all join at once, a tenth is away for 40 s, then all for 3 s, then a relay is paused | Void. Joining took 80 s. None missing, catch-up p99 7.9 s, but 12,139 over 10 s, at most 24 s. |
| `e1cce56` | 27,746 / 8 / 448, on 112 machines of 4 cores | Clean. Only one slow disk, but p50 168 ms; max 6.5 s. |
| `e1cce56` | 11,170 / 8 / 260, on 260 machines of 1 core; two relays killed, then two more | Void. p50 94 ms with eight relays and 113 ms with six. With four, deliveries collapsed and had not recovered 45 s later. |
| `917a70c` | **110,428 / 72 / 1,760**, on 352 machines of 5 cores, 300 s | **Clean.** None of 434M missing, p50 131 ms, p99 287 ms, max 3.2 s. |
| `e815924` | As at `41dc773`, after the changes in `overload-feedback.md` | Void. Joining took 11 s instead of 80, and connected devices were at most 10.6 s late instead of 24. But catch-up p99 rose from 7.9 to 28 s, and 93,861 deliveries took over 10 s. |
| `e815924` | The same with 16 relays | Clean. Joining took 7.5 s, catch-up p99 3.8 s, max 8.5 s for a delivery. |
| `dcd0188` | 110,428 / 16 / 320, at a tenth of the message rate; all are away for 20 s | Void. Up to 23.4 s late. 23 deliveries never happened; the five that the report lists were to a user who was removed before they arrived. |
| `de798ae` | 110,428 / 16 / 448, otherwise the same | Void. None missing, but 475,327 of 7.3M deliveries over 10 s; new messages were at most 13.4 s late. |
| `de798ae` | As at `41dc773` | Void. None missing, catch-up p99 9.3 s instead of 28, and 12,934 deliveries over 10 s. |
| `1179495` | 110,428 / 24 / 448, at a tenth of the rate; all are away for 20 s | Void. None missing, p99 4.9 s, and 6,520 of 7.3M deliveries over 10 s. |

## What they found

**The sizing was too optimistic.** It assumed 400 µs of CPU per delivery, and the first runs needed 570 to 770. The
harness was part of that (`fleet-benchmark.md`), and so were idle wake-ups (`device-runtime.md`). It is now about 480 µs,
which fits 8 cores per 470 devices at about 50% load.

**A busy device could not send.** Each send waited for a whole iteration of the writer, which under load is a slow
commit. The harness had the same flaw. The two missing deliveries were such a late send; they did not recur after both
were fixed, but that they were only late was not shown.

**Overload fed itself.** When the network to a relay saturated, devices took it for dead, closed working connections and
dialed again, and relays did the same to each other. `failover-timing.md` and `relay-replication.md` have the changes.
The first diagnosis, that one thread was busy with TLS handshakes, was wrong: `top -H` had shown the whole process's CPU
on the line of its main thread. The per-thread counters showed every relay thread under 40%, and the tunnel at 98% with
5% of its packets dropped. Moving handshakes to more threads therefore did not help the second full run.

**Everyone joined at once.** A create event has every member's log, about 150 KB for 250 users, and each of 690 devices
downloads it through its edge from a home. That is an estimated 18 GB to devices for the full fleet, and most of it again between
relays. A real fleet joins over days, but reconnecting after a regional outage is similar, so this is a real weakness:
relays did not bound their egress to what the network carries. `uplink-congestion.md` has what followed. The full fleet
later joined over 60 s without trouble.

**Twelve relays need more descriptors than these machines allow.** With a standby each, 110,000 devices hold 220,000
connections, or 20,000 per relay once one of twelve has failed. The hard limit was 20,000, and could not be raised.

**Users in 120 groups were late after a failover.** In the first two runs with 27,746 devices, every listed
late delivery was sent by such a device in the 25 s after the relay was paused. Four guesses were wrong or insufficient:

- A link or revocation in all its groups: the schedule has none at that time.
- A writer blocked by recomputing wraps, suggested by a send that was 13.8 s late. That figure was the same to within 4 ms
  in both runs, which is still unexplained. The bound on recomputation and a log line for a blocked writer stay.
- Slow replacement of the standby, and a query timeout that closed the only edge. Both were real and were fixed between the
  two runs, with no effect on this.
- A failover that makes the device compare 120 topics before it seals. It does not: a promoted standby keeps it synced, and
  30 such users on one machine were at most 1.5 s late.

The report listed the first five violations and not the worst, so it always named the lowest device numbers, which are
those users. Once it listed the slowest sends by stage, the late devices were ordinary members of hot groups, in a run
in which eight machines had saturated their disks. `device-runtime.md` has the reproduction and the fix, and `live-commits.md` the
reduction in writes.

## Sizing the full run

The budget allowed one attempt, so two pilots looked for what grows with the number of machines and not with the load.

- **Disks prefer small machines.** With 8 cores, 8 of 56 machines had an fsync p99 above 20 ms; with 4 cores, 1 of 112.
- **The tunnel prefers few peers,** presumably because it batches packets per peer. At 41,000 to 45,000 deliveries/s per relay the p50 was
  95 ms with 18 device machines, 103 ms with 56 and 168 ms with 112. With 260 it took half a core at 18,000/s, and TCP round
  trips were 6 ms; at 24,000/s they were 12 to 22 ms. The planned 32 relays would have had 45,000/s each.
- **More relays write more to each other.** Each wrote to every link every 4 ms, which at 72 relays is about as many packets
  as its deliveries. The interval now grows with the number of links. That was calculated, and not measured alone.

Hence 352 machines of 5 cores and 72 relays. The four relays that were sampled had median TCP round trips of 17 to 58 ms, on top of
the emulated 40 ms, and a message crosses that network four times. That probably accounts for the p50 of 131 ms against 86 ms in the
lightest run. The p50 also fell steadily from 150 to 123 ms during the run, for no reason that we know. The failure is not visible in
the p99, because it affects one device in 72; with three relays its window had a p99 of 1.3 s.

## Catch-up on a nearly full uplink

With eight relays, the overload changes made joining seven times faster and the slow catch-ups over three times slower. Each is one run
on other machines, so the second may be a regression or a slower relay machine. The suspect is the pacer: backlog yields at 25 ms of
queue, which live traffic alone nearly causes in this network at 45,000 deliveries/s, and its window then stays at the minimum of 8 KiB.
Doubling the relays removed the effect. That agrees with the guess and does not fix it: backlog has no guaranteed share of the uplink.
With such a share (`uplink-congestion.md`), the p99 was 9.3 s.
The collapse with four of eight relays dead was not run again on many machines.

## The whole fleet reconnects

A tenth of the message rate lets 110,428 device processes fit on a quarter of the cores. The 20 s outage leaves 12,000 drafts,
which are 2.9M deliveries.

In the first run the handshakes alone took 7 to 9 s. Each relay closed 29,000 connections for lack of handshake slots and completed
14,700, while its handshake threads were 15% busy and the tunnel 85 to 92%. I blamed quick redials, but most of the excess was
six dials per device that had waited through the outage and connected together. Relays now queue handshakes, and devices limit
their unanswered dials. In the second run no connection was closed, and the handshakes of edges and standbys ended after 6 s.
That run also had 40% more device cores and a longer listen queue, so its gain is not that of the code alone.

The tunnel was 73 to 85% busy for the next 11 s, so the remainder is bytes. In the quarter fleet, a 3 s outage cost each relay
200 to 280 MB of answers for under 50 MB of missed traffic. `catch-up-under-traffic.md` has the causes.

With those fixed and 24 relays, the two sampled relays sent 13 and 15 MB of answers, against 146 MB at one of 16. Handshakes then
dominated: for 5 s the relay machines had 3 to 15% idle time, with the tunnel taking most of a core. The slowest listed deliveries
were from or to one user in over 80 groups. No run of this kind has met the ten-second bound.
