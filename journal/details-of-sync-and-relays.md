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

To notice short suspensions, a thread reads the clocks every 300 ms while the device holds leases, has something to seal or reaches no relay.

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

A lookup reads one [revocation inbox](../crates/hoska-core/README.md#revocation-lookups) through every connection, and subscribes to nothing.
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

## Relays

### Quorum reads, leases and directories

**Reads.** A device without a [lease](../docs/relays.md#leases) compares. Before a replica answers a comparison or read of control events, it asks the others for a **watermark**. That says in which partitions the sender
counts, and of which topics it may have control events that the replica has not confirmed. The replica pulls those of the topic, and then names in its answer the
replicas that it covers. One request per link serves all waiting queries, so a read takes one round trip between relays. Without a quorum, the replica answers
once the remaining replicas have been silent for 0.7 s, or after 1 s. It does not wait for one whose watermarks have been taking longer than that, or longer than 0.5 s for the third of a set of three.

An edge follows the fingerprint of each subscribed topic's control events at every replica of its set. A replica sends each change before it signs for it.
Every 0.4 s it also sends a watermark on each link, which dates all earlier fingerprints on the edge's own clock. An idle topic therefore costs nothing.

The edge counts the replicas that count toward quorums under its directory version, and whose last watermark is under a second old. Its [leases](../docs/sync.md#sealing) name the fingerprint on which
both quorums' worth of them agree, and the time of the oldest watermark. They exclude the partitions with too few such replicas. In a set of three, two suffice while the third does not count.

The history in a directory consists of short hashes. A directory travels without the revocations that the receiver has, and the others in pages of 4 KiB.
A relay that is no longer listed gets the directory if it shows one that lists it.

### Publishing

| Situation | Result |
|---|---|
| A replica lacks a dependency | It asks the other primary replicas and keeps the publish for 3 s. The device gets `MissingDependencies` if that cannot yield two receipts. |
| Fewer than two primary replicas are reachable and not suspected, or answer within 1.5 s | The edge adds fallback replicas in rank order. One outside the replica set first needs the group's control events, from a replica or from the device, and delivers the event meanwhile. |
| The edge has about 2,500 publishes in flight, or its fan-out is 0.5 s behind | `Overloaded`. Bulk is refused first, then messages of the busiest topics, then other messages; control and urgent events last. |
| Events wait 0.5 s for a link, or 0.2 s with over 1 MiB queued | That replica counts as `Overloaded`, for every class, and obtains the event by replication. If too few remain, nothing is sent. |
| A primary replica has no space | It still answers queries, and a fallback replica with space stores the event. The device gets `Full` if fewer than two relays have space. |
| A member repairs a full replica | The edge asks the primary replicas and full fallback replicas first. Events of which they have two copies get `AlreadyStored`, and reach no further fallback replica. |
| A member repairs a primary replica that is catching up | The replica stores the messages and does not push them, because edges may have forgotten them. [Checkpoints](../docs/relays.md#checkpoints) cover any that are new. |
| No outcome after 3 s | `Unavailable` |

Each invitation counts as one event in its publisher's quota. Devices get key events without the list.

### Delivering

An edge subscribes at every primary replica of a topic, and delivers the first intact copy of each event. One of them, the partition's **pusher**, sends it the ordinary
messages. That is the edge itself or a replica in its zone, where possible. The others announce the IDs with their next write or heartbeat, and keep the messages for 3 s.
Control events and urgent messages come from every replica, and so does everything while the edge uses a fallback replica.

| Situation | Result |
|---|---|
| The pusher is suspected, full or catching up | The edge selects another, and asks it for the announced messages that are missing. |
| A message is missing 0.1 s after its announcement | The edge asks each announcer in turn, and avoids that pusher for 10 s. An omitting, corrupting or slow pusher thus delays messages by up to 0.7 s. |
| Only a replica with fewer events than two others announces it | The edge does not ask, because that is probably history from before the replica returned. |
| No announcer supplies it | Subscribers get a [checkpoint](../docs/relays.md#checkpoints). |

Each event is encoded once per thread, and a connection queues only a reference to it.

Writes are what fan-out costs, so each connection has a budget of them. It shrinks with the utilization of the shard's thread, the cores or the uplink:
1,800 writes/s at 25%, 200 at 50% and 22 at 75%. A delivery within the budget is written at once. Others wait for up to `max_coalescing_delay_ms` and share a write.
Pushes to other relays are spaced by the same measure. The receipt that makes an event saved, answers and urgent messages are not delayed. On each connection,
live events go before answers to queries, and an urgent message overtakes a queue of over 4 KiB.

Nothing passes what a device's socket has accepted, so its unsent bytes are limited to what the link drains in about half a second, from 4 to 128 KiB.
A connection that has been more than 64 KiB behind for 3 s, or is 8 MiB behind, loses its queue and gets `Skipped`. The device
then compares those topics again.

A query goes to one replica, preferably a complete primary replica and preferably the edge itself. The edge asks another when that
one refuses or is bypassed and, except for pages, when it is suspected or has not answered in 1.5 s. A replica
refuses all queries but comparisons from an edge to which it has 2 MiB of answers queued, or one that is a second old. It
replaces an answer that is unsent after 2.5 s with `Overloaded`.

### Failure detection

The relays form a ring on which zones alternate. Each probes its predecessor and two successors every 25 ms, and skips suspected ones.

| After | Result |
|---|---|
| A probe is overdue by 20 ms, or by twice the greatest recent delay | The watcher sends an alarm, and every relay probes that one itself. |
| That probe is overdue too, any link is silent for 0.7 s, or it closes | The relay is **suspected** until it responds to a probe. Edges avoid it as a pusher and for queries, and [take over](../docs/sync.md#failover) its devices. |
| 2 s of silence | It is **unreachable**. Devices are told, because it can save events that their edge never sees, and may listen there. From its third short outage in a row, they are told 2 s later. |

A suspicion never affects a quorum. A relay counts no silence from before a stall of its own, and takes nothing over while it suspects over half of
the network or its uplink is congested.

### Checkpoints

An edge keeps a tracker for each topic that it follows. A replica's **digest delta** is its digest of control events and messages, minus
the events that the edge has passed on. It stays constant while the replica stores exactly those events, and is equal at replicas that
agree. A replica sends its digest when the edge subscribes, and after any commit that changes it by more than its pushes and announcements.

| Situation | Result |
|---|---|
| A digest delta is new: after a heal, a lost disk, a damaged record, a retention sweep, or an event that a replica has not named, or has only announced, for 1.5 s | Once it has been stable for 0.5 s, and after 2 s at most, subscribers get a `DigestChanged` that names every current digest delta by a version number and its replicas |
| Two complete primary replicas agree, and all primary replicas hear each other | The third is left to replication |
| A replica is lost while the replicas differ | The others are named again |
| A device compares with a replica | It gets the IDs that were passed on and have not reached that replica, and the checkpoint again, unless its comparison names the newest version |

An event that every replica names in time costs its tracker one addition, and nothing is done per connection until a digest delta changes. The metric `checkpoints_total` stays constant on a healthy network.

### Long events

Envelopes above 20 KiB travel to and from devices [in fragments](../docs/sync.md#long-events). A relay caches up to 64 MiB of uploads, 8 MiB
of them per credential, and 64 MiB of offered downloads. It evicts complete uploads first, then the least recently used.
Whatever is evicted is transferred again.

### Overload

A relay is **overloaded** while its requests take over 250 ms and a thread or its uplink is saturated. A thread is saturated if it runs or waits for a core 70% of the time, which only Linux reports.

| Subject | Rule |
|---|---|
| Requests in flight | Each shard has a window for publishes and queries. While a thread is saturated, it shrinks until they take 250 ms on average, or up to 1 s in a small window. |
| Further requests | They wait, and older connections go first. A message that is its connection's only publish never waits. Other messages are refused once their connection has waited 1 s, with that wait as the delay of the retry. |
| Devices | They are told, and [add no load](../docs/sync.md#scheduling). |
| Timeouts between relays | Those of publishes, queries and unreachability are 2 s longer. |

### Sharing the uplink

A relay needs no configured bandwidth. It limits the unacknowledged bytes of all connections and links together, and
shrinks that window when most of them see a queue or when segments are lost. A write counts as 256 bytes longer, because
some networks are limited by packets.

| Traffic | Paced | Yields at | Minimum window |
|---|---|---|---|
| Heartbeats, probes, watermarks, `Welcome`, receipts to devices | Never, but a connection's writes are spaced by the queue, up to 100 ms | | |
| Live: deliveries, publishes, pushes, queries, refusals; up to 1,400 bytes, comparisons and the pulls that a device waits for | After a burst, or from 200 ms of queue | 100 ms of queue or 20% loss | 16 KiB, plus 48 bytes per connection |
| Backlog: other answers and anti-entropy | Always | 25 ms of queue or 5% loss | 8 KiB, plus 12 bytes per connection |

Whatever its window, backlog may send as much as live traffic does, or a quarter as much while that waits over 100 ms.
So it gets at least a fifth of a saturated uplink. The live frames of a waiting connection share its next write, so packets become fewer and longer as the load grows.

A relay takes the delay that most of its links have, beyond 40 ms, for the queue of its uplink. It tolerates four times that much more silence from other relays, up to 3 s.
Quorum reads and forwarded queries wait up to 2 s longer while the uplink or the cores are scarce, because devices repeat what times out.

While answers wait over 150 ms, or a replica refuses for overload, the edge holds back all queries but comparisons. It serves
the credentials that have asked for least first, favors control events, and refuses with `Overloaded` after 3 s. When a
connection changes its role, its unsent pages are refused too. It refuses messages while live traffic waits 1.5 s, or while saving them
needs a link with a standing queue. An edge caches up to 64 MiB of create events, and only primary replicas push them. Concurrent reads of one
share a query to each replica.

Devices' handshakes start in order of arrival, 256 at a time for each shard, and those of relays and operators bypass that
queue. A handshake is closed after 15 s. If 16,384 are in progress, a new connection replaces one whose peer has stalled for 3 s, or one of an address that has
over twice as many as its own, and is closed otherwise.

Credentials and relays take turns at the readers, and none uses all four. The last quarter of the memory for answers is kept for credentials that use little.

### Replication

A link between relays carries a frame at least every 0.4 s, is bypassed after 2 s of silence and closed after 10 s.

| Offer | When | Contents |
|---|---|---|
| Scan | A link comes up, or the receiver gains a role in a partition | The control events of its partitions, and then the messages |
| Recent | Every second, and 50 ms after a control event unless a thread is saturated | The epochs that changed since the last offer, with the IDs of a few control events; nothing while idle |

While every reachable primary replica of a partition is full, its first two fallback replicas with space get the offers of the later fallback replicas.
The full ones before them stay in the edges' routes, so devices still find their events.
While no primary replica is reachable, they get the offers of all but the full ones before them, and members
[upload what another member lacks](../docs/sync.md#without-a-primary-replica).

A pull has no timeout. Its requests wait at the sender until the link has room, those of scans last, so a copy finishes on a link of any speed.
A scan queues four pages, which shrink from 512 to 32 KiB while output waits over 100 ms for the link.

### Completeness

a silence of the link of over 1 s, its end, a lack of space, or a commit that has lasted 4 s. The receiver then asks for a new one,
which covers what the sender stores at that moment. A partition is withdrawn from a report while a pull is interrupted or misses a damaged record, or an offer is over 10 s old.

After a change of the directory, a primary replica's disk records that it has become complete. Relays outside a partition's first nine never delay readiness by being down.

Two primary replicas need not include a fallback replica. So the replicas of a publish with a fallback replica report that to the primary replicas, and sign once those have acknowledged it, or after 1 s.
For answers, such a report counts as missing until the primary replica has copied the events, and so does that of a relay which cannot read a part of its log.

An edge that reaches two primary replicas which do not reach each other prefers those two for queries.

### Storage

Every read verifies the checksum, and a scrub reads 256 events per second. Each of its passes covers the events that were
stored when it began, and continues after a restart. A damaged event is left out of answers and
fetched again from the other relays. Until then, devices get a placeholder for its ID in digests and lists, so members
upload it if no primary replica has it. No receipt covers an event that depends on it.

A read error affects only the records that overlap it, and only while it lasts. Such a record counts as damaged until a read succeeds.
A part of the log that a start cannot read is read again, with a delay that doubles up to ten minutes.

A rebuilt index can have a reply without the top of its thread. No receipt covers it or its replies until the thread is stored again.

### Retention

| Rule | Reason |
|---|---|
| In the epochs that it has itself expired, a primary replica copies an event with a tombstone only if that was uploaded again, or is younger than a quarter of the period. Such a copy keeps its age, as does one of an epoch that an earlier release has expired. A new disk copies everything. | Primary replicas delete at different times. |
| A primary replica keeps a **tombstone**, the short ID, of each event that it deletes, and copies those of other primary replicas. One more stands for all that an earlier release has deleted of an epoch. | Devices learn exactly which messages and files they have missed. |
| A publish is stored for the whole period, also below the retention watermark or if it is repeated. A member's repair renews only what has a tombstone. | It may be a late message, or the parent of a reply. |

The sweep then appends the remaining records of the oldest log files again and deletes those files, until at most a fifth
of the log is garbage, or a fiftieth on a full relay. It stops at an unreadable record that is still needed, until that is readable or replaced.
With less than 16 MiB free, the index stays in memory and the sweep waits.

### Threads

A router that is less than a third busy does the mergers' work and short fan-outs itself, because a wake-up would cost more.

## Events

### Deciding about open exclusions

The excluding device decides at once, and others after 3 s and a random delay. If only cutoffs are due, each further change restarts that, for up to four times its length.

### Choosing a key

These rules apply to the keys that meet the [send rule](../crates/hoska-core/README.md#send-rule).

Concurrent rotations leave several usable keys, and up to 32 of them, those with the lowest IDs, take turns: a device selects the
one with the fewest full hundreds of messages, then the lowest ID. The author of the lowest ID rotates when those keys average
410 messages, without waiting for a message of its own.

A synced device that has no key, because of condition 5 on another device's keys or because another member's last membership event
changed the state, expects that device's key. It queues a new send that is not urgent, [compares with relays](../docs/sync.md#sealing) once,
and rotates only if it still has none.

### Merging keys

A device merges at once if it is exporting, or if its last key follows its own change without merging anything. If it has uploaded that key within the last 9 s, the other authors
are probably connected too. The one with the deepest such key then merges at once, even branches that need no merge, and the others keep their cutoffs for that key during one turn. Otherwise a device waits for its turn, and then compares with relays.
The authors of the last keys come first, the deepest key's first, and then the roster. Turns take 2 s, and have 1, 2, 4 and more devices. The wait starts again when
a key follows the oldest branch that needed the merge.

### Other delays

- Removals and additions that wait to share an event do so until the relays answer, for at most 5 s. A draft, an export or another call that changes the group ends the wait.
- Before it takes over an [unconfirmed grant](../crates/hoska-core/README.md#unconfirmed-grants), a device waits for 10 s of connected time, and then for one turn per position in the roster. A turn is 200 ms per invitee, and at least 1 s.
- When a membership change leaves the group without a member's log, a device rotates after 2 s plus 100 ms for each device before it in the roster.
