# Review of changed tests and checkers

A model that wrote none of the changes compared them with `9a82dee`, and ran the old versions of the Rust tests against `6bf92f6`.
The questions: is the new version as strict, and does it follow from the words of a promise?

## Restored

| Test | Change | Old version at `6bf92f6` |
|---|---|---|
| `group_with_drafts_is_synced_before_the_others` | Bound raised from 300 to 400 ms | Passes, at 294 ms |
| `full_disk_loses_neither_arrivals_nor_receipts` | An immediate assertion became a wait of up to 10 s | Passes |
| `seed-809443`, `seed-892044` | Moved to `known-failures` | Pass with all four seeds of the test. They were late with other seeds or commits, so they are borderline. |

## Weakened

| Test | Change | Old version at `6bf92f6` | Assessment |
|---|---|---|---|
| `hundred_quiet_topics_…` | Bounds raised from 160 and 3,500 ms to 400 and 8,000 ms | Fails: 334 and 7,312 ms | The cost of the second path before sealing, which serves promise 5. Both are inside promise 6. The bounds are now 350 and 7,500 ms, which is about the old margin. |
| `event_that_no_relay_delivers_or_announces_…` | Deleted with the periodic comparison | Fails: not delivered in 31 min | Its three omitting relays exceed the fault model of one. Its successor has a bound of 10 s, but tests another fault. Nothing bounds an undetected gap now. |
| `removed_admin_cannot_admit_another_user_…` | Waits 1 s after the removal | Fails: the removed admin's grantee is a member | A grant that is saved before the remover's next sync now stands, even if the remover is connected. The threat model lists this limit. It follows from a design decision, not from a promise. |
| Eight scenarios of `regressions` | Moved to `known-failures`, where deadlines are only checked by an ignored test | Late, see below | Each violates promise 6. |
| `saved_grant_stands_if_the_remover_first_gets_it_in_a_file` | New, and ignored | Not run | A documented violation of `SavedStands`. |

`only-relay-damages-an-unsaved-event` (1.4 s late) and `seed-22116` (0.5 s) passed the stricter deadline checker before the sync client's rewrite, so
they are regressions of the product. The other six were first moved when that checker arrived: `uplink-that-slows-while-a-query-waits` (10.5 s),
`both-fetches-of-an-omission-fail` (8.5 s), `seed-1002003447` (5.9 s), `member-carries-an-event-from-a-cut-home` (4.7 s), `seed-1084335` (1.1 s) and
`full-homes-cannot-copy-from-a-stand-in` (0.04 s). All five scenarios that are new in `known-failures` are late too, by up to 11.1 s.

## Accepted

- **`roles_are_not_swapped_while_every_relay_stalls`** is stricter: no failover instead of two.
- **`hot_group_that_fills_an_edge_…`** slows two relays instead of three, and keeps every assertion. The old workload now fails only the
  precondition, because the edge refuses nothing. The quiet group's 2 s bound is no longer tested with all three relays slow.
- **`member_uploads_a_message_before_the_only_home_…`** asserts the second copy in all eight seeds. The old test fails only its precondition, that some
  seed still has one copy after 60 s. It no longer exercises an upload after the home's failure.
- `relay_faults.rs` lost one comment, and `crashes.rs` is unchanged. No test allows late deliveries, apart from `known-failures`. The five other
  new `#[ignore]` attributes are on tests that need namespaces, which `.ci/run` runs separately.

## Matching requests to events in the promise check

`19c7297` is stricter in two ways: an event must name its request's action and target, and a request has at most one event. An unmatched event
entitles nobody, so a wrong match shows as a violation.

It is weaker in one: the event of an addition that the admin lists as queued may follow the response. That follows from promise 5, "new members cannot read
what preceded their grant", and from `docs/api.md`. A queued addition that is lost still fails `no-loss`, and removals have no exemption. However, the checker
does not verify that an earlier draft existed, and does not bound the addition's delay within the run.

## The browser test of a handover

`.ci/check-web` failed on both screens: the test expected an offline admin's leave to be immediate, but since `3621cb6` it waits for a sync or an export, as
`docs/api.md` says. The page meanwhile said "after your queued messages", although there were none. It now names the sync or export. The test asserts that
text, exports, and keeps all its earlier assertions. This change is the reviewer's own, and nobody else has checked it.

With that change, all tests passed in both browsers. A second run in Chromium then failed `what was read stays read, and nothing else becomes read (phone)`:
after a reload, 75 messages were unread instead of 77. The test passed in the two earlier full runs and in eight isolated ones.
The first guess, that the saved position lacks a pixel offset, was wrong. A trace of 42 runs showed, in all four failures, a reflow of the old page just before it
unloaded: the rows above the viewport shrank and it moved by two rows. That fits Chromium ending its touch emulation, and with it `pointer: coarse` and the 16 px font.
A change of the font size did the same to users. The scroller now keeps its first visible row through a reflow, and a narrow screen has 16 px with any pointer.
Correcting only in the resize observer failed in 15 of 108 runs, because a scroll event or a render can come first. The read-state test is unchanged.

## The benchmark's history checker

This reviews `6576d12`, `a40fd27`, `10fbdf5` and `ecee5a6`, by a model that wrote none of them. The fixes are the reviewer's own, and nobody
else has checked them. Each has a test in `check/tests.rs`, except the two that change how a device records an event.

| Exemption | Words of the promise | Verdict |
|---|---|---|
| `SealedForOtherMembers` | Promise 5: removed devices cannot decrypt, and new members cannot read what preceded their grant | Follows. Reading such a message is a violation. |
| `AccessEnded` | The main job delivers to "every member device" | **Too wide, fixed.** The scheduled time counted, even if the call had failed or a partition kept the removal from the device. A removal now counts from when the device applies it, and a revocation only if its call succeeded. |
| A grant or removal without an event binds nobody | Promise 7 allows an explicit error | **Too wide, fixed.** A queued grant that stayed queued had no error either, and the run was clean. That is now a violation. Its event is found by author and target instead of by the kinds of its neighbors. |
| A revocation binds a group from the key of its author's next message there | None | **Weaker than at `9a82dee`, fixed.** Without such a message no sender was bound. The event is now the key that carries the revocation; the old rule remains for a device that fails to make one. |
| `SendFailed`, `SendRefused` | Promises 1 and 7: never saved, with an explicit error | Follows |
| A sender's outages and uplink count only until its message is saved | Promise 6: "once all dependencies are reachable" | Follows, and is stricter than before |
| Outages and partitions restart the ten seconds; a link's downtime pauses them | "Reachable" and "a connected device" | Follows. A partition exempts every message between its sides, also one that was saved just before it. |
| A link's busy period extends a deadline, at plain TCP's measured rate if it loses packets | "The time the link needs to carry a backlog" | Follows. Later messages of the period count too, so a link that stays full has no deadline. |
| After an outage that time is multiplied by 1.25 | T4, not promise 6 | Does not follow, and was the same at `9a82dee`. It is the only allowance for comparisons and control events, which the link model omits. Left. |

Not checked at all: a deadline for control events. A sender that applies a grant late makes more messages `SealedForOtherMembers`, and only
the final member lists show one that never applies it.

My first fix was wrong. It reported 28 saved messages as lost at a device that was linked 23 s after its user's removal, and so never entered the
group or applied that removal. For such a device the removal's own time counts. The run was repeated with the corrected checker.

### Missing deliveries in a partition

A run with 11,000 devices had 661 missing deliveries and no causes. `partition-churn.toml` has its kind: 101 devices, 60 s of partition, and
changes of members and devices on both sides. The checker attributes every pair of a scheduled message and a scheduled member that has no delivery.

| Checker | Applied | `SealedForOtherMembers` | `AccessEnded` | Any cause that is a violation |
|---|---|---|---|---|
| Before this review | 37,774 | 218 | 426 | 0 |
| After it | 37,769 | 218 | 41 | 0 |
| The same at `fddd9df`, at a load of 250 | 37,725 | 225 | 100 | 0 |

The 385 that are no longer listed were sealed after their sender had applied a revocation, and are now checked as forbidden. No product fault showed.
The old run cannot be attributed afterwards, but its listed cases were removed members, and the same kind here is `AccessEnded`.

### The relays' egress in a catch-up's bound

`d4a1ea0` is accepted. T4 names "all backlogs / spare relay egress" with the same factor, and the change reaches only the count of slow catch-ups, not
a promise. The rate is whatever the scenario states, so a value below the real uplink would hide slow catch-ups.

## Changes from `6391715` to `b2dd1c4`

A model that wrote none of them read every changed line of an existing test, checker, model and scenario. It replayed the moved scenarios, and
ran no old version of a Rust test.

### Weaker

| Test | Change | Outcome |
|---|---|---|
| `seed-1000005161`, `seed-2001002533`, `upload-through-a-slow-edge-1282015` | Moved to `known-failures` by the commits that made them late; only the last move was in the journal | **The first two are restored.** All three pass 20 of 20 seeds at `b2dd1c4`; at `6391715`, the second failed one. I restored the third too, but at `d3a2cec` its first seed is 1.7s late, so it is back in `known-failures`. That is a regression of the product. |
| `random_histories.rs` | A history that ended without a member passed, also one without resignations | **Restored.** That is a violation unless every added user has asked to leave or was removed. This fix is the reviewer's own. |
| `unanswered_fetch_is_sent_once_on_each_connection`, `control_event_is_not_fetched_while_a_round_reads_it` | Two relays instead of three | **The first runs with three relays again, and bounds the trial; the second is not restored.** The device now dials a third relay for overdue work, so the old counts are wrong. But nothing now bounds the repeated fetches on that third connection. |

### Accepted

| Change | Reason |
|---|---|
| A backlog of 240 messages instead of 200 | The upload had become faster than the test's precondition allows. The 2 s and 20 s bounds are the same, with more load. |
| `64c3bed`, `6a0a8d0`: forged opaque messages | A genuine message may only become `applied` and a forgery only `rejected`, both only after a restoration of that key. The old check left the restoration to another one. |
| The model counts void ratifications and `RatifyMessages` for marks | It mirrors a change of the protocol, and only removes marks. The checks of saved messages and of removals are unchanged. As the model shares the rule, it is no evidence that the rule marks every late message. |
| The model's successions and sibling inbox | New operations. Sibling secrets have no deadline before the link notice, like labels, because they depend on it. |
| The benchmark's `AccessEnded`, queued grants and revocation events | Each is narrower than at `6391715`. One weakness remains: any failed operation of a device excuses one of its changes without an event, because only counts are compared. |
| The relay tests and the light benchmark take an announcement as a delivery | Only for the connection's own events, which the edge no longer echoes. |
| `full_relays_refuse_…` fills the stand-in too | A stand-in now saves instead of the refusal. The assertions are the same, and a new test has the old workload's kind. |
| Two bounds on a contact's length grew by 222 characters; three comparisons ignore the sibling key | The promise is no group ID and one QR code. Both are still asserted, and so is that there is exactly one such key. |
| `joiner_that_a_file_drops_…` uses an unsaved grant | The old workload now keeps the joiner, which a test that was ignored asserts. |
| `add_people` makes 42 grants instead of one | More events must survive the stale revocation. |
| `hundred_quiet_topics_…` has 5,000 ms instead of 7,500; the thief's counter-revocation must succeed; 13 scenarios moved to `regressions` | Stricter. The test of `open-violations` went with its last scenario. |
| `99357f0`, which landed later: a full holder's refusal no longer shows on another group's send | That send no longer waits for it. The refused send's own error is now asserted, which is what promise 7 asks for. |

## `c7a196f` and `37b14d8`

A model that wrote neither commit read both and ran nothing. The run counts and times are those reported by the change's author.

### `c7a196f`: `devices_fail_over_from_a_paused_edge`

The old assertion required a new edge as soon as `wait_for_progress` returned. It failed once in four full test runs on a loaded machine.
By the logs, that run ended about 2 s after the relay was paused, with all messages saved and shown. In 48 instrumented repetitions the edge
had always changed before progress, which took 1.4 to 2.7 s. The failure was therefore not reproduced, and its cause is inferred.

**The old assertion was wrong.** `docs/sync.md` allows 3.8 s to replace a silent edge after late heartbeats, and does not order that before
delivery. Hedges and fetches through the standby can finish earlier, and `prefer_auditor` leaves an edge with a late heartbeat to its timeout.
An unchanged edge after 2 s breaks no promise.

**The new assertion is not as strict, and is not accepted as it is.** It still requires a new edge while the relay is paused, and the workload and
the checks for loss are unchanged. But `wait_until` adds up to 90 s after progress. A failover that takes 60 s while the standby delivers failed
the old test and passes the new one. The simulated tests in `sync_client/failover.rs` are unchanged, but they do not run real processes.

A replacement is acceptable if its deadline counts from the pause and follows from the documented time: for example 10 s, which is the 3.8 s
plus slack for load, and equals the delivery promise.

### `37b14d8`: the unanswered fetch with three relays

**Accepted, and stricter than its parent.** The case with two relays keeps its two queries, and now also requires no dial. The case with three
requires exactly one dial and three queries for six fetch attempts, which follows from "Work waits on every path" in `docs/sync.md`.
Both counts are totals, so they do not show which connection carried each query; that was the same before.
`control_event_is_not_fetched_while_a_round_reads_it` is not changed by this commit.

The test now has that deadline: the edge must have changed 10 s after the pause, or when the messages are delivered if that is later.

## Changes from `f0017b5` to `675059f`

A model that wrote none of them read every removed or changed line of an existing test, checker, model and scenario, the changes to tests that are new
in this range, and `tests/reproductions/` against its originals. It built and ran nothing, so the replacements are not compiled. The last commit reviewed is `675059f`.

### Weaker

| Test | Change | Defect that it misses | Replacement |
|---|---|---|---|
| `convergence.rs`, `838c13c` | A live device may show `device_pending` if it was ever cut off | A revived device that stays pending after its readmission and can never send. `read_screens` skips it too, and refused sends have no deadline. Issue 24 demands only the wait. | Exempt it only if its user's last generation is above 0, and it has applied no key `id` of another device for which `has_wrap(id, author)` holds and the user's log in `get_view(id)` has that generation. |
| `convergence.rs` and `record.rs`, `82bdb8d` | Any `Removal` notice with an unapplied head permits `removed` and a member list without the user. A void one permits `dropped`, which also exempts drafts from deadlines and from `check_outboxes`. | A false, outdated or unauthorized report that fails a member's drafts or queues them for good. The checker accepted the bug that `fbbef79` fixed. `StaysOrIsTold` covers only users whom nobody has tried to remove. | Store each report with the control events that its sender had applied, and evaluate their union with the recipient's. Permit `removed` only if the user is in neither `members` nor `dropped_users` there, and the sender is the user's own device or an admin who could remove it. Permit `dropped` only if the user is not in `members` there. |
| `convergence.rs`, `7f14cf2` | Where the model leaves a mark open, the device's own mark selects the expected copy of a send | Two devices with the same events that show different copies, at different positions. Only the marks of the shown copies are compared, and both are unmarked. The old check fixed the copy. | Store `(shown, marks)` in `marks_by_events`, and compare both. |
| `silent_edge_delays_a_draft_by_seconds_with_many_groups_on_2g`, `4338d8e` | Bound raised from 7 to 8 s before its first commit. That is reported; no commit has the 7 s. | A second more before sealing, which leaves 2 s of promise 6 for the delivery. No promise gives 8 s. | `elapsed < Duration::from_secs(7)` or lower, and an expected failure until it passes. |
| `late_message_that_expires_after_its_epoch_is_counted`, `a879bbe` | Takes device 2 offline, because the deadline checker does not model retention | A connected author that uploads its expired message again or miscounts its own. The workload avoids a gap of the checker. | Delete `set_offline(&[2], true)`. Assert `count_stored(&run, &late) == 0` and `count_missed(&mut run, 2) == MESSAGE_COUNT`. In `compute_transfer_deadline`, ignore devices as sources of a message that retention has deleted and that no stored reply needs, which follows from R12. |
| `check_history.py`, `e4abbd7` | With `--retention`, `may_be_expired` exempts every message that was sent before the period passed, from the rules for loss, agreement, former members, downloads and deadlines | Retention that deletes the current epoch or a message with a stored reply, if `missed_count` counts it. R12 protects both. Runs without `--retention` are as strict as before. | Also require that a key which follows the message's key was applied before the fault began, and that every reply that was saved by then satisfies `may_be_expired` too. |
| `hot_group_does_not_delay_a_quiet_group_while_every_relay_commits_slowly`, `773e301` | Restores the workload with three slow relays, but ends before the flood is checked | A flood that is lost or late while every relay is slow | End like the test with two slow relays: `let flood = 0..run.count_messages() - 1; run.wait(8000); assert!(has_applied_all(&mut run, FLOODER_COUNT, &flood)); run.finish();` |

The lint commit `3c73580` made `failover_with_many_groups_on_2g_is_late` create one group instead of `GROUP_COUNT`. `17c056b` restored it.

### Accepted

| Change | Reason |
|---|---|
| `1bfc040`: `ten_seconds/storage.rs` requires a record's length and checksum | A torn record is not "reachable", and R8 forbids serving it. The move of `only-copy-is-in-a-torn-commit-2008600213` is therefore a fix of the checker, not of the product. |
| `be426ee`: four narrower exemptions from deadlines | Stricter |
| `43d8911`: `seeds.rs` | Stricter: open violations now run, must fail, and may break no other promise. Only the promise is matched, so another violation of the same promise still hides in such a scenario. |
| Eleven scenarios moved to `regressions` | No step or seed changed, and none left `regressions`. The four late ones that `e227931` moved pass four seeds, which does not show that their causes are gone. |
| `838c13c`: bounds in the model's cutoffs | Issue 24, point 1. As the model shares the rule, it is no evidence that a bound was needed. |
| `7f14cf2`: an unmarked copy of a send is preferred | Issue 23, point 3, apart from the open marks above |
| `1434a6d`: `delete_files_prunes_an_unsaved_file` also triggers after 8 MiB sent | Uploads now stay until the whole operation is saved, so the old trigger alone comes too late. It remains, and the assertion is the same. Sent bytes do not prove receipts, but `partly_uploaded_file_is_not_deleted` sets them explicitly. |
| `c589f9e`: `send_sealed` in two tests, a first message in the group commit's crash test, and `SyncTime::MAX` in the engine's fixture | Issue 22: a send now waits for recent rounds. The assertions are the same, and the seal gains a bound of 2 s. |
| Receipts for control events before `saved`; `finish_sync` for a restored draft; 67 unsaved imports instead of 65 | Issue 23, points 1 to 3 |
| Devices receive revocations; `--unlimited` is `u32::MAX`; `ListExpired` is compared by epoch and count; `compact_log` replaces `can_compact` | Issue 21. The same facts are asserted, or more. |
| `Amína` no longer finds Amina; typing during a send; a bad roster is removed explicitly | Issue 26, points 1, 5 and 3 |
| `87312ce`: the test of isolated numbers uses Arabic letters | A number after a Latin letter is deliberately no longer isolated, and a new assertion says so. |
| `87312ce` deletes `draft_after_a_cancelled_one_follows_the_queued_addition` | It duplicated `draft_after_a_queued_grant_follows_it_when_an_earlier_draft_is_discarded`. |
| The unread count is compared with the texts that were read; the catch-up benchmark counts applied events; a control event's fetch and a removed admin's grant have their old workloads again | As strict or stricter |
| `check_history.py`: a LAN island is an outage, and a removal made on it counts as saved 3 s after its end | M2 needs a saved removal, and `check_lan_deadline` bounds deliveries on the island. |

The other reproduction scripts differ from their originals only by formatting, lint fixes and protocol versions. `check/` and `scenarios/` are unchanged.

Five replacements were applied at once, with two differences. The seniority of a report's sender and the connected author of the late message followed in `14d09d2` and `93dfdb7`.
A device that is excluded without any reset may also stay pending: the first
version reported a copy of a revoked device in `connected-admin-admits-a-revoked-device-3008702160`. `may_be_expired` accepts any later
key, because a sweep can run at any time after the clocks have advanced.

## Changes from `675059f` to `bb3b156`

Another model that wrote none of them read the changes, and found eight weaker checks.

| Check | Defect that it missed | Now |
|---|---|---|
| The seeds with long cascades accepted any violation in a run that was also late | Any broken promise in such a run | Only `TenSeconds` (`9c57cb8`) |
| The simulator did not check queued grants, promotions and readmissions | One that is never sealed | Checked (`14d09d2`) |
| Scenarios that moved to `known-failures` could be late without a bound | A delivery that never arrives | At most 10 s late (`9c57cb8`) |
| No scenario of `known-failures` had to fail | A list that outlives its bugs | 16 seeds each, of which one in the directory must be late. Still weaker: four of five scenarios were late with only 1 to 3 of 60 seeds, so none is required singly. |
| `is_dropped` in `record.rs` excused too many drafts | Drafts that stay queued | Narrowed (`14d09d2`) |
| The model's `CutoffTime` trusted `sent_at` | Wrong marks with a wrong clock | Tightened (`14d09d2`) |
| `leaving_low_power_mode_checks_the_connections_at_once` was deleted | A dead connection that goes unnoticed | Restored (`9731ca8`) |
| A cancellation test no longer used its crash image | A crash that loses the other draft | The image must have that draft (`9c57cb8`) |

## Changes from `bb3b156` on

A model that wrote none of them read the changes to existing tests, checkers and scripts up to `5196267`, and the new Rust tests, but not the new
reproduction scripts or stored scenarios. It ran nothing, so the replacements are not compiled.

### Weaker

| Test | Change | Defect that it misses | Replacement |
|---|---|---|---|
| `check_recovered_feed` | A shown entry's `is_duplicate` may change if any message of its group is flagged later | A rewritten entry, which makes a bot skip or repeat a message. A11 says "append-only". | Restore `feed.starts_with(shown)`. Keep `mark-changes-a-duplicate-entry-2052000542` in `open-violations` until the flag is stored. |
| `has_outlived_retention` | No deadline once relays *may* have deleted a message | An old message that relays still store and never deliver. R12 permits deletion; B7 covers whatever is reachable. | Move the condition into the closure of `compute_earliest_deadline`. Apply it to devices, and to a relay only if its store lacks the event. |
| `has_unreachable_exclusion` | Permits `device_pending` because of an event anywhere in the history | A device that stays pending although the exclusion never left its author. M2 covers only saved exclusions. | In `is_unreachable_exclusion`, also require that the device or a relay stores `id`. |
| `formats/texts.rs` | A queued addition counts as a member | An earlier release's contact that fails at sealing (O11) | Export from `other_user` after `add_members`, and restore the assertion on `members`. |
| `recovery_beyond_24_devices_marks_saved_messages` | No device is displaced any more | Marks on a displaced device's saved messages. A recovery without a lookup still displaces one. | In `recovery_without_a_lookup_displaces_no_device`, first save a text from `last`. Before the expected panic, assert that alice has it and that `get_late_texts` is empty. |
| `peers_stand_in_one_presumed_round_trip_…`, new | Passes within 15 s | A LAN delivery up to 5 s beyond B7 | Keep that bound, and add an expected failure that asserts `elapsed <= PROMISE`. |
| Seven new `racy` scripts | May pass or fail | These cannot fail CI, so a worse delay goes unnoticed. | Repeat each scenario until it fails, up to a fixed count, and list it in `failing`; assert a known upper bound with `require`. |

### Accepted

| Change | Reason |
|---|---|
| `reply_is_never_saved_after_retention` waits 10 s from the send, not 1 s from the delivery | No promise gives 1 s; C12 gives 10. But the state is read after a wait of up to 60 s, so 10 s is not enforced. Move the loop and `operation = …` before `wait_for_texts`. |
| The model's cutoffs for joiners; a successor's removal reports | M10, M11 and M14. The model shares the product's rule, so it is no independent evidence. |
| Two expected failures leave `open_standing.rs` | Both return as ordinary tests with more assertions. K26's now advances the clock; a fast clock remains an expected failure. |
| The web test's late message follows the removal | It still arrives first, and the assertion is the same. |
| An expired file is an error only after a denial | Members can upload it again. Both states are asserted. |
| Exports, protocol versions, a fixture and a killed tracer in scripts | Set-up only |
| Queued grants, `is_dropped`, deadlines for changes, no factor of 1.25, failover in 3.8 s, bounded known lateness, invitations, accomplices | Stricter |

The replacements for `check_recovered_feed`, `formats/texts.rs`, the script of the reply, `has_outlived_retention` and `has_unreachable_exclusion` are applied.
For retention, the checker asks the index of each relay, because a log keeps a deleted event until its compaction. All simulator tests pass with the stricter checks.

## Changes from `442e8fd` to `dbf1d72`

A model that wrote none of them read the changes to existing tests, checkers, scripts and known issues, and `3484ffe`.
It ran nothing, so the defects are not reproduced and the replacements are not compiled.

### Weaker

| Test or claim | Change | Defect that it misses | Replacement |
|---|---|---|---|
| `check_outboxes`, `check_grants_are_sealed` | `awaits_announced_key` lets a draft or grant stay queued at the end of a run | A send that stays queued for good (seed 3062000393). C6 exempts only a dropped user and an upgrade, and the same wait of a revived device is in `open-violations`. The exemption also applies while a holder of the key is connected, and grants have no draft deadline. K7 has neither an expected failure nor a †. | Remove both `awaits_announced_key` terms. Store seed 3062000393 in `open-violations` with `# Expected violation: Refusal`. Add "for good if none returns" to K7. |
| `list_announced_keys` | Any announcement of an exclusion postpones a draft's deadline | A removed member or stranger who blocks drafts. The product counts only a live signer, or an unknown one beside an announced promotion; the model ignores the signer. Such a key is no dependency under B7. | Keep an announcement only if `event.device` was in the roster of the recipient's view while the key was unapplied, or if a device of that roster has announced an unapplied promotion. Record that at receipt. |
| The simulator's check that a grant has an effect | Passes if any change for that user has an error | An addition that is discarded for another reason, or silently beside the error of an earlier one (M18). | Require `it.error.as_ref().is_some_and(\|error\| error.contains("concurrent removal or leave"))`, and that the device has applied a removal or leave of `user` that is not in `history.get_control(grant_id).past`. |
| `check_not_marked` | Unchanged, but `after_removal` now needs every copy to be marked | A mark on a saved event while another copy of its send is unmarked (M10). | Keep the `get_message` call, and require `!message.after_removal && !simulation.engine(device).is_event_marked(EventId(id.0))?`. |
| `removed_member_with_an_old_store_cannot_admit_a_recovered_device` | No longer an expected failure | It checks only that the text is unreadable, and discards the result of the send. The README still lists the admission, without a †, and `bugs/revived-device-acts-on-its-old-view.md` says that the test fails. | Add a test with the same set-up and `assert_eq!(get_membership(&mut recovered, group), Membership::DevicePending)`. If it fails, mark it `should_panic`; otherwise narrow the README's row. Correct the journal. |
| README: the row on hung relays is removed, and a leak's threshold rises from 4 s to 5 s | The wait behind hung relays is capped at 8.5 s | By its journal entry, the fix lets a LAN peer stand in above a round trip of about 3.4 s if hung relays restart just before the draft. That can seal for a removed member. The README says 5 s, and no test shows the case. | Copy `attempt_that_follows_a_draft_is_kept_until_peers_stand_in`, with `handshake_cost = 1000 * PROMISE` as the outage. Before the draft, restore that cost, call `reset_connection` for each relay and set `round_trip` to 2 s. If it fails, remove the cap (a leak is worse than the delay), or mark it `should_panic` and list 3.4 s. |
| `history/unsaved_imports_stays_set_after_full_relays`, `sync/download_delays_urgent_messages_after_a_fall_to_2g` | Left `racy` and the README, and are in no list, so CI does not run them | A return of the shared backoff, because `eda3d90` adds no test. The new Rust test of downloads has no fall of the link's rate. | Add both to `regressions` in `tests/reproductions/expectations.toml`. |
| README: K13 gains removals and demotions | No expected failure is added, and the row has no † | CI does not show that a removed member reads an exclusion that is sealed without a round. | Add `#[should_panic(expected = "the removed member has read the change")]` on `check_change_is_hidden(\|bob, group, member\| drop(bob.remove_member(group, member, None).unwrap()))`, or add a †. |
| README: K47 is removed | A garbled label gets a note, which `roster_label_in_a_code_page_is_garbled` has always accepted | Labels still show U+FFFD, and a warning is not a fix. By the journal, a reload still loses the readmission and admin ticks and a reduced photo's original. | Restore the row as K47 †: "A roster is not UTF-8, or a form is reloaded. Labels show U+FFFD and name the cause. The readmission and admin ticks and a photo's original are lost." Set the journal's status to partly fixed. |
| `corrupt_record` (`3484ffe`) | Skips every message from before the expiry | The rules exempt only `may_be_expired`. R12 protects the current epoch and messages with a stored reply, so the self-test misses a checker that excuses their loss. | Filter by `not history.may_be_expired(saved[e["event_id"]])`. With `--retention`, save a message and a reply before the fault, and assert `history.precedes_expiry(send["time"])` for the selected entry. |

### Accepted

| Change | Reason |
|---|---|
| `joiners_of_a_stale_grant_exchange_messages_…` is deleted | It required a message that the removed user could read, against M2. `check_draft_waits` covers its second half, and K7 lists the cost. |
| Four expected failures move to `announcements.rs`; those for promotions, a second revocation, a partitioned relay and a stand-in now pass in place | Equivalent set-ups with the same or more assertions. K3, K12's leave and a stand-in that was down have new expected failures. |
| Three scenarios move to `regressions` | Only their comments change. That of the lost addition depends on the weaker grant check above. |
| `wait_for_round` in the simulator | The runtime has the same wait, with the same 5 s. |
| `is_event_marked` in the convergence check | Used only where the model leaves a mark open. The listed mark is still compared. |
| `copy_that_is_marked_after_a_removal_…` counts commands | Its old assertion needed a rewritten feed entry. The new one requires exactly one action. |
| `compaction_keeps_an_unreadable_record_…` damages the other copies instead of stopping their relays | Nothing expires while a relay is down now. It also asserts that the sweep has run. |
| The snapshot script renames the marker back | That is what a snapshot does. `copy_from_the_last_run_…` covers the deletion, and the offline case stays in `failing`. |
| `postdate_draft` in the format test | It changes a temporary copy. The unchanged store is opened too, and the README lists the new dependence on the clock. |
| `late_uploads`, `presumed_first_directory_…`, `start_with_uninvolved_stand_in`, `open_snapshot`, 68 imports, versions, `--allow-unverified`, notices in the unblock benchmark | Set-up or exact constants that follow the fixes |
| `is_retained`, `has_unreachable_exclusion`, `recovery_without_a_lookup_…`, `full_store_stays_synced_…`, three stores in the migration script | Stricter |
| The other removed or narrowed rows of the README | Each has a fix and a test or script that CI runs. |
| Fixtures | Those of versions 1 to 3 are untouched, and those of version 4 were added once (`4a65b07`). Only version 5 was written again. |

## Changes from `dbf1d72` to `dc83d4f`

A model that wrote none of them read the changes to existing tests, checkers, scenarios and scripts, but not the content of the fixtures.
It ran nothing, so the defects are not reproduced and the replacements are not compiled.

### Weaker

| Test | Change | Defect that it misses | Replacement |
|---|---|---|---|
| `stale_promotion_of_a_dropped_user_restores_its_absence` | Renamed; it now asserts that the messages are missing until a readmission | A dropped user loses its missed messages, and nobody is told (M12). The README's row has a †, but this test showed the bug. | Keep the new test. Add the old body as `should_panic`, and remove the †. |
| `is_admitted`, in two scripts about a revoked credential | An `edge` counts only if there is also one 1 s later | A relay that serves the revoked device for under 1 s. O2 says that it refuses. The old check was wrong, but the new one is less strict. | Also queue a message on the revoked device before its start, and require that no relay stores it. |
| `file_that_expires_while_connected_downloads_forever`, new (`5be513d`) | After 30 s without expiry it advances the clock an hour, and then waits the 60 s | Only set-up changes, but this is a change of timing after a failure. | Wait until each relay reports the directory, and then always advance the clock. |
| `catching_up_home_saves_without_the_invitation`, `export_is_starved_by_new_drafts`, new | Listed as `racy` | Neither can fail CI. `0b7be2d` adds no other test, so its fix of lost messages is unguarded. | Add a core test that publishes through a restarted home before its first link, and requires no receipt from that home. Repeat the export until it fails, and list it in `failing`. |

### Accepted

| Change | Reason |
|---|---|
| `creator-returns-by-an-exported-revocation` returns to `open-violations` | Same seed and steps. The product has given up this case of M2, and K3 says so. |
| `upgrade_treats_the_original_as_a_copy` is an open bug again | The script is unchanged, and the README lists it. CI lacks the earlier binary. |
| `expire_thread` sets retention later in two tests | That keeps the joiner without the top of the thread. The old expected failure passes with its own set-up. |
| `bounded_number_of_acknowledgments_…`, `family_changes_until_a_handshake_completes` | The counts are the same. The old assertion on families required the bug. Both fixes have scripts in `regressions`. |
| The observer reads the status while a crash is pending | It discards that result, but a halted disk gets the checks of a recovery. An error that occurs only once there is missed, and seed 63001364 is not stored. |
| `former_member_holds_later_events` leaves `failing` | A new Rust test covers it. |
| `edited_draft_needs_consent_…` | Stricter |
| `record_denied_events`, `encode_delivery` | Signatures only |
| Fixtures | Only version 5 was written again, after a change of its schema. A store of version 5 from an earlier build lacks `unsynced_former_siblings`, so this holds only if none was distributed. |

### The ten earlier replacements

| State | Rows |
|---|---|
| Applied | `check_outboxes` and `check_grants_are_sealed`; the grant's effect; `removed_member_with_an_old_store_…`; K13; K47 |
| Applied differently | `list_announced_keys` checks the signer, but when it is called and not at receipt. Hung relays have the test and a fix; the README lists the remaining 3.4 s, for which no expected failure was added. |
| Partly applied | `regressions` has the script of the download, but not `unsaved_imports_stays_set_after_full_relays`. `corrupt_record` has the filter, but not the set-up or the assertion. |
| Applied after this review | `check_not_marked` |

## The browser test of a failed rename

It failed once in CI, and in 4 of 36 repetitions. In all four, the rename was never queued: the device had gone offline before it used a relay, and
then seals at once, as documented. The set-up now waits until it has joined. The assertions are the same.

## The limit of operator requests

`unfinished_operator_requests_…` failed once in CI, because the 101st request was answered. It passed 72 repetitions under load. The inferred cause is that Nagle's algorithm
held the signatures of the first 100. The test's sockets now disable it. The assertions are the same.

## Four further replacements

Nobody but their author (a model) has checked these.

| Test | Change |
|---|---|
| `is_admitted` | As proposed. Both scripts fail with f0017b5. |
| `unsaved_imports_stays_set_after_full_relays` | In `regressions` |
| `file_that_expires_while_connected_downloads_forever` | A jump of the clock reconnects the reader, so the proposal would pass without the fix. The directory is now confirmed before the only jump, and a sweep that precedes the reader's start is an error. It fails with f0017b5. |
| `corrupt_record` | Later rotations leave no early message protected, so the proposed set-up would select none. The self-test now adds an expiry after the record's end, and removes one message of the current epoch and one with a reply. Both are detected with seed 902. |

## Changes from `8f91eb7` to `0226e6a`

A model that wrote none of them read the changes to existing tests, checkers, scenarios and scripts, but not the content of the fixtures.
It ran nothing, so the defects are not reproduced. All replacements are applied, the last for one script; the reviewer has not seen the final form of the first or of the history rules.

### Weaker

| Test | Change | Defect that it misses | Replacement |
|---|---|---|---|
| `peers_stand_in_within_ten_seconds_while_distant_relays_stay_hung` | Now `should_panic`, with a limit of 15 s. Its fix leaked and was undone; the README lists the bug. | The first late draft ends the test, so later drafts and the documented 10.8 s are unchecked. | Limit each of the 20 waits to 11 s, and assert the old bound on the longest after the loop. |
| `key_of_a_removed_member_does_not_readmit_a_revived_device`, `admit_by_removed_member` | Another admin makes the removal, instead of the user's own phone | An admission by a member whom the own phone has removed. A new test covers only a recovery that is followed by a reset. | Run that test without the reset too, and with a revived device. |
| History rule `operations` | Any state may follow `failed` after an exclusion | A failed send that disappears or changes its event ID | Exempt it only if it had no event ID and does not become absent. |
| History rule `operations` | A send may fail as closed if any call closes its group | A failure before that call | Require that the call precedes the failure. |
| History rule `receipts` | A restored user owes no acknowledgment unless `/receipts` lists it | A readmitted user who is missing from the recipients of later messages | Exempt only messages whose key lacks the latest restoration in its past. |
| `catching_up_home_saves_without_the_invitation` and three other fixed scripts | They left `racy` or `failing`, and were not in `regressions` | A regression that only real processes show. Each fix has a Rust test. | The first, which lost saved messages, is in `regressions` since `2b980b4`. |

### Accepted

| Change | Reason |
|---|---|
| The browser test of a failed rename (`8f91eb7`) | The wait establishes the precondition of a queued rename. The assertions are the same. |
| `unfinished_operator_requests_…` (`cee197a`) | Same count and assertions. It changes timing after a failure whose cause is only inferred, and the test still does not wait until the relay has counted 100 requests. |
| History rule `requests` skips a cancelled addition | The workload had no such call before. Only a later, successful or unanswered cancellation by the same store counts. |
| The history recorder | It has further faults, probes and seven rules, and all rules also run before the probes. A seed now gives another workload. `full` shrinks a running device's disk, and no longer kills the device afterwards. |
| `is_admitted`, `quota_hides_the_reserve`, `corrupt_record`, `check_not_marked` | Stricter |
| `file_that_expires_while_connected_downloads_forever`, `joiner_misses_a_saved_offline_exclusion` | Only the set-up waits differently. |
| `home_that_is_catching_up_signs_only_with_the_invitation` | It no longer forbids a receipt during the scan. It kills the home at its first receipt and requires the invitation, which is the promise. |
| The simulator merges the log of a contact that revokes its recipient | The engine's `is_revoked` triggers it, but the model's log must still have the revocation. |
| The observer calls `serve_peers` | It sees more events. |
| `stand_ins_save_a_joiners_reply_…` | The bound is still 10 s. |
| `edited_draft_needs_consent_…` | The field became optional, and the test passes the same empty list. |
| `returning_device_reports_…`, `full_store_keeps_the_parent_…` | A removal now writes a recovery entry. The count is still exact, and the import has all events of the group. |
| `build_archive`, store version 6, `Endpoint`, `.ci/run` | Set-up only |
| Three scenarios of `open-violations` and two of `known-failures` move to `regressions` | Same seeds and steps. `seed-81874` is still 0.3 s late with 1 of 32 seeds, which CI does not run. |
| Three `should_panic` tests must now pass | Stricter. `revived_device_returns_…` moved to another file; no test was deleted. |
| The removed or narrowed rows of the README | Each has a fix and a test or script. The test of a later added relay uses an invitation, not a link. |
| Fixtures | Those of versions 1 to 5 are untouched. Version 6 and two separate files of version 3 are new, and version 6 was written twice. |

## Changes from `a7c6029f` to `0b30a5ae`

A model that wrote none of them read the diffs and the product code that each test covers. It did not run the browser tests. No assertion, limit, seed or checker rule was removed.

| Change | Verdict | Reason |
|---|---|---|
| `check/local.py` stops all relays before it fills or frees them | As strict | The rule `refusal` assumes that every relay is full from the recorded start to the recorded end, which a rolling restart did not provide. `RELAY_FULL_S` and the rule are unchanged, and each fill now adds two total outages. |
| `.ci/run` records the browsers' history apart from the app's other tests | Same rules and workload, on a less loaded machine | The disk load was never part of the recorded faults. But the failed run's saves of up to 24.8 s and deliveries of 10.1 s were not attributed, so the clean second run does not explain them. Nothing checks a browser device on a slow disk. |
| The app's two browsers run one after another, beside the other stages | As strict | `set -e` still fails the stage for either. A failure in Chromium now skips Firefox. |
| The suspended browser's test waits for its own row | As strict for the leak, weaker for the rendering time | The assertions on the laptop and the removed guest are unchanged. The row gets the driver's timeout instead of none, and no promise bounds it below that. |
| The notification test counts calls of `showNotification` | As strict | The final list and the sound count are still exact. A notification for the muted message has the tag of the first, so it would change that list. The list is now read once instead of polled. |
| The enrollment test types the limit | As strict | It still requires "2 remaining uses" and "2 of 2 used". |
| `saveDownload` retries after `ENOENT` | As strict | Other errors are thrown, and a file that never appears still times out. |
| `set_limit` in four places | Stricter | It fails the set-up without `[limits]`. The values are the same. |
| `long_directory_keeps_links_down` removes the URLs from its directory | As strict | It has the same 29,000 revocations, rate and timeout. It does not cover a long directory with URLs, and never did. |
| `reload_loses_the_original_of_a_photo` | Formatting only | |
