# Review of enrollment, the locked store, corrections and overload handling

A reviewer who wrote none of it read `da765739..98c0eaaa`. Only the first finding was reproduced, and the others are by reading.
The restructuring of `hoska-core`, WebSockets, Web Push, Windows, the search index and the web client were not read.

## Findings

| Finding | Status |
|---|---|
| **The repair of a bad key shared its secret without a permit.** A sender restarts between its seal and its audit, and a member without a wrap is removed meanwhile. The sender rotated and shared before any sync. A correct wrap would have given that member the same, but a binding removal must apply to every key share. | Fixed. The repair is the group's work, and needs the permit of a message. `repair_after_a_restart_waits_for_a_sync_and_omits_a_member_removed_meanwhile` queued 73 uploads before. A sender that never gets a permit again leaves its message `sealed`. |
| **An enrollment link could off-board anybody.** Every holder of a link can sign its directory, with any user's tag. The joiner signed that directory itself, took it for the operator's, and kept the tag. As an admin it would then remove that user. | Fixed in `03afe0f1`. A device copies only the relays of a link, and needs the operator's signature for a tag. |
| Whoever has seen a code for a second device could report its issuer's credential as an off-boarded user's, with an applicant's chain. | Fixed in `03afe0f1` |
| The threat model advised retracting instead of editing, but devices keep the text of both. Only a file's chunks are erased. | Reported. The author's fix [erases the text](corrections.md#erasure) too. |
| A chunk that is requested before a retraction and arrives after it is never erased. | Reported. The author's fix waits for those chunks. |
| **An erasure ignored retention.** A stolen admin device retracts messages that relays have deleted, and every device erases the only copies. Its revocation then cannot restore them. On `98c0eaaa` this concerns files, and in the first version of the erasure of text, all messages. | Reported. With a retention period, the author's fix erases only messages younger than half of it, and than a week. One is still lost if relays delete it before its retraction stops counting. |
| `.ci/run` passed if a background stage died before writing its result, as on a full disk. | Fixed in `946702b2`, which counts the stages |

## No finding

| Subject | What was checked |
|---|---|
| A forged key | The row in `unaudited_keys` commits with the message, and gates `saved`. Shares go only to live, entitled devices of the key's roster. An extra wrap discloses only what its author could pass on anyway. |
| The redo log | A torn or stale record ends the chain, and committed records are skipped by sequence. The VFS syncs the new file's directory, as for a WAL. `redo.db` is removed only when the store has its records. The browser's VFS flushes, and remembers a failed flush. |
| The locked store | XTS and age come from libraries, and there is no nonce. The WAL and the redo log share tweaks, which shows only equal blocks at equal offsets. Journals and temporary files use the same VFS. A conversion commits with the key file, and overwrites the old files. |
| Enrollment | An applicant writes one topic and reads one inbox. Only the issuer opens requests and counts uses, only its answer counts, and a second device always needs an approval. |
| Corrections | An edit needs both keys. Pages, search and file reads consult the correction. A device fetches an erased file again if its retraction stops counting. |
| Mergers | A topic's deliveries, checkpoints and answers share one queue, and are dispatched under its lock. Watermarks stay on the router. A lease can pass a control event, but names a fingerprint that the device then lacks. |
| Overload | The topic filter has no false negatives. An offer with IDs counts only committed events. A stated overload needs two relays, and only extends waits. |
| `46bd9005` | The authority of a readmission is a live admin grant, and is validated like any other. A reactivated sibling gets only control keys that its user has. |
| `2ed04ac8` | Only the parts from the refused one on count as missing. |

## Changed tests and checkers

| Change | Verdict |
|---|---|
| The third exemption for restorations | Accepted: its walk is the protocol's. It took every grant of the user, and a gap only those that should stand. `946702b2` takes the others only if none stands. |
| The model's `CutoffTime` | Accepted. A provisional cutoff without a time borrowed the next one's, which `946702b2` corrects. |
| `short_connections_never_expire_orphans` is deleted | Accepted, and slightly weaker. The remaining test covers the counting of short connections, but not through to an expiry. |
| `.ci/run` | No check was dropped. The web tests now run the release build, without debug assertions. So did `check/`, and the disk tests needed `/dev/net/tun`, both until `946702b2`. |
| A 401 in `check/client.py` | Accepted. One from a running process is always a violation. |
| The keys after a rename, in `rotation.rs` | Accepted. It follows an intended change, and gains an assertion. |
| Renamed tests of layers and directory formats, parallel seeds, the redo log's name, store version 9, moved helpers | As strict as before |
| The web tests of a group's name and of a photo | They follow the product. The second no longer clicks Download. |

## The architecture page

Every path in "One message" exists. The table did not show what seals a draft, which is in `work/` and `membership/queue.rs`, and said that two receipts suffice for `saved`.
Its rule for a new kind of message leads to the right files for an edit, but not to the fact that an edit is applied at each read. All three are corrected.
