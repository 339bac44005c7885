# The device in a browser

## Problem

Volunteers have phones, and Hoska ran only on Linux. A prototype had run the engine as WebAssembly, without a quota, backups,
recovery, tabs or updates. The aims were one implementation of each rule, a first load of at most 3 MB, conversations within 1 s of
an offline start with 100,000 messages, and a catch-up of 3,000 events/s, on a processor four times slower than this server's.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Storage | A `FileSystem` and a SQLite VFS on 16 files that the worker opens at its start, with a name table in two more. Staging, backups, restores, the reserve and the locked store then run unchanged. | `sqlite-wasm-vfs`'s pool, which the prototype used. It holds only databases, so each of those features would have needed a second implementation. |
| The driver | The native `Writer`, with timers and tasks from `executor` | A second loop around `DeviceCore` |
| Requests | The axum router, called over a `BroadcastChannel` by every tab, also by the one that owns the worker | A `SharedWorker` or the service worker, which cannot open files synchronously |
| A frozen tab | Ends its worker, which is a crash to the store. Without that, another tab could not send. | Keeping it, which would spare a locked store's passphrase |
| Versions | A directory and a cache per version, and a shared lock that the next version waits for | A handshake per request, which would leave an old tab with input and no device |
| Bindings | `wasm-bindgen-cli-support` in `hoska-app`, so `Cargo.lock` keeps both versions equal | `cargo install wasm-bindgen-cli` |
| Free space | The browser's estimate, less the size of the largest file, and zero for 30 s after a refusal | Probing by allocation, as natively. Chromium is believed to keep a truncated file's quota until it is closed; this was not measured. |

## Measurements

`tests/app/benchmark.js`, Chromium 156, one run per build at a load average of 60 to 120 on 32 cores. Equal work varied twofold
between runs, and the first run had a lower scheduling priority, so these rows are no controlled comparison. The benchmark stops the
whole browser for three quarters of the time, because Chromium's own throttling is for pages only.

| Build | Measured slowdown | First load | Catch-up of 100,000 | Offline start, five times |
|---|---|---|---|---|
| First | 4.5 | 2.78 MB | 1,176/s | 5.1–7.9 s |
| With the changes below, and with search, enrollment and the locked store | 3.4 | 2.76 MB | 2,025/s | 2.4–3.1 s |

Only the size meets its aim. Each change's own gain is from one profile before and one after. Times of the catch-up are relative to the
batch verification of signatures in the same profile, which did not change.

| Change | Before | After |
|---|---|---|
| ChaCha20-Poly1305 for TLS | 0.32 | ChaCha20 alone has 0.02; Poly1305 was not separated |
| `aes-gcm` instead of *ring* for events | 0.48 | 0.38, far less than the factor of two or three that was expected |
| One bundle instead of a request per module: the time until the worker is started, without a slowdown | 500–650 ms | 180–240 ms |
| SQLite without FTS5 and R-trees, and `opt-level = "z"` for the routes | | Not separated from the features that were added meanwhile |

`modulepreload` links, with a dynamic import of the views, left that share of the start at 42%, and were removed (see the commit
"Bundle the app's scripts").

## What stands in the way

Without a slowdown, the catch-up runs at 6,800 events/s, or 147 µs each, and the aim needs 83. Signatures take 44 µs in 32-bit
arithmetic, file writes 25, AES 17, the rest of SQLite about 14, and syncs 5. Verifying and decrypting in further workers would take up to 66 µs off the
writer, and needs either shared memory or an asynchronous verifier. Joining a WAL's writes may save part of the 25.

A start takes 690–890 ms without a slowdown, and the aim needs 250. The page takes 200, the worker 400, and the first queries 100 to 150.
Opening the store is 43 ms of the worker's share. Most of the rest is loading a module of 10 MB, for which the baseline compiler
used 490 ms of CPU on several threads.

## What went wrong

- The writer never rested: a call took 4 to 7 s, and the first test still passed. Dropping a `gloo-timers` future wakes its task, and the
  writer replaces its timer in each iteration. `executor` now calls `setTimeout` itself.
- The test of a frozen tab passed without the code that it tests, because Playwright keeps pages visible and Chromium then does not
  freeze them. A real freeze showed that the frozen tab was granted the ended worker's lock and kept it, so other tabs did not
  learn of that end. Those requests are shared now.
- A tab that closed with an open feed stream restarted the device, because the worker freed a response during its read. Only a run on a
  loaded machine reported the exception. A test now checks that the worker stays the same.
- The test of a suspension does fail, with the removed member reading the message, when the worker's clocks hide the gap.

## Recorded history

`python3 -m check browser` was clean in its first complete run: 1,712 saved messages, 23,008 deliveries, 75 removals and 6 revocations,
with four of 24 devices in Chromium. The slowest delivery took 3.2 s. An earlier run stopped in the harness, which asked a restored store for a
sequence that it had skipped. The kill after an import of keys is timed, so the record does not show that it fell inside the cascade of
130 events. `storage.test.js` shows that for 30,000, by the work that is pending after each restart.
