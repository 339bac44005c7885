# Long events in fragments

## Problem

On a 2G link that is up 10 s per minute, a 60,000-byte text never arrived in 15 minutes, while 1.4 MB was uploaded. Its frame needs 9.6 s of
the uplink, every reconnection started it again, and the messages after it waited.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where a partial upload lives | At the edge, and the device returns there | The relay that answers first after an outage is arbitrary, and a return costs a third handshake |
| | At the topic's homes | Three copies of every fragment, and a second publish path |
| | At the edge, and the next edge copies it | Chosen. A hedge then also moves a transfer without repeating it. |
| How a long event is downloaded | Its ID is announced, and the device fetches ranges from a holder | Two more round trips, and one read between relays per recipient |
| | The edge offers it from a cache, and the device requests ranges | Chosen. The relay keeps no state per connection. |
| What is split | Any long frame | A delivery and a page of the same event would not share a prefix |
| | The envelope, named by its hash | Chosen |

Splitting alone lets nothing overtake, because the kernel's buffer takes the whole event. So the device limits the unanswered fragments
to 300 ms of queue. A page stays in one frame if the device has asked for that many bytes, so a catch-up on a fast link is unchanged.
The limit of 20 KiB keeps the chunks of attachments in one frame.

## What failed

- The publisher's timeout moved a healthy upload to another connection every 3 s, which took it above 13 s for 10.5 s of link time. Acknowledged
  fragments now count as progress.
- Each move repeats up to a window, 12 KiB on a new connection, because fragments in flight on the old one arrive too.
- A window of fragments shared one TLS record, which the receiver can read only as a whole. All acknowledgments came together, and the link idled
  for a round trip per window. The virtual clock has no TLS and did not show it. Now each fragment starts a record.
- A publisher downloaded its own long event when the edge offered it. It now skips the offer.

## Results

| Case | Result | Plain TCP |
|---|---|---|
| `t11-large-text.toml`, in uptime | Never before; 15.5 s with shared records, 13.7 s without | 11.6 s |
| `t11-text-mix.toml`, the slowest long text from 2G, in single runs | 14.7 to 15.9 s with shared records, 16.0 s without | 10.9 s |
| 60,000 bytes up a continuous 2G link | 14.4 s with shared records, 11.1 s without | 10.2 s |
| Texts of 60,000 bytes from three devices down that link, the slowest | 9.6 s with shared records, 7.0 s without | 6.2 s |
| Virtual clock, up 10 s per minute: 60,000 bytes up, through different edges | 3 periods, 69 KB sent | |
| The same: 300 KB down | 4 periods, 371 KB received | |
| Virtual clock: a short message during a transfer over 2G | 0.46 s up, 0.30 s down | |

Partial transfers are kept in memory, so a restart of the process repeats them.
