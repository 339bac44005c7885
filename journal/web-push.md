# Web Push

A closed or frozen app has no connection, so a relay must remember it and decide when it has missed something.

| Question | Chosen | Rejected |
|---|---|---|
| Who holds a subscription? | The edge and the standby, which keep following the connection's topics. Two copies survive one failure, and a closed app costs what an open one does between relays. | The replicas of each topic: a device with 20 groups would register at most of the network, and three replicas would push for each message. |
| When is the app closed? | When an event is not followed by a registration within 4 s | The end of the connection: a frozen worker can keep its socket, and a phone in a dead zone closes nothing. A periodic lease: it misses the messages of its last interval, or pushes for those that the user has read. |
| Whose VAPID key? | The app generates one for each subscription, and gives it to its two relays. | One key of the operator on all relays: a stolen relay would force every app to subscribe again. |
| Which URLs may a relay call? | The origins in its configuration, without redirects | A filter for private addresses, which must be repeated after every name lookup |
| Library | `web-push-native` for RFC 8291, `p256` for the token's signature, and hyper | Its feature `vapid` adds about 20 crates, among them RSA and ML-DSA. `ureq` with rustls needs a thread for each request. |

A shard's cost is one flag for each event, and one `try_send` if a subscription watches the topic. The queue is polled every 100 ms, so no shard makes a
system call for it. Everything else runs on the handshake threads, which have a lower priority. At most 50 subscriptions per second are synced to the disk, and a renewal writes only once a day.

A relay that the device has left gets no more renewals, and cannot tell that from a closed app. The doubling interval bounds its ordinary pushes at 14 in the 30 days of a subscription.

The tests use push services on loopback. No vendor's service has been contacted.

One relay of a debug build, with subscriptions of ten topics that all share one group, and a push service over plain HTTP (single runs at a load of 100 on 32 cores):

| Subscriptions | Start | Memory | First and last push after a message | CPU time | `hoska send --wait`, median of 21, before and during the pushes |
|---|---|---|---|---|---|
| 100 | 0.1 s | 3.5 MB | 4.1 s, 4.2 s | 0.2 s | 20 ms, 23 ms |
| 20,000 | 2.7 s | 61 MB | 4.2 s, 40 s | 17 s | 26 ms, 27 ms |

The 64 requests per tick allow 640 pushes/s. Each opens a connection, so a distant service with its three round trips allows fewer; reusing connections is the next gain.
