# Concurrent rounds, wraps in the confirmation, and stand-ins for full homes

## Problem

At `6391715`, a class ran one round at a time. Sealing needs two, so it cost two round trips in a row, and a round on a slow path
held up all others until a rule preempted it. A cold start with 100 topics took 7.3 s on 2G, against 3.4 s for one path at `9a82dee`.
The 13 known failures failed in 28 of 78 runs (six seeds each).

Traces sorted those 13 by cause:

| Cause | Scenarios |
|---|---|
| Homes that are full, dead or discarding, while a stand-in has space | 4 |
| Queries behind the device's own upload, or an upload on a slow link | 4 |
| Both connected relays slow or dishonest, and a third idle | 3 |
| The only copy is on a relay that both connections report as unreachable | 2 |

This entry has the first row and the rounds. [connection-trials.md](connection-trials.md) has the third.

## Design

**Only downloads are exclusive.** Planning assumes that running rounds will reach complete holders, so both comparisons leave at once.
An answer waits while another round of its class works on a difference. `Behind` now carries the holder's fingerprint, so the waiting
answer usually confirms without another query. Preemption is gone: a late round keeps running, and its hedge is a round on another path.

Rejected on paper: downloading only by ID, which needs no lock. It costs 24 bytes per event, half of them on the uplink, and a random read at the relay.

**History offers are uploading rounds.** The offer's own state machine (gaps, waiting for rounds, shuffling) duplicated the repair of a home.

**Stand-ins replace full homes.** They were excluded so that they would not fill up too. But every relay is a home of other partitions, and promise 6
has no exception for a full relay. A stand-in gets only the new events and their dependencies, not the history.

**A control round fetches unopened keys from its own holder.** Seeds 7001636 and 3007101803 sealed for a removed user. The device had imported a key event
without its wrap, so both digests were equal while the removal under that key was held. A relay that strips wraps does the same. Fetching only the
newest few such keys was rejected, because a relay could displace the real one with forged key events.

## Gains

Rows with times are from `sync_client` on the virtual clock. The others count failures of simulator runs.

| Change | Case | Before | After |
|---|---|---|---|
| Concurrent rounds | Sync the group with a draft, of 120, on 2G | 4.7 s | 3.6 s |
| | The 13 known failures, six seeds each | 28 | 22, which is within the noise |
| | Confirm 100 topics on 2G | 7.3 s | 7.2 s: the uplink is the limit |
| Stand-ins for full homes | Their four scenarios, six seeds each | 5 | 0 |
| | `unsaved-batches-with-different-receipts` | 3 of 8 | 0 of 6 |
| Unopened keys in the round | The two shrunk seeds, four seeds each | 5 leaks | 0 |
| Comparisons by handle and holder prefix, 74 bytes instead of 148 | Confirm 100 topics, reference link / 2G | 0.32 / 7.2 s | 0.32 / 4.6 s |
| | Bytes up for that | 38 KB | 23 KB |
| | The group with a draft on 2G | 3.6 s | 3.3 s |
| A backlog is read from local holders | Pages between relays in `reconnect-storm`, with a filter for all pages | 23 MB | 7 MB |
| Consecutive lookups share their wait for a second relay | `seed-892044`, eight seeds | 1 | 0 |

Not measured alone: a checkpoint keeps the outcomes of incomplete holders instead of repeating all paths; repetitions are per topic instead of per class;
an inexact round is not repeated if the device has the holder's fingerprint; the doubled wait for sealing ends with its download.

The backstop compares each topic once in 3 to 6 hours. By arithmetic that is about 1.5 KB per hour in 50 groups. It cannot help a ten-second deadline, and no
late seed needed it.

## What failed

- **Both rounds listing at once.** With only downloads exclusive, relays that hold lists for 2 s made a reconnection cost 21.7 KB of lists and 35 queries.
  Waiting for a round that lists, for up to 3 s, gave 5.0 KB. Comparing again instead of listing from a stale count gave 1.8 KB.
- **A round whose holder left the directory** waited forever and blocked the messages (`seed-843530`). Preemption had hidden that. A task without a path now fails its round.
- **Treating every late comparison as failed in planning** lets uniformly slow relays get one on each path. Found by reading, while looking for a storm's
  collapse that had another cause. Only the single hedge replaces a round now.
- **Counting the short comparison at its real weight in the window** gave 0.29 s for 100 topics on the reference link, but 13 s instead of 4.4 s through
  relays that queue pages. That test depends on the comparisons having enlarged the window first. The old weight stays.
- **Local holders for all pages**, not only a backlog, took the same test to 14 s.
- **A stale complete outcome suppressed an upload.** A home that turned incomplete between two rounds got nothing, because another home still counted as
  complete. The race was older; the new timing exposed it.
- **Ending the wait for sealing once every reachable holder has answered** would save 3 s with hung relays. Not done: those seconds let a listener reach the other side.

## `slow-link-drafts`

The guess was that pages of the backlog delay live messages. The trace of a returning 56 kbit/s device shows about 20 deliveries per second instead: the other
returning devices upload their drafts at once, and the edge pushes them as live events. They need about 26 s of that link, and new messages wait behind them
in the socket. Promise 6 allows that time. Passing them would need the device to close an edge that is far behind, which a steady overload would repeat forever.

## Found by the seed batches

| Seed | Fault | Change |
|---|---|---|
| 3008004472, 1008000514 | Never delivered, and caused by this design. A waiting `Behind` was treated as a difference in the whole compared range, and the device read 2^32 epochs, ten at a time. | A stale answer only leads to another comparison. A round also stops splitting after 64 empty pages, because a dishonest holder could always do the same. |
| 1007900788 | The standby closed during its round, and the remaining connection waited for its repetition | An interrupted round with a difference restarts on the others. That seed passes; two of its three neighbours are still late, see below. |
| 2008000971 | Every path listed the same epoch of a stand-in, which kept the doubled wait for sealing running | A holder whose fingerprint is a known subset is not listed. Lists in the test of a partition with 20 members: 228 KB after the first change, 158 KB now; other changes lie between. The effect on that seed is within the noise. |
| `seed-81874` | A dropped publish was never repeated on the only working connection, because its expired request still counted as an earlier hedge | Only requests in the table exclude a connection. |

`reader_on_2g_falls_behind_a_hot_group` has a limit of 74 s, and took 76.3 s, with about seven events of 20 KB downloaded twice. Comparing a hedge's path with all
other connections gave 75.1 s, and omitting arrived events from a hedge 74.5 s. Sizing pages by the length of live events passed the limit but changed the edge,
until a change required twice the rate of all connections together. Not hedging onto a late connection changed nothing, and was removed.

## Remaining late scenarios

The scenarios near the deadline pass or fail with any change of timing, so these are samples: four seeds each, as in the tests.

| Scenario | Failing seeds | Lateness | Cause |
|---|---|---|---|
| `member-carries-an-event-from-a-cut-home` | 1 | 4.6 s, until the heal | The only copy is on a home that both connections report as unreachable; the other receipt was a discarding relay's. Dialing a single unreachable home would bring a handshake storm to every restarting relay. |
| `only-relay-damages-an-unsaved-event` | 2 | 1.4 s, until the heal | The same relay is not dialed, while both connections lose only the device's packets, which an idle device notices after 13 s. |
| `upload-through-a-slow-edge-1282015` | 1 | 1.1 s | A relay on a narrow link and one at its connection limit; not traced |
| `seed-1002003447` | 1 | 0.8 s | Ten 16 KB uploads on 2G while a relay drops publishes; the sender's side was not traced |
| `seed-2000040970` | 1 | 0.6 s | A returning device with expired orphans fetches their ancestors one generation at a time, first from an omitting edge; traced only in part |
| Neighbours of seed 1007900788 | 2 | 2.0 s | An edge omits events and then turns honest, while the two other relays are down or refuse connections. Only the repetition, every 6 to 30 s, finds that. |

## Misses

- **Size.** Rounds, history, lookups, the client and LAN sync had 5,233 lines, and have 5,560. Preemption and the offers' state machine went; wraps,
  short comparisons, waiting answers and the bounds above came. The whole client is about twice the 5,400 lines that were the goal.
- **Cold start.** `9a82dee` synced 100 topics on one path in 0.15 s and 3.4 s. Two paths take 0.32 s and 4.6 s.
- **A `Diverged` gap takes three round trips.** Subtracting the device's unsent events from its fingerprint would make most of them `Behind`, but would never
  give `Equal` while events have one receipt. Not built.
