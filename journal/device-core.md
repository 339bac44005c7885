# One device state machine, and layers that own their tables

## Problem

The writer thread and the simulator each had a loop that ordered calls, commits and network steps. The store and the engine used `std::fs`,
`Instant` and threads directly, so they could not run in a browser. Three mechanisms detected suspensions, and the simulator ran only one.
`Transaction` had 641 methods in 76 files, and 20 files queried the table `groups`.

## `DeviceCore`

| Question | Chosen | Rejected |
|---|---|---|
| A step sends before it commits, so that the link works meanwhile. | `poll_output` runs one phase at a time, and `Client::step` is three phases. | Output after the whole step, which delays each download request by a commit. Not built. |
| Sockets must be read between a slow commit and the check of timeouts. | The output `ReadInput`. A driver that pushes its input ignores it. | A second method that each driver must call in the right order. |
| Time | `Platform`'s clocks | A `now` argument. Budgets need several readings per step, and a suspension can occur within a transaction. |
| Files | `FileSystem` is optional. Without it a store has databases only. | Emulating inodes and `fallocate` in the simulator and the browser |

Work takes no virtual time, so the simulator bounds it by counts (`WorkBudget`). That is its only setting that differs from production.

The method table that was patched into an open WAL is now a VFS around `unix`. After a failed sync of a WAL, all later ones fail. The patch
only remembered the failure for the next group commit. A LAN step now sends its answers at its end, not after each peer.

## One suspension detector

`SuspensionDetector` is a clock that includes sleep and counts the intervals of over 0.5 s in which nothing read it. Such a gap voids earlier
evidence of a sync. A driver that is 3 s later than its timeout by the same clock reconnects; a wall clock that is set back now counts too.

The third rule aged every round by 9 s if the writer had not read the clock for 4 s. It kept an idle device from using its lease, and found no
suspension that the gaps miss. A writer that is blocked for 4 to 9 s while its process runs now keeps evidence of that true age.

The simulator runs the monitor in virtual time and stops it during a pause. Its traces changed with that, because a device now repeats a round
after an unmonitored half second, as in production. On the same 1,200 seeds, the same two had late deliveries before and after, and no other failure.

## Layers

Each owner is a field of `Transaction` with a copy of `Tables`, which runs SQL but cannot change the state of an event.

| Layer | Owners |
|---|---|
| `events` | `Records`, `Buckets`, `Chains`, `Imports`, `UnverifiedImports`, `Retention` |
| `groups` | `Groups`, `Keyring`, `UserLogs`, `Invitations` |
| `outbox` | `Operations`, `Uploads`, `DeferredEvents` |

An upward call became a result: `Groups::apply_event` returns a `StateChange`, `Chains::add_message` the link to check, and `repair_duplicate`
whether uploads must resume. Joins across layers became two queries. The invariants are debug assertions, because stored rows are outside input.

A chain of `Deref` implementations would have changed no call site. It was rejected because a reader could still not see whose method is called.

## Evidence

48 seeds, eight of each kind, were replayed with `--verbosity frames`, and the outputs compared whole.

| Step | Result |
|---|---|
| `DeviceCore`, `Platform` and the VFS | 84,400 equal lines |
| `events` and `groups` | 85,548 equal lines |
| All three layers | 101,192 equal lines |

Timings before and after `DeviceCore`, at a load of 114 to 199, show no difference but are too noisy to exclude a small one. Catch-up ran at 42,800 and
38,700 events/s before, and at 41,400 in the one run after that finished. The p99 of `hoska-bench latency` was 68 and 51 ms before, and 38 ms after.

The simulator has no LAN, file system or delayed replies, so only the runtime and process tests cover those. Nothing was built for a browser.

## Not deleted

| Planned deletion | Why it stays |
|---|---|
| The key exchange in `hoska-net/src/tls/provider.rs` | That of rustls seeds AWS-LC's generator, which took 53 to 57 ms of CPU per process instead of 6 to 8 ([packaging.md](packaging.md)). Not measured again. |
| `Confirmation::Inherited` | It reads old disks, and writes nothing for old programs. Without it a reinstalled relay of an upgraded network [admits revoked credentials](bugs/first-relay-keeps-its-first-directory.md). |
| `network` outside an export line's checksum, and the tag of expiry records | Both were shaped for old readers, but cost no code. Another format would need a second reader for existing files. |

## What remains

The rules above these three layers were separated later; see [core-layers.md](core-layers.md).

The simulator needs a LAN model to use `Remote::Peer`, and a `FileSystem` to test the reserve and the detection of copies.
A browser build still needs other cryptography than AWS-LC, and the waits of `Device` (`runtime/sync_check.rs`) without `Instant`.
