# How commands reach a device

All figures are from a shared 32-core AMD EPYC virtual machine at a load average of 40 to 100, one run each.

## Problem

A store has one owner, but people run `hoska export` or `hoska send` on a laptop where no device process is running.

| Option | Verdict |
|---|---|
| Require `hoska device` | Simplest, but every offline task needs a second terminal. |
| Call `Engine` directly when no device runs | Two implementations of every command, which would drift. |
| Start the same HTTP API inside the command | Chosen. One code path. `status` takes 27 ms that way and 11 ms against a running device, with 5M messages. |

The cost shows where a group must be loaded first: `read` on a group with 10,000 keys takes 146 ms instead of 46.

## Is a device running?

1. Trust `api.json`. Rejected on paper: a killed device leaves the file behind, and the command would send the token and
   the plaintext to whichever program has that port now.
2. Try to open the store, and use `api.json` if it is locked. Built first. Reading it again showed two races. A device
   that starts while a command has the store is refused, and a starting device has the lock before it has replaced the
   stale file.
3. The device holds a `flock` on `api.json`. Chosen. The file is valid exactly while it is locked, and a starting device
   waits up to 3 s for a command that has the store.

## Long calls on the writer thread

Timing everything at 1,000 and 5,000,000 messages (`cargo bench -p hoska --bench interfaces`) showed no interactive
call above 280 ms. The problem was not slowness but two calls that occupied the writer thread, and so stopped deliveries.

| Call | Before: duration, all of it on the writer | After: duration | After: slowest send meanwhile |
|---|---|---|---|
| Backup of 3.1 GB | 39 s | 13.6 s | 15 ms |
| Export that seals 50,000 drafts | 3.9 and 6.8 s (small and large store) | 3.7 and 8.1 s | 181 and 217 ms |

SQLite's incremental backup was the obvious tool, but rusqlite's handle borrows the connection and cannot be kept
between calls without unsafe code. Instead the engine checkpoints once, suspends checkpoints, and reads the database
file, which then does not change, 1 MiB per call. The WAL grows meanwhile. Two things went wrong on the way:

- The first design gave the file to another thread. Closing any descriptor of a file releases the process's POSIX locks
  on it, which would have unlocked the store. The engine now owns the descriptor until its connection has closed.
- I replaced the blocking backup too, and put it back: the simulator's disks are a SQLite VFS, which a plain file read
  bypasses.

Left as it is: listing groups sums one row per key (1 ms, and 7 ms with 10,000 keys).

## The commands that had not been timed

The benchmark covered about half of the commands. It now compares its rows with `--help` and the OpenAPI document. The
worst rows at 5M messages were bulk ones. The small case is three alternating runs on 50,000 messages, in which both
versions of `follow` and `read` used one device. The large case is one run each, with store changes in between. The load
average was 50 to 90.

| Change | Small case, seconds | 5M messages, seconds |
|---|---|---|
| `follow` gets messages in the feed, not by one request each | 20,000 messages: 2.3–2.8 to 0.45–0.66 | 100,000 messages: 23.9 to 4.2 |
| `restore` copies the file instead of writing it through a WAL | 0.43–0.60 to 0.09–0.21 | 35.8 to 7.9 |
| `read --all` parses from a buffer, writes once per page and prefetches | 0.87–1.09 to 0.76–1.14 | 101 to 98 |

The last was a wrong guess, or too small to see on this machine. The command had used as much CPU as the device, so I
expected overlapping them to halve the time. The device's own profile is flat: several SQLite lookups per message.

Left as they are: export and the import of duplicates, at 32 to 39 s and 39 to 47 s for 5.5M events, with no
profile entry above 10%; and an incremental export, which repeats all held events because they have no sequence.

## Input

- **Rosters.** The parser does not guess a separator from character counts. Contacts are signed, so it takes the
  separator and the column that yield valid contacts, and any other row below the header is an error. Of 52 generated
  spreadsheet variants of one file, 49 gave the same members, and 3 (empty, header only, a Markdown fence) were refused
  with their cause. None was misread.
- **Oversized bodies.** Most clients write the whole request before they read, so closing early would hide the 413
  behind a broken pipe. The server discards the rest for up to 2 s first.
- **Generated requests.** Schemathesis sent 2,140 requests built from the OpenAPI document to 24 routes. It found no 5xx
  and no response outside the schema. It cannot generate NDJSON, and backup was excluded.
- **Missed by all of that.** An independent model-run check found that an empty `idempotency_key`, as from an unset
  shell variable, counted as a key, so every later message was dropped as a repetition with status 200. It is refused now.
- **Relay addresses.** `network create` signed `https://host:7400`, `0.0.0.0:7400` and addresses with spaces into the
  directory. They are refused now. Of 84 generated variants of `relay.toml`, `directory.json` and a network file, none was
  misread.
