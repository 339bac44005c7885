# The rules of a device as functions in layers

## Problem

After [the three lowest layers](device-core.md), `Transaction` had 553 methods in 74 files and `Memory` 40 public fields. A method call needs no
import, so nothing showed that `ingest`, `sealing` and `keys` called each other. `Engine` had methods in most directories.

## Form of a rule

| Option | Verdict |
|---|---|
| A function that takes the `Transaction` | Chosen. Each call names its file and needs an import, which a test can check. A script did the conversion. |
| An owner type per module, as in the lowest layers | Used for state in memory only. A rule calls many modules, so each owner would borrow most of the others. Not built. |
| A context type per layer that contains the one below | A call would spell out up to twelve fields, or hide them behind `Deref`. Not built. |

The price is length: the crate grew from about 22,500 to 25,300 lines, mostly imports and wrapped calls. A function still gets every lower owner,
so the tests enforce what the compiler does not.

## Order

A script parsed the crate, assigned each function to a file, and listed the upward calls, the cycles, and the tables with several users.
Most cycles came from files that both stored a task and ran it. Those are now two files: `tasks/reviews.rs` stores what
`membership/exclusion_reviews.rs` runs. The marks of messages moved below `membership` and `messages`, into `history`, because both use them.

| Remaining upward call | Replacement |
|---|---|
| `submit` applied an own event through the dispatcher of all events. | It calls the processor of control events. |
| Marking as read built the whole summary of the group. | It reads the two totals. |
| Getters of the user and the work timer were in `identity` and `ingest`. | Methods of `Profile` and `WorkQueue` |

The earlier entry guessed that `update_changed_groups` authors control events, so that breaking the cycle would reorder them. It only sends notices
and queues tasks. One recursion is real: a group can carry entries of the own log, and that log changes the standing in every group. It stays,
within `standing/updates.rs`. A task in its place would delay the review of a repeated revocation, and so the sync that precedes sealing.

## Queries

| Query that wrote | Now |
|---|---|
| A page requested the damaged events that it met. | It enqueues them, and the end of the transaction requests them. |
| Reporting the blocker of a queued addition made it join a batch. | Only the attempt to seal it does. |
| Two lists first sealed removals or updated marks. | Their callers do. |
| `has_unsealed_work` and three others wrote by design. | They are named for that, such as `seal_ready_entries`. |

`Keyring::find_secret` still stores which candidate is valid, and cached rows are written back on a read. The test exempts both. It also exempts the
methods of `Engine`, whose transactions end with any due task. `Engine::list_later_removals` seals the removals that it then lists.

## Evidence

Seeds of all six kinds were replayed with `--verbosity frames`, and the outputs compared whole.

| Base | Seeds | Result |
|---|---|---|
| `5c314d6f` | 48 | 117,047 equal lines |
| `40544458`, against `1462cf26` | 120 | 275,423 equal lines |

Seed 3 took these seconds of CPU, in alternating runs at a load of 77. Three earlier pairs without a reserved slot had 1.87, 1.69 and 2.40 before,
and 2.15, 2.16 and 2.27 after. The noise exceeds any difference. Catch-up and latency were not measured.

| Before | 2.20 | 2.15 | 2.02 | 2.18 | 1.86 | 1.46 |
|---|---|---|---|---|---|---|
| After | 1.81 | 2.16 | 2.05 | 2.17 | 1.80 | 1.47 |

Each of the six structural tests in `tests/layers.rs` failed for a planted violation. The check for cycles first missed imports in braces.

## What remains

- Queries in `history/duplicates.rs`, `permits/announcements.rs`, `standing/key_requests.rs`, `queries/status.rs` and `engine/backup/integrity.rs`
  read tables of the gate, and so does `events`.
- `standing`, `ingest`, `identity`, `membership` and `messages` assert nothing themselves. The assertions are in the modules whose state they change.
- The tests read text. They miss a `mod.rs` that calls its child, and a write through a name that a function without writes also has.
- `engine` has a few longer operations, such as exports and deletions.
