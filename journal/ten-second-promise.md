# Late deliveries under combined faults

16 of 100,008 seeds delivered or saved late ([simulator.md](simulator.md)), and a review found five exemptions of the deadline
check wider than the promise ([independent-review.md](independent-review.md)).

## The check

| Before | Now |
|---|---|
| No deadline with an unreliable relay and a second faulty one | Every side with a working relay has deadlines |
| With two relays out of reach, notices, saved events and members' history were exempt | All are due. Per topic, only a side with an unreliable relay and no working home is limited to what a working relay stores. |
| A notice was due only while its sender was connected | Also whenever a working relay has it |
| Any unapplied invitation excused a member | Only one that names a key that the member has not applied |
| A member need not upload an import that it cannot read | It must, until a relay has stored it |

Two cases are no longer due, because no device could have met them. In seed 65323, a notice had one receipt from a relay that
discarded it and one from a relay that then stayed down. In 1000002560, a device reached only a relay that had discarded an
event and still claimed to be complete; such a relay need not obtain the events from before it stopped discarding.

We expected the stricter check to fail often. With the unchanged product it failed 1 of 4,000 seeds, for a known cause:
ordinary seeds rarely keep two relay faults for ten seconds. Seeds from 1,000,000,000 on therefore overlap relay faults. In one
run of both ranges in similar numbers, they gave 34 of the 37 failures.

## Causes

| Seeds | Cause | Fix |
|---|---|---|
| 12484, 41538, 52582, 56058, 63896 | Both comparisons ended at the discarding holder: the other home failed once, or the first holder was recorded per topic and overwritten by another class. | Holders are recorded per class. Retries cycle through the holders, and a round at a relay that the other comparison used is repeated. |
| 56045 | One relay was the edge's holder and the standby. | The edge compares again elsewhere. |
| 13539, 20938 | A fetch used one connection, which corrupted or omitted. | It ends with a query through the other. An announced ID is checked twice. |
| 28991, 32692, 74073 | `Full` paused for 5 to 7.5 s, and the direct route led to the same dropping relay. | 2 to 3 s, and direct routes skip the edge and the standby. |
| 65942, 72352, 86094 | No relay fault. A device was linked concurrently with its user's removal and readmission. It applied the removal and never learned that it was live. | Members that apply both the link and the grant invite it. |
| 1000000664 | The standby moved to the other side of a partition, so a dishonest edge went unaudited. | Listeners, below. |
| 81874 | The standby was lost before it announced what the edge had omitted, and no other was reachable. | A second comparison through the edge after 8 s. |
| 1000004365 | The only reachable relay restarted after a power loss. The device kept the dead connection, on which it sent nothing. | One heartbeat request per silence provokes the reset. |
| 1000012868 | A batch with one receipt waited for another batch to be saved, which depended on it. **Unbounded.** | `MissingDependencies` wakes the batch that has them. |
| 1000005161 | An invited device without a home did not ask for history. | It asks for the control events. |
| 1000012285, 1000009009 | An isolated relay had an older directory, or a device kept outages derived from one. | The device sends its directory, and derives them again. |
| 1000007410 | Batches that one full home refused filled the window at every retry. | With one receipt they wait per topic. |
| 1000051973 | Requests for the dependencies of corrupted events starved the standby's catch-up. | From the third attempt on they have the lowest priority. |
| 9107, 1000045337 | A relay whose commit did not fit claimed to be complete a second later. | It stays full until that commit would fit. |
| 1000027770 | A home that heard no other home told its peers only when the links closed, after 10 s. | It tells them when it bypasses the links. |
| 1000302930, 1000303828 | A handshake that waited for seconds counted as the round trip. An edge that failed right after it was kept, and a publish timed out after 7 s. | Three seconds for `Welcome` if the standby has answered, and at most 1 s of round trip in a publish timeout. |
| 1000302994 | The run never ended. A corrupting stand-in delivered altered copies, members held them as orphans and uploaded them, and it altered those. | Orphans are not uploaded without a home. A first fix compared 12-byte IDs and missed most alterations. |

The fixes were made in groups, and every change shifts the random draws. So the attribution comes from reading traces, not from
removing each fix alone. The regressions run each scenario with four seeds.

## Options

**Listeners instead of a moving standby.** Moving costs one handshake and hears two sides, each through one relay. Now a device
adds audit connections until two reach each relay, which covers a dishonest relay and up to four sides, and a dishonest edge can
no longer steer the standby. The cost is two more connections and comparisons per device and further side, only during a
partition, and it was not measured with a fleet. The highest latency of a stream is 2.7 to 3.4 s with two sides, and 2.5 to 3.4 s
with three sides and one omitting relay.

**Resync unless two homes stayed linked** was written first, since the one continuous home may be the dishonest one. It made an
edge whose links stall resync all its devices, which `links_that_stall_for_seconds_stay_open_and_lose_nothing` forbids, because
that is how overload looks. It was dropped before a commit.

**A periodic comparison within ten seconds** would hide most of these causes. By arithmetic, 110,000 devices with ten topics
would send 220,000 queries a second, and 100 topics take 34 KB or 5 s of a 2G uplink. Every 30 minutes it is 1,200 a second. That
meets no deadline and only bounds unknown defects.

**Imports through the upload queue** would be durable without a change to the rounds, but would send a whole export that relays
already have. Always comparing the foreign epochs would list one for every fetched parent on every connection. They are compared
only while a durable mark on the topic says that imports are unconfirmed.

Without faults the cost is small: 100 quiet topics still sync in 0.15 s and 3.4 s, and the 2G backlog takes 35.3 s instead of
34.9 s, which includes other changes of the same period.

## Runs

| Commit | Seeds with a reported result | Ordinary seeds that fail | Seeds with overlapping faults that fail |
|---|---|---|---|
| `8cff6fb`, with the wider exemptions | 100,008, all ordinary | 16 late | |
| `6298028` | 91,456, about half of each kind | 3 | 34 |
| `41dc773` | 95,404 others, about half of each kind | 1 | 11 |

Some workers of the last two runs reported no totals, so the counts of seeds are lower bounds. Each had probably met a
seed that never ends, like 1000302994, which was fixed afterwards. Two of the last 12 scenarios pass
after later changes, and were not diagnosed. The other ten were classified from the ends of their traces only.

## The remaining 19 scenarios

Those runs left 19 scenarios, which were then diagnosed from their traces. Their first classification was partly wrong. The
quota cases were not only slow: the backoff could reach an hour. And no event was unreachable, so the check was not relaxed.

| Step | Seeds | Cause | Fix |
|---|---|---|---|
| 1 | 505447, 1000133689 and five more | The only reachable holder had a damaged record that its digests still counted. **Unbounded.** | Devices get a placeholder for the ID, and a `Resync` when the damage is found and when it is repaired. |
| 1 | 309998, 501282 and two more | An expired event that others waited for was already a root. It kept that backoff when it was released. | A release makes it due at once. |
| 2 | 1000302920, 1000136284 | A device compared with a holder that lacked an event and then stopped. The edge sent `Resync` only when the link closed. | It does so when the holder becomes silent, for comparisons of the last 5 s. |
| 2 | 1000023433, 1000122279 | Two homes had no link, and the third discarded. **Unbounded.** | `Unreachable` names single relays, and the device listens at the third home. |
| 2 | 1000148652, 1000137155 | An old stall had raised the wait for an announced event to as much as 4.5 s. A recovered invitation also started a catch-up, which excused the edge. | At most 2 s, and the state before the invitation counts. |
| 3 | 1000049161 | A parked dependency was woken on the next route, which was unavailable, so it was parked again. | It takes the route that reported it missing. |
| 3 | 1000140995 | A dropping edge kept its role in a partition, and one stuck publish postponed the repairs of every topic. | A swap within one side; postponement per topic; listeners and new standbys as routes. |
| 3 | 1000023461, with the steps of 1000023433 | Only the edge had the event, the standby had no link to it, and audits avoid the edge. **Unbounded.** | The device compares with the edge's store. |
| 3 | 1000701134, a fresh seed | Members that were readmitted in the same transaction read a stale standing, and did not invite a concurrently linked device. **Unbounded.** | They read the group's current view. |
| 4 | 1000000171, 1000000073 | The run never ended. The fix for 1000302994 applied only without a home, so a corrupting relay could still multiply held copies through members' uploads. | No round uploads a held event that came from a relay. Both scenarios pass with 40 seeds. |

A scenario can pass by chance after any change, so each of the 19 ran with 40 seeds after each step:

| Build | Runs of 760 that fail | Scenarios that fail |
|---|---|---|
| Before | 118 | 19 |
| Step 1 | 65 | 7 |
| Step 2 | 21 | 3 |
| Step 3 | 7 | 2 |

Five scenarios failed with only one seed to begin with, so their evidence is weak. 1000136284 passed one step before its fix.
Of the damage and quota cases, three traces were read, and the others are attributed by their steps and by step 1.

**A placeholder instead of deleting a damaged record.** Positions in an epoch are dense, and pages and prefixes rely on that.
Deleting would also lose the ID with which the relay asks the other homes.

**A listener for every single unreachable relay** would make a fleet dial each failed relay. A gap needs the edge, the standby and
that relay to be the three homes of one topic, which with 32 relays is one topic in 4,960, so only that case dials.

None of the fixes sends anything without a fault. Their cost under overload was not measured separately.

## The last run

At `aed4ce3`, 5 of 100,032 ordinary seeds and none of 10,048 overlapping ones failed. Three are late, which is no lower a rate
than ordinary seeds had before these fixes. They were classified from the ends of their traces only.

In 591944, a granted contact carried a revocation that voided the granter's own admin grant, and `add_members` returned success.
It now rolls back and refuses. 557862 fails the removal check: the admin forgets a revocation through a restore, and a joiner gets
every control key. Both scenarios also fail without the changes above.

## Left open at that commit

All of these were fixed later; [time-budget.md](time-budget.md) covers the timeouts.

Besides four seeds of the last run, three scenarios still failed. Two add up delays that protect
overloaded relays: up to 4 s to dial, up to 3 s to confirm a gap, and 2 to 5 s for a publish timeout. We did not shorten them.

In the third, 1000733723, two homes stay linked and both lack the event, so no edge sends `Resync`. An edge could send it for
topics whose last events came only from a holder that has become silent. That was not built.

The check stops at the first violation, so 557862 was run once more with control events left out of it. It then passes: the
revoked device decrypts no message that it should not. That change to the checker was not kept.
