# An edge that replays events makes a narrow link late

Rank 2. Status: fixed.

**Found by** the simulator: `seed-809443` was 0.7 to 1.2 s late with 1 or 2 of 30 seeds, before and after unrelated changes.

**Cause.** With those seeds the replaying relay was the edge of the device on 250 kbit/s. It sent up to four copies per event, and kept its role because every event did arrive.

**Fix.** The device closes a connection that delivers an event for the third time within 16 deliveries. An honest edge discards duplicates, and repeats one only after its cache has dropped the ID.

**Other options.** Demoting the edge leaves its queued copies on the link. Closing at the second copy would reconnect many devices of an overloaded honest relay.

**Cost.** 16 short IDs per connection. A relay that sends each event exactly twice is not noticed.

**Also fixed.** A group in use was not compared before its sync expired if both receipts of a publish arrived in one step, because the check ran before the batch was loaded. The next send then waited
one round trip. `power_loss_at_every_write_of_a_group_commit_…` showed that with its seed 87.

`seed-2001004911` was 30 to 150 ms late with 3 of 30 seeds. No holder was complete after a change of the directory, and a draft waited for paths through a saturated relay to holders that had already answered on
their own connections. Such a path adds nothing, so the draft no longer waits for it.

`late-behind-a-corrupting-relay-on-2g` was late with 3 of 20 seeds. A download from two relays that failed its hash was repeated at the last one, which was often the corrupting one. It now goes to the relay that has
supplied the fewest bytes.

**Tests.** The regressions `seed-809443` and `seed-2001004911`, and that test.

## Still late

The grants' second lookup adds frames, which shifts every random draw. Three stored scenarios then became late with one of their four seeds, and moved to `known-failures` with the same steps. The first figure is from before that
change, and before other changes of the sync client.

| Scenario | Late seeds of 20 | What the frames show |
|---|---|---|
| `seed-1002003447` | 8, then 10 | A 2G uplink spreads its fragments over four connections, and repeats some. |
| `seed-2000040970` | 0, then 2 | With a quota of 7 held events, a joiner's repeated fetches keep its honest relay from being compared. |
| `seed-1000012285` | 0, then 2 | An invitation reaches a device late beside a paused relay and a one-way partition. The cause is not traced. It passes its four seeds again, and is back in `regressions`. |

`seed-892044` (0, then 3) and `late-behind-a-corrupting-relay-on-2g` (3 of 40 now) pass with their four seeds. In the first, queries wait behind two 8 KB publishes on a link that has just become 2G.
