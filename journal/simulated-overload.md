# Overload in the simulator

Overload was tested by benchmarks, which cannot repeat a run, and by tests of the sync client with one kind of small message.
The simulator had no bandwidth, so nothing checked the promises while a queue was full. All times here are virtual.

## The model

| Question | Choice | Alternative |
|---|---|---|
| Sharing a link | Each stream queues one packet of 1,400 bytes at a time | One queue per link lets a full socket delay the heartbeats of another by 4 s, which TCP's fair share does not. Not built. |
| Filling an edge | The production capacity, with 14 senders and commits of 700 ms | A smaller capacity for tests needs an option that no operator needs. |
| The extension of promise 6 | The time that links were busy, but at most one transfer of every event | Busy time alone excuses any number of retransmissions. The cap reported the first two defects below. |

A relay's narrow link at first gave no extension. Three of 2,500 seeds then failed with several impaired relays, where the second
receipt can need that link. It now counts if two relays are not working. Three of 4,000 further seeds failed because a relay's link carries each
event several times: a sender at an edge with 730 kbit/s saved 16 KB in 1.3 s, which is no timeout, so it stayed there. The link of a sender's
edge therefore counts too, and a relay's cap is one transfer per node. Moving a backlog to a faster route was not built.

## Defects that it found

**A full downlink.** A device on 2G receives 100 messages of 20 KB in 10 s, for which its link needs 64 s, or 68 s with packet headers.
The audit took what was queued at the edge for omissions. It fetched each through the standby and again through the edge, and replaced
the edge every 12 s. Each row includes those above it.

| Change | Until complete | Failovers | A quiet group's message |
|---|---|---|---|
| None | Violation of promise 6 | 2 in the first 20 s | 7.0 s |
| No swap from a busy edge; fetch in random order; cancel queued fetches of what has arrived; shorter first pages | 80 s | 1 | 12.7 s |
| The relay applies the rule for slow readers when it writes, not only at the next event | 85 to 96 s, or a violation, in 7 seeds | 0 | 11.1 to 12.7 s |
| On a slow link, no fetch while announced events of the topic keep arriving | 71.2 to 71.4 s in 9 seeds | 0 | 4.5 to 5.1 s |

The second row left 500 KB of old deliveries ahead of an answer for 32 s. The third looked like a pure gain and made things worse:
the edge's round now ran beside the audit, and both fetched the same events. Ranking the fetches of a quiet topic first gained nothing
that the last row does not, and was removed.

The last rule measures announced events, not the edge's bytes, because an edge could pad those. It was at first limited to long round trips;
see below.

**A slow uplink with a short round trip.** The window and the timeout assumed a fast link, so each publish timed out and was repeated
on every route, and the copies delayed each other. The link here falls to 50 kbit/s on an open connection.

| Change | Result |
|---|---|
| None | One message of 64 KiB, which needs 11 s, violates promise 6 |
| Retries assume 50 kbit/s | It takes 19.8 s and is sent twice. Four such messages still violate the promise. |
| A premature timeout is remembered for a minute | Four take 60.7 s, with one duplicate. Six of 16 KB with a concurrent query fail with 14 of 16 seeds. |
| Query timeouts wait for the upload | 5 of 16 |
| Long batches are repeated one at a time | 1 of 16 |
| That wait is kept for the device, and a later short batch does not end it | 0 of 32 |

The wrong guess was that the publisher missed late receipts. Tracking those changed nothing: the query timed out behind the upload,
and each swap of the edge sent every batch again.

**A blocked disk.** A home whose commit took 8 s had left the routes, but still answered a comparison as complete. With a discarding
edge, the device never asked the third home. Such a holder now answers as incomplete.

**Two full homes.** Their refusal arrived before the receipt of the third home, so the device paused for 2 to 3 s after each batch, and
a burst was delivered a few messages at a time. The receipt now ends that pause.

**An edge that is also a home, on a narrow link.** The standby forwarded the audit's fetch to that same relay, so a burst of 190 KB took over
10 s with 6 of 48 seeds. The fetch now excludes the edge first, which left 4. Those were caused by the last rule for a full downlink: a
fast device with a long round trip took an edge that delivered 13 KB/s for its own link.

| Option | That burst | The device on 2G, 9 seeds |
|---|---|---|
| Never postpone the first fetch | 0 of 96 late | 73 to 79 s |
| Postpone only from 20 KB/s | 0 of 96 | 71 to 82 s, or a violation |
| From 20 KB/s, or from 8 KB/s during a round | 0 of 96 | 71.2 to 71.4 s |
| **Measure the standby with one page** | 0 of 48 | 71.8 to 76.0 s, with a page every 30 s |

The third option (commit `a8d881c`) failed in a run of 120,000 seeds on both sides of its thresholds: an edge at 22 KB/s, and a link that fell
to 2G after a short round trip had been measured. No threshold separates the two bottlenecks, so one page now measures them. The new edge then
chose the slow relay as its holder, which the device now excludes. A replaying relay also kept filling a 2G link after its demotion, with 5 of 48
seeds late; such a connection is now closed.

Two failures changed the checker. A restored sender's only copy lay in a commit of 8 s at an isolated relay, and was reported late 1.9 s after
the first member could have had it.
A later seed showed that the checker ignored the 2G uplink of a sender with a full disk.

**The first pages.** A catch-up assumes events of 400 bytes. With 2 KB, the first pages delayed a live message on 2G by 2.4 s. A fetch
is now limited to twice its estimate or 16 KiB, which gives 1.7 s; later messages take 0.3 to 0.6 s.

## The cases can fail

| Defect put into the product | Failing cases |
|---|---|
| A slow reader's queue is never dropped | 3, with queues of 0.9 to 2.9 MB instead of 0.5 to 0.6 |
| No `Resync` follows the drop | 2 |
| A hot topic has no lower limit at the edge | 1, because nothing is refused at that load |
| The catch-up window is at least 2 MiB | 2 |

An ordinary seed takes 0.20 s instead of 0.16 (three ranges of 300 seeds, both builds at once on a loaded machine). That includes the
product's other changes of the same period. The searches of the longer logs were 9% until they went forward, which `memchr` vectorizes.

## Left as it is

With 36 connection slots for 24 devices, standbys took the slots in 1 of 7 seeds and one device stayed refused. A relay cannot tell a
standby from an edge before it has accepted the connection. The refusal is explicit, and the operator's guide states the limit. The
named case therefore limits only two of its three relays.

A device that catches up through a narrow edge stays there, and misses the ten seconds in 2 of 30 reseeds of seed 2001004911. The checker
excused that for one commit; a review rejected it, because the standby has capacity. Measuring the standby during every long catch-up was not
built: relays serve the credentials that have asked for least first, so in a reconnection storm every standby would look faster.
