# The promises of 0.3.0, and a history in three zones

## Problem

[The black-box check](independent-check.md) ran on four or five relays, where every relay stores everything. Release 0.3.0 adds replica sets, quorums, enrollment and corrections,
and none of those was in a recorded history. A tester (a model) who wrote none of the product listed the promises again and extended [`check/`](../check/README.md).
It worked from the documentation. It also read the API's types, the relay's configuration and the module that evaluates corrections.

## Promises

A rule is one of `check/`. "Old" is the checker in `tests/reproductions/history/load`. Other tests were matched by their names and documentation, and neither read nor run here.
`engine/` is in `hoska-device/tests`, `core/` in `hoska-relay/tests`, `sync_client/` in `hoska-sync/tests`, and `process/` in `hoska/tests`.

| Delivery (the requirements, README) | Rule | Other tests |
|---|---|---|
| Saved means two distinct relays, and survives while either does | `receipts`, `no-loss` | Simulator. Only runs on separate machines cut the power. |
| Dependencies apply first; an unreadable parent is opaque | `dependencies-first` | Simulator |
| Unread counts and notifications omit held events | Not checked | Old, `engine/attention` |
| Held events survive restarts, and each event has one state | `event-states` | Simulator |
| An event applies at most once, also after a kill in a cascade; an idempotency key sends once | `at-most-once`, `append-only` | `process/cascade` |
| A write is durable when it returns, and the feed is append-only | `durability`, `append-only` | `engine/store_faults` |
| A connected device applies an event within ten seconds | `ten-seconds` | Simulator, benchmarks |
| A full relay refuses explicitly | `refusal` | `core/saving` |
| An overloaded relay refuses explicitly | Not checked | `core/overload` |
| The same members, messages, order and marks everywhere | `convergence`, `integrity` | Simulator, also with wrong clocks |
| Keys rotate at each removal and every 500 messages | `removal`, `rotation` | `engine/rotation` |
| Orphans are requested again and expire; a cascade is linear | Not checked | Simulator, benchmarks |
| 110,000 devices and 6,000 events/s | Not checked | Missed; see `docs/performance.md` |

| Confidentiality (threat-model.md, api.md) | Rule | Other tests |
|---|---|---|
| A removed user or revoked device reads nothing that is sealed after the sender has applied that; a joiner nothing earlier | `removal`, `revocation`, for what devices show | Simulator, with pooled secrets |
| A binding exclusion binds others within ten seconds, and at once after a start or suspension, unless the message is `sealed_unsynced` | `binding` (new) | Simulator, also with a dishonest relay |
| An exclusion is pending until a quorum has it, and a quorum remains without one of three zones | `quorum` (new) | `hoska-wire/tests/quorums` |
| A group that holds its drafts seals none without a sync | `hold` (new) | `engine/sealing_check` |
| The saved messages of an excluded author stand | `marks` (new) | Old, simulator |
| An outdated contact admits no revoked device through a connected admin | `admission` | `engine/outdated_contacts` |
| A joiner does not read its admin's earlier drafts | Not checked | Old, simulator |
| Roles, leaves, succession, closing, dropped users, readmission, resets, recovery | Not checked | Old, simulator, `hoska-group` |
| Relays and members cannot read, forge or backdate beyond the stated limits | Not checked | `hoska-group`, simulator, `process/leaks` |
| A locked store reveals nothing | Not checked | `process/store_lock` |
| Photos and PDFs do not disclose a position | Not checked | `hoska-device/tests/photos` |

| Corrections and enrollment (api.md, coordinators.md) | Rule | Other tests |
|---|---|---|
| Only the author edits; the author or an admin retracts; a retraction wins, and otherwise the last edit | `corrections` (new) | `engine/corrections` |
| A correction is a send: saved, delivered in time, and unreadable to later and removed members | The rules for messages | |
| A retraction erases a message without a reply, and nothing else does | `erasure` (new), by what an export omits | `engine/corrections` |
| A message whose retraction is undone keeps its row, and its text returns | `corrections`, `no-loss` | `clients/erased_message_…` |
| A link admits at most `max_uses` people, also in a partition; each applicant learns the answer; a declined one reads nothing | `enrollment` (new), `removal` | `process/enrollment` |
| Revoked and expired links, links for a second device, off-boarding, revoked credentials | Not checked | `process/enrollment`, `process/offboarding`, `core/admission` |

| Operation (operations.md, relays.md) | Rule | Other tests |
|---|---|---|
| Six or more relays tolerate a lost zone, and both sides of a partition deliver and save | `ten-seconds`, `saving`, `no-loss` | `core/partitions` |
| Relays are added, drained and removed under load; one that was down learns the directory; `publish` exits with 6 in an outage | `directory` (new) | `core/directory`, `process/operator` |
| An empty or old disk catches up | `directory`, `no-loss` | `core/replication` |
| An offline device finds new relays through an old one | `no-loss`: the witness has the first directory | |
| Retention, checksums and the index's rebuild, quotas, metrics | Not checked | Old, `core/retention`, `core/fairness`, `hoska-relay/tests/operation.rs` |
| Earlier formats open, and 0.2.0 upgrades | Not checked | `process/formats`, `core/upgrade` |

| Clients (app.md, cli.md, web.md, embedding.md) | Rule | Other tests |
|---|---|---|
| The app is a full device while it is open, over WebSockets | Every rule, in Chromium | `web/tests/app` |
| A restored or copied store catches up and repeats nothing | `at-most-once`, `no-loss`, `ten-seconds` | Old, `engine/restores` |
| An import takes any order and duplicates | `event-states` | Old, `engine/imports` |
| Files, urgent messages, receipts, read marks, LAN sync, low-power mode, a full device | Not checked | Old, `process/files`, `runtime/lan`, `runtime/full_store` |
| Search, forwarding, announcements, compositions, rosters, exit codes, the API's limits and access rules | Not checked | `engine/search`, `engine/compositions`, `process/cli`, `process/api` |
| The web client's labels, Web Push, the Python bindings and the bot | Not checked | `web/tests`, `process/push`, `hoska-ffi/tests` |
| Real phones, Safari, Swift, a real Windows | Not promised | None |

## Design

- **One network namespace, not one per process.** The recorders must reach each device's API on loopback. So every relay and host has its own group ID, nftables marks each
  connection with that of its opener, and a cut drops both directions by mark and port.
- **One recorder process per host.** Thirty devices' threads would otherwise share one interpreter lock, and its delay would count against the product.
- **The record has the machine's CPU and disk pressure,** and the report prints them beside the longest waits of each fault. They excuse nothing.
- **A correction is a send with a target,** so the rules for saving, delivery and removal apply to it unchanged. Only the sending device edits a message, which fixes the order of its edits.
  The API does not say whether a correction is marked, so those of guests and spare devices may or may not count; devices must still agree.
- **The older checker stays.** It alone covers files, receipts, LAN sync, retention, concurrent admins, resets, full devices and wrong clocks under load. No script outside its directory imports it.

## Runs

RUNS
