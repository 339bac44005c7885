# Five limits that stay in the threat model

A model-labelled triage of the known issues at 74fb5d5 found five that need a malicious insider or three lost disks, and that no partition forces. This file argues,
for each, that the fixes which we can see cost more than they gain. These are arguments; none of the fixes was built.

## A thief and an admin hand over a group

The creator's phone is stolen. The owner revokes it in an export that nobody has uploaded yet. Meanwhile the thief makes the creator step down, an admin accepts, and both events are saved. The creator has then left.

The same events arise when the owner really handed the group over and later revoked a lost phone, so the evaluator cannot choose.

| Fix | Cost |
|---|---|
| A revocation voids every concurrent handover by its target | Any former creator can take a group back at any time by revoking the device that handed it over. That is the leak that the blocker `reverted_exclusion` has to contain, and this rule would make it the normal outcome. |
| Every handover needs the recovery key | Volunteers keep that key on paper, away from the field. A group could not change hands when its creator goes off shift. It also changes how stored events are judged. |

The attack needs a stolen device, an admin's cooperation and an unsaved revocation. It discloses nothing that the admin could not pass on, and a successor group ends it.

## Three lost disks mark saved messages

All three primary replicas of a group lose their disks after messages have expired. A later removal then marks the removed member's saved messages that the remover never received, because no relay has their tombstones.

The messages stay readable, and only the mark is wrong. Keeping tombstones on all six replicas doubles the retention metadata and its anti-entropy, for a case that needs three disks in three zones.
Marking nothing whenever history may be missing would let one relay that claims a lost disk switch the marks off.

## Backdated events

A removed admin, a stolen device or a modified client authors events on an old causal past. It can admit an accomplice before the first ratification, drop members, or mark and unmark messages.

A backdated event and one that spent a week in a dead zone are the same bytes, so telling them apart needs a party that witnesses the order.

| Fix | Cost |
|---|---|
| Relays sign an order | Tolerating one dishonest relay needs three signatures of four for every membership change, and a safe transfer of that quorum at each replaced disk and directory change. Additions by file or LAN stop working, or stay provisional and need today's rules as well. The design estimate was 6,000 to 8,000 lines. |
| Reject whatever is concurrent with its author's exclusion | Release 0.1.0 came close to that, and one stale revocation reduced a group from 44 members to 2 ([open-exclusions.md](open-exclusions.md)). |

The damage ends at the first connected admin's ratification, it is in the feed, and dropped members are told.

## False notices and floods

A member, or anybody with a user's contact and a credential, can send notices that stop a device from sealing, or events that never decrypt.

A device that cannot open an event has to choose between believing a claim about it and sealing for somebody who may be removed. We choose to wait, because a delay is visible and has an exit, and a leak has neither.
Author proofs name the signer of a blocking key, and an admin can dismiss it. Proof of work against floods would cost a phone's battery far more than an attacker's server. Relays limit each credential, and the operator can revoke it.

## No second upload after all primary replicas lose a message

A removed admin's branch is deeper than the group's own, so the retention watermark passes the current epoch ([details](bugs/dead-branch-expires-the-current-epoch.md)). All three primary replicas then lose a message of that epoch, and members do not upload it again.

The promise of "saved" holds while one signing relay survives, and here none does. Members that have the message keep it, and can export it. Uploading it again would mean repairing epochs below the watermark.
Without a tombstone a device cannot tell a lost message there from an expired one, so every replaced disk would bring back all expired history. A watermark per branch would need relays to know which branch is live, and they cannot.

## Limits that came with replica sets and receipts

These stay too, and each has a test that is expected to fail.

| Limit | Why no fix is worth it | Test |
|---|---|---|
| Two old disks in one set hide a binding removal | Two quorums of four among six share exactly two replicas. Tolerating both needs a quorum of five, which no longer survives the loss of a zone. | `two_old_disks_in_one_replica_set_hide_no_binding_event` |
| Two relays are rolled back during the upload of a file | The same rollback one second after the last receipt loses the chunks too, so neither signer has survived. A store ID per start would repeat every unfinished upload at a rolling restart. | `file_is_not_saved_on_two_relays_that_are_rolled_back_during_its_upload` |
| A second process has the key of a relay that is down | It has the key, and nobody at the listed address refutes it. Refusing every link whose dialer cannot be dialed back would cut off relays behind a one-way fault. | `second_process_with_the_key_of_a_relay_that_is_down_gets_no_link` |
| Relays sign a message before they have copied an earlier link | A link belongs to no group, and other users' messages need it too, so no receipt can depend on it. Waiting for a write quorum would keep every message of a partition's small side from being saved. | `tests/reproductions/operator/relays_that_sign_a_message_lack_an_earlier_link` |
| A reset does not tell a device that only a lost sibling knows | It has no key that the reset protects, and learns of it from a member or at its next lookup. A lookup at each start would add four queries per device to every reconnection of the fleet. | `reset_reaches_a_device_that_only_a_lost_sibling_knows` |
| A report from a stale branch shows a removed user as dropped | A report would have to name each removal that it judges, which is a new notice format. The drafts stay queued and nothing is sealed, and the next report after the merge corrects it. | `report_from_a_stale_branch_does_not_outweigh_a_valid_removal` |

Three more were read again and left as they are, because each remainder has a twin history with the same input.

| Remainder | Twin | What the user has |
|---|---|---|
| Under `allow`, an addition is sealed after a lookup that no quorum could complete | The user has revoked nothing, and the group must grow in a partition. | `hold` refuses it. The lookup is repeated, and messages are `sealed_unsynced` meanwhile. |
| A link request without a user is linked twice offline | It is unused. | `init --link --user`. See [the used request](bugs/used-link-request.md). |
| An admin is lost between an addition and a key that had deferred its invitations, or its forwarded invitation is lost | The invitee is a revoked device, which an earlier invitation would have told of the group. | Any member invites after its turn, and no message is lost. |

## A last reading before 0.3.0

A model looked again for a safe fix of each expected failure that is a loss, a leak or a wrong answer. It fixed [erased messages](corrections.md#erasing-on-evidence) and [PDF streams](bugs/encoded-photo-keeps-its-position.md).
For these scripts it built nothing.

| Script | Idea | Counterexample |
|---|---|---|
| `earlier_removal_fails_a_later_addition` | Keep the drafts behind a failed addition until it is repeated | The removal was the later call and is intended. An urgent message then reaches nobody until its author looks. |
| `repeated_removal_ends_a_later_addition` | Spare a grant that relays saved after the removal's call | Only the offline phone's clock dates that call. If it is slow, an earlier addition stands and its user reads. |
| `forwarded_message_is_saved_without_its_invitations` | Report the import as unsaved | The forwarder cannot open the key, and a file without invitations equals one for members who have joined. |
| `listed_relay_of_twelve_lacks_the_device_links`, `relays_that_sign_a_message_lack_an_earlier_link` | Let members repeat the link | It has the link token, which only the lost linking device and the lost replicas had. |
| `creator_cannot_undo_leave` | Count a revocation with the recovery key | A creator who has really left has that key too, and it changes how stored events are judged. |
| `recovered_device_raises_a_dismissed_alarm` | Treat shared read marks as dismissals | A thief sets those too, and reading is no dismissal. |
| `slow_clock_leaves_late_messages_unmarked` | Ignore times that are older than the message's key | Keys have no time, and a slow clock before the removal gives the same bytes. Its saved alarm would be silenced. |
| `reload_loses_the_original_of_a_photo` | Keep the original in the browser's storage | Its position would be on the disk outside the locked store, and a closed tab could not delete it. |
| `snapshot_sends_a_draft_that_was_cancelled_offline` | Ask before sending any draft after a start | Every phone that restarts in a dead zone would stop sending. |
