# Events that members have and relays lack

Two simulator seeds of [ten-second-promise.md](ten-second-promise.md) were not slow but stuck: a connected member had the
event, and no reachable relay ever got it. Unless stated, the figures are from `tests/sync_client`, on a virtual clock.

## The only honest copy becomes unreachable

Seed 1000733723. One home discards an event, a second has no link to the third, and the third fails, a second or an hour
later. The other two hear each other and stay complete, so no edge sent `Resync` and no member compared for up to 30 minutes.

| Option | Verdict |
|---|---|
| Compare every topic of a failed relay | By arithmetic, 110,000 devices with ten topics on 32 relays send 206,000 comparisons per failure, and again whenever congestion makes a link flap. |
| Resync if the event is among those of the last 12 s, which the edge remembers anyway | The failure can come later. |
| A count or a sum of the IDs that each home has pushed | Silence takes 2 s to detect, and the other homes push newer events meanwhile. Sums then always differ, and counts hide the gap. |
| The edge keeps each ID until all three homes have pushed it | Chosen, and the only one built. |

When a relay fails, the edge resyncs the topics with an event from it that a working home has not pushed. After an ordinary
failure those are only the topics with an event in flight at that instant. A directory change loses the sources, and a home
that copies a long backlog pushes none of it, so those topics cost one comparison per subscriber at the next failure.
Otherwise the cost is one hash table operation per pushed copy, and about 4 MiB at most for the IDs.

## Batches that depend on each other

Seed 543716. We had suspected the wake-up of waiting batches, which had failed twice before. But a holder stops at the first
event that it cannot store, and a batch was sorted only by the dependencies within it. With events 3 and 1 of a chain in one
batch and event 2 in another, both were refused forever. Replies to an old thread suffice; a single relay is not needed.

| Option | Verdict |
|---|---|
| Sort by the device's feed order | Held and opaque events have no such order. |
| Let the holder skip what it cannot store | A parked publish would wait for many events, and be scanned again for each. |
| Split a refused batch, and send at once what does not depend on the named events | Chosen. The first missing event of any chain is then never blocked. It replaced a special sort order for replies. |

Any receipt now wakes the topic's refused batches, not only one for a supplied dependency.

## Imported orphans

They were offered at the speed of the link, in every round. Not offering them would break carriers, which often lack keys that
relays have. Remembering the refused IDs would not limit the first pass over 2M. So only refused bytes are limited, to
16 KiB/s, and epochs take turns. With 30,000 orphans, a carrier sends 4.4 MB in five minutes, and 110 MB without the limit.

## Drafts in many groups

120 groups each lack 22 control events, and the one with a draft is the last in the order of topics.

| Until it is synced | Reference link | 2G link |
|---|---|---|
| Before | 0.70 s | 48 s |
| Its control events first, with at most 16 queries in flight on a slow link | 0.18 s | 3.8 s |

## History requests

A member whose edge forwards a request equal to its own now restarts its timer. 20 members without a home, 10 messages a second:

| In 20 s | Before | After |
|---|---|---|
| Requests at the start of the outage | 73 | 32 |
| Requests later | 76 | 10 |
| Broadcasts received later | 1,800 | 320 |
| Deliveries at the start, beyond the 4,000 new messages | 131 | 71 |

The last row includes a minimum of 4 KiB for repair batches, so that a slow member's are not taken for live messages. It was
not measured separately. Messages above 512 bytes and the last few of an epoch can still be delivered again.

## Denser scenarios

Ordinary seeds fail about once in 20,000 runs, which is too rare to work with. A script that wrote three bursts of relay faults
for one group, each followed by ten seconds, gave 11 failures in 16,000 runs of successive builds. Those that were stuck uploads,
and one more found by reading the code, were all unbounded:

| Cause | Rule |
|---|---|
| A batch with one receipt waited for another to be saved, although its relay had lost it or was gone. | A waiting batch is sent when a comparison finds it missing, or when a relay that has not acknowledged it acknowledges another. |
| A stand-in had an event, and the reachable homes were too full to copy it. | While homes are incomplete, audits also ask the first two stand-ins. |
| The edge forwarded a home's `Full` instead of a stand-in's `MissingDependencies`. | It waits for the other holders, and prefers any other refusal. |
| An empty home could not store a reply, because no member had the wraps of an ancestor's key. | It delivers such events, as stand-ins do. |
| Rounds that may upload waited for the device's own publishes, which full homes refused forever. | Retries still download meanwhile. |
| Supplied dependencies inherited the attempt count of their batch. After 20 attempts, each was abandoned at its first refusal. | They inherit only the route. |

An upload to an incomplete home needed two cycles through the holders, since only the best one could report the gap. Any now can:
seed 910775 failed 4 of 300 reseeded runs before and none after.

One near miss: an offer to a stand-in that started during a round saw only the last gaps of that round. It now waits for the next.

## Long publishes

Once the simulator sent bursts of 16 KB messages, about half of its failures had one cause: a device cannot tell a slow uplink from
an edge that drops publishes or commits slowly. Timeouts that allow for 2G reached 20 s, and a small window admitted one batch
per commit. Shorter timeouts fill a real 2G uplink with copies. An empty query now follows each long publish, and its answer
separates the cases without a new frame. An edge that withholds that answer too still gets the long timeout.

A batch that has one receipt and waits for an unreachable second relay no longer blocks the window. At first that made a 2G device
send its next message twice, because it recognized its slow uplink only at the second receipt.
On a 2G uplink its repeated copies still displaced new messages, so it now goes last once every route has failed. Seed 1084335
failed 3 of 100 reseeded runs before and none after. In 1 of 400 runs of its shrunk scenario, the catch-up at a new edge waited
behind a window from a faster link, so a new edge now resets the window.

## Open

While the homes are incomplete, an audit asks the stand-ins last. In one dense scenario of 3,000, with a discarding and full relay, a
crash, a new relay and a partition within half a second, it reached the stand-in that had the event only after ten seconds.

Seed 1153116 is not fixed. A device catches up through an edge with a link of 27 KB/s while its standby is idle, as in
[time-budget.md](time-budget.md). Its shrunk scenario, `known-failures/backlog-through-a-slow-edge.jsonl`, fails 5 of 100 seeds. Holding
long publishes for up to 1 s at a new edge fixed neither it nor the original, made one of 2,400 other seeds fail, and was not committed.
An idle standby could take queued fetches from the edge, which would download nothing twice. [slow-edges.md](slow-edges.md) continues with that.
