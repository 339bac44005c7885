# The return of a zone

This examines the second run of [fleet-and-120-relays.md](fleet-and-120-relays.md), whose zone returns at 130 s. The first design below was not built; [What was built](#what-was-built) replaces it.

## What the records show

- The six survivors were ready during the outage. Afterwards up to 684 partitions of each were catching up, although each pulled under 150 events in the first ten seconds.
- Eight relays were first sampled as ready after the traffic had ended at 160 s.
- Losing the zone caused up to 14,000 checkpoints per relay in ten seconds, and its return up to 22,000. The p99 was 1.5 and 13.8 s, so checkpoints alone are not the cause.
- Two returned relays' readers reached 77 and 86% of a core.
- Of 2,010 sampled late deliveries, 1,442 spent longer in `seal` than in `transit`. The 15 devices in many groups sent 14%.

Queries, uploads and expired leases had no counters. The 8,000 uploads are stored events minus pulled and estimated new ones.

## Causes, inferred from the code

1. **Survivors lose their status.** Any reachable relay without a current report makes `CatchUp::collect_evidence` mark partitions as `lagging`, which ends `caught_up` and readiness. `complete` tolerates one missing relay, not three. That is correct: two returning relays may have the only copies of an event.
2. **The report is slow.** `Replica::remove_peer` discards `Offers`, so each link scans everything in both directions. Survivors list every topic that differs, and find almost nothing.
3. **Edges name the stale replica.** `ReplicaState::complete` is empty, so `find_consensus` fails and `DigestTracker::advance` reports each intermediate digest.
4. **Devices cannot tell it from the survivors,** because all answer `Partial`. `compare_replica` forgets the caught-up rounds, `Plan::list_rounds` tries further paths, and `accepts_uploads` permits repairs because no path has caught up.
5. **Those rounds occupy the readers.** In `ReadQueue` a peer's scan has the share of one device, which prolongs step 2.
6. **A draft without a lease waits for them.** A connection's queries are FIFO, and `serve_turns` serves busy connections last. Leases need no completeness, so **why they were missing is unexplained.**

## First design: offers outlive their link

A reconnection becomes a gap, which already needs only the unconfirmed changes. An idle returning relay has almost none, so survivors are complete within a few round trips. The existing consensus and upload rules then apply.

| Function | Change |
|---|---|
| `Replica::remove_peer` | Move `Offers` to a separate map of detached peers. Requeue outstanding changes, and restart an unfinished scan. |
| `queue_changes`, `apply_topology` | Update those too. Beyond the existing `MAX_CHANGES`, call `drop_changes`. |
| `send_offer`, `confirm_offer` | Each offer has a random token. The receiver keeps the last confirmed one per stream, in memory only. |
| `ReplicaServer::add_peer`, `Replica::add_peer` | Exchange the tokens, in a new link version. Resume if each is the last confirmed or outstanding one; otherwise scan. Reset `request_id`, `last_report` and `reported_control`. |
| `continue_scan`, `finish_offer` | Offer the retained changes on the `Scan` stream, control events first. |
| `Reconciler::process_difference` | End a round of messages at a `Partial` answer, with `Evidence::NONE`, if its connection and two disjoint paths have caught up and the topic has no imports. |

The last row limits a device's periodic round with the stale replica to one `Compare`. Devices connected to a returning edge still fetch what it missed.

**Limit:** a restarted relay still scans, so a zone that loses power keeps this failure. That needs the sender's confirmed log offset on disk, and a model.

## Invariants

- Quorums and the levels of completeness keep their definitions.
- Every committed event is confirmed, queued, outstanding or unscanned for each replica.
- Reports and watermarks name retained changes until they are confirmed.
- Detached peers count for nothing in retention, handover or replication progress.

## Counterexamples, tried on paper

| Case | Result |
|---|---|
| Treat a returning relay as unreachable until it is copied | Rejected. It covers restarts, but events saved only in that zone wait for the whole scan. |
| Never repair a `Partial` replica | Rejected. Members could not restore lost disks. |
| Resume by process ID | A restored memory snapshot has lost confirmed events. Tokens detect that. |
| Resume on the `Recent` stream | Its pulls push, so old messages are delivered again. |
| End control rounds early too | A quorum would count without its downloads. |
| A dishonest peer forges a token or withholds its report | It can already confirm without storing. One missing report leaves `Complete`. |

## What was built

Resuming offers shortens the time in which survivors answer `Partial`, but only for a return, and not for a restart. It also needs tokens whose failure loses events.
Edges report after 0.5 s, which is less than the links need to come up. So the scan stays, and the time that it takes is made harmless. Quorums, reports and completeness are unchanged.

`sync_client/returning_zone.rs` has 9 relays and 9 devices in 30 groups on a virtual clock. A zone is silent for 50 s, and anti-entropy then stalls for 8 s, as with a large store.
A restart on the same disks caused **1,283 checkpoints, 648 lists and 7,599 queries** in 18 s. It now causes **none, 2 and 188** in 12 s; that version of the test also keeps devices from moving back to the zone.
Without the stall the old code caused 5, 9 and 308, which is why one machine had not reproduced the failure.

Each row switches off one change. With all of them, that commit had no checkpoint and about 290 queries in each case.

| Change | Case | Checkpoints, queries and uploads without it |
|---|---|---|
| An edge does not report a replica that is behind two linked ones | Every case | 1,036–2,091; 6,650–7,934; up to 41 |
| A repetition ends at a `Partial` answer, and gets no checkpoint | Every case | 425–536; 4,972–6,123; up to 137 |
| A returning relay counts as linked for 3 s | Links come up over 1.5 s | 487; 4,138; 0 |
| A device does not listen at once at a relay that has just returned | The same | 328; 3,509; 29 |
| A replica that is behind pushes no key that it pulls | Wiped disks | 693; 7,349; 0 |
| A comparison before the returning replica's first digest concerns only its device | A unit test; the virtual writer takes no time | No difference |

The third to fifth causes were not in the list above. The fourth probably explains the 2.32 connections per device after the return.

| Further change | Without | With |
|---|---|---|
| A draft's comparison has its own turns at the edge | Answered after 956 of 961 queued ones | Within the first 200, the test's limit |
| It does not rely on a background round of its topic that is in flight | Fails the test's limit of two round trips | Passes |
| Drafts, pulls and other queries take turns in the readers | Behind one job of every device | Within three jobs |
| Changes that a peer has missed are offered beside the scan | A message saved only in the zone waits for the pass over all control events | It precedes that |
| No repetitions while two of a topic's relays are unreachable | 161,000 of 308,000 queries of 4,419 clients in 70 s | None during the outage, on the virtual clock |
| A scan names the invitations that its sender only forwards | 5,819 pulls when one of 9 relays restarts beside 260 users' devices; 19 round trips in the test | 369; at most 5 |

## On many machines

One run with 13,843 devices and 9 relays had every change but the last two rows, and waited 3 s before listening. The three windows after the return had a p99 of **463, 512 and 598 ms, from 13,763**, and the slowest
delivery took 2.9 s, from 23. Devices had at most 2.05 connections, and members uploaded 6,900 events. The run is void for one late delivery before any fault.

Relays still needed 10 to 30 s to be ready. A restart caused 85,000 pulls for 7,400 events, because a relay with some of an inbox's invitations never has its replicas' fingerprint. That led to the last row, which has not run on many machines.

**Why seals lacked leases remains unproven.** No lease lapsed on the virtual clock, with or without these changes. In that run the relays got at most 102 comparisons for drafts in 5 s, beside 3,750 sends, and no more after the return
than before it. So the return itself withdraws no lease. The storm probably made them late: an idle connection's lease is renewed 0.5 s before it expires.

## What failed

- **Offering the missed topics at the start of the scan.** A wiped disk then copied their messages before any control event, and counted toward quorums late. They have their own stream now.
- **Suspending repetitions made half of them due at the return,** because a complete round from before the outage asked for a partner at once. They resume on their old schedule.
- **Waiting 3 s after every answered probe that followed failed ones.** A device that regained its route to the other side of a partition could wait once for each listener. It now waits 2 s, once, which is still a cost.
  Beside a failed relay, a message took 0.3 to 11.6 s without any wait, 4.2 to 13.3 s with the first version, and 2.2 to 8.2 s in three runs of the second. The phase of the probes decides most of that.
- **Latencies of `zone-returns.toml` on one machine.** Other work made its load 40 to 370. Old and new builds both broke the ten seconds, at unrelated times, so only the counts are used here.

## Limits

- A message that only restarted relays have waits for their scan if its replica there has fewer events than the others.
- Every relay is unready until it has scanned the returned ones, and two of those make every answer `Partial`, in any partition. Among 120 relays with flapping links, that can be the usual state.
- A device that connects during the scan still compares on every path of that connection.
- The peaks of a rolling restart and of a doubling were not measured again. They coincide with the failover and the new directory, and not with a return.
