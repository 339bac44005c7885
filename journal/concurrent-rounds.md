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
