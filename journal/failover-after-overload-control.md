# Failover after overload control

`73575b78` against `da765739`, alternating, with real device processes on 32 AMD EPYC cores that ran nothing else. Release builds with thin LTO, no warm-up, and the seeds
10501, 10502 and 10503 (`--set seed=N`), in that order in each cell. Each run executed `silent-relay.toml`, `hoska-bench unblock` and `hoska-bench catch-up --cores 4 --messages 100000`,
and for `73575b78` then the two sparse scenarios. Every scenario had a clean check, no late or missing delivery, and no send sealed without evidence.
Times are send-to-apply in ms, with windows of 10 s. The commits are 85 apart, so no difference is attributed to a single change.

## One of four relays fails silently

`scenarios/silent-relay.toml`, with 106,000, 113,000 and 116,000 deliveries. 31 to 34% of the senders were idle, and the machine was 87 to 90% idle.

| | Target | `da765739` | `73575b78` | |
|---|---|---|---|---|
| p50 | 55 | 67, 64, 68 | 60, 58, 60 | **Missed** |
| p99 | | 110, 94, 112 | 85, 85, 100 | |
| p99 outside the failure | 80 | 114, 95, 106 | 81, 88, 97 | **Missed** |
| Worst window's p99 | 200 | 115, 114, 120 | 88, 99, 114 | Met |
| Maximum | 10,000 | 155, 168, 182 | 112, 163, 146 | Met |
| Device CPU per delivery, µs | 350 | 1,012, 889, 981 | 839, 787, 864 | **Missed** |

`73575b78` is lower in every row for each seed. The median p50 fell by 10% and the CPU time by 15%; only in those two rows are the ranges clearly apart.
It always ran second, and with a slightly lower fsync p99: 14, 11 and 14 ms against 17, 13 and 15.

The failure's window had a p99 of 85, 99 and 114 ms, against 86, 114 and 120. For both commits it was the worst window with the last two seeds,
which it never was in [failover-after-leases.md](failover-after-leases.md).

## Unblock and catch-up

Both on four cores. The seed does not apply to them.

| | `da765739` | `73575b78` | Medians |
|---|---|---|---|
| Unblock, thousands of events/s | 111, 109, 83 | 80, 88, 90 | **19% lower**; ranges overlap |
| Its peak RSS, MiB | 26.1, 25.7, 25.6 | 26.8, 27.1, 27.1 | **5% more** |
| Catch-up of 100,000, thousands of events/s | 98, 91, 94 | 108, 96, 92 | 2% higher; ranges overlap |
| Its peak RSS, MiB | 41.9, 41.4, 43.6 | 45.0, 45.0, 43.1 | 7% more; ranges overlap |

An unblock lasts only 0.11 to 0.15 s, so three runs neither show nor exclude a regression.

## Two of twelve relays, or a zone, fail and return

Only `73575b78`. The relays are down from 20 to 80 s. The two scenarios ran at the same time, on a machine that stayed 95% idle.

| | Target | `two-relays-down-sparse` | `zone-down-sparse` |
|---|---|---|---|
| p50 | | 52, 53, 53 | 52, 53, 53 |
| p99 | | 60, 61, 61 | 61, 110, 59 |
| p99 outside the failure | | 60, 61, 61 | 61, 61, 60 |
| Worst window's p99 | 1,000 | 61, 127, 64 | 64, 115, 60 |
| Maximum | 10,000 | 199, 196, 64 | 73, 115, 63 |
| Worst window from 20 s after the failure until the return, over the worse one before it | 1.5 | 1.0, **2.1**, 1.0 | 1.0, 1.0, 1.0 |
| p99 of the window in which the relays return | | 57, 59, 61 | 59, 59, 58 |
| Most connections per device | 2.2 | 2.02 | 2.09 |
| Device CPU per delivery, µs | | 1,338, 1,475, 1,403 | 1,496, 1,612, 1,601 |

- **The 2.1** is one window of 127 ms, from 50 to 60 s. The two before the failure had 61 and 56 ms. Its cause is unknown. `zone-down-sparse` had 115 ms in the same window,
  but the two share the seed as well as the machine, so that does not show which is responsible.
- **The second 1.0 of `zone-down-sparse`** hides that window, because one before the failure had 111 ms. Over the other one, of 60 ms, it would be 1.9.

"Outside the failure" omits only the messages from 1 s before until 10 s after a failure or a return. `zone-down-peak` was not run.
