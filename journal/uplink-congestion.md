# Sharing a relay's uplink

## Problem

Two runs of the full fleet never started, because downloads saturated the relays' network (`fleet-runs.md`). Priority
within a connection does not help when the queue is in a router. `scenarios/reconnect-storm.toml` reproduces it: of 500
device processes about 400 return at once, and each of three relays is behind 10 Mbit/s with a 500 ms drop-tail queue.
The kernel had BBR and no netem, so an idle round trip takes no time. Long round trips and lossy device links are covered
only by unit tests.

## Result

`b892821` against `41dc773` (plus the early refusal of `relay-fan-out.md`), side by side on a busy machine, stores on tmpfs,
seeds 1 to 3. Live means between devices that stayed connected.

| | Before | After |
|---|---|---|
| Live deliveries missing after 90 s | 50-56% | None |
| Live p50 | 4.6-7.3 s, and after 20 s most never arrive | 81-97 ms |
| Live p99; max | | 0.21, 0.29, 1.15 s; 1.9-5.6 s |
| Last device caught up | Not within 85 s | After 59-68 s; the uplinks need about 45 s |
| Packets dropped per uplink | 137,000-148,000 | 66-1,048 |
| With a 10 ms queue, one run: live p50, p99, max | 8.2 s, 70 s, 120 missing | 60 ms, 479 ms, 10.2 s |

An earlier run on a disk had p99 1.75 s. The tail is from the first seconds of the storm. The checker knows only the
devices' links, so it reports the backlog as late in every run.

## Steps

Each is one run, and includes the earlier ones. Steps 1 to 3 had `omit_drafts = false`.

| Step | Outcome |
|---|---|
| 1. One window for unacknowledged backlog, adapted to the delay and loss of each transfer's first segment | No gain: 139,000 drops. I had assumed that a storm is backlog. But returning devices also send drafts, which go live to everyone, and with uniform senders those are the larger part. |
| 2. Refuse publishes while their links have a standing queue | Links had taken two thirds of the uplink. No gain by itself. |
| 3. A second window for deliveries, enforced after a burst or severe congestion | Drops fell from 44,000-50,000 to 900-1,900 in a 30 s run, and failovers from a silent edge from 612 to 0. |
| 4. Without drafts | Live p50 82 ms for 20 s, then collapse again. |
| 5. Pace short pages too, and pass on one broadcast per second and topic | Live deliveries missing fell from 49% to 4% (in a shorter run), and catch-up still nearly stopped. |
| 6. Devices do not ask members for events while the topic is downloading | No collapse. Counting frames by type showed it: newest-first catch-up leaves gaps, every device broadcast a request for them, and members uploaded what the relays had already. |

For three runs the window of step 3 was not connected, through a missing constant. Burst detection and the sampling of busy
sockets were added on that false evidence. They stay because the kernel accepted 6 to 9 MB within one observation of 1.5 s,
but their own gain was not measured. Burst detection has a cost: see `relay-fan-out.md`.

A rate would need configuring or would oscillate, whereas a window is clocked by acknowledgments. Pings between relays
measure a network that devices may not use, and acknowledgments from devices would include their commits. None was built.

## Create events

An edge keeps large create events, so it fetches one at most once per home, apart from reads that overlap the first. For 690
devices on 12 edges that is 3 copies instead of 57, by calculation; with three relays every edge is a home, so the storm
does not exercise it. Other pages differ by device, and a cached one could predate a subscription.

## What remains

With drafts (1,200 messages, 120 MB of deliveries), the network stays stable but new messages wait with the drafts: live p50
was 18-19 s at first and under 0.2 s after 30 s. In two runs each, 0.6-1.6% were missing at 90 s against 50-68% before, and catch-up was unfinished.
