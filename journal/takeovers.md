# Takeovers: no timeout on the path of a message

## Problem

At 8ec59394, a message sent as a relay fell silent waited for the device's own detector: a late heartbeat, a probe of the standby and a
comparison. The worst window's p99 was 1.6 s with one of four relays silent, and 1.9 s with a zone. A device cannot be much faster, because
its link jitters by more than the target and each heartbeat costs radio time. Relays have steady links and can probe all the time.

The limit on the reference link is 42 ms for a delivery, plus the detection time. A sender whose publish is lost also needs a further round trip.

## Detection

| Decision | Reason |
|---|---|
| Three watchers on a ring that alternates zones, probing every 25 ms | The cost per relay is constant, and a zone takes at most one watcher of another zone's relay. |
| An alarm only makes each relay probe for itself | It costs one more timeout of 20 ms, and needs no votes and no retraction. A liar or one cut link cannot make others suspect a relay. |
| The timeout is the shortest round trip plus twice the greatest recent delay, and at least 20 ms | Of 20 stalls of 200 ms, a second apart, only the first is suspected. |
| Only a probe's response ends a suspicion | At first any byte did. A link that was cut in one direction then flapped with each heartbeat. |
| Fallback replicas are asked once no primary's answer is expected | Asking after two suspicions copies events on a false alarm, and saves nothing: their receipts wait 1 s for the silent primaries anyway. |

## Delivery to the recipient

`silent-relay` with real device processes on a 32-core virtual machine, seeds 9210 to 9212, all checks clean. Commit 63c84aa9 has the
alternatives. **The runs shared the machine**, the first three rows with each other and the last two with each other. That raised the p50 to
80–109 and 64–72 ms, so compare latencies only with the same run's other windows. Counts are per delivery, and include those of the rounds.

| Design | p99 of the failure's window, ms | Of the other windows | Relay writes | Deliveries per relay CPU-second | Device bytes |
|---|---|---|---|---|---|
| Leases, and the device's detector alone | 1,212–1,262 | 201–401 | 0.93–1.00 | 10.4–12.3k | 347–360 |
| **Takeover** | 270–319 | 190–369 | 0.99–1.01 | 10.5–12.1k | 349–360 |
| The standby always delivers | 242–360 | 219–373 | 1.79–1.80 | 9.3–11.0k | 661–673 |
| Immediate announcements, fetched after 30 ms | 124–147 | 92–164 | 1.76–1.82 | 9.2–10.5k | 373–386 |
| Takeover, and short events published on both connections | 101–147 | 89–141 | 1.02–1.05 | 10.6–11.9k | 351–364 |

Every design but the first hides the failure in the noise. The takeover alone costs nothing while no relay fails. The two alternatives need 1.8 times the writes,
and one doubles the devices' bytes. Both also still need the report for the senders.

## Publishing on both connections

We had planned it, built it, and removed it. On a virtual clock (`sync_client/takeover.rs`), a message sent as the recipient's edge falls silent takes
42 to 74 ms. As the sender's edge does, it takes 42 to 116 ms, because the device repeats the publish when the report arrives. A second copy would save at most 74 ms,
for the messages of the first 0.1 s of a failure. It would double the uplink bytes, the replicas' publishes and the signed receipts of every message.

## Replacing the connection

Dialing at once would send all devices of a relay to the others within one round trip. The takeover leaves no hurry for deliveries, so the device keeps its random
delay of up to 3 s, and shortens it only so that the new connection has a lease before the old one ends.

A report is checked with an `Echo`, not with any byte, because a busy device can read the report before the edge's last bytes.

## Results

| Case, seed | Machine | p50 | p99 | Worst window | Maximum | Connections per device |
|---|---|---|---|---|---|---|
| `silent-relay`, 9206 | The development machine, with priority over other jobs that kept it busy; one run | 70 | 130 | 137 | 174 | 2.11 |
| `two-relays-down-sparse`, 9208 | The same | 61 | 87 | 117 | 153 | 2.00 |
| `zone-down-sparse`, 9203 | The same | 65 | 98 | 119 | 128 | 2.08 |
| `zone-down-peak`, 9204 | The same, with an fsync p99 of 96 ms | 166 | 1,262 | 2,196 | 3,458 | 2.10 |
| `zone-down-sparse`, 9210–9212 | All three cases at once on one machine | 95–115 | 252–868 | 270–1,196 | 354–1,634 | 2.09–2.11 |
| `two-relays-down-sparse` | The same | 94–109 | 274–868 | 373–1,884 | 497–2,441 | 2.02–2.03 |
| `zone-down-peak` | The same | 127–145 | 410–475 | 516–745 | 926–1,224 | 2.09–2.11 |

In the shared runs the windows of the failure had 209–315 ms in the sparse cases and 291–389 ms at peak load, like the windows before it. The two windows over 1 s were the first of one run, before any
failure, with fsyncs of up to 250 ms. At peak load the return of the zone costs more than its loss, with 504–745 ms: its slowest sends spent 0.3–0.6 s before the seal and up to 0.7 s in transit. That was not traced further.
The 2.2 s on the development machine are from that window too; its others had 0.5–0.9 s.

These contended runs also show no flapping. With one silent relay of four there were exactly 3 suspicions in all 15 runs, and with two of twelve killed 20, 20 and 33, of which 20 are the failure itself.
Packet loss and deep queues between relays were not measured: two runs with a limit on the relays' uplinks showed no queue, so they prove nothing.

## What was wrong at first

- A standby that had been promoted still had its old edge as a partner. A later report started a takeover, whose end made the edge an auditor. `SetMode` now disarms it.
- A standby that kept accusing the edge attracted every publish, and delayed a 2G sender by 4.4 s. After a refuted report, publishes wait for the check.
- Every device probed unreachable relays at the same instants, which showed as 2.8 connections per device. Each now has its own phase.
- Old failures outranked the zones, so after two outages both connections were in one zone.

## Slow relays

A relay on a narrow link is seldom silent, so none of this helps there. Two regressions became late as timings shifted, and showed older faults.

| Cause | Change |
|---|---|
| A round asked nine paths in turn for the placeholder of a damaged record, for 16 s, and other rounds waited for it. | No round waits for a search that two paths have not satisfied. |
| Hedges of comparisons took the only hedge for 6 s, while a fetch waited on the slow relay. This is inferred from the frames. | One hedge for each priority |

Two scenarios remain in `known-failures`:

- `upload-through-a-slow-edge-1282015` is late with 2 of 24 seeds. Each new connection to the narrow relay is unmeasured and gets pages, whose slow answers shrink the device's window and
  extend its timeouts, so the fast connection idles for up to 6 s. Letting a request occupy the other connections' windows for only 1 s left 3 of 48 late, and was dropped. The estimates have to be per connection.
- `seed-2001004911` is late with 2 of 24. One of its three relays is saturated, so there is no read quorum, and each query through that relay takes 4 s to be refused. A group's first invitations were deferred until the link
  recovered. Which of their conditions waited for those queries was not determined.

## What stands in the way

- A device whose two relays fall silent together gets no report, and needs its own detector, of up to 6 s. In one zone of twelve relays, two failures hit 1.5% of the devices in that way.
- With two zones, a device keeps both connections in one after the other has returned.
- A relay whose disk stalls still answers probes, and is bypassed only by the timeouts of publishes and pushes.
