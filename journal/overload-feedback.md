# Overload that feeds itself

## Problem

Three runs with device processes (`t1-reference.toml`, 8 relays, networks bound by packets per second) did not degrade in
proportion to their load:

| Run | Symptom |
|---|---|
| 27,746 devices join at once | 80 s, with a standstill of 20 s. About 4 GB of egress per relay for 0.6 needed. Links were closed 15 times with 128 MiB queued. |
| The same devices reconnect | Those in 120 groups needed 11-23 s, against 7.9 s at p99. |
| 11,170 devices lose 4 relays | Deliveries collapsed, at 410 bytes per message instead of 175. |

Each was reproduced at a small scale. That the same causes dominated the large runs is an inference.

## Joining

`scenarios/join-storm.toml`: 550 device processes, 8 relays behind 5 Mbit/s and 300 ms of queue, on 12 busy cores with stores
on tmpfs. A temporary counter in `write_frame` summed the relays' frames. Before is 9566640. The builds ran side by side.

| First run | Before, stopped after 65 s | After |
|---|---|---|
| Devices that have joined | 33 | All, after 25 s |
| Publishes between relays | 97 MB | 2.5 MB |
| Queries between relays | 95,400 | 16,800 |
| Refusals to devices | 93,900 | 7,200 |
| Sent per uplink | About 43 MB | 15-18 MB |

That build still lacked the expiry on a change of role and the last two changes below. In two more runs, 29 and 13 devices had
joined after 60-65 s before, and all after 26.8 s both times with e815924, which also contains other work. At 3 Mbit/s that
took 54.7 s, in one run. The check was clean in every run that finished.

I had suspected role swaps and the edge's 4 s timeout, but the largest item was publishes. A joiner that receives a control
event before the create event fetches that every 0.6 s, on both connections, although a round is already reading it. From
the third attempt it asks the members, who upload it to three homes again. The existing guard looked only at rounds of
messages, which a joiner does not have yet.

The changes were measured together in that scenario. Their separate effects are those of their tests, in
`sync_client/overload.rs` and `core/overload.rs`:

| Change | Effect |
|---|---|
| No ID is fetched twice on one connection | 6 queries in 3.6 s become 2 |
| No fetch during a download of control events, and no request to members during any round | 6 queries become none |
| After both relays have stalled, the query timeout is 18 s | 4 swaps in 40 s become 2 |
| A full link takes no publishes of any class | Under 2 MiB queued of 9 MB offered |
| Unsent answers expire on links and on a change of role; comparisons pass a congested link | Not measured separately |
| A flapping link is reported late | Not measured separately. At 2 Mbit/s, relays had encoded 60 MB of `Unreachable` in 170 s. |
| A socket whose peer has gone is reset | No test. At 2 Mbit/s, one relay had 452 closed sockets with 3.8 MB still to send. |

## Devices in many groups

The query window takes any latency for a queue on the device's own link, so a relay's queue shrinks it to 12 KiB, whatever
the device needs. On the virtual clock, with 120 groups and relays that hold each page for about 0.8 s, catch-up took 38.6 s.
With a minimum that grows with the unfinished rounds it takes 5.2 s. That applies only below a round trip of 150 ms, because
it would add 4 s to live messages on 2G; a narrow link with a short round trip pays for it.

Refusals now pause only their own priority and below, and relays rank control pages earlier. Neither was measured or has
its own test. Syncing topics with drafts first was not built.

## Losing four of eight relays

Virtual clock, no bottleneck, 61 members, 10 messages per second, 1,300 earlier messages, and all three homes among the
four. Totals of all devices in 20 s:

| | Healthy | First 20 s, before | After | Next 20 s, before | After |
|---|---|---|---|---|---|
| Deliveries | 4.05 MB | 25.2 MB | 4.15 MB | 4.08 MB | 4.08 MB |
| Queries | 0 | 10,213 | 3,356 | 10,104 | 2,323 |
| Refusals | 0 | 4,679 | 231 | 4,871 | 0 |
| Broadcasts received | 0 | 6,923 | 6,923 | 7,930 | 7,930 |

Under live traffic a history request differs from other members' state by a message in flight. One member then uploads the
newest two epochs, and the stand-in delivered them to everyone. It now stores publishes of eight or more events without
pushing their messages, and sends one `Resync` per second. Audits skip homes that are reported unreachable, rounds that
`Resync` repeats anyway do not repeat themselves, and a member that has found no gap waits 4 s.

A relay that refuses connections is dialed as a listener every 6 s instead of every 2 to 4 s. A longer interval would miss
the ten-second promise when it returns on another side of a partition.

## What remains

`saturated-networks.md` continues with the first and the last of these.

- At 2 Mbit/s the join still collapses: 18 devices after 90 s, with over a third of the packets dropped. Links go silent and
  devices reconnect. One suspect is that a connection opened under congestion has a minimum round trip of 360 ms, so the
  pacer sees no queue on it. Another is the initial window, which is over three times that router's queue.
- A member with a long round trip starts with batches of fewer than eight events, which are still delivered again.
- History requests still reach each member about six times a second, and a group with one home costs 1.5 MB of answers in
  the first 20 s of the case above.
- [missing-uploads.md](missing-uploads.md) has since reduced the last two, and put groups with drafts first.
- The refusals of `t5-saturated.toml` were not investigated.
