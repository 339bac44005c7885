# Runs on many machines

All runs used `scenarios/t1-reference.toml` at some `--scale`, on eight-core AMD EPYC virtual machines with one relay or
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
relays do not bound their egress to what the network carries. The changes since (links that survive packet loss, smaller
answer queues, `join_ramp_s`) have not been tried at full size.

**Twelve relays need more descriptors than these machines allow.** With a standby each, 110,000 devices hold 220,000
connections, or 20,000 per relay once one of twelve has failed. The hard limit was 20,000, and could not be raised.

**Users in 120 groups are late after a failover, and this is not fixed.** In both runs with 27,746 devices, every listed
late delivery was sent by such a device in the 25 s after the relay was paused. Three guesses were wrong or insufficient:

- A link or revocation in all its groups: the schedule has none at that time.
- A writer blocked by recomputing wraps, suggested by a send that was 13.8 s late. That figure was the same to within 4 ms
  in both runs, so it probably belongs to the schedule. The bound on recomputation and a log line for a blocked writer stay.
- Slow replacement of the standby, and a query timeout that closed the only edge. Both were real and were fixed between the
  two runs, with no effect on this.

The next suspect is that a failover makes the device compare all 120 topics, with a backlog of over 1,000 deliveries a
second, before it seals in any of them. The runs with 9,308 devices have such users too and were clean.
