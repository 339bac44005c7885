# The relay's storage engine

## Problem

A home stores about 1,500 events/s at the reference load, each commit needs an fsync, and a returning device reads one
topic from a cold disk. Memory must not grow with the store, and one corrupt record must be repairable. The starting
design named fjall.

## Options

A throwaway program wrote 1M events of 400 bytes over 750 topics (Zipf), with an ID row and a digest row for each, in
commits of 500. It then timed 5,000 commits of 4, evicted its files from the page cache and read topics back. Three runs
each, on a shared 32-core virtual machine that was compiling other things, so the figures are noisy.

| Engine | Ingest, events/s | Commit of 4: p50 / p99, ms | Written | Cold read of one hot topic, events/s | Cold read of 50 small topics |
|---|---|---|---|---|---|
| fjall, envelopes as values | 17.2-17.5k | 0.8-0.9 / 1.5-6.6 | 2.3 GB | 453-723k | 202-412k |
| SQLite, clustered, WAL | 9.4-9.8k | 0.5-0.7 / 12-14 | 21.4 GB | 89-103k | 86-122k |
| Log and fjall index | 15.5-18.5k | 0.7-0.8 / 1.5-1.7 | 1.0 GB | 108-155k | 18-24k |
| The same, with `posix_fadvise` on each page of 512 | 16.2-18.9k | 0.6-0.9 / 1.4-6.0 | 1.0 GB | 173-186k | 104-111k |

A log with an index in memory was not measured: 130M events a day rule it out.

## Decision

The log with a fjall index. It is not the fastest reader: fjall alone clusters a topic and reads cold data two to four
times faster. But with prefetching the log reads about as fast as one device can verify, it writes less than half as much, and
its failures are small. A corrupt record costs one event, and the index can be thrown away and rebuilt. With fjall
alone, a corrupt block is an error in the engine's own files, and the only repair is to discard the store. The format
that later versions must read is also ours, and 16 bytes long.

The worst commit with the log took 130 to 290 ms, against 5 to 65 ms with fjall alone. I did not find out why. An edge
waits for two of three homes, so one home's pause does not show.

## Wrong guesses

- I expected the log to ingest much faster than fjall alone. They were equal, because the ID lookup dominated both.
  Partitioning fjall's filters from the first level raised the log from 13.0k to 24.0k events/s (one run each, machine
  at load 55 to 100). I believe that whole filters did not stay in the cache, but did not confirm it.
- Without prefetching, the log is five times slower on small topics, where each event is its own disk read.

## Not measured

Digest rows change with every commit, and an LSM scan steps over every version, so the newest 2,048 rows are kept in a
map in front of fjall. Preallocating the log would spare each fsync a metadata update; it would also make recovery tell
zeros from data, for a fraction of a millisecond out of 150.

The comparison used one log file. [Retention](retention.md) later split it into files of 64 MiB, of which 32 stay open.

## In the relay

`fan_out --devices 750 --groups 750 --skew 1 --rate 8000 --seconds 125` stored 1M single-event publishes on each of three
relays (one run, machine at load 50 to 85). Resident memory levelled off at 116 MiB, the index tables took about 110 bytes
per event, and the holder thread used 81 µs per publish. In its profile, index lookups and inserts are the largest part,
then the kernel at 23% and the receipt's signature at 12%. That is about 12,000 publishes/s per relay, eight times the
reference load, so I left it.

## Scrubbing

The scrub read 256 events a second in the order of the index, so it never left a topic that grew faster. It also began again
at each start, so a relay with 100 million events and daily restarts would never have read the last three quarters.

| Option | Result |
|---|---|
| Read the log in order | A damaged record does not say which event it was, and the log grows as fast. |
| Read the index backwards | It leaves each topic, but enters the next at its grown size, and needs a reverse scan in `Storage`. |
| Add the rate of new events to the budget | Passes are shortest, at one random read of old data for each stored event: 1,500 a second at the reference load, and far more during catch-up. |
| Skip events that are newer than the pass | Chosen. It reads no more of the log than before, and skips up to 65,536 rows a second. |

These were compared by reasoning, not measured. The position is now a row of the index. A pass takes about a day for every
22 million events.
