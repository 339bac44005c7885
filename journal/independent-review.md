# Independent review

A model that wrote none of the code read the parts below and compared them with the sources of the libraries that they use:
ed25519-zebra 5.0.1, AWS-LC, rustls 0.23, rusqlite 0.44, SQLite 3.55.0 and fjall 3.1.14. It was one short reading. It is no
substitute for a review by cryptographers. It found no way to read a message without its key.

## Fixed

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

## Changed tests

| Test | Verdict |
|---|---|
| `sigkill_at_any_point_of_a_cascade_duplicates_and_skips_nothing` | The first version is not in this history; the review read the author's unpublished commit. The replacement is stricter in its load, in kills during the import and in paging through the whole store. It still needs three intermediate states, but has up to 60 trials instead of 12. It had dropped three checks, now restored; see [process-tests.md](process-tests.md). Only the first kill is compared with a reported count; the second is compared with the store. |
| `shuffled_reversed_and_duplicated_arrival_give_the_same_history` | Weaker than needed: to exclude the unread count, it stopped comparing every field of the group except the members. Unchanged. |
| `control_and_urgent_events_precede_messages_and_new_messages_precede_old_ones` | `f512ed8` replaced "the newest arrives before the oldest" with a time bound. Both hold, and both are now asserted. |
| `revocation_closes_connections_at_every_relay_and_survives_a_restart` | `8130af8` dropped the check that the other device receives the directory, because the same commit stops sending revocations to devices. The test now asserts that it receives none. |
| `silent_edge_is_replaced_at_every_phase_of_its_heartbeat` | `d1c0cfe` doubled the time allowed for a new standby. The original 10 s holds again and is restored. |
| Two process tests in `cf797b3` | They wait for each message instead of the last. The final assertions are the same. |
| `connect_follower` in `e0eaaa5`, broadcasts in `47c21f4` | They follow intended changes of behavior. |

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

## Open

- SQLite ignores errors from its directory sync.

## Not checked

Membership rules, who is given which key, user logs, LAN authentication after the handshake, side channels, erasure of keys in
memory, and fjall's tables and compaction. No fsync error or power loss was injected: the findings about them come from the
sources. Changes to tests were skimmed for the most recent commits only.

## Fault checks that were changed after a failure

A model that wrote none of these changes reviewed them by reading commit `a090414`. It ran nothing. Seven changes are
sound. Five are weaker than promise 6 (ten seconds), and one is valid but leaves a product defect untested. None weakens
the checks for removal, dependency order or duplicates.

| Check | Change | Verdict |
|---|---|---|
| Simulator: one-way partition | The open direction stalls after 300 ms. | **Sound.** TCP stalls without acknowledgments. An edge that ignores publishes remains a separate fault. |
| Simulator: members of a side | Devices that know of their own removal are no longer sources. | **Sound.** A removed device need not supply events. |
| Simulator: final wait | Repairs repeat if a relay loses power during the wait. | **Sound.** That is a new fault, and the same 10 s limit follows its repair. |
| Simulator: `saved` | Records are found by the encoding without wraps, not by header or ciphertext. | **Sound, and stricter.** Wraps are still not compared. Two of the four reports of loss were never examined. |
| Simulator: added relay | The new directory goes to the first running relay, normally an old one. | **Valid setup, but it avoids a defect.** A new relay that alone has the directory can stay isolated, and a device keeps it as its standby. `network publish` succeeds if any one relay has the version, and `docs/operations.md` says that one is enough. |
| Simulator: history on a side without homes | With two or more relays unreachable, only published events are due. | **Too weak.** It exempts a real limit, and is wider than that limit: with two of three homes unreachable, one remains. The code also skips all invitations and links, and saved events that no connected member has applied, which `docs/testing.md` says are due. It should apply per topic, only when no home is reachable. |
| Simulator: unreliable relay and a second faulty relay | The side has no deadline while both faults last. | **Weaker than the promise,** which has no such exception. Delivery is checked after the repair, where the known failures remain. `docs/sync.md` states the limit. |
| Simulator: lost invitation | A member without its invitation need not find the group. | **Right in principle, too wide in code.** Any unapplied invitation exempts a member that does not know the group, and an invitation is due only while a device that has it is connected. A relay's failure to deliver a stored invitation from an offline sender would pass. |
| Simulator: imported message from before the importer's grant | The importer need not upload it. | **Exempts a known, documented defect.** The message is not saved, so promise 1 holds. But it may be the only copy, and connected members that may read it do not get it. The product should be fixed and the exemption removed. |
| Benchmark: draft upload | A sender's outage is extended by 1.25 times the upload time of its drafts. | **Sound.** Promise 6 allows link time for a backlog, and the allowance comes from the schedule, not from observed times. The extra 25% is the catch-up factor, not part of the promise. Only examples of the 578 late deliveries were read. |
| Benchmark: partition | Connection attempts are blocked at the device. | **Sound.** A partition completes no handshake, and the old behavior remains as `hang_relay`. One earlier failure with 7,026 late deliveries is unexplained. |
| Benchmark: hung relays | The old behavior moved to `reconnect-with-hung-relays.toml`, with the same limit. | **As strict, but it fails and CI does not run it,** so the enforced checks are weaker than the promise. Four of nine runs were up to 27 s late, with nothing lost. `docs/relays.md` states the limit; its cause is unverified. |
| Black-box check: `ten-seconds` | The apply time is the earlier of the streamed entry and the first status that includes it. | **Sound.** Both are timestamped after the response, so both are upper bounds. A rollback discards earlier statuses, and the entry must still appear in the feed. The stream's own latency no longer has a limit. |

Promise 6 is therefore not met in general. The README names the exceptions: all homes of a topic
unreachable, a dishonest relay with a second fault, and imports from before a grant.

The five simulator exemptions were then narrowed or removed: see [ten-second-promise.md](ten-second-promise.md).
