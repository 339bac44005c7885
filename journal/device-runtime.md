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
  threads could gain under 10%, so they stay. The store is the bottleneck.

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
