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

All were `zones` on a shared 32-core virtual machine, with release builds (without LTO up to run 10), at load averages of 20 to 270. Run 2 had its stores on the shared disk, and runs 3 to 11 on tmpfs.
Runs 2 and 3 had two messages per second and device, runs 6 to 9 three, and the others five. Runs 3 to 5 and 8 to 10 had browsers.

| Run | Product | Saved; deliveries | Longest delivery; save | Violations | Cause |
|---|---|---|---|---|---|
| 1 | 6371146b | Aborted | | | **Harness:** it expected an optional field in every feed entry. |
| 2 | 6371146b | 8,850; 142,304 | 25.2 s; 22.5 s | 8 of `responses` | **Product:** reading an erased message returned 500 for up to 0.4 s after its retraction was undone. 077f786e has fixed that. |
| | | | | 12,047 of `ten-seconds`, 9 of `saving` | **Machine, by the evidence:** for 50 s, processes waited for the shared disk 76 to 98% of the time. Outside that window nothing took over 8.2 s, and on tmpfs the same faults were clean. |
| | | | | 1 of `quorum` | See below. |
| 3 | 6371146b | 10,649; 159,707 | 4.9 s; 4.5 s | 1 of `quorum` | See below. |
| 4 | 6f661fc8 | 22,975; 338,452 | 4.9 s; 8.0 s | 7 of `receipts` | **Harness:** it killed the twelve relays in turn, which took 1.5 s, and messages were saved in the first 1.4 s. It now signals all at once. |
| | | | | 20 of `hold` | **Checker:** it took full relays for a missing quorum, although they still answer reads. |
| 5 | 5932f427 | 25,879; 378,906 | 8.8 s; 5.3 s | None | |
| 6, with 15 relays | 6dcbb0fb | 15,695; 246,910 | 8.4 s; 5.0 s | None | |
| 7 | 6dcbb0fb | 15,546; 245,335 | 7.6 s; 7.7 s | 1 of `saving` | **Product, against the check's own limit:** an addition stayed queued for 13.1 s. See below. |
| 8 | 913610fa | 16,462; 250,271 | 5.3 s; 4.2 s | 1 of `no-loss` | **Harness:** the browsers took so long to restart that one saved its last message during a native device's snapshot. That device showed it 0.1 s later. The hosts now start to settle together. |
| 9, run 8 with that fix | 913610fa | 16,071; 234,096 | 6.2 s; 6.0 s | None | |
| 10 | fc2546ce, the last change of the product | 23,815; 352,359 | 4.4 s; 4.3 s | None | |
| 11 | fc2546ce | 22,176; 339,920 | 7.0 s; 6.2 s | None | |
| 12 | fc2546ce, on the disk, with browsers | 23,894; 352,151 | 8.6 s; 8.5 s | 1 of `quorum` | **Product:** the added relay's timeout, which runs 4 to 11 excused. See [the last section](#the-run-without-that-exemption). |

Every saved message that a device lacked at the end has a reason, except the one of run 8. Nearly all are under a key without that user, or absent from a revoked device.
In run 9, two guests lacked nine sends each that were made after their removal was requested, while the relays were full.

**Replacing a relay while a zone is down suspends quorums for 10 s.** In runs 2 and 3, a removal stayed pending for 11.5 and 10.8 s after the new directory was published, and in run 2 about 100 messages were `sealed_unsynced`.
A new relay's partitions have only three other live replicas, so it recovers by the timeout that `docs/relays.md` states, and no quorum exists without it. The ten seconds for becoming binding are the check's own limit,
so the rule now excuses that timeout, after a publish in an outage only. Nothing was lost or mislabelled.

**An addition can take over ten seconds at the start of a partition.** In run 7, an admin on the side without a quorum added a guest 0.1 s after the cut, and another 8 s later. Both were sealed after 13.1 s.
The cause is not traced; a slow revocation lookup keeps an addition queued. No document gives a limit. 913610fa excused additions without a quorum, which a review found too weak, because the product does seal them. It is reverted.

**The margin is smallest around a partition.** The deliveries of 8.4 and 8.8 s were the history for a device that was linked during one. The save of 7.7 s was a draft on the side without a quorum,
which was sealed together with its admin's queued additions.

**An undone retraction depends on timing.** It occurred in runs 2, 6, 7 and 11 (in run 2 when the partition healed), and in no run with browsers. The report counts it, and `coverage` does not require it.

**Slow saves after a backlog were partly the recorder's.** It polls operations one by one. In run 4, a browser's messages reached their recipients 1.1 s after a dead zone, and were seen as saved after 8.0 s.
The recorder now also lists the unsaved operations twice a second. An earlier, untraced save of 14.6 s at a load of 250 fits this cause, but its record is gone, so that is a guess.

## Review of the exemptions

A model that wrote none of it read the changes of `check/` from `0b30a5ae` to `92ae9fcf`, and ran its 90 unit tests. It built nothing, and found no record of a run to verify again.

**"The history is clean" depends on one exemption that no promise supports:** the 10 s after a relay is added while a zone is down. Runs 2 and 3 failed `quorum`, the product did not change, and the rule did.
The mechanism is a fixed timeout, so runs 10 and 11 probably needed it too. It touches only time limits. No rule about loss, confidentiality, order or convergence has it.

| Change | Verdict | Reason |
|---|---|---|
| 10 s after a relay is added in an outage | **A limit of the product** | The timeout in `docs/relays.md` describes the implementation, while `docs/operations.md` said that quorums survive a lost zone and that changes can be made under load. For `quorum`, it relaxes only the check's own limit. But `list_holds` also passes it to `ten-seconds` and `saving` in the holding group, whose senders reach eight or more relays. It covers every partition, and the limit starts again after it, so a wait of 20 s passes, or 30 s if it began before the publish. |
| Held drafts without a quorum | Follows from a promise | `docs/api.md` says that `hold` keeps drafts and additions queued. Only that group is excused, only until the save, and `hold` checks the other direction. |
| Applicants | Follows from a promise | The ten seconds are for a connected device, and only the link's admin can issue the credential. Only that admin's outages are excused. The excuse ends at the first create event, which is slightly after the credential. The approval by an automatic link is not timed, and no promise limits it. |
| Refusals for a retracted target | Supported, but too wide | The API documents the refusal of a reply to an *erased* message; that of a correction was undocumented until this review. The rule accepts any earlier *request* to retract, even a refused one, with any 403 or 409. It also excuses a reply that was accepted and failed later, which no promise does. It should require a refused call and an applied retraction. |
| Relays are killed at one moment | As strict | `receipts` is unchanged, and the fault now matches the recorded interval. Runs 4 and 5 are both reported. |
| Full relays are a quorum for `hold` | Follows from a promise | Full relays refuse writes and answer reads. An unsynced seal still fails, as does a save or a binding exclusion. |
| Settlement starts together | As strict for every promise | Early hosts get longer before the snapshot, but `ten-seconds` times each delivery by itself. Runs 8 and 9 have the same workload. |
| The list of unsaved operations bounds a save | As strict | The time is taken after the read, so it is an upper bound, and the operation must still be seen as `saved`. The list has up to 10,000 entries, far above any backlog. An earlier time makes `marks` and `no-loss` stricter. |
| The base fixture has one violation of `coverage` | As strict | It has no correction, so that violation is certain, and a second one fails the count. The extended fixture has none. |
| `4caab141` moves `late-key-on-a-narrow-link` to `known-failures` | **Weaker** | A failing test's limit rose by 10 s, although the ten seconds are a maximum and the simulator already allows for a backlog. Seed and steps are unchanged, and the bug is recorded as open. It is a broken promise, and no test now protects the partial fix. |
| `ed25ccb8` removes `should_panic` | Stricter | The body, the four seeds and the 10 s are unchanged, and must now pass. It covers one burst; `slow-link-drafts` still fails. |

Two failures were never fixed, so the later clean runs do not answer them. Run 7's addition of 13.1 s is untraced. After run 2's late deliveries, the stores moved to tmpfs, so no clean run of `zones` has had a real fsync.

## The run without that exemption

Another model, which wrote none of the product, made both changes that the review asked for. Nobody else has reviewed them.

- **The 10 s after an added relay are no longer excused,** in any rule.
- **A retracted target excuses only a refused call,** after a permitted request to retract that was not itself refused, and only if the refusing device had applied that retraction.
  The recorded feed lags behind the device, so the rule compares the retraction's sequence with the second status after the refusal; the first may have been read before it.
  If the device stops before that status, any sequence passes, and so does an entry that a rollback may have removed unrecorded.
  The API shows neither the moment of an erasure nor a documented status for these refusals, so an applied retraction suffices for a reply, and 409 still passes.

The records of `local` and `browser` from CI at fc2546ce pass under these rules, with 55 such refusals. Run 12 has 426, of which 7 have no bounding status. All 481 were 403.

Run 12 has the seed and workload of run 10, and ran once. Its stores were on ext4, with real fsyncs. The load average was 85 to 370, partly from other work, and processes waited for the disk at most 8% of the time.

**It fails `quorum` once, and passes the other 25 rules.** A removal was requested 1.8 s after the directory was published in the outage, and stayed pending for 11.1 s. Five later removals, by three admins, became binding with it,
12.1 to 12.9 s after the publish. That matches the added relay's `RECOVERY_TIMEOUT` and runs 2 and 3; it was not traced inside the relay. The deleted exemption would have passed it.
In that interval, 220 messages were `sealed_unsynced`, and the holding group had the run's longest save and delivery, 1.4 s below the promise. Under any other fault, none took over 4.2 s.

The product is unchanged, so `quorum` is known to fail. Run 2's late deliveries did not recur on a disk without contention, which supports their attribution to the machine.
Run 7's addition did not recur either (the longest membership change took 3.6 s), and remains untraced.
