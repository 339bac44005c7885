# Links at the packet level

## Problem

The benchmark shaped byte streams inside each device process. It had no loss, congestion window, retransmission timer or NAT, so
every scenario was clean while the product failed on real links. Its partitions needed a TLS proxy that knew one credential per
region, so a region's users shared one quota. A fleet run left 661 missing deliveries, of which the report listed five.

## Options

| Option | Result |
|---|---|
| Model TCP on the byte stream | Not tried: the faults are in the kernel's timers, which the model would have to guess |
| `netem` and nftables | The test kernel has no `netem` |
| A TUN device inside each device process | Not tried: SIGSTOP or a crash would stop the link, while a real kernel goes on acknowledging |
| **A namespace and a TUN device per host, and one switch in the benchmark's process** | Chosen. 292 devices and 6 relays ran at 1,400 deliveries/s |

The namespaces have no names, so nothing is left after a crash. The congestion controller is a required field, because the test
kernel defaults to BBR, which is five times as fast as CUBIC under loss ([QUIC or TCP](quic.md)). The scenarios use CUBIC.

The plain TCP reference carries the same messages over a copy of the link, so one mechanism gives both the backlog rate and the live
latency. It reconnects at the ideal moment. A connection that never reconnects delivers nothing after a NAT drop, and would excuse anything.

Partitions on many machines cannot use the switch. There the operator separates the nodes and the scenario declares it. I ran that
with four nodes in namespaces, whose bridge was cut for 15 s; the run was clean.

## Link time in the check

The check allowed link time only after an outage, so it failed a text that needs 24 s and took 24.9 s. Now each direction of a link
is an ideal queue, and the ten seconds start at the end of the busy period that contains the message. The factor of 1.25 still
applies only to messages that waited in an outage. This is more lenient than before for live bursts and after partitions, as the
promise is; `slow-link-live-lag` and `slow-link-drafts` still fail. The change has had no independent review.

A link that is up for 5 s never has ten connected seconds, so restarting the clock would never fail. Its downtime pauses the clock.

Imports now run beside a device's sends. With 1.5 million orphans the run is clean, where it had 592 violations. Sends are still up
to 1.4 s late at p99, which the report flags, because they wait for the device's import batches.

## Starting figures

Product at `8de296b`, one run each, CUBIC, on a shared 32-core VM at a load of 20 to 50.

| Scenario | Product | Plain TCP | Check |
|---|---|---|---|
| `t10-idle` | 742 KB per hour, never silent for over 0.8 s | | clean |
| `t11-lossy-upload` | 290 s | 55 s | fails |
| `t11-lossy-download` | 113 s | 53 s | fails |
| `t11-lossy-2g-upload` | 528 s | 206 s | fails |
| `t11-lossy-live`, to the lossy link | p99 12.3 s, max 14.7 s | p99 16.6 s, max 17.6 s | fails |
| `t11-nat-drop`, `t11-address-change` | max 2.7 s at 100 ms, 11.6 s at 1 s | 0.15 s, 2.8 s | fail |
| `t11-nat-timeout` | max 0.09 s | not measured | clean |
| `t11-captive-portal` | 21.9 s after its end | | fails |
| `t11-short-uptime` | max 2.9 s at 300 ms. At 1 s, 37 of 39 messages did not arrive in 11 minutes | 0.9 s, 2.5 s | fails |
| `t11-large-text` | Never saved in 430 s, and the device received 2 of 27 messages | 11.5 s of uptime | fails |
| `t11-text-mix`, from 2G | max 11.0 s | 10.9 s | clean |
| `slow-link-live-lag` | max 70 s, 2,339 late deliveries | | fails |
| `slow-link-drafts` | 1,144 late deliveries | | fails |
| `partition-heal`, on all cores | max 3.8 s, 678 B of overhead per message | | clean |

`partition-heal` had 214 missing deliveries: 137 to devices whose access ended first, and 77 sealed across a membership change.

A lossy backlog is one sample. Bare TCP with TLS took 54 to 101 s for the same 1.17 MB in forty transfers, so the two references
of 53 and 55 s were lucky ones.

## Wrong guesses

- My first NAT, address and uptime scenarios were clean. The product is late only with a long round trip: after a NAT drop it took
  2.7, 6.3, 8.7 and 11.6 s at 100, 300, 600 and 1,000 ms. The scenarios now have both ends of that range.
- The reference first had the link's NAT timeout, and lost its connection because it has no heartbeat.

## After the path scheduler, checkpoints and fragments

The same scenarios at `b18fdff`, side by side at a load of 40 to 110. The check is now stricter for saved drafts
([review](deadline-review.md#the-benchmarks-check)). Lossy links have seeds 1 to 3; the starting figures had seed 1.

| Scenario | `8de296b` | `b18fdff` | Plain TCP beside it | Check |
|---|---|---|---|---|
| `t10-idle`; in low-power mode | 742 KB per hour | 120.1; 32 | | clean |
| `t11-lossy-upload` | 290 s | 96, 71, 88 s | 45, 89, 52 s | two fail |
| `t11-lossy-download` | 113 s | 51, 37, 49 s | 56, 76, 75 s | clean |
| `t11-lossy-2g-upload` | 528 s | 315, 286, 288 s | 206, 209, 208 s | all fail |
| `t11-lossy-live`, to the lossy link | 14.7 s | 9.8, 8.2, 8.9 s | 15.5, 9.5, 15.5 s | one fails, by 0.2 s across two lossy links |
| `t11-nat-drop`, at 100 ms and 1 s | 2.7 s, 11.6 s | 2.5 s, 11.3 s | 0.14 s, 2.8 s | fails |
| `t11-address-change` | 2.7 s, 11.6 s | 2.5 s, 11.1 s | 0.14 s, 2.8 s | fails |
| `t11-nat-timeout` | 0.09 s | 0.09 s | 0.06 s | clean |
| `t11-captive-portal` | 21.9 s | 0.5 s | | clean |
| `t11-short-uptime`, at 300 ms | 2.9 s | 4.3 s | 0.9 s | |
| The same at 1 s | 37 of 39 not received | Sends 28 s; 13 of 39 messages not received in 11 minutes | 2.5 s | fails |
| `t11-large-text` | never | 13.3 s | 11.6 s | clean |
| `t11-text-mix`, from 2G | 11.0 s | 12.2 s | 10.9 s | clean |
| `slow-link-live-lag` | 70 s | 10.8 s | | clean |
| `slow-link-drafts` | 1,144 late | 536 late | | fails |
| `partition-heal` | 3.8 s, 678 B | 4.0 s, 593 B | | clean |

Runs on the way, with seed 1. They show the spread as much as the progress:

| Scenario | `ee0bc94` | `6d38852` | `1f2c744` |
|---|---|---|---|
| `t11-lossy-upload`, and plain TCP | 223 s, 59 s | 83 s, 64 s | 96 s, 55 s |
| `t11-lossy-download`, and plain TCP | 50 s, 47 s | | 65 s, 37 s |
| `t11-nat-drop`, at 100 ms and 1 s | 2.6 s, 10.6 s | 4.8 s, 11.2 s | 4.3 s, 11.2 s |
| `slow-link-drafts`, late deliveries | 1,382 | 1 | 1,022 |
| `partition-heal` | 752 B; 8 late at a load of 170 | | 578 B; clean |

One more `partition-heal`, between the last two commits and at a load of 150, had 24,594 late deliveries and 1,000 B.

`t10-idle` first seemed to miss, with 147 and 46 KB per hour over 300 s. At `6d38852`, runs of 240 and 840 s gave 129 and 119 KB, and 54 and
32 KB in low-power mode. That fits about 2 KB of start-up traffic above steady rates of 115 and 23 KB, so the scenario now runs for 900 s.
