# Leases instead of a round before each send

## Problem

A sender that had been idle for 9 s compared its group and its inbox on two paths before it sealed. That round trip was half of a typical delivery (p50 about 100 ms, floor 45 ms). When one of its four
queries went to a silent relay, it took 1.4 s. It also made each idle send cost 20 frames between relays.

The promise to keep: with one faulty relay, a binding removal applies to every draft that is sealed after a gap, or more than ten seconds after it became binding.

## What a lease states

| Option | Why not, or why |
|---|---|
| A watermark in stream order: "everything before this was delivered" | It needs an intact stream, so `Skipped`, a standby's batched announcements and overtaking urgent messages each need a rule. It also needs a base. An event that two replicas stored before the edge subscribed can be missed by the first round's quorum, and become binding later without either pushing it again. A replica then counts only if that round covered it, and a round covers four of six. Not built. |
| The same, naming the IDs since the last lease | Independent of the stream, with the same problem of the base. Not built. |
| One replica reads a quorum continuously, and extends the paths of today's rounds | Each silent replica would cause a round for every device and topic that used it. Not built. |
| **The fingerprint on which a quorum agrees** | Built. It is absolute, so it needs no base, no order and no first round. The device checks it against its own store. |

The starting design was the first row. I left it before writing code, because of the base, and because existing tests drop `Deliver` and `Announce` at every relay and still expect the removal to bind.

## The argument

Let a removal be binding before time *t*. A device seals on *t* only if two relays have each leased the topic with a time of at least *t*. One of them is honest; call it the edge.

1. The edge has the same fingerprint *F* from max(read, write) replicas, each with a watermark dated *t* or later. They share two replicas with the write quorum, so one of those is honest.
2. That replica queued its new fingerprint before it signed, and its watermark after. Links keep their order, and fingerprints only grow within one link. So *F* includes the removal.
3. The device counts *F* once its store has had exactly *F*, with no cascade pending and no key unopened. A copy of a key without the device's wrap has the same ID, which is why the latter is needed.
4. A device with further events never has exactly *F*. It counts *F* once rounds that started after *F* arrived have read a quorum: those who agreed were a write quorum, so the rounds include *F*.
5. Each hop dates its statement on the receiver's clock: the receiver's last reading, plus the time since it arrived, less the drift. Delay in either direction only makes it older.

| Hazard | Rule |
|---|---|
| A fingerprint is in transit while its receiver unsubscribes and subscribes again. The watermarks in between no longer cover it. | Each of the three hops withdraws the fingerprint when it stops following. |
| A dishonest edge names the fingerprint that a removal will produce, and a round "satisfies" it early. The honest edge later names the same one. | Rule 4 holds for one connection. Only equality is remembered across them. |
| A directory change | Watermarks count under the edge's version only, and leases under the device's. The new set counts only after a quorum of the old one has changed its version. |
| The device's clock has missed a part of a suspension | No lease counts whose request precedes a gap, and none that states a future time. |
| Drift | The allowance is 0.02%, and a request is repeated after 10 minutes. The second between the lease's 9 s and the promise covers a further 0.16%. |
| A set of three with one replica unheard | Two suffice, as for rounds, which tolerates no dishonest relay. While the third counts, it must agree. |

One imprecision remains. A lease can state a time up to a second before its request. If the wall clock is set by less than 0.5 s between a gap and that request, a lease from as much before the gap can count.

### Checks

`crates/hoska-wire/tests/leases` models one removal, a dishonest replica and queues that stall anywhere. A time is one bit, so the drift has a unit test instead. The live stream is a step that may never happen, which stands for `Skipped`, a slow stream and a standby.
Sets of two to six are safe (168 to 67,428 states), also with a directory change (up to 7.8 million), and sets of two to four with a resubscription (up to 2.3 million). The largest were run once and are left out of the test.
Nine simpler rules each have a counterexample. One showed that a read quorum is too small an agreement in a set of five, where rule 4 then fails. Restarts and lost disks are only in the model of the quorums, whose "counts" a watermark reuses.

`tests/core/random_quorums.rs` also checks every lease of real relays under random cuts, restarts, directory changes and one dishonest relay or lost disk.

## Cost

| Where | Idle | For each control event |
|---|---|---|
| A link between relays | One watermark of 15 bytes every 0.4 s, in place of a heartbeat | 50 bytes from each of six replicas to each edge that follows the topic |
| A device's connection | 8 bytes every 8.4 s, in place of a heartbeat | About 30 bytes, at most once a second |
| A device | A reading of the clocks every 300 ms | Two queries of its store |

Nothing idle grows with the number of groups, except that the device updates one map entry for each. A new connection gets 20 bytes per topic, one round trip after it subscribes.

Watermarks leave at multiples of 0.4 s on their *receiver's* clock. With random phases the oldest of many is always nearly 0.4 s old, which would have taken that from the lease's margin or added 5% to the idle traffic.

## What is left of rounds

A draft without a lease still starts rounds: in the second after a gap, in low-power mode, while its fingerprints differ, and without a quorum, where the fallback needs them anyway. I planned to ask for a lease on demand instead. But after a gap
the edge would have to ask all its peers for newer watermarks, which is 119 frames at 120 relays against a round's 20. The renewal of rounds for busy senders is deleted.

## Results

On the virtual clock, with the reference link, 12 relays in three zones and a device in 120 groups (`leases::` in `sync_client`):

| An idle device's draft | Before | With leases |
|---|---|---|
| Healthy network, reference link and 2G | Waits 40 and 320 ms | Can be sealed at every instant, with 1 to 12 relays |
| Its edge, its standby or its edge's zone falls silent, at 21 phases each | Up to 1.4 s in benchmarks | At every instant. That needs the relays' suspicions, and the device's prompt replacement of the connection. |
| Both its relays fall silent | | The lease ends before the device notices, and it can seal again 2.5 to 3.7 s after the failure |

Of the drafts of connected devices in the simulator's seeds 120,000,000 to 120,000,099, 426 were queued before and 297 after, and 20 and 6 for over 3 s. Other changes of the same day are included.
Of 3,000 further seeds, none leaked and five failed. Three of those fail at 8ec59394 too. Seeds 1120000196 and 3120000113 are 0.15 and 1.5 s late with a device on a 30 kbit/s link; the first has no quorum, and I did not trace the second.

417 device processes on the reference link, while one of four relays falls silent. The builds ran alternately with seeds 9101 to 9103, on a shared machine with a load average of 63 to 211 on 32 cores.
"After" is e721cbc7, so it has the day's changes to relays but no takeover by the standby. The stage from the call to the seal is what leases change. All six checks were clean, and every seal had evidence.

| Milliseconds | 8ec59394 | After |
|---|---|---|
| Call to seal, p50 | 53, 51, 50 | 14.5, 7.8, 7.4 |
| Call to seal, p99 | 1,114, 1,458, 1,196 | 63, 31, 33 |
| Send to apply, p50 | 108, 102, 106 | 78, 63, 64 |
| Send to apply, p99 | 1,245, 1,507, 1,245 | 397, 475, 557 |
| Worst window's p99 | 1,360, 1,655, 1,458 | 1,049, 1,131, 1,163 |

The wait for the silent relay has moved from sealing to transit, which the takeover addresses. The p50 misses 55 ms: transit takes 45 ms, application 5 to 6 and sealing 7, which I did not profile.
An earlier run without priority over the machine's builds had a p50 of 631 ms, with no idle CPU.

## What went wrong

| Wrong guess | Evidence | Correction |
|---|---|---|
| A lease can stand in for any heartbeat. | The leases of new subscriptions postponed the 0.8 s heartbeats, and a catch-up that waits for those took 11.0 s instead of 8.7. | Only where renewals keep the interval by themselves |
| A lease is unaffected by rounds. | The rounds after a failover found one connection and started the fallback. The replacement then revoked the lease for 90 ms, as if a timeout had made it. | No fallback starts while a lease lasts. |
| The random test of relays would catch a defect. | Five mutations at once, such as dating by arrival and one vote fewer, failed six directed tests and not that one. | None. It checks recovery, and does not replace them. |

The regression `late-key-on-a-narrow-link` was late with 2 of 32 seeds at e721cbc7, and with none before. In the one that I traced, its random corruption hit another byte, so four members requested a key every 0.6 s.
Those broadcasts took 17 KB of a 30 kbit/s link in 12 s, and leases 0.5 KB. It passed again on a later commit, but nothing bounds the share of broadcasts on a narrow link.

## What stands in the way

- A topic whose control events change faster than they are delivered never has equal fingerprints. Its drafts then cost one round every 9 s.
- After a suspension the first draft costs a round, and phones are suspended often.
- Every connected device in the default mode now wakes every 300 ms to notice suspensions.
