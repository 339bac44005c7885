# Splitting the device into crates

## Problem

At 74fb5d5, `hoska-device` had 38,000 lines in one crate. Its engine was sorted by direction (`inbound`, `outbound`, `query`, `store`), so
one subject, such as removals, was spread over four directories. Nothing kept the sync client from calling the engine, or the engine from
opening a socket. A browser build and a benchmark client without a store both need those parts separately.

## Decision

The first step only moves and renames, so that equal traces can prove it.

| Crate | Taken from |
|---|---|
| `hoska-base` | `error.rs`, `model/`, `thread_pool.rs` |
| `hoska-store` | The database, redo log, reserve, migrations and `VerifiedFile` |
| `hoska-sync` | `sync/`, and the trait `Replica`, which is now `SyncStore` because a replica is a relay's copy |
| `hoska-core` | `engine/`, sorted by subject: `events`, `groups`, `outbox`, `membership`, `identity`, `messages` |
| `hoska-input` | `photo/`, `text/` and `NewFile` |
| `hoska-net` | TCP, TLS and the resolver of `hoska-wire` |

The plan had no `hoska-base`. Without it, each crate needs an error type of its own, and the documented `hoska_device::text` functions would
return another type than before. One small crate at the bottom keeps that interface.

After this step the layers were only directories. [device-core.md](device-core.md) has the next steps.

## Evidence

40 simulator seeds, ten of each kind, were replayed with `--verbosity frames` before and after. The 67,589 lines are equal in their first 200
characters, after the renamed field names are substituted.

## Costs and mistakes

- 17 methods of `Engine` that only the runtime calls had to become public. They go into `DeviceCore` when that is extracted.
- Two unit tests of the publisher used a real `Engine`. A dev-dependency cycle compiles `hoska-sync` twice, and the engine then implements the
  other copy's trait. They now use the in-memory store of the sync client's integration tests, with the same assertions.
- The renames were scripted over identifiers and comments, but not strings. Three went wrong. `doubted` became `unverified`, which shadowed a
  variable of that name; the compiler noticed only because one was not `mut`. `is_heard` collided with an existing `is_reachable`, and is
  `is_reachable_without_gap`. `Deletion::Carried` is documented, and was changed back.
- "Holder" has two meanings. A device that has a key's secret is still its holder.
