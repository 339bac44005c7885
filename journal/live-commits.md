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

## A plain file

`strace` of a device with 13 deliveries a second showed one `epoll_wait`, one read and one `fdatasync` per delivery, and six `pwrite`. While the log's table grew, an append wrote its leaf, the parent and
page 1, which is 3.1 KB and so mostly two blocks. A WAL that grows also makes the sync commit the file system's journal.

The log is now `device.db-redo`, a chain of checksummed records that never cross a block if they fit into one. The objection above was wrong: the file is opened through the platform's VFS, so the
simulator cuts its power as before. It grows by 64 KiB of zeros at a time. An old `redo.db` is read at the opening, and removed once the store has its records.

The runs are those of [bad-wraps.md](bad-wraps.md#the-audit-follows-the-seal). Bytes are the whole machine's, with the relays and the benchmark's records.

| Per delivery | KB written | Writer's CPU, µs | Times scheduled |
|---|---|---|---|
| `large-group`, `5c314d6f` | 10.8, 11.2, 12.3 | 1,260, 1,340, 1,344 | 7.8, 7.7, 7.6 |
| New | 7.3, 7.2, 7.3 | 1,128, 1,166, 1,208 | 6.8, 6.7, 6.5 |
| `silent-relay`, `5c314d6f` | 12.6, 12.6, 13.1 | 1,012, 1,058, 961 | 6.5, 6.6, 6.4 |
| New | 9.7, 9.6, 9.6 | 862, 933, 858 | 5.8, 5.8, 5.7 |

T7 is missed. An append is now 4 KB. I did not divide the rest; one traced send wrote 49 pages to the WAL, which a checkpoint writes again. The writer waits for input 1.1 times per delivery,
so the other schedulings are within `fdatasync` or are preemptions. This profile of `5c314d6f`, on a saturated machine, has no large item, because every step runs with cold caches:

| Part | Share of the device's samples |
|---|---|
| `fdatasync` | 16% |
| The redo log's SQL and writes, which the plain file replaces | 7% |
| Decryption and the signature | 11% |
| The message's SQL: duplicate check, feed, digest and chain | 14% |
| The sync client's step, of which `follow_roles` is 5% | 18% |
| Sockets, TLS, frames and link emulation | 10% |
| `epoll_wait` and the runtime | 6% |
| The application's calls | 8% |

A checkpoint between commits, so that no send waits for one, is in `be336a09`. It was removed in `f94fd21b`. Its gain was not measured alone, and it lets a full disk take a further send into the reused WAL, which two tests expect to be refused.
