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

## The storm, second pass

The plan was to keep envelopes in an append-only file. A profile showed a cheaper fix: held events arrive shuffled, so each
of a storm's three transactions rewrote nearly every page of the held table. A payload now stays where it was first stored.

`hoska-bench unblock`, five alternating runs per build on a shared machine; median and range. Each row includes those above.

| Build | Events/s |
|---|---|
| Before | 52,000 (51,000–65,000) |
| The AVX-512 backend of `curve25519-dalek` (see below) and frame pointers, neither of which the product uses | 57,000 (54,000–89,000) |
| Payloads stay in place (`43cf8e5`) | 64,000 (59,000–99,000) |
| No lookup for a predecessor that is later in the batch (`93c401d`) | 77,000 (61,000–98,000) |
| One core left to the writer, fewer and smaller hash sets (`197c5e8`) | 91,000 (70,000–101,000) |
| Drafts recorded by sequence, and a 4 MiB cache (`7f7c54e`, `317236d`) | 80,000 (71,000–100,000) |

Adjacent rows overlap, so only their sum is established. Default builds on an idle 32-core machine, nine alternating runs:
68,000 (54,300–90,200) at `0311cef` and 117,200 (84,400–130,700) at `f1d1944`. On another idle machine, `56285a2` gave
98,400 (80,900–125,000), and 115,500 (87,000–116,900; three runs) with 2M orphans. On the shared machine, three alternating
runs with those orphans were 1.08 to 1.41 times slower than without.

## Catch-up, second pass

The same pair of commits showed no gain in catch-up: 80,800 (71,700–88,500) and 79,800 (70,800–94,300), six runs each. End-to-end
rates were too noisy to judge single changes, so we timed the writer's phases at `02bc6d2`, in six runs on four cores.

| Phase | µs per event | Alternative |
|---|---|---|
| Network, parsing and hashing | 0.9–1.6, median 1.2 | 1.5–1.6 with hashing on the writer alone |
| Admission | 0.5–0.8 | |
| Waiting for verification, or verifying | 2.0–7.3, median 2.2 | 2.7–4.9 with a fourth thread; 12.3–14.6 on one core |
| Applying | 3.7–5.5 | |
| Digests, chains and drafts | 0.6–0.8 | |
| Commit with a rollback journal | 1.5–3.6, median 1.9 | 2.6–3.1 with the WAL |

- **Rollback journal (`317236d`).** Almost every page of a catch-up is new. The WAL writes it, reads it and writes it again,
  while a rollback journal saves only old pages. A commit takes four fsyncs instead of one, which is worse on a disk with a
  slow fsync (not measured). So the store switches only when 3,072 events arrive together. Random simulations never reach
  that size; with the threshold lowered to 4, 3,000 seeds passed.
- **Short first chunks, and no verification on the writer (`56285a2`).** Six alternating runs: 89,500 (77,700–99,300) to
  96,300 (76,000–97,600). The storm's median fell from 110,800 to 98,400 in nine runs each, with both means at 101,000.

## What did not help

The first three rows are from a C program that only inserts such rows, three runs each.

| Idea | Result |
|---|---|
| 32 rows per `INSERT` | 1.8–1.9 µs per row against 1.8–2.3. The B-trees cost the time, not the statement. |
| The ID index as a table that is filled in sorted order | 1.3–1.8 µs. Not worth a buffer that every read must consult. |
| Pages of 16 KiB | Commit 3.5–4.8 µs against 4.3–5.8, but every small commit would write four times the bytes. |
| Chunks of 256, releases of 8,192, a read budget of 4 MiB | No gain beyond noise. |
| `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'` | Catch-up 89,100 (71,200–103,000) against 96,300. Point decompression, which is not vectorized, is then half of verification. |

## What is left

Catch-up misses its target: 96,300 events/s for 100,000 events, and 78,300 (71,600–90,800) for a million. The storm is at
its target, with about half of the runs below it. The writer's phases add up to 9 µs and run one after another, and the
verification threads are idle during the network and commit phases, a third of the time. Overlapping those needs a
`Replica::receive` that returns before its commit, and a sync client that learns of the commit later. That was not built.

## Verifying ahead made a catch-up slower

`be336a09` passes a download's messages to the pool as their pages are parsed, so verification overlaps with reading. `a9b64b24` removes it. Events per second for 100,000 messages, alternating on idle machines, without LTO:

| Build | Four cores | Beside it, without | Two cores | Without |
|---|---|---|---|---|
| Verifying ahead, three runs | 64,700 to 70,600 | 85,700 to 93,900 | | |
| Also parsing on the writer, twelve and three runs | 53,800 to 77,700 | 65,500 to 83,900 | 59,400 to 65,100 | 52,900 to 57,000 |

I took the first loss for parsing that queued behind verification on the pool. Removing that did not end it, and I have not profiled the second. Peak RSS rose by about 5 MiB.

Pipelining cannot reach 150,000 events/s, which allows the writer 6.7 µs: its phases above take 9 µs without any wait. In a profile of a catch-up, the feed's insert is 30% of the writer's CPU time,
reading and parsing 15%, the commit 12%, the rest of applying 13%, admission 10%, and flushing cached rows 4%. Nothing else has over 5%. The next step would be fewer B-tree operations per event, such as one feed row for a run of messages.
