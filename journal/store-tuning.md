# Making the device store fast

The first working engine released 56,000 events/s in an unblock storm and caught up at 58,000 events/s, against a target
of 100,000 for both. The expectation was that signatures would be the limit. They are not: verification runs on other
cores, overlapped with the writer, and the writer waited for it for less than a tenth of a catch-up. The limit is the one
thread that runs SQLite.

## Where the writer's time went

Timers in the first transactions of a storm, on a busy machine, per event: 5.5 µs to read and delete it from the held
table, 9 µs to apply it, 4 µs to commit. A profile was flat. The largest single entry was the kernel clearing new pages
for the growing WAL.

## Changes

A machine at load 40 to 100 could not resolve these one at a time: the same binary varied by a factor of two. So the
first three are measured together, on an idle 32-core machine, three alternating runs of commits `66b279a` and `9250575`.
That interval also has changes to sync and relays, which affect the catch-up and latency rows.

| | Before | After |
|---|---|---|
| Unblock, events/s (six runs) | 48,400–62,300 | 59,400–74,300 |
| Catch-up on 4 cores, events/s | 56,700–60,300 | 67,000–75,200 |
| Catch-up on 1 core, events/s | 36,400–39,000 | 38,500–48,300 |
| Peak RSS during catch-up, MiB | 28–30 | 39–40 |
| CPU per live delivery, µs | 797–803 | 633–645 |

1. **Two workloads.** A 2 MiB cache spilled in the middle of every large transaction, while a fleet of live devices would
   rather have a smaller one. The store now switches between 1 MiB with a WAL of 256 pages, and 12 MiB with 4,096 pages.
   Alone, on the busy machine, the larger cache and WAL took the median writer CPU of a storm from 15.1 to 13.0 µs per
   event, and the cache by itself to 14.1. Applied to live commits too, they raised those from 277 to 408 µs, which is
   why there are two settings.
2. **One range scan per key instead of two lookups per event.** Nearly every lookup for a duplicate or a waiter finds
   nothing, and IDs under one key are adjacent. Not measured alone.
3. **Build flags.** The bundled SQLite calls `fsync` unless told that `fdatasync` works, and AWS-LC spent about a tenth
   of a short fleet run's CPU samples measuring jitter to seed each process. Not measured alone.
4. **Sixteen drafts per row, and a faster hash for IDs.** Every message that had been a draft cost its recipients a
   second B-tree insert: 19 against 15 µs of writer CPU. Three alternating runs of the storm on each of two machines:
   31,800–38,900 to 40,700–53,400 events/s, and 51,700–59,200 to 56,300–68,600.

Enabling SQLite's query planner stability guarantee, to stop statements being compiled again, showed no gain beyond noise.

## What is left

The targets are missed; `docs/performance.md` has the current figures. Release moves each payload from one table to
another, the WAL writes it, and a checkpoint writes it again. The next step is to store envelopes once, in an append-only
file, with SQLite holding only offsets. That would also help the live path, where one 400-byte message writes four pages
(feed, ID index, digest, chain) and about 25 KB reaches the disk. It needs a second durable file to agree with the first
after a power loss, so it was not attempted without time to test it that way.
