# Independent review

Models that wrote none of the code read it three times, and compared it with the sources of ed25519-zebra 5.0.1, AWS-LC, rustls 0.23,
rusqlite 0.44, SQLite 3.55.0 and fjall 3.1.14. The second reading covered the changes to storage and cryptography from `d443ca4`
to `e1cce56`, and opened only the sources of SQLite and AWS-LC. The third covered the changes from `aca9743` to `4b0ae65` and opened no library.
All were short, and are no substitute for a review by cryptographers. None found a way to read a message without its key, but the third
found two ways to be given a key.

## Fixed after the first reading

| Finding | Change | Test |
|---|---|---|
| Batch verification was our own implementation of Ed25519 verification, with a gain within the noise. | It uses `ed25519_zebra::batch`; see [message-verification.md](message-verification.md). | `crypto::batch` |
| When a relay indexed its log, one failed read skipped the whole window of 4 MiB. The acknowledged events in it stayed out of the index. | It reads such a window again in blocks of 4 KiB. | `rebuild_loses_only_the_records_that_overlap_an_unreadable_block` |
| A relay deleted `rebuild-index` even if removing the damaged index had failed, and did not order the two on disk. The next start could open the remains. | The file exists until the removal is durable. | `rebuild_file_remains_until_the_index_is_removed` |
| If a relay's fsync failed and the truncation after it failed too, a restart without a reboot could index and acknowledge pages that were only in the cache. | One fsync covers at most 4 MiB, and each start writes and syncs that much again. Evicting the pages with `posix_fadvise` was rejected, because it is only advice. | `bytes_that_a_failed_sync_left_in_the_cache_are_durable_after_recovery`, on a model of the page cache |
| SQLite parses a path that starts with `file:` as a URI. With such a data directory the keys went to another file than the one created with mode 0600, and a running device's backup would read the empty one. | A relative path is opened with the prefix `./`. | `directory_with_the_prefix_file_is_not_parsed_as_a_uri` |
| Nothing synced the entry of a new device or backup directory, nor those of a relay's new ancestor directories. SQLite syncs only the directory of its WAL. POSIX then allows a power loss to remove the whole store. | The parent of each created directory is synced. | Only creation and modes. No test cuts the power. |
| Nonces and keys came from a `StdRng` that is seeded once. Resuming one snapshot of a virtual machine twice repeated a nonce under one content key. Fixing it showed two worse effects: one secret wrapped for two different rosters, and two drafts with one operation ID, of which recipients hide one. | Each value is a hash of random bytes and the event's content. Drawing from the operating system would help only if the hypervisor tells the kernel of the copy. | `copies_of_a_device_with_the_same_random_numbers_…`, in two crates |
| ZIP-215 accepts forged signatures for a small-order public key. | A log with such a key is neither created nor accepted. | `device_with_a_signing_key_of_small_order_is_neither_linked_nor_admitted` |
| A process that was killed during a backup left a temporary file with the store's keys. | A link beside the store names the file, and the next start removes it if the drive is attached. `O_TMPFILE` would need a fallback for FAT drives and macOS. | `temporary_file_of_a_killed_backup_is_removed_at_the_next_start` |
| A device continued after a failed fsync and reported that the call had changed nothing, although WAL recovery could find its transaction. | The engine returns `SyncFailed`, which leaves the outcome open, and the device stops. Overwriting the transaction instead would need another fsync on a failing disk. | `send_that_fails_has_no_effect_unless_its_fsync_failed_and_stopped_the_engine` |

## Fixed after the second reading

The first five tests failed before their fixes. The last two defects were confirmed by reading, and tested only afterwards.

| Finding | Change | Test |
|---|---|---|
| **Any member could block a group.** Two forks of its user log, each valid, exceeded 256 entries together. Devices stored the union and could not decode it. Every batch with those events then failed, with whatever else it contained. | If the union exceeds a limit, logs are merged smallest first while they fit. | `forks_of_a_log_that_exceed_its_limit_together_…` |
| After a store error, a replay of the redo log inside a group commit left a transaction open with `synchronous = NORMAL`. Its commit after the group was not synced until the next group, yet it freed the redo log. A power loss could undo messages that had been shown. | Such a commit syncs the WAL itself. | `transaction_that_a_replay_opens_in_a_group_…`, which checks the engine's state and cuts no power |
| A backup that was restored beside a newer `redo.db` could fail to open: a replayed acknowledgment took the position of a queued upload. | A replay loads that position first. Replaying such records is otherwise like receiving them. | `backup_opens_beside_a_newer_redo_log_of_its_device` |
| A relay checked that one step of compaction was readable, but not the end of the step's last record. One transient error there dropped that copy. | It checks the whole window. | `step_of_compaction_is_postponed_…` |
| A relay's scrub started over only after an empty page. While the last topic in its order got an event every second, it never read old records again, so damage to them went unrepaired until someone read them. A timeout of `corrupt_log_is_repaired_from_the_other_relays` led to this. | It starts over after any page that reaches the end. | `scrub_returns_to_old_records_while_the_last_topic_grows` |
| `hoska follow` printed both copies of a draft that a restored device sealed again, and a bot answered both. | The later feed entry has `is_duplicate` and no message. Omitting the hidden copy would not suffice, because it can be the one that was already printed. | `feed_has_the_message_of_a_draft_once_in_either_order_of_its_copies` |
| A revocation right after a start marked all of the target's unsynced messages and voided its grants. | A running device first waits about 5 s at most for its catch-up. | `revocation_right_after_the_start_…`, `revocation_completes_although_no_relay_answers` |

The last one is only mitigated. A cutoff cannot be widened later, since that would revive void grants, and a group without a
cutoff cannot be left unrestricted, since the stolen device could backdate there. Waiting for a complete catch-up would let a
relay or the stolen device postpone the revocation, and revoking must work offline.

## Fixed after the third reading

Each test failed before its fix. [membership-rules.md](membership-rules.md) has the details of the first and the third, which are older
than the changes under review.

| Finding | Change | Test |
|---|---|---|
| **A removed admin could admit an accomplice,** by making a void grant live again. | The reviewer's fix judged the grant in the removal's past. Another model then showed that an admin who leaves first evades it, and [replaced the rule](membership-goals.md). The reviewer read the replacement and found no defect. | `removed_admin_cannot_revive_a_grant_…` |
| **A lookup could admit a stolen device's accomplice.** The accomplice revoked the stolen device and filled the log. The real revocation, which voids the accomplice's link, no longer fit. | A grant is refused if a revocation of any linked device did not fit, unless the contact revokes that device itself. | `device_whose_link_a_displaced_revocation_voids_is_not_admitted` |
| A revoked device could revoke its recovered replacement, by linking that device's keys in a fork. The revocation inbox would have given it those keys and spread the result. | Such a revocation must follow the recovery key's link. | `revoked_device_cannot_revoke_a_recovered_one_by_linking_its_keys` |
| **A group commit could acknowledge lost transactions** since `8fa74e8`. It synced through the same descriptor as automatic checkpoints. SQLite ignores their errors, and Linux reports a write-back error once per descriptor. | The wrapper of the WAL records every failed sync, on every platform. | `sync_fails_if_that_of_an_automatic_checkpoint_has` |
| The threat model overstated the lookup. One faulty relay suffices if the other path is a second slower, and every former member of a shared group can read the inbox. It also still advised the recovery key against a full log, which a lookup now merges again. | It says so. | |

## Checked, no mismatch

- **Signatures.** The removed batch code matched zebra's rules: canonical `s`, any encoding of a curve point, `k` over the
  received bytes, and the cofactored equation. A batch of valid signatures always passes. A failed batch is verified singly,
  so the verdicts differ only if an invalid batch passes. The 128-bit coefficients come from a hash of every input, which
  gives that a probability of about 2^-128 per attempt.
- **Encryption.** Every sealing call draws a new 192-bit nonce, which derives a single-use AES-256-GCM key. The header is
  both signed and associated data. AWS-LC refuses an all-zero X25519 result, so a low-order key gets no wrap. An unwrapped
  secret is checked against both commitments and the ephemeral key.
- **TLS.** Only version 1.3, without resumption. Both sides verify the handshake signature against the presented Ed25519 key.
- **SQLite.** With `synchronous = FULL`, a commit becomes visible only after its WAL sync succeeds, and the next transaction
  overwrites the frames of a failed one. A failed checkpoint is repeated from the WAL. `execute_batch` does run
  `wal_checkpoint`, and automatic checkpoints are off before the first write after a snapshot.
- **Relay.** A commit syncs the log before it writes the index. fjall checksums each batch and syncs a journal before starting
  the next, so a crash leaves a prefix of the batches.
- **Journal modes.** A truncated rollback journal is synced under `FULL`. SQLite deletes a WAL without syncing the directory,
  but reopens the journal afterwards, whose first sync does. It ignores the errors of automatic checkpoints, which is why a
  group commit must record them itself.
- **Redo log.** A replay is deterministic: verdicts return in order, and an operation that seals anything commits instead. The
  caches of outcomes and keys are discarded with a failed operation.
- **Hedging and TLS randomness.** Each hedged value covers everything that determines its event, with an unambiguous encoding.
  The X25519 exchange refuses wrong lengths, and AWS-LC refuses a zero result.
- **Segments and retention.** A segment is synced before the next is created, and the index before a segment is deleted.
  Rebuilding an index resets ages, so it only postpones expiry.
- **Cached create events.** The edge checks the hash, and caches per holder and link. The holder answers the next page.
- **Revocation inbox.** It adds one derivation, with its own context, and otherwise reuses notices, each with a hedged ephemeral key.
  Its keys are public to contact holders, so a reader trusts only the log's signatures and user ID. Relays see only hashes of the
  public recovery key. A lookup stores no event, and one relay can delay it by about a second.
- **Relay.** The restyled holder still signs receipts only after the commit. No request can store a row that counts as malformed, so none can
  force a rebuild. Each change of the directory locks and then reloads. The handshake queue is bounded by count and time. No new log line has a secret.

## Open

- SQLite ignores errors from its directory sync.
- A device that is offline or needs over 5 s to catch up still revokes with incomplete cutoffs. `docs/cli.md` says so.
- A stolen device can fill its user's log. A sibling that has merged that log cannot revoke, and another user's device does not carry
  the revocation from one group to another.
- A notice with another user's log makes its recipient load every group that it is in. Anyone with a contact can send one. The cost was not measured.
- A lookup has no limit on its pages until one path ends. Whoever fills an inbox delays the granting admin's drafts in that group, and a
  stolen device can add a row to `revoked_devices` for each few hundred bytes that the admin downloads.
- Connections that send nothing occupy the 16,384 handshake slots for 15 s each, which also keeps out relays that reconnect.
- The simulator never loses a truncation or deletion, and its fsync never fails without a power loss. That part of durability
  rests on reading and unit tests.
- A read that succeeds when a relay checks a step of compaction, and fails when it copies, drops that copy at once. Another
  home must replace it.

## Not checked

The membership rules and who is given which key, except for the changes above; most of the sync client's routing and timeouts; the relay's router and quotas; LAN
authentication after the handshake; side channels; erasure of keys in memory; fjall's tables and compaction. No real disk was
made to fail.

## Changed tests

| Test | Verdict |
|---|---|
| `sigkill_at_any_point_of_a_cascade_duplicates_and_skips_nothing` | The first version is not in this history; the review read the author's unpublished commit. The replacement is stricter in its load, in kills during the import and in paging through the whole store. It still needs three intermediate states, but has up to 60 trials instead of 12. It had dropped three checks, now restored; see [process-tests.md](process-tests.md). Only the first kill is compared with a reported count; the second is compared with the store. |
| `shuffled_reversed_and_duplicated_arrival_give_the_same_history` | It had stopped comparing every field of the group except the members. It compares all of them again. |
| `control_and_urgent_events_precede_messages_and_new_messages_precede_old_ones` | `f512ed8` replaced "the newest arrives before the oldest" with a time bound. Both hold, and both are now asserted. |
| `revocation_closes_connections_at_every_relay_and_survives_a_restart` | `8130af8` dropped the check that the other device receives the directory, because the same commit stops sending revocations to devices. The test now asserts that it receives none. |
| `silent_edge_is_replaced_at_every_phase_of_its_heartbeat` | `d1c0cfe` doubled the time allowed for a new standby. The original 10 s holds again and is restored. |
| Two process tests in `cf797b3` | They wait for each message instead of the last. The final assertions are the same. |
| `connect_follower` in `e0eaaa5`, broadcasts in `47c21f4` | They follow intended changes of behavior. |
| `cascade_resumes_without_input_…` | Stricter: crash points are 40 writes apart instead of 400, and ten crashes are required instead of three. |
| `invalid_publishes_are_refused_…` | It lost the case of a key event without all wraps, which relays now store. A new test asserts that no receipt covers one and no message is stored under it. |
| `edge_names_every_unreachable_relay` | As strict. An edge now also names a single unreachable relay, and the test checks that its return empties the list. |
| `devices_upload_again_what_all_relays_lost` | It timed out once during the second reading. It killed the senders when the relays' event counts, which include control events, reached the number of messages. In 2 of 165 instrumented runs, events were still missing then, and the count caught up within a second. It now also waits for every message in every relay's log. The reviewer made this change, and nobody has checked it. |
| Two tests of rate limits | As strict. They follow the change to quotas by credential. |
| All Rust tests after `aca9743` | Their bodies were compared token by token. Apart from the next three rows, they were renamed, moved or made stricter. |
| `events_larger_than_socket_buffers_…` | **Weaker, but sound.** It accepts any order of deliveries, which no promise fixes. Each must still arrive once and intact. |
| `member_that_knows_the_revocation_excludes_…` | As strict. Its admin is now offline, because a connected one no longer admits the device. |
| `third_outage_in_a_row_…`, `excess_handshakes_…` | They follow a shorter delay and a new limit in the product. |

## Fault checks that were changed after a failure

None of these changes weakens the checks for removal, dependency order or duplicates.

| Check | Change | Verdict |
|---|---|---|
| Simulator: one-way partition | The open direction stalls after 300 ms. | **Sound.** TCP stalls without acknowledgments. An edge that ignores publishes remains a separate fault. |
| Simulator: members of a side | Devices that know of their own removal are no longer sources. | **Sound.** A removed device need not supply events. |
| Simulator: final wait | Repairs repeat if a relay loses power during the wait. | **Sound.** That is a new fault, and the same 10 s limit follows its repair. |
| Simulator: `saved` | Records are found by the encoding without wraps, not by header or ciphertext. | **Sound, and stricter.** Wraps are still not compared. Two of the four reports of loss were never examined. |
| Benchmark: draft upload | A sender's outage is extended by 1.25 times the upload time of its drafts. | **Sound.** Promise 6 allows link time for a backlog, and the allowance comes from the schedule, not from observed times. The extra 25% is the catch-up factor, not part of the promise. Only examples of the 578 late deliveries were read. |
| Benchmark: partition | Connection attempts are blocked at the device. | **Sound.** A partition completes no handshake, and the old behavior remains as `hang_relay`. One earlier failure with 7,026 late deliveries is unexplained. |
| Black-box check: `ten-seconds` | The apply time is the earlier of the streamed entry and the first status that includes it. | **Sound.** Both are timestamped after the response, so both are upper bounds. A rollback discards earlier statuses, and the entry must still appear in the feed. The stream's own latency no longer has a limit. |
| Simulator: five exemptions, for an added relay, sides without homes, a second faulty relay, lost invitations and imports | The first reading found that they hid defects or exceeded the promise. They were then narrowed or removed; see [ten-second-promise.md](ten-second-promise.md). | **Stricter than before.** A side with an unreliable relay and no working home is still checked only for what a working relay stores, which is less than the promise. |
| Simulator: notices | One with two receipts is not due while its only copy is on a stopped relay. | **Weaker, but sound.** The sender has finished, so no copy is reachable. A relay that has ever discarded counts as a receipt, which is somewhat wider than needed. |
| Simulator: a relay that has discarded events | It never counted as working again, so a device that reached only this relay had no deadline at all. | **Too weak, and replaced.** Events that the relay stores, or that were sealed after it stopped discarding, are due again. With that, 2,400 seeds from 1,000,500,000 pass. An earlier run from 1,000,000,000 hit its time limit without totals; it reported only seed 1000001120, a damaged record on the only reachable holder. |
| Benchmark: hung relays | The scenario moved to `reconnect-with-hung-relays.toml`, with the same limit. | **As strict.** It now passes on a quiet machine; see [stand-ins.md](stand-ins.md). CI runs `relay-outages.toml`, but not this one. |
| Benchmark: slowest deliveries | The check also reports outliers. | **Unchanged** in what it requires. |
| Benchmark: light clients | A pushed control event of the client's own group is no longer a forgery. | **Sound for integrity:** the bytes must match. A repeated push of one is not reported. That such pushes caused the two void runs is inferred, not reproduced. |
| Simulator: backlog | The deadline is extended while a limited link or a quota is busy, and an overloaded relay counts as unreliable. | **Unchanged** for scenarios without the new overload steps. Otherwise it is promise 6's allowance, taken somewhat widely: one device's backlog extends the deadline of control events, notices and drafts for its whole side. |
| Simulator: invitations | A sender need not publish one to a revoked device. | **Sound.** Withholding it is intended, and a stored one is still due. |
| Simulator: a catch-up through an edge with a slow link | `85c5d46` extended its deadline. | **Too weak, and reverted.** The standby had capacity, and the exemption trusted the device's own report. Seed 2001004911 failed 2 of 30 reseeds at `3787e6e` without it. [docs/sync.md](../docs/sync.md) lists the miss. |
| Simulator: the only copy is at an unreliable relay | The ten seconds start when the first member obtains it. | **Sound.** It was not due before that under the old rule either. |
| Simulator: a sender with a full disk | The backlog on its uplink now counts. | **Sound.** That is the link of the promise. |
| Simulator: five regression scenarios in `74b4edf` | They were shrunk. | **As strict.** Each still fails at `9aa0ad4`, and the originals pass at `7bdb293`. |
| Benchmark: one-way partition | The open direction stalls after 300 ms. | **Sound,** as in the simulator. |

## Former known failures

Seven scenarios moved to the regressions, byte for byte. Lookups shifted their timing, so a pass with the stored seed shows little. Each was
replayed with other seeds, and with its own seed and every wait scaled by a random factor of 0.5 to 1.5. None failed at `4052a0b` with the fsync fix.

| Scenario | Failures at `aca9743`, by seed | With scaled waits, of 100 |
|---|---|---|
| `audits-repeat-the-discarding-home` | 6 of 100 | 34 |
| `batches-with-mutual-dependencies` | 23 of 700 | 31 |
| `dropping-edge-after-a-rollback-and-a-one-way-partition` | 18 of 100 | 83 |
| `edge-omits-a-key-event-and-its-share` | 57 of 100 | 49 |
| `joiner-with-a-discarding-edge-loses-its-standby` | 19 of 700 | 7 |
| `partition-takes-the-only-honest-copy` | 3 of 700 | 4 |
| `restored-admin-admits-a-revoked-device` | 100 of 100 | 100 |

The sixth failed too rarely for that to be evidence. With its fix disabled at `6b36ccc`, it fails again with its stored seed.
