# A third relay, and faster reconnection

## Problem

A device kept its edge and its standby however slow, throttled or dishonest both were. Four stored failures had only that cause, with up to
11 s of lateness. At a round trip of 1 s, a NAT drop took 11.3 s, and a link that is up for 5 s per minute lost 13 of 39 messages.

## A third relay

The rule is: when work has waited for 1 s plus four handshakes, dial another relay. Work waits while a request is overdue or
refused, while one finds no window, or while the edge is inside a frame. The new connection is a listener, so the work tables
need no change: it is one more path.

Late runs of 13 stored failures and 6 shrunk seeds, on the virtual clock:

| Step | Late runs | What it showed |
|---|---|---|
| Before | 38 of 95 | |
| Dial whenever work has waited | 22 of 95 | Both uploads through slow relays pass. Two cases with a 2G device got up to 7 s later, and a seed with two faults failed. |
| Keep the connection only if its handshake is not delayed | | The 2G cases returned to their old figures. |
| A frame that is incomplete counts as waiting work | | `both-fetches-of-an-omission-fail` went from 2 late runs of 4 to none. |

**Telling the device's link from two slow relays.** Both give full windows at the target latency on both connections, so nothing that
the device measures there separates them. A third connection does: the windows keep at least 150 ms of queue at the bottleneck, and
its handshake crosses that queue only if the bottleneck is the device's link. A trial is therefore dropped if TCP takes 100 ms more than the
longest round trip of the other connections, or TCP and TLS together take 100 ms more than two. On a full link it costs one TCP handshake.
It must then answer an empty query within the same limit. The cost of this test is that a relay which is 100 ms farther away is passed over.

Rejected without a trial:

- A threshold on the goodput. A 2G downlink (31 KB/s) and a slow relay (25 to 130 KB/s) overlap.
- Comparing the goodput before and after. The device has then paid for the subscriptions and a round of every topic.
- Replacing the listeners of a partition by this rule. Nothing waits when events are saved on a side that the device does not hear.
- Dropping the topic filter of cut homes. Relays notice a returning peer at different times, so the whole fleet would dial.

The first deadline allowed one round trip from the last progress. The simulator reports TCP and TLS as one event, so every trial
failed above 100 ms. The stored cases have short round trips and did not show it; seed 2007302678 did.

Two more mistakes reached the main branch:

- **The runtime reported a partial TLS record after every read.** The edge therefore always seemed to be inside a frame, every device opened two
  listeners, and `failover-storm` collapsed in three runs of three. Neither virtual transport has TLS. A unit test of the sockets now covers the report.
- **Handshakes alone did not detect a storm.** Relays pace answers and not handshakes, so `failover-storm` had 606 handshakes for about 330 lost connections.
  The empty query was added for that. It also removed the one trial in five that had passed on a full 2G uplink, where the queue varies.

Not built: dialing a home that both connections report as unreachable. It would fix `member-carries-an-event-from-a-cut-home`, but the whole fleet would
then handshake with every relay at the moment of its return.

## Reconnection

A trace at a 1 s round trip and three relays showed where the time went:

| Stage | Before | Change |
|---|---|---|
| From the link's return to a SYN | Up to 2 s. Each relay had one attempt, which the kernel repeats, and a backoff followed its timeout. | A new attempt every 0.5 s, also to a relay that has one; backoffs count from an attempt's start |
| The second connection | Abandoned when the first was accepted, then dialed after up to 2 s more | Kept if the last round trip exceeds the interval between attempts |
| The standby after a NAT drop | The two silent relays were not redialed for 6 s | They are the last resort, at once |
| The new edge | Became the standby, was probed, and took over two round trips later | Replaces a silent edge at once, because its handshake is the probe |
| The first requests | After two lost SYNs, Linux starts with one segment. TLS's last flight took it, and `Welcome` came after 2.25 s. | They share that packet, and `Welcome` comes after 1.19 s |

Both connections are now established 2.1 to 3.1 s after the link returns. The limit of TCP and TLS 1.3 is 2.07 s.

The slowest message at a round trip of 1 s, in single runs of optimized builds at a load of 50 to 200. Short uptime had a drain of 70 s.

| Step | `t11-nat-drop` | `t11-short-uptime`, to the device | From it |
|---|---|---|---|
| Before | 11.2 s | 21 of 32 late or missing | 27 of 30 |
| Redial at once, replace a silent edge, keep the second attempt | 11.3 s | 21 of 32 | 27 of 30 |
| An attempt every 0.5 s | 11.0 s | 28 of 32 | 3 of 30 |
| Concurrent rounds, by another change | 9.8 s | 20 of 32 | 9.7 s |
| The shared packet | | 5.0 s | 4.7 s |
| No false listeners, and listeners are probed with the standby | 8.9 s | 5.2 s | 4.8 s |

No single step shows much, because a period of uptime either completes the whole chain or achieves nothing. Of the 8.9 s, 2.6 s are the detection, 2.1 s
the handshake, and the rest a comparison, a list and a fetch.

Other seeds then showed a livelock. If the device has events that the holder lacks, a gap needs a list before its fetch, which ends after 5.3 s. Seed 3
repeated the comparison and the list in every period, and 25 of 38 messages were late or missing. The listed IDs now outlast the outage, and are fetched
right after the next handshake. Seeds 3, 4 and 5 then took at most 9.2, 8.9 and 8.7 s of uptime, with a drain of 130 s. Seeds 1 and 2 had taken 5.1 and 4.9 s.

Not fixed, by calculation: an idle device at that round trip can take about 12 s after a NAT drop, because its next heartbeat may be 4.6 s away.

**TLS resumption was not built.** Without early data it saves no round trip, and the handshake's bytes take 0.07 s on 2G. Early data would save one, but
can be replayed, and needs tickets that survive on every relay. TCP Fast Open needs a sysctl on the relay, and its cookie ends with the address.

**A safety fault on the way.** A connection that was dialed after both had died became the standby. Its promotion then left the topics synced,
as for a standby that has listened all along, so drafts could be sealed before any comparison. A promotion now keeps that state only if the old edge sent
bytes after the new one had subscribed.

## Idle traffic

A packet capture shows 130 bytes every 4.24 s, which is 110.4 KB per hour. The earlier 120.1 KB included about 2.5 KB in the first seconds of a 900 s run: the
heartbeats of an active edge, and a direct connection of the revocation lookups. Runs now give 119 KB per hour over 900 s, and 113 KB over 3,600 s; the heartbeats have not changed. An interval of 9 s would give 104 KB, but leaves 0.2 s of the ten for a silent standby beside
an omitting edge. TCP keepalives cost 104 bytes, but a paused relay's kernel answers them.

A cut of only the device's packets is still noticed after up to 13 s, because each connection passes one more frame. If the standby has the message, that frame
announces it, and the device pings. If neither relay has it, the delivery is up to 1.4 s late (`only-relay-damages-an-unsaved-event`). Replacing every fourth
heartbeat by a ping would already cost 127 KB per hour.

## Size

These files had about 1,750 lines and 30 time constants, and have about 1,800 and 22. One ordered list replaced the separate edge, standby and listeners, and one failure time
replaced two of each relay. The trials took the lines that this saved. The dialer's four backoffs remain, because storms tuned each of them.
