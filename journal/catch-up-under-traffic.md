# Catch-up under live traffic

After a 3 s outage of 27,746 devices, each relay sent 200 to 280 MB of backlog, several times what its devices had missed,
and catch-up was bound by that egress. Up to a factor of 1.6 is the hop from a holder to the edge. Our guess for the rest was
that every device lists the whole current epoch.

`sync_client/reconnect.rs` counts the answers per member on a virtual clock: 20 members miss 3 s of a group whose epoch has
300 messages. The guess held only for devices that have an event which the holder lacks. There were two more causes. A read
had no end, so one that waited in a queue returned the live events again. And an audit downloaded whatever the edge was
still delivering.

| Bytes of answers per member | Before | Tail of the list | End of the read | Audit lists | All three |
|---|---|---|---|---|---|
| 2 messages/s, an unsent message | 7,114 | 3,844 | 7,114 | 7,114 | 3,844 |
| 20 messages/s | 22,092 | 22,092 | 21,432 | 21,435 | 20,775 |
| The same, an unsent message | 26,886 | 23,515 | 26,886 | 26,056 | 22,685 |
| 20 messages/s, pages wait 2 s | 29,531 | 29,531 | 20,933 | 27,964 | 20,880 |
| The same, an unsent message | 29,108 | 25,738 | 28,290 | 28,023 | 24,654 |
| 20 messages/s, 2G link | 34,805 | 34,805 | 35,932 | 27,713 | 25,915 |

The missed messages are about 2,000 and 20,000 bytes, and more on the 2G link, whose handshake extends the outage.

A list now starts 32 IDs plus the difference of the counts before the holder's end, and its answer has the fingerprint of what
it skipped. The device compares that with its own unlisted events, omitting as many of the newest as it has too many. The first
plan was to check the tail against the comparison's fingerprint, without a new field. That cannot work: it needs the full IDs
of the unknown events. A sketch of the set difference would not depend on the order, but needs a decoder and a size estimate,
and was not built.

The price is one more round trip for an old gap: one missing event of 10,222 takes 0.28 s instead of 0.24 s. A holder still
scans the skipped IDs. An audit that is behind across a rotation still reads.
