# Committing live messages

## Problem

In a fleet pilot, devices wrote 24 KB to disk per delivery, which saturated the hosts' disks and would wear a phone's flash. One
message dirties a page each of the feed, the ID index, its digest and its author's chain, and a checkpoint writes them again.

## Options

| Option | Verdict |
|---|---|
| Pages of 1 KiB | Not built. A catch-up would make four times the system calls. |
| Commit only the event, and keep the index, digests and chains of recent events in memory | Not built. Every query would have to merge memory with the tables. |
| Keep the transaction open, and sync the envelopes to a plain file | Not built. It needs its own checksums, and bypasses the VFS on which the simulator cuts power. |
| **Keep the transaction open, and sync the envelopes to a second database with 1 KiB pages** | Chosen (`23a554a`). Queries see the open transaction, so none changed. |

A replay must reproduce the feed that was shown. So a batch commits normally if it has a control event, meets a pending cascade
or causes an acknowledgment, which is sealed with randomness. Direct and urgent messages therefore gain nothing. Any other write
also commits what is open.

## Results

`hoska-bench latency` at `f1d1944`, which also has the alternatives; three alternating runs on an idle 32-core machine. Bytes are
those of all processes, relays and setup included, over 20,592 deliveries.

| Commit | KB written per delivery | Device CPU per delivery, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| At once, to the main database | 26.7–27.2 | 514–549 | 6.0–6.6 | 11.8–13.4 |
| **At once, to the redo log** | 10.9–11.0 | 508–541 | 5.9–6.6 | 10.5–12.2 |
| At most every 50 ms, to the redo log | 8.0–8.2 | 312–351 | 74–76 | 121–127 |

We expected less CPU too, and got none: a bare write and `fdatasync` cost 105 µs for one page and 144–170 µs for five. In
`scenarios/t7-many-groups.toml`, where membership changes force several commits a second, bytes fell only from 39 to 24 KB (one run each).

## Fixed against adaptive group commit

The writer is adaptive: it commits at once, and what arrives meanwhile shares the next commit. A fixed interval of 50 ms caps
the commits for arrivals at 20 a second, against up to 53 here (by construction; fsyncs were not counted). It saves 39% of the CPU,
but it holds back the sender's writer as well as the recipient's, and adds 110 ms to a p99 whose whole budget is 150 ms. The average
device of the reference load gets 13 messages a second, and would save much less. It was removed in `5ece246`.

## Where the CPU goes

Of the writer's samples, the redo log's write and sync are 26%, decryption and verification 10%, the other work of admission 18%,
and sockets and the event loop 14%. Caches are cold at every wake-up, so each step costs several times what it does in a batch.
Keeping keys and their outcomes across transactions (`bbdeb7d`) removed calls that were 3% of the samples, which is below the
noise of a run and was not timed.
