# Details of sync and relays

[sync.md](../docs/sync.md), [relays.md](../docs/relays.md) and [protocol.md](../docs/protocol.md) state the invariants and bounds, and define the terms.
This file has the heuristics behind them. Its figures are tuning constants, for which the code is authoritative.

## Sync

### Connections and failover

A device sends `Hello`, its subscriptions and its comparisons without waiting for `Welcome`. On a standby, each subscription after the
first 32 leaves with the topic's comparison, and so within its window. A change of role is one frame, `SetMode`. A relay reports the relays to
which it has no link as `Unreachable`. Only those among the nine highest-ranked relays of one of the device's topics matter to it.

A device orders the relays by a hash of their IDs and its inbox, so a failed relay's devices spread over all others. It prefers
two zones, and names each of its two relays to the other. Relays [suspect](../docs/relays.md#failure-detection) a silent one within about 70 ms.

| Observation | Action |
|---|---|
| The standby suspects the edge | It **takes over**: it sends `Suspected`, the events since shortly before the silence, and all further ones. |
| A relay names the other in `Suspected` | The device publishes through the reporter, and sends the other an `Echo`. A response ends the takeover, so a false report costs only duplicates. After one, publishes stay for 5 s until the check has failed. |
| The edge fails that check, or is silent while the standby answers | They swap roles, which needs no handshake. |
| The standby is closed or silent | The device dials a relay that is not suspected, within 3 s and before its lease ends. That spreads a fleet's handshakes. |
| Both are silent | No relay can report that. The device keeps both, because its own link may have stalled, and dials other relays. Handshakes are paced, because an overloaded relay looks like a failed one. |
| Another connection supplies announced events much faster than the edge | It becomes the edge. |
| Work waits on every path, or drafts wait for a round | The device tries a further relay, with backoff. It keeps that as a listener only if the handshake and a query for a page are prompt, which shows that the queue is neither on its own link nor at every relay. |
| The edge or the standby reaches no read quorum of a topic | The device dials each missing relay every 6 s. It adds up to six listeners, until two connections reach each. |
| One of them misses two relays of a topic, which could save events together, or is a primary replica and misses another | The device probes those relays in turn, and keeps one that responds as a listener. After the first four, it makes one every 6 s. |
| A relay that the device orders first is not its edge or standby, because it was added or has returned | The device tries it after a random delay of up to 30 s per topic and 3.5 minutes, and moves the role once it has a lease from there. The old connection works for another second. No relay has a say, and repeated moves become rarer. |

### Idle connections

Any byte counts as a sign of life. A connection is **silent** once a promised frame is late by a few round trips, or by twice
the greatest recent lateness. The standby announces the first event after a pause at once, which reveals a connection that has failed although its relay works.

After a frame that is a second late, the device sends an `Echo` on every connection. The first response gives the **queue delay** of its own link, which
extends these timeouts by up to 9 s. It is measured every 5 s until it is below 1 s.

### Scheduling

**Estimator.** Completed requests give a latency, its deviation, and a goodput for the device and for each path. A window
is a goodput times a target latency that is slightly above the unloaded one. A backlog therefore fills the link and adds little to a live message.
Relays state their clock before receipts, which separates the queues of the two directions, so an upload and a download do not shrink each other's windows.

**Division.** Every path with room in its own window and in the device's takes the most urgent item. A relay that is a primary replica
reads a backlog from its own store. `Overloaded` pauses a path for that priority, or the connection if its own relay was asked.

**Hedges.** An overdue request blocks its path, and is repeated on the path that has least in common with it. If the hedge
wins, the first path loses its other items. One hedge of each priority is active at a time.

**Overload.** While two connections state an [overload](../docs/relays.md#overload), no request is overdue, and slow answers shrink no window. The device tries no further relay, leaves incomplete
answers to the next periodic round, and waits 3 s longer for announcements and deliveries. A draft keeps waiting for its answers. One relay cannot cause any of that.

**Background shares.** Work for orphans may never end, so it also draws on token buckets. One sixteenth of the estimated uplink refills those for
imports that relays have refused, and another those for broadcasts and for the fetches of groups that the device only forwards. Each kind, and each group's
broadcasts, has its own bucket of 32 KiB and an equal part of the rate.

A long envelope travels in **fragments**, identified by the hash and length of its encoding. The device controls the flow in both
directions, so short frames overtake it, except that control events are uploaded in order. A transfer resumes after a reconnection, also through another relay. Partial transfers
are in memory, so a restart of the device or of that relay repeats one. A chunk of a file travels in fragments too if it exceeds the requested page.
Queries avoid a connection that owes an overdue fragment. A relay whose fragments do not match the hash is disconnected.

### Rounds

A round compares the epochs that the user is entitled to, reads the ranges of which the device has nothing, and lists the
epochs that differ. Messages arrive newest first, with topics taking turns, and attachments only on request. Any path may read a page.
Listed IDs that an outage leaves unfetched are requested right after the next handshake. Messages and chunks that a full store has refused wait until
the device, which measures its disk every second, has space.

Rounds on different paths run concurrently, but only one round of a class downloads at a time. The answers of the others
wait, and are then checked against the new digests. Two paths therefore never supply the same backlog.

| Cause | Rounds |
|---|---|
| A subscription | One on every connection, and two on disjoint paths whose replicas have [caught up](../docs/sync.md#quorums) |
| No two such paths exist | One with every primary replica and two fallback replicas, and then one every 6 to 30 s |
| Their replicas are not complete | One every 6 to 30 s |
| A `DigestChanged`: the edge has found that a replica differs from the events that it has passed on ([relays.md](../docs/relays.md#checkpoints)) | One with a replica of each new version |
| An event has arrived, and a connection has not named it by `Deliver` or `Announce` | One on that connection |
| `Skipped`, or a delivery that does not parse | One on that connection |
| The device's removal, 9 s ago | One on every connection, for the messages that were in transit |
| Every 3 to 6 hours, as a backstop | One for each topic |

An announced event that does not arrive is fetched, and so is what held events wait for. If no path has it, the device broadcasts a request to the members.
The thread above an opaque message is fetched too, because a later reply may have to upload it.
A fetched reply whose parent is missing too is followed by its thread, in pages that grow fourfold. When an expired control event becomes
applicable, the 512 nearest ones are fetched with it.

The device closes a connection that keeps delivering the same event. A ratification waits up to 3 s for a complete answer.

### Sealing

A relay renews the leases of all subscriptions with one frame of 8 bytes, in any write but at most once a second, and otherwise every 8.4 s. It states the time relative to the device's request, less 0.02% for drift,
so a delay only makes a lease older. A new connection is leased one round trip after it subscribes, and the last lease of a lost one still counts.
In low-power mode, the device holds leases only for a minute after it has had a draft, changed a composition or marked messages as read.

To notice short suspensions, a thread reads
the clocks every 300 ms while the device holds leases, has something to seal or reaches no relay.

A draft that finds its group or the inbox without a lease starts rounds, which precede all other queries and take one round trip.

Live events can exceed the link's rate. A relay states its clock after every 4 KiB of them. If they lag by 1.5 s and a round trip when a draft waits, the device
closes that connection, or all if its link has a queue delay, and redials. Until the draft is sealed, for at most 4 s and four round trips, it takes only announcements and control events.
A connection that has been fast is also replaced if one frame takes 2 s while it owes over 60 KiB of pages.

| There is no such evidence, because | Drafts are sealed |
|---|---|
| Too many replicas are down, partitioned or starting | Once every path has answered or refused, or two disjoint ones have each read all reachable replicas, and no sooner than 3 s and four round trips after the first round |
| A connection has owed a frame for 3 s | The same, without that connection |
| A relay sends heartbeats, and neither leases nor answers | When a further relay confirms the topic, or else after 30 s |
| No relay admits the device and responds for 6 s, or for 8.5 s after a start or a suspension | After rounds with a LAN peer. The first connection that a relay accepts restarts the 6 s. The wait is at least four times a queue delay that was measured twice, and covers one retry at each relay that has refused the device. |
| The device is in offline mode | After rounds with a LAN peer |

A suspension restarts these waits, and the loss of a responsive connection restarts the first one once. A new connection must answer before the next draft is sealed. During an outage, the device dials at once for the first waiting draft of a group, for a waiting call of the next table,
and when it hears a LAN peer after 6 s without any. LAN peers confirm that group only 6 s later, or 2.5 s if every attempt is refused. A pending handshake adds two round trips.

### Repairs

| Replica | Gets |
|---|---|
| A complete primary replica | All settled events |
| An incomplete primary replica | The same, if its connection reaches no complete one to copy from |
| A fallback replica | What a member has [requested](../docs/sync.md#without-a-primary-replica) |
| Any replica in use | Imported events, at once and across restarts, until two disjoint paths find nothing missing that lacks two receipts |

An event from a relay that is held, or opaque and not authenticated, may be a corrupted copy. It is uploaded only as another event's dependency. Where relays have a
[retention period](../docs/relays.md#retention), a round uploads only imports below the replica's retention watermark. An imported duplicate counts there if the device has more messages of its epoch than have expired.

A round of messages lists the expired epochs, and the tombstones of those whose fingerprint has changed. `missed_count` is the number that the device
lacks; a dishonest replica can overstate it. A replica that names a retention watermark counts as incomplete until the device has a directory with a retention period.

While the edge reports all primary replicas as unreachable, a member broadcasts a history request about every 3 s, unless its edge has just forwarded an equal one.

### Revocation lookups

A lookup reads one [revocation inbox](../docs/protocol.md#revocation-lookups) through every connection, and subscribes to nothing.
The device at once dials a second relay if it has no standby, and up to four missing replicas if its relays reach no read quorum. It dials a third if two do not complete the lookup promptly.

| Outcome | Condition |
|---|---|
| Complete | Two disjoint paths have ended with a read quorum each. In a network with one relay, one has. Without the third of three relays, it is repeated until that returns, also after a restart. |
| Partial | All reads have ended otherwise, and they are three if that many relays are reachable. Or one has, and no other has sent a page for 3 s and four round trips. A lookup that still receives pages does not end. After a grant, the lookup is repeated with backoff. |

A call that waits for lookups or for the catch-up waits at most 5 s, counted from its start or, while the device has no
edge, from when it began to connect.

### Publishing

A publish is a batch of one topic, dependencies first. It follows the connection of an unacknowledged dependency.
Receipts from different attempts add up, and the first one frees the window. A path is avoided while only its own relay has signed, or after it has
dropped a publish. Once 32 control events wait, further acknowledgments follow urgent messages and precede ordinary ones. The edge announces a device's own events instead of delivering them; `SkipEvents` names those of long publishes on other connections.

| Outcome | Next step |
|---|---|
| Overdue | A hedge on another connection. A refusal that then arrives is shown, and a second one ends the hedge. |
| `Unavailable`, no second receipt, or a closed connection | The other connections, then a direct connection to each primary replica, then all again with backoff |
| `Full` from every connection | One batch per topic and class keeps retrying, also of imports. The others wait and show the refusal. Other topics continue. |
| `Overloaded` | The connection pauses for the stated delay, and the others continue. Every send that waits in that class shows the refusal. |
| `AlreadyStored`, for a repair of a full replica | Publish the batch without the named events. |
| `MissingDependencies` | Publish those events first, with more of their ancestors at each further refusal. |
| A pending exclusion has too few receipts | It is published again on each connection in turn, with backoff, while a write quorum is reachable. |
| One receipt only | The event is being delivered. One batch per topic and class keeps retrying, and the others follow when it succeeds. |

### LAN

Each side also fetches what it is missing from its peers: the chunks of a file that is being read, parents and expired events.
Up to four members in between fetch and store those for it. A connected one with 96 MiB of free space also fetches them from relays, and fetches from its peers what remote members request.

Acknowledgments, invitations and other notices cross up to four devices, which store nothing. Each device advertises the inboxes that it reaches, up to 1,024, with
their distances. A device sends its notices for an indirect one along the shortest route, in batches of 64 KiB, and repeats a batch every 3 s until the recipient confirms it.
