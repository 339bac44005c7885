# A copy over a slow link between relays delayed urgent messages by up to a minute

Two new finds, rank 2. Status: fixed for a new disk, and partly for added relays.

**Found by** an independent tester (a model) of the operator's tools, with links of 2 Mbit/s. While a new disk was needed for the second receipt, 16 urgent messages stayed unsaved for over 60 s.
While three added relays copied, deliveries took 13 to over 40 s.

**Cause.** A scan kept 2 MiB in the link's queue, in pages of 512 KiB. Each page blocked the link for 2 s or more, so the edge refused publishes as `Overloaded` and answers expired. The
three round trips for a partition's invitations, which a receipt waits for, each queued behind all of it.

| Change, each on top of the previous | Saves during a disk's copy |
|---|---|
| Pages of an archive precede the other backlog, and an empty archive is listed without a comparison | 35 to 47 s |
| Short ones do not need the backlog's share of the uplink, which a trace showed unused for 12 s | 19 to 37 s |
| A scan queues four pages, which start at 32 KiB and double only while nothing waits | 1.5 s |

With all three, the added relays took 6, 9 and 12 s, and once 18 s for a tester, on a loaded machine. A fixed short page would limit one topic to 32 KiB per round trip on any link.

**Cost.** A scan reaches its full page length after 200 ms and four round trips. Its requests name fewer IDs, so that they stay shorter than the pages.

**Not fixed.** Without a complete home on its connection, a member still uploads chunks to a home that is copying them.

**Tests.** `empty_disk_behind_a_slow_link_signs_during_its_copy`, and the scripts `history/copy_to_a_new_disk_blocks_saves` and `history/added_relays_delay_messages`.

**A stored scenario.** The new offers shifted `stalled-catch-up-of-a-sender-1153116`, and 1 of 40 seeds became 0.4 s late. The device had left a congested edge, and then asked that relay for a page through another one.
A round now avoids a holder whose own connection has a late request, if it has another path.
