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
