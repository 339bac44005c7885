# The writer's time in catch-up, unblocking, live deliveries and reads

## Problem

Unblocking was reported at 88,000 events/s after 109,000 at `da765739`, and catch-up at 96,000, against targets of 150,000. A live delivery
cost twice T7's 350 µs, and `hoska read --all` 20 µs per message. "Before" is `6371146b`. Builds have no LTO, and ran on a 32-core
virtual machine at a load of 30 to 300 unless a figure says otherwise.

## There was no regression

Callgrind, for the 12,000 messages of `hoska-bench unblock --cores 1`, in millions of instructions:

| | `da765739` | Before | `9548085f` | `93149afd` |
|---|---|---|---|---|
| Verification, which other cores can do | 1,167 | 1,170 | 1,051 | 1,118 |
| The rest, on the writer | 629 | 646 | 607 | 548 |

The layers, corrections and search together added 2.7% to the writer. The rates were from different machines. One binary also has two rates on one machine,
about 86,000 and 118,000, probably by whether other threads share its physical cores. Compare many alternating runs, and both clusters.

## Changes

| Change | Its own gain |
|---|---|
| Verification takes chunks of 128 from one queue, and up to four at once while that is long. The writer verifies one instead of waiting, and without a pool 2,048 messages share a batch. (`9548085f`) | 10% fewer instructions of verification on one core. The waits were a fifth of a catch-up in one trace. |
| The writer copies a batch once instead of twice, keeps the feed's statement, remembers the last cached row, and frees decrypted messages on the pool. (`9548085f`) | 6% of its instructions in unblocking; not divided further |
| The commit of a catch-up joins adjacent pages into writes of 64 KiB. (`e8c808ef`) | A C program writes and syncs 3 MiB in 3.7 ms instead of 8.0 (medians of 21). The commit's CPU fell from 1.8 to 1.2 µs per event (one profile each). |
| A downloaded page is expanded into one allocation. (`9380e533`) | Parsing and freeing: about 0.3 µs per event (one profile each) |
| The pool compares a released message with its ID. (`93149afd`) | 10% of the writer's instructions in unblocking |
| The redo log grows by single blocks. Linux had cached each 64 KiB in one folio. (`4607fd04`) | A C program's append and sync take 313 µs of CPU instead of 344, and are accounted as 4 KiB instead of 64 (means of 200). |

Only a commit joins writes, because it ends with a sync that reports their errors. A spilled page could fail in a later read, which rolls
nothing back. The WAL has no such point, since grouped commits are synced later.

Thousands of events per second, alternating, with real-time priority so that other processes do not preempt the threads:

| | Before | `9548085f` | `93149afd` |
|---|---|---|---|
| Unblocking on tmpfs, 21 runs, in two clusters | 83–94; 107–120 | 83–94; 112–129 | 91–101; 130–146 |
| Unblocking on the disk | 82, 113, 64, 113, 85 | 111, 82, 87, 123, 87 | 127, 94, 142, 82, 94 |
| Catch-up of 100,000 on four cores | 101, 82, 91, 95, 87 | 107, 92, 74, 109, 88 | 105, 97, 111, 117, 95 |

On an idle machine, `b10dd714`, which has only the first two changes and the last, caught up at 93 to 107 against 75 to 102, and on one core at
49 to 53 against 43 to 49. Its unblocking had no gain: 72 to 110 against 62 to 106. Peak RSS rose by about 2 MiB, to at most 50.
A million events and unblocking with orphans were not measured again.

## T2 and T3 on four cores are still missed

150,000 events/s allow the writer 6.7 µs. In three alternating profiles of a catch-up, it used 9.7, 10.0 and 10.7 µs per event before, and now 7.9, 9.3 and 8.8
apart from 1.2 of verification. It also waits about 1 µs for syncs. Verification takes 13 to 16 µs, so four cores that were always busy would reach
160,000 to 190,000. Verifying during commits would save only those 1.2 µs, so it was not built.

| The writer's µs per event, one profile each | Catch-up | Unblocking |
|---|---|---|
| The feed's row and index entry | 2.4 | 1.8 |
| The rest of applying: chains, drafts, sets of IDs | 1.7 | 2.2 |
| Reading, parsing and hashing; or reading and deleting held rows | 1.5 | 2.8 |
| Admission | 0.9 | 0.7 |
| Control events, each with two signatures | 0.4 | 2.4 |
| Flushing cached rows, and the commit | 1.7 | 1.3 |

The next steps change the store or the protocol of a commit: one feed row for a run of messages, or a thread that commits while the writer applies the next batch.

## T7 is still missed

24 devices received 13 messages a second each and sent 4% of them. Three pairs of simultaneous runs took 1,029, 988 and 1,033 µs of CPU per delivery
before, and 988, 979 and 963 after. Those builds also differ in sync and sends. A profile of "before", which totals 1,277 µs with its own overhead:

| Part | µs per delivery |
|---|---|
| The sync client's step and deadlines | 245 |
| The message's SQL, and the check for idle work | 195 |
| The redo log's write and sync | 185 |
| The socket, TLS and frames | 155 |
| Sends, with their receipts | 110 |
| Decryption and the signature | 100 |
| The benchmark's reads and records, the runtime and timers | 285 |

A sleep, an append and its sync alone take 313 µs, and a signature after a sleep 73. So one sync per delivery exceeds the target on this machine.
The 4.4 wake-ups are one for the input and three within `fdatasync`: for the block, the inode and the disk's cache. This ext4 has no journal, so it writes the
inode for each new modification time. That also makes 8 KB per sync. Bytes on the disk were not measured again.

| Tried | Result |
|---|---|
| `O_DIRECT` and `O_DSYNC` with sectors of 512 B, in C | 288 µs against 313, with the same wake-ups. Not built: flash programs whole pages anyway. |
| Program text in huge pages, by linking with `-z max-page-size=0x200000` | 978 and 945 µs against 1,028 and 1,041. RSS then includes 26 MiB of text, and it depends on how the file was written. Not kept. |
| AWS-LC's verification first, and ZIP-215 only for what that refuses | 31 µs against 41 in a loop, but 78 against 73 after a sleep. Not built. |

A step of the sync client that skips all timers when only live messages have arrived could save about a tenth, by the profile. It was not built, because no list says
which of those passes depend on running at every step.

## Reads (`e5055a28`)

A page queried the group's row and the read ranges for every message, and the feed opened a transaction for each. `follow` wrote each message by itself,
and axum's `json_data` took 8 µs, because it scans every token for line ends. Milliseconds for 100,000 messages, alternating; the text output is identical.

| | Before | After |
|---|---|---|
| `hoska read --all` | 1,492, 1,457, 1,385 | 990, 846, 914 |
| With `--json` | 1,250, 1,490, 1,345 | 981, 1,164, 896 |
| `hoska follow --after 0` | 2,746, 3,609, 2,764 | 1,229, 1,777, 1,336 |

Decryption is only 0.8 of the remaining 9 µs. Listing an epoch takes 1.3, loading each row again 2.0, building the message 1.4, and JSON with the socket 2.9.
These run in sequence, because the next request needs the page's cursor. A route that streams would overlap them. Five million messages were not read again.
