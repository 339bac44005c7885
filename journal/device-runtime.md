# One thread for the store and the sockets

## Problem

A delivery should cost as few wake-ups as possible, a busy writer must not look like a dead relay, and memory must stay
bounded during a catch-up.

## Options

1. **Sockets on the application's runtime, with a bounded channel to the writer.** Not built. Each delivery wakes two threads,
   and the channel needs its own backpressure and batching.
2. **The writer polls the sockets.** What arrives during a commit stays in the kernel and goes into the next commit, which is
   both group commit and backpressure. The cost is that TLS, parsing and hashing do not overlap with the commit.

## Results

Measured on a shared machine at a load of 30 to 80, so times are noisy.

- `strace` shows one `epoll_wait` and one `recvfrom` per delivery. Everything else is SQLite's writes and one `fdatasync`.
- During a catch-up on loopback, `strace` shows a full batch ready after every commit once the window has grown, so the writer
  does not wait for the network. It ran at 59,000 to 73,000 events/s on four cores and 47,000 on one, in 38 to 44 MiB.
- Parsing and hashing envelopes were about 1.1 µs of the writer's 14 to 16 µs per event in that run. Moving them to other
  threads could gain under 10%, and later gained about 4% (`store-tuning.md`). The store is the bottleneck.

## A saturated device

In a fleet pilot with saturated machines, devices in 120 groups sent messages 25 to 46 s late. Each iteration of the writer
then takes several slow commits, and four things assumed that it was short:

| Assumption | Now |
|---|---|
| Calls get 2 ms per iteration, which is one call | They get as long as everything else took, and at least 20 ms |
| Receipts are committed at once | They wait up to 500 ms while events keep arriving |
| A late receipt means a full uplink, so the window stays at 3 KiB | It is at least 32 KiB below a 150 ms round trip |
| An iteration adds at most 100 ms to the client's clock, which slowed every retry | At most 500 ms |

We found these by reading, and did not measure them one by one. With all four, 780 devices and three relays on four cores still
had sends 13 s late, because the load generator issued one device's sends one after another. Once it batched them, sends were
0.4 s late at the 99th percentile and the slowest delivery took 5.0 s. The machine's other load differed between those runs.

## A slow disk

Large fleet runs still had deliveries 20 s late. Once the report listed the slowest sends by stage, they turned out to be on
machines whose fsync had risen to 250 ms at the 99th percentile. A library that delays every fsync by 200 ms reproduced it with 55
devices, 100 messages/s and one paused relay. Each row is one run and includes the rows above it.

| Change | Until sealed, max | Send-to-apply p99 | Worst window p99 | Max |
|---|---|---|---|---|
| None | 14.2 s | 14.9 s | 21.5 s | 29.4 s |
| Queued calls and pending work share one fsync | 4.3 s | 6.0 s | 15.3 s | 19.6 s |
| The query window allows for a whole iteration up to 2 s and grows with lists, and calls count on the clock | 4.0 s | 4.1 s | 5.3 s | 11.1 s |
| The writer yields between calls and sockets | 4.2 s | 4.2 s | 4.5 s | 10.4 s |

Each send had paid its own fsync, and drafts were sealed for one group per iteration, lowest ID first. After a failover the device
also took its own slowness for a full link, and shrank its window to two lists per iteration.

| How to share the fsync | Verdict |
|---|---|
| One SQLite transaction with a savepoint per call | Not built. A full disk would fail every call of the batch, reads included, and backups cannot run inside it. |
| Commit without syncing, then one synced commit of a dummy row | Not built. That commit can itself fail on a full disk, after the others have succeeded. |
| **Commit without syncing, then sync the WAL file** | Chosen. Errors stay with their calls. Replies, the feed and the network wait for the sync, and its failure stops the device. |

Reading the loop for this showed another flaw: tokio updates a socket's readiness only when the task yields, so what arrived
during the calls was not read until the iteration after. The writer now yields between the two.
