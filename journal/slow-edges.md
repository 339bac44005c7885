# Edges with a narrow link

## Problem

Each batch had 100,000 new ordinary seeds, 10,000 with overlapping relay faults and 10,000 with overload.

| Commit | First ordinary seed | Failures of each kind |
|---|---|---|
| `9aa0ad4` | 800,000 | 14, 2, 11 |
| `74b4edf` | 1,000,000 | 3, 1, 0 |
| `5315a03` | 1,100,000 | 3, 0, 0 |
| `a1e89c9` | 1,200,000 | 2, 0, 2 |
| `96cb38a` | 1,300,000 | 2, 1, 3 |

In five failures of the third and fourth, a device downloaded or uploaded 16 KB messages through a relay with 27 to 109 KB/s, while its
standby was idle. Every page and receipt counted as progress, so no timeout fired. The rate of failures has not fallen since the second batch.

## Downloads

Four scenarios with 300 seeds each:

| Variant | Failures | Cost |
|---|---|---|
| Before | 59 | |
| After 2 s, the standby lists the backlog, and 32 IDs count as announced | 23 | 84 duplicates on 2G, and 10 KB of lists per device when relays are merely busy |
| The same, only below a round trip of 150 ms and above 8 KB/s | 42 | Still the lists |
| Take the IDs from the edge's own queue, and list only after 3 s without an answer | 28 | Twice the pages when relays are busy |
| The same, but leave out the next two windows (`a1e89c9`) | 32 | A rotation took over 1 s on 2G, which I noticed only in the full test run |

The last variant stays, and does not sample the queue on a 2G round trip. `a1e89c9` ran beside its parent with real processes, three times:

| | Parent | `a1e89c9` |
|---|---|---|
| `backlog-storm.toml`, slowest catch-up, s | 6.8, 7.9, 6.6 | 7.3, 5.3, 7.5 |
| `failover-storm.toml`, p99, s | 7.8, 10.5, 3.8 | 10.9, 7.0, 5.7 |
| The same, maximum, s | 19.4, 26.8, 11.4 | 24.2, 27.0, 18.9 |

The ranges overlap. No change in this file was run on many machines.

## Uploads

An edge that is a home acknowledges at once, and then needs seconds to forward the batch. The device now leaves it when the
answer to its probe comes long after that receipt. A fixed limit of 1 s took three scenarios from 16 to 2 failures in 300 seeds,
but also caused a swap on a 2G downlink, where the answer waits for the batch's own delivery. The limit now includes that time.

The constants were chosen while watching these scenarios, and single seeds flip with them. With 750 ms and only first attempts
counted, two upload scenarios failed. With 500 ms they pass, and `known-failures/backlog-through-a-slow-edge.jsonl` fails again.
The rules lower the rate of this failure and do not remove it. An edge that is not a home gives no early receipt, and is not detected.
One rule that compares the throughput of both connections should replace all of these.

## Duplicates on 2G

In seed 2004000507, three connections fetched the same list in the same order. It failed 2 of 100 seeds before the sampling above and 8
after it. Reversing an auditor's list gave 7, shuffling it 4, and also dropping committed events from the remainder of a fetch 2.
