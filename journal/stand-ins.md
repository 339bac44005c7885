# A partition side without homes

## Problem

`reconnect-with-hung-relays.toml` had failed four of nine runs, with deliveries up to 27 s late. The guess was that a
device that catches up does not find what the stand-ins hold.

## Diagnosis

The guess was wrong. Of eight more runs with the stores kept, one failed. Its late group did have all three homes among
the hung relays. But `hang_relay` stalls only the connections that a relay accepts, so the links that it dialed keep
working. In the failed run one live relay had lost all three links and the other none. Devices at the first kept moving
their standby to a hung relay, as the apparent other side, instead of using the relay that had everything. Devices now
open further connections instead of moving the standby.

Reading the code for a side that really has no home found three more defects, each now a case in
`hoska-sim/tests/simulation/stand_ins.rs`:

1. What the homes saved just before they failed is only on connected members, who never uploaded it to a stand-in.
2. A member cannot recompute the wraps of keys from before its grant, so it could not supply a stand-in's dependencies.
3. Stand-ins did not copy from each other, and a query reaches only one of them.

## Options

None of the rejected options was built.

| Defect | Option | Verdict |
|---|---|---|
| 1 | Upload the whole history, as to an empty home | Every member would upload months of messages after a 2 s outage. |
| 1 | Upload the newest epochs unasked | 400 KB per group even if nobody lacks anything, and too little for a device that was away longer. |
| 1 | Broadcast fingerprints; a member that has more uploads the difference | Chosen. Relays keep no state. Timers that favor late starts let one member answer for most. |
| 2 | Let stand-ins acknowledge without dependencies | They cannot know that the homes have those, so "saved" would be false. |
| 2 | Accept key events without wraps | A dishonest edge could strip a new key and have unreadable messages saved. |
| 2 | The same, but with no receipt for such a copy and no message under it | Chosen. A later key holds the earlier control keys, so readers need no earlier wrap. |
| 3 | Have the edge merge the answers of all stand-ins | Positions are valid at one holder only. |
| 3 | Offer to the first two stand-ins while no home responds | Chosen. With a home, that would copy whole partitions, and is unnecessary. |

## Results

Real processes on a shared 32-core machine at a load average of 30 to 70. "After" includes the change to the standby.

| Scenario | Clean runs before | After |
|---|---|---|
| `reconnect-with-hung-relays.toml` | 7 of 8 | 18 of 18 |
| `relay-outages.toml`, which pauses the relays and has 30 groups | 1 of 3, up to 14 s late | 3 of 3 |

In the first scenario the slowest returning device took about 9 s, also in runs where every group had a home.

Twelve later runs, with uplink pacing added, overlapped a period in which the machine's load average rose to 534. Two of
them were `relay-outages.toml` with 100 devices in groups of 80 to 100. **Eight failed the ten-second bound,** with
latencies of up to 33 s. Each of those had an fsync p99 of 480 to 900 ms and send calls that were themselves 1.3 to 9.4 s
late; the four clean ones, one of them with 100 devices, had at most 34 ms. Six more runs of the same binary after that
period were clean. I attribute the failures to the host, but did not trace them.

The simulator had exempted events that only members hold on a side without homes. Without that exemption, 3,000 seeds pass.
The duplicate uploads that history requests cause were not counted.
