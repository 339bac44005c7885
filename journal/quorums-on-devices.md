# Read quorums on devices

**Problem.** With any two of twelve relays down, half of all sends waited over 3 s for the whole outage, and were then sealed on a timer. A device needed two *complete*
replicas, and none is complete without reports from all relays but one. With a paused zone, each device also held six connections, because it kept dialing every unreachable relay.

## Who collects the quorum

| Option | Cost of an idle device's first send | Outcome |
|---|---|---|
| The device asks the replicas itself | Answers are not signed, so each connection needs three replicas that avoid the other's relay: 12 comparisons instead of 4, or 16 to ride out one silent replica. Lookups triple too. | Modelled, and safe. Not built. |
| Replicas sign their answers | One connection would do, for 8 signatures and over 500 bytes down | Rejected by calculation |
| **The answering replica copies from a read quorum first, and says which replicas it has covered** | The same 4 comparisons, with 2 more bytes per answer | Built |

I started with the first, because it asks nothing of relays. The third keeps the device's rule of two disjoint paths, makes every ordinary round evidence, and
leases can later supply the same `Evidence` without a round.

## One flag was three questions

| Question | Evidence | With a zone down |
|---|---|---|
| May a draft be sealed, or a lookup end? | A read quorum | Yes |
| Are rounds on further paths useful? | Caught up | No, so one path is polled every 6 to 30 s |
| Is a cutoff final? | Complete, and a read quorum | Not until the zone returns |

My first plan let a read quorum sync a topic for everything. A ratification would then miss an addition that is saved on two relays and not binding, and drop its user.
So such a topic is only *partially* synced: drafts go, and a review waits for complete replicas or the old 3 s. That timer remains for ratifications.

## Dialing

A device cannot tell a dead relay from one on another side of a partition, and one that reaches both sides must receive from both. So it cannot stop dialing. It now considers only
the nine highest-ranked relays of its own topics. While each set has a read quorum, it makes one attempt at a time, ends it after 0.5 s or four round trips, and after the first four makes one per 6 s.
The cost: beside *k* dead relays, a side that becomes reachable later is found after up to 6*k* s instead of 6 s.

## What the simulator found

| Wrong guess | Evidence | Correction |
|---|---|---|
| Two replicas of three may end a lookup at once. | Two tests with two wiped disks, where only the third relay had the revocation | The lookup waits for the dial of the third, and is repeated until that returns. The repetitions were in memory at first, so a restart ended them. The store now has them. |
| Reported relays are always the last to dial. | 8 of 40 seeds of `batches-with-mutual-dependencies` were late, from 0. Silent connections' reports kept a device from the only relay in reach. | Only responsive connections count: 0 of 40. |
| Every control round should seek a quorum. | `seed-2001004911`: 5 of 100 late, from 3 | Only while drafts wait: 3 of 100. That difference is within noise. |
| In a set of three, each path should cover two replicas. | `upload-through-a-slow-edge-1282015`: 7 of 150 late, from 3. A slow relay skips its late peers, so drafts, and with them the live stream, waited. | A complete replica that counts suffices, as before: 3 of 100, from 3 of 150. |
| (An older bug.) A lone connection is compared 3 to 6 s after the other's closure. | `seed-81874`: 7 of 100 late, because a silent connection is closed only after 6 s | At once after a silent one: 1 of 100. |
| (From the sealing check.) A device's drafts wait for its own ratification. | Seed 2000000010: that waited 8 s for a key that never came. | Not while it waits for keys. |

## Measurements

328 device processes and twelve relays on the reference link, with the outage from 20 to 80 s. The machine was shared, with a load average of 90 to 250 on 32 cores, so these runs show the
mechanism and not the targets. "After" includes the relays' side; neither side works alone. Seed 11 ran one at a time on an earlier commit, and seeds 21 and 22 four at once. Times are the p99 of 10 s windows in seconds.

| Case | Seed | Build | Window of the failure | 30 to 70 s | Last two windows | Connections per device, 35 to 80 s |
|---|---|---|---|---|---|---|
| A zone is paused | 11 | 74fb5d5 | 4.3 | 3.9 to 4.1 | 5.3, 3.9 | 6.13 |
| | | After | 2.3 | 0.15 to 0.28 | 0.32, 0.45 | 2.05 |
| | 21 | 74fb5d5 | 5.3 | 4.2 to 5.4 | 4.8, 3.5 | 6.13 |
| | | After | 4.7 | 0.24 to 0.44 | 0.38, 2.2 | 2.13 |
| | 22 | 74fb5d5 | 5.5 | 3.9 to 6.2 | 13.5, 10.0 | 6.20 |
| | | After | 2.7 | 0.22 to 0.27 | 4.7, 10.2 | 2.03 |
| Two relays are killed | 11 | After | 0.60 | 0.19 to 0.41 | 0.19, 0.21 | 2.00 |
| | 21 | 74fb5d5 | 4.4 | 4.8 to 6.2 | 5.6, 2.7 | 2.21 |
| | | After | 1.3 | 0.23 to 0.46 | 0.46, 1.3 | 2.00 |
| | 22 | 74fb5d5 | 4.3 | 4.2 to 5.2 | 5.6, 2.2 | 2.21 |
| | | After | 0.46 | 0.21 to 0.27 | 1.5, 5.0 | 2.00 |

No delivery was missing. Both zone runs of seed 22 broke the ten seconds, 215 times before and 53 times after. All four runs of that seed slowed down in the same
seconds, while a full CI run had started on the machine. I stopped the series there, so there is no third seed.

The outage's steady state is now that of a healthy network. **The window in which a zone goes silent still misses T12's 1 s.** Its slowest sends waited 2 to 4 s to be sealed. I did not trace them; a device whose edge or standby
is in that zone must first notice that and redial, which leases and takeover by the standby are meant to remove.
