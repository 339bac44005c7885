# The return of a zone

This examines the second run of [fleet-and-120-relays.md](fleet-and-120-relays.md), whose zone returns at 130 s. **The design is untested.**

## What the records show

- The six survivors were ready during the outage. Afterwards up to 684 partitions of each were catching up, although each pulled under 150 events in the first ten seconds.
- Eight relays were first sampled as ready after the traffic had ended at 160 s.
- Losing the zone caused up to 14,000 checkpoints per relay in ten seconds, and its return up to 22,000. The p99 was 1.5 and 13.8 s, so checkpoints alone are not the cause.
- Two returned relays' readers reached 77 and 86% of a core.
- Of 2,010 sampled late deliveries, 1,442 spent longer in `seal` than in `transit`. The 15 devices in many groups sent 14%.

Queries, uploads and expired leases have no counters. The 8,000 uploads are stored events minus pulled and estimated new ones.

## Causes, inferred from the code

1. **Survivors lose their status.** Any reachable relay without a current report makes `CatchUp::collect_evidence` mark partitions as `lagging`, which ends `caught_up` and readiness. `complete` tolerates one missing relay, not three. That is correct: two returning relays may have the only copies of an event.
2. **The report is slow.** `Replica::remove_peer` discards `Offers`, so each link scans everything in both directions. Survivors list every topic that differs, and find almost nothing.
3. **Edges name the stale replica.** `ReplicaState::complete` is empty, so `find_consensus` fails and `DigestTracker::advance` reports each intermediate digest.
4. **Devices cannot tell it from the survivors,** because all answer `Partial`. `compare_replica` forgets the caught-up rounds, `Plan::list_rounds` tries further paths, and `accepts_uploads` permits repairs because no path has caught up.
5. **Those rounds occupy the readers.** In `ReadQueue` a peer's scan has the share of one device, which prolongs step 2.
6. **A draft without a lease waits for them.** A connection's queries are FIFO, and `serve_turns` serves busy connections last. Leases need no completeness, so **why they were missing is unexplained.**

## Design: offers outlive their link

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

## Reproduction

**One machine:** `zone-down-peak.toml` with 9 relays, 600 users, `hub_share = 0.01`, `hub_group_count = 120`, 400 groups and 150 messages/s. Pause relays 2, 5 and 8 from 20 to 70 s, and run for 130 s. Confine the relays to two cores so that readers queue. Expect unready survivors and member uploads; lateness depends on saturation.

**Virtual time,** in `sync_client`: use `World::with_zones(9, 3)`, 200 groups, 20 members and a `relay_delay` of 50 ms. Isolate a zone's relays for 50 s while every group sends, then heal. Delay the `Scan` stream's pulls per topic, which needs a new hook. Assert that survivors are ready within 1 s, and that members send no `List` or repair to a returned replica. Count frames, since virtual readers cost no time.

Repeat with an event saved only inside the zone, a wiped disk, a lost `OfferDone` and an omitting survivor.
