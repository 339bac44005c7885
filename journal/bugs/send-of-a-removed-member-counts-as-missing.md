# The benchmark counts a removed member's failed send as a missing delivery

A fault of the benchmark's checker. Status: fixed.

**Found by** `lost_disks_and_replaced_relays_violate_no_promise`, which failed once on a loaded machine with a clean report and one missing delivery. That report was not kept.

**Wrong guess.** Replica sets and quorums had just changed, so a wiped or drained relay was suspected. But a saved message that is missing is a violation, and the report was clean. The send had therefore never been saved.

**Cause.** In `relay-replacement.toml`, device 9 sends at 5.235 s and is removed from that group at 6 s. If the call or the sealing is 0.77 s late, the removal arrives first, and the send fails
with an explicit error, as promise 7 requires. Only one other member of that group is connected, so exactly one latency was infinite. On the loaded machine, send calls alone were 0.48 s late at p99.

| Runs with a clean report and one missing delivery | Before replica sets (`74fb5d5`) | After |
|---|---|---|
| At a load of 80 to 100 on 32 cores | 0 of 2 | 0 of 24 |
| With device 9 stopped from 5.2 s to 6.3 s | 2 of 2 | 3 of 3 |

**Fix.** Such a send has the cause `SenderRemoved` and no latency, like a delivery to a removed recipient. That needs all of these: the send was never saved, its error names the removal, an event did remove the sender,
and the error came before the message was due. The last condition uses the time of the error, because the removal's scheduled time would excuse a draft that stalls while the removing admin is offline.

**Rejected.** Ignoring every failed send would hide other errors. Scheduling no sends just before a removal would change the workload and remove this race from it.

**Tests.** `failed_send_counts_as_missing_unless_its_senders_removal_fails_it_in_time`.
