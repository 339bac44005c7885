# Failover after leases and takeovers

`d53f8019` against `74fb5d5`, alternating, with real device processes on 32 cores that ran nothing else. Release builds with LTO, and the seeds
9620, 9621 and 9622, in that order in each cell. Every run had a clean check and no missing delivery. No send of `d53f8019` was sealed without evidence.
Times are send-to-apply in ms, with windows of 10 s.

## One of four relays fails silently

`scenarios/silent-relay.toml`. 31 to 37% of the senders were idle.

| | Target | `74fb5d5` | `d53f8019` | |
|---|---|---|---|---|
| p50 | 55 | 102, 96, 109 | 63, 59, 69 | **Missed** |
| p99 | | 1,040, 1,212, 1,098 | 106, 89, 110 | |
| p99 outside the failure | 80 | Not reported | 109, 93, 115 | **Missed** |
| Worst window's p99 | 200 | 1,327, 1,311, 1,360 | 116, 96, 117 | Met |
| Maximum | 10,000 | 1,533, 1,557, 1,747 | 166, 112, 145 | Met |
| Device CPU per delivery, µs | 350 | 932, 912, 970 | 878, 799, 975 | **Missed** |

The failure is no longer visible: its window had a p99 of 96, 84 and 94 ms, which was never the worst of the three.

The p50 rises with the run's deliveries: 59 ms at 76,000, 63 at 101,000 and 69 at 114,000. The machine was 79 to 87% idle. My guess is that
a message to about 200 devices wakes them all at once, and they then queue for 32 cores and one disk. The stages of these runs were not kept, so that is not shown.

## Two of twelve relays, or a zone, fail and return

Only `d53f8019`. The relays are down from 20 to 80 s, or to 70 s at peak load. The two sparse scenarios ran at the same time, on a machine that stayed 90% idle.

| | Target | `two-relays-down-sparse` | `zone-down-sparse` | `zone-down-peak` |
|---|---|---|---|---|
| p50 | | 57, 60, 60 | 57, 59, 60 | 246, 120, 143 |
| p99 | | 78, 133, 74 | 77, 104, 79 | 1,344, 324, 393 |
| Worst window's p99 | 1,000 | 90, 143, 79 | 98, 127, 85 | **1,737**, 520, 590 |
| Maximum | 10,000 | 311, 174, 89 | 98, 164, 92 | 3,051, 1,009, 1,011 |
| Worst window from 20 s after the failure until the return, over the worse one before it | 1.5 | 0.9, **2.1**, 1.1 | 0.8, 1.0, 1.2 | 1.3, 1.0, 0.6 |
| p99 of the window in which the relays return | | 63, 104, 76 | 66, 96, 85 | 918, 520, 385 |
| Most connections per device | 2.2 | 2.02 | 2.12 | 2.09 |

- **The 2.1** is one window of 143 ms. The two before it had 71 and 73 ms. Its cause is unknown; the host took 2% of that run's time.
- **`zone-down-peak` is bound by the machine,** which has one disk for 700 devices. Its fsync p99 was 137, 49 and 57 ms, and the p99 was already 291 to 795 ms
  before the failure. In the first run the host also took 11%, and only 14% of the time was idle.

`hoska-bench baseline` ran once. Its idle senders had a p50 of 66 ms, a p99 of 98 ms and a worst window of 148 ms.

[where-the-time-goes.md](where-the-time-goes.md) has the relay budget and the runs on many machines, where the tail is far longer.
