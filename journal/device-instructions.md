# Counting a device's work

## Problem

A live delivery cost twice T7's 350 µs, and on many machines the devices saturated before the relays. The profile is flat, and
timings on a shared machine vary by more than any one change gains. So one device of a fleet of 55 ran under callgrind, at 13
deliveries/s, for 13 s. Valgrind 3.19 has no vDSO, so the copy of the benchmark was patched not to look for one.

"Before" is `d8ab452e` with the layers of `31c31495`, and lacks the takeovers that "after" has. Each
figure is of one run with the same seed, and is the inclusive count of the function that the change concerns.

## Changes

| Change | Instructions | Before | After |
|---|---|---|---|
| The publisher skips its passes while it has no batch and no input (`477721cb`) | `dispatch`, per live commit | 48,600 | 9,400 |
| No savepoint for live messages or in a new transaction (`a2ad2655`) | Beginning a batch and copying pages, per live commit | 16,800 | 5,400 |
| Flags for three tables that are nearly always empty (`a2ad2655`) | `Transaction::commit`, per live commit; includes the savepoint's release | 15,800 | 2,500 |
| The directory is verified when it changes (`a2ad2655`) | Per transaction with a receipt, with three relays | 412,000 | 0 |
| All of these | The network step without verification, per live commit | 260,000 | 193,000 |
| Batch verification of user logs (`6d5291d8`) | Logs of nine groups | 232M | 105M |
| | The whole process until it has joined | 585M | 454M |
| One range scan per key for the marks of a page (`580cb614`) | `query_messages`, per unread message | 61,100 | 42,400 |
| | All of `hoska read --all`, per message of 20,000 | 116,000 | 97,600 |
| Relays are ranked once per directory and partition (`02c54b08`) | Not measured; it needs many relays and changing reports | | |

SQLite's steps per live commit fell from 33 to 23, and its allocations from 33 to 17. Both include the benchmark's reads and sends.
Without a savepoint, a refused live batch costs a replay of at most 256 messages.

Three alternating runs of 12 s, without LTO, while the machine's load fell from 41 to 13:

| | Before | After |
|---|---|---|
| Device CPU per delivery, µs | 1,249; 1,067; 1,304 | 1,062; 1,073; 1,157 |
| Unblock, events/s | 74,700; 58,400; 53,200 | 59,800; 70,800; 49,000 |

The ranges overlap, so these runs establish no gain in time. Nothing was timed on an idle machine.

## Wrong guesses

- The standby's announcements are no second wake-up: `strace` shows 6 reads of that connection for 165 of the edge's.
- Instructions predict time badly. Verification is over half of a delivery's instructions, and 7% of its samples on a busy machine.
- The first 256 records of a redo log write three pages each instead of one, because the table grows. Runs of 15 s measure mostly that.

## What stands in the way

- **CPU.** Before the changes, the samples of a busy machine were 23% kernel (12% `fdatasync`), 17% SQLite, 9% libc, 7% B-tree maps and
  7% signatures. No function of user space had over 3.1%, and accessors of a few instructions had 0.4%, which points to cache and TLB misses
  after each sleep; the machine has no counters to confirm it. Fat LTO and an ordering of functions were not tried.
- **Bytes** are unchanged: 9 KB passed to `write` and 15 KB accounted per delivery, with 2% of sends. A redo record dirties one or two blocks of 4 KiB,
  and on this ext4 `fdatasync` also writes the inode. 5 KB needs an aligned log that is written directly, not through SQLite's WAL.
- **Joining** has 170M instructions of X25519, which recompute the invitations that each key commits to. That is a validity check, and stays.
- **Catch-up and unblocking** are not pipelined. The writer waits for verification for 2.2 of its 11 µs per event (`store-tuning.md`), so
  a perfect pipeline gives about 111,000 events/s, and 150,000 also needs a writer that takes under 6.7 µs. The sync client treats what it
  has parsed as committed by the end of that step, so reading ahead must happen below it, during the transaction.
- **`read --all`** now has 43% of its instructions in the query and 22% in printing. The rest is mostly JSON between the device and the command.
