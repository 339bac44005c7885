# Degrading in proportion on a saturated network

## Problem

Three failures remained after `uplink-congestion.md` and `overload-feedback.md`. Catch-up starved beside live traffic, joining
collapsed behind 2 Mbit/s, and killing four of eight relays stopped deliveries. A run of 110,428 reconnecting devices added a
fourth: each relay closed 29,000 connections for 14,700 handshakes.

The large runs' network is limited by packets. `run-with-uplinks.sh` now imitates that by charging 6,000 bytes for each, so 50 Mbit/s
are about 1,000 packets/s. That reproduced the first and third failures with 300 device processes. The third had been
considered fixed, on a virtual clock without a bottleneck; it was not.

## Result

`aca9743` against `bdba1d9`, seeds 1 to 3, two or three runs side by side on 8 cores of a busy machine, stores on tmpfs. The later
build also has `catch-up-under-traffic.md`. The middle column is a build shortly before `9aa0ad4`, which lacks that.

| Scenario | Before | These changes | `bdba1d9` |
|---|---|---|---|
| `backlog-storm.toml`: slowest catch-up | 15.3, 24.7, 24.8 s | 8.1, 6.7, 8.0 s | 7.3, 5.0, 5.3 s |
| `failover-storm.toml`: deliveries missing at the end | 67, 77, 80% | 5, 0, 0 of 160,000 | None |
| Its p99 | Infinite | 5.4, 5.0, 3.5 s | 8.1, 15.1, 3.6 s |
| Its deliveries after more than 10 s | | 383, 104, 106 | 592, 6,727, 0; at most 41 s |
| `join-storm.toml` at 2 Mbit/s | 8 of 550 after 20 s (one run) | 97, 74, 74 s | |
| The same at 5 and 1 Mbit/s, one run each | | 26 and 179 s | |

Keys are random, so the number of groups that lose all their homes differs between runs of one seed. That probably explains the
spread, but a regression between the last two columns is not excluded.

`reconnect-storm.toml` was run once with each queue. With 500 ms, live p99 was 1.4 s (0.2-1.15 s before) and the last device had caught up
after 52 s (59-68). With 10 ms, live p99 was 0.68 s (0.48). So live traffic pays a little for backlog's share.

## A share for backlog

Every live byte gives backlog a byte of credit, which it spends outside its window. By itself, with a page queue that slows down
instead of stopping, that took the slowest catch-up from 24.9 to 16.3 s. The pacing below made it 12.0 s, and not ending a period
on a minority of late samples 9.9 s. Each is one run.

A fixed credit of a quarter would need 16 s for 4 s of missed traffic, and a fixed one of 1 would refuse messages whenever live
traffic exceeds half of the uplink. So it falls from 1 to a quarter while live traffic waits. A delay target that grows as backlog's
share falls was the other candidate. It guarantees nothing under loss, or while one slow device occupies the window, and was not built.

Reading the code of `4572dc4` and `e815924` showed no cause for the slower catch-up that followed them, and they were not bisected. Two
older defects could each explain it. The page queue forgot its rate at every pause, and restarted from one query per holder round
trip. And the live window began at 192 KiB whatever the relay was sending, and grew by an eighth per period. It now begins at the
measured volume, and grows by half after eight increases.

## Joining

Both suspects of `overload-feedback.md` were wrong. `ss -ti` showed that links sent 70% of a relay's bytes, with congestion
windows of up to 436 segments at 30% loss. Publishes and pushes were not paced, the kernel accepted seconds of them, heartbeats
waited behind those, and devices repeated what had timed out.

| Step, one run each | Outcome |
|---|---|
| Publishes and pushes share the live window; a holder refuses publishes from an edge whose link is full | No link goes silent, but 11 devices have joined after 60 s. Copies were sent and then refused, or sent to too few homes. |
| No such refusal; the edge sends nothing unless two homes can take it; short responses are paced too | All after 71 s |

## Losing four of eight relays

Counting frames by type showed 2,800 writes to devices in 3 s, with 5 to 30 deliveries among them. Comparisons, refusals and
queries were never paced and took a packet each, and the live window yielded to them.

| Step, one run each | Missing of 165,528 | p50 |
|---|---|---|
| Before | 116,739 | Infinite |
| Only heartbeats, `Welcome` and receipts bypass the window | 24,292 | 9.2 s |
| Window tuning, and fewer history requests from other work | 4,114 | 5.0 s |
| The four changes below | 235 | 0.9 s |
| A write counts as 256 bytes longer, and lists wait in the page queue | 0 | 0.5 s |

- Stand-ins pushed the create event that they had copied to every member, which tripled the bytes of deliveries for seconds.
- Every member retried its refused upload of the same history. In the test, 96 publishes in 10 s became none.
- Each repetition of a round at a lone home restarted the audit's backoff. In the test, 263 queries per minute became 74. My
  first version looked only at the edge, so a standby that had connected meanwhile was never asked; 3 of 3,000 fault scenarios failed.
- Messages were refused after 0.5 s of waiting. Where packets are the limit, that wait is the number of connections over the packet
  rate, which refusals do not shorten. The limit is now 1.5 s.

Before the last step, the network stayed saturated after traffic had ended: 200 refusals fitted into the smallest window, and their
few bytes earned backlog too little to send the pages that would have ended them.

Behind 4 Mbit/s without the packet charge, four relays carry about 90% of the load. Then 2.7% were missing at the end against 34%, and p50 was 3.0 s
against 18.9 s, in one run.

## Reconnecting at once

A device without a link accumulated one unanswered dial per second for 6 s, and all connected when the link returned. It now keeps
four, and drops the others when one is accepted. Relays queue handshakes instead of closing them, and the windows have a minimum per
connection. Together these took the slowest delivery of 110,428 devices from 23.4 to 13.4 s, with no connection closed, in one run each.
Deferring standbys was not built: the network was full for 11 s either way, and a longer delay would leave edges unaudited for too long.

## Refusals of saturated fan-out

`t5-saturated.toml` keeps 4,800 messages in flight at 6,000/s, so 0.8 s of them wait somewhere. Probes of the busy receiver
counted as losses, which kept pacing on and moved that queue from the kernel into the relay, where it counted as lag. Also, only
one thread could use the window at a time. Retransmissions that the peer reports as duplicates are now ignored, and threads take
turns only below 64 KiB of room. Three alternating runs on six cores, with the limit of 1.5 s too:

| | Before | After |
|---|---|---|
| Refused of 60,000 | 11,611; 11,227; 16,307 | 28; 0; 0 |
| Deliveries per CPU-second | 487k, 374k, 386k | 410k, 447k, 400k |
| The same in `t5-reference-rate.toml`, 12 s | 56.9k, 54.0k, 56.4k | 60.1k, 56.2k, 60.9k |
| The same in `t9-overload.toml` | 58.6k, 46.0k | 46.2k, 49.5k |

## What remains

After four relays fail, every device compares most of its topics, and a catch-up needs several round trips of 2 to 3 s each. Most of those
queries are for groups with one home, whose rounds are repeated at stand-ins.
