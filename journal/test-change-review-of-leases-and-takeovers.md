# Review of the test changes with leases and takeovers

A model that wrote none of these changes made this review, by reading. It built and ran nothing, so no history below is reproduced.
It covers 8ec59394..7c974b39, and three earlier changes. A change must be as strict as before, or follow from the words of a promise.

## Changed tests and checkers

| Change | Verdict | Replacement that I would accept |
|---|---|---|
| Simulator, `check/exits.rs`: a refused restoration is exempt if `has_objected_grant` | **Rejected.** It takes any grant of the admin, its whole chain of authorities and any exclusion. The protocol stops at the first admin who is a member in the missed key's view. `docs/testing.md` lists no exemption. | Decide per missed key, with the protocol's walk, before the call. Require the gaps under all other keys to close, and list the exemption. |
| `sealing::connection_that_resumes_is_compared_before_a_draft_is_sealed` publishes before the stall | **Accepted, but it covers less.** The docs at 8ec59394 already said that an outage before an overdue heartbeat is no gap. An idle device now uses those ten seconds, where it used to make a round. | Keep it, and add the old body for stalls of 3 to 19 s, asserting that the device has the removal or seals within ten seconds of its binding. |
| Benchmark: removals can be queued (`queued_changes.rs`) | **Accepted, with a missing check.** Entitlement follows the sender's feed. A message that the remover seals after its call and before the batch would count as merely reordered. That order could not occur before. | In `collect_reorderings`, report a send that its device called after its own removal call and sealed before that event, as for revocations. |
| `sealing::first_draft_of_an_idle_device_costs_one_round_trip`, deleted | Accepted. The idle device's replacement is stricter, but the round is no longer bounded on 2G. | Run `low_power_mode_holds_a_lease_only_after_a_draft_or_typing` on `SLOW` too. |
| `relay_that_answers_only_heartbeats_…` also ignores `RequestLeases` | Accepted. It keeps the premise and the limits. | |
| `peers_do_not_replace_relays_after_a_sudden_delay` in low-power mode | Accepted. It is still an expected failure, but the default mode is not covered. | Add the default mode, with a draft after the lease has expired. |
| `idle_device_in_fifty_groups_…` counts writes, with lower limits | Accepted. The two methods differ where frames share a write, so the old and new figures are not strictly comparable. | |
| `member_accepts_an_admins_release_without_relays` | Accepted. The old expectation contradicted the test of a removed admin, which must now pass. It gives up a documented behavior, and `docs/api.md` says so. | |
| `hold_outlasts_a_stale_removal_of_its_author_…` accepts the switch | Accepted, for the same reason. | |
| Model, `list_gaps` | Accepted. It follows the protocol's unchanged words on tips and gaps. | |
| Model, a leave has no admission epoch | Accepted. It marks more messages. The protocol's sentence came in the same commit, so the support is its reason: the author could read all that its devices could write. | |
| Simulator on `DeviceCore`; pauses found by the production detector; `Omit` drops lease terms | Accepted, and stricter. | |
| Benchmark, `has_access`, `collect_indexes` and `MAX_SEND_COUNT` | Accepted. The cap affects only the cause, which is looked up after the violation is recorded. | |
| Relay, `event_that_was_delivered_before_a_subscription_…` waits for its premise | Accepted. Both assertions are unchanged. | |
| `digest_tracker` and `random_quorums` | Accepted. The old seeds and assertions remain. | |
| `orphans_are_listed_in_bounded_steps_and_once_per_pass` refuses each epoch | Accepted. Only its set-up changed. The authors' lists omit it. | |
| Tests of the VFS, `group_commit`, `sync_clock`, the thread pool, the second engine and the store version | Accepted. They are ports with equivalent assertions. | |
| Three expected failures that must now pass; reworded panic messages and comments | Accepted. No assertion is weaker. | |
| `repro`: `interrupt_addition` uses a packet filter | Accepted. It is deterministic, and also requires a sealed grant. | |
| `t1-reference.toml` gets `idle_sender_share` | Accepted as a harder workload. Its figures are not comparable with earlier ones. | |

## Earlier changes

| Change | Verdict | Replacement that I would accept |
|---|---|---|
| Relay, `invitations.rs`: tests of the archive become tests of invitations in keys | **Accepted in part.** One expected failure now passes. No test in that file replaces those of a new replica after a directory change, or of two stale replicas. | Port those with `check_survival`. |
| The same: `invitation_that_a_courier_has_uploaded_survives_…`, deleted | **Rejected.** The behavior was lost with the archive, and became a row of the threat model. That is a limit of the product. | Keep the test as an expected failure. |
| Benchmark, `SenderRemoved` | Accepted. It needs an unsaved send, a real removal and the documented `failed` state before the deadline. | |
| Fuzz sessions last 6 s instead of 4 | Accepted. It is the length of a recording of seeds, and no deadline of a promise. | |

## Leases

I found no history that breaks the promise with one faulty relay. I checked these steps against the code:

- A commit sends its fingerprints before its receipts, and fingerprints and watermarks share one queue of a link.
- A lost link forgets its fingerprints, and new terms void the previous lease's time.
- Handles are never reassigned, and a quorum read satisfies only the claims that arrived before it started.
- No lease counts from before a gap or from another directory version.

I did not read the computation of `counting_partitions`, or the suspension detector.

## Batches

I found no history in which a joiner reads an earlier message: a batch of grants ends at the next draft. Removals have these defects.

| History | Effect | Fix |
|---|---|---|
| The removal of X waits for its batch. The admin promotes X, names X as its successor, or restores a gap of X. | `set_role` or `get_readmitted_users` still finds a member. `admit_members` seals the removal, and then grants X again. **The removal succeeds, and X reads all later messages without a label**, after a promotion as an admin. Neither order of the two calls gives that. | Treat a user with a batched removal as no member in both functions. |
| The device restarts while that removal waits, and updates the devices of X before its next sync. | The guard in `admit_members` is in memory only, so `grant` cancels the stored removal. X reads the drafts that were written between the calls. | Store that the removal is batched. |
| `Engine::rename_group`, `Engine::add_members` or a key share runs while that removal waits. | `Timing::Immediate` ignores queued removals, so X gets the event or the secrets. `remove_in_batch` says that nothing is sealed for X. No message is affected. | Seal batched removals before an immediate permit. |
