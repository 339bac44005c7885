# An installed build that behaves like the checkout's

## Problem

Three compiler flags were set in `.cargo/config.toml`, which neither `cargo install --git` nor a dependent crate reads.
Durability did not depend on them, but speed did. The figures are ranges of three alternating runs at a load average of
about 80. "After" compares a build with the flags and one without, a few commits apart.

| | Flag | Checkout | Installed | After: checkout | After: installed |
|---|---|---|---|---|---|
| CPU of a process that uses TLS, ms | No jitter entropy | 5.9–6.3 | 53–57 | 5.5–6.8 | 6.3–8.1 |
| CPU of importing 30,000 events, ms | No memory statistics | 559–625 | 617–780 | 507–580 | 467–599 |
| Median send, ext4 with a journal, ms | `fdatasync` | 2.8–5.3 | 4.9–7.2 | 3.1–4.9 | 2.9–4.4 |
| The same without a journal | `fdatasync` | 3.0–3.9 | 2.7–5.1 | 3.2–4.6 | 2.6–5.5 |

The flags were not varied one at a time; each row is attributed to the flag that acts on it. My first test of `fsync`
against `fdatasync` showed no difference, because that file system had no journal.

## Options

| Option | Verdict |
|---|---|
| Document the variables | Every embedding application and most installs would miss them. |
| Vendor the two `-sys` crates | Their security updates would become ours. Not built. |
| `synchronous = NORMAL` and our own `fdatasync` | The simulator's disks would not see that sync. Not built. |
| The same settings at run time | Chosen. |

TLS takes its randomness from the operating system, so AWS-LC's generator is never seeded. SQLite's statistics are
switched off with `sqlite3_config`, and the open WAL gets a method table whose `xSync` calls `fdatasync`. The cost is the
only unsafe code in the device. Checkpoints and the rollback journal still use `fsync`, as the default
SQLite does; they grow the file, which needs the journal anyway.

## The package

Crates would need a Rust toolchain on every relay, and an archive leaves the user and the unit to the operator. So the
package is a `.deb`. It never restarts a relay, because relays are upgraded one at a time.

## What following the manual found

- The runbook said that a stranded device "needs a new network file", but no command could give it one. A device whose
  shared credential was revoked could never upload its outbox. `hoska set-network` does that now.
- `send --wait` reported only a timeout for a revoked credential.
- The README's quick start failed when pasted as one block, because the relays were not ready.
