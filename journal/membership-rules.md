# Membership and key rules: counterexamples

## Why shared epoch keys with flat wraps

MLS needs one order of commits and loses a concurrent removal. Key trees degrade to linear cost after conflicts. Sender keys
cost about 38 MB per removal at 690 devices, and flat wraps about 25 KB.

## Wrong guesses that a symbolic model found

Before any code existed, a model of four users without real cryptography ran 150,000 random histories against the first
draft. Each violation is now a test in `crates/hoska-group/src/tests`.

| First draft | Violations | Test |
|---|---|---|
| Only the user's own device set a revocation's cutoff, so a revoked device admitted an accomplice. | 39 | `cutoff_of_a_revocation_is_the_same_whoever_delivers_it` |
| The creator's revoked phone could backdate a leave and void the group. | 1,789 | `revoked_phone_of_the_creator_cannot_backdate_a_leave` |
| A removed admin's accomplices removed members again after every regrant. | 4,296 | `one_regrant_ends_the_damage_of_a_removed_admin_and_its_accomplices` |
| The send rule counted "effective" events, and two removals of one member cancelled out. | 87 of 9,000 | `two_concurrent_removals_of_one_member_do_not_cancel_out` |
| Under the other reading, a removed member forced unlimited rotations. | 20,217 | `removed_member_forces_no_rotation_and_no_dependency` |
| A joiner could not open a concurrent branch, and missed a removal in it. | 4,953 | `joiner_learns_of_a_removal_in_a_branch_concurrent_with_its_grant` |
| A reply under a key concurrent with its parent's blocked on joiners. | 194 | `reply_to_a_message_under_a_concurrent_key_rotates_first` |
| Key requests were answered for removed users. | 10,028 | `key_requests_of_removed_users_and_revoked_devices_are_not_answered` |

## Holes found while implementing

These came from reasoning about the real cryptography and the size limits, which the model did not have.

**A joiner could obtain old content keys.** A joiner learns every old control key. She copies an old key event's ephemeral
key, commitments and wraps into a new key event, and seals its body under the old control key. Older members unwrap the old
secret, find that it matches, and then owe it to her, because she is in the new key's view. The commitments now cover the
event's topic, nonce and dependencies, and she cannot recompute the content commitment.
Test: `joiner_cannot_replay_an_old_key_to_become_entitled_to_it`.

**"Same state" is too weak for membership events.** Carol is added, learns the old control key, and is removed. The old key
has the current state again. A message under it is safe, but a grant under its control key is readable by Carol. A membership
event now needs a key that follows every change, and its author rotates first if there is none.
Test: `user_added_and_removed_while_the_sender_was_offline_decrypts_nothing_of_it`.

**Membership events had their own dependencies.** A key must hold the control keys of all maximal keys before it. A removed
admin could backdate 16 removals that each depend on 1,024 of its own keys; the next honest key would need them and exceed
1 MiB, forever. With the previous fix an honest membership event needs only its key, so nothing else is allowed. That also
makes epochs monotonic along every path.

**A chain of partial merges leaks.** With more heads than a header holds, the obvious fix is several rotations. The first
of them is wrapped for members whom the omitted heads remove. A rotation now takes the heads that the state needs, and
leaves the others. Test: `rotation_over_more_heads_than_a_header_holds_excludes_removed_members`.

**One member could block all rotations.** Concurrent logs merge by union, so a member could link 30,000 devices, whose wraps
fit in no envelope. A user now has at most 24 live devices. Test: `member_cannot_inflate_the_roster_with_concurrent_links`.

**Rank by the most senior grant inverts promotions.** Initial members have the oldest grants, so one who is promoted would
outrank the admin who promoted it. Only admin grants count. Test: `promoted_founding_member_does_not_outrank_its_promoter`.

**A revocation listed all control heads.** If one of those is an unsaved rotation that never arrives, nobody can tell what it
covers, and the target's honest grants are void. It now lists the target's own latest grant events, which is equivalent when
everything arrives, and is empty for anyone but an admin.

**Cutoffs of late messages must intersect.** With a union, a removed member adds a leave that lists its new messages. With
an intersection alone, a user whose grant is void has no other cutoff than its own leave, so such a user gets an empty one.
And an admin who joined late has seen nothing of a quiet member, which would mark that member's whole history; hence the
exemption for keys from before the remover's admission. Tests: `late_messages.rs`.

**A sole admin could not recover.** The rules let any member deliver a user's new log, and a test showed it. But the only call
that took a contact was a grant, which needs an admin. A run through the command line found that the creator of a direct
conversation could never return. That call now rotates with the log if the caller cannot grant.
Test: the simulator's `recovered_admin_returns_with_the_help_of_a_member_that_cannot_grant`.

## Holes found in review

Each was confirmed by a failing test.

**A removed admin could admit an accomplice.** She grants from her phone and makes that grant void: she revokes the phone with a
head that she withholds, or voids its link. Nobody can remove the accomplice, who is no member. After her own removal she releases
the head or links the phone again, and the grant, which is in the removal's past, becomes live. The first fix also judged
the device's cutoff in that past. It was incomplete; [membership-goals.md](membership-goals.md) has the rules that replaced it.
Tests: `removed_admin_cannot_revive_a_grant_…`.

**A revoked device could revoke its replacement.** It needed only the replacement's public keys, which it linked and revoked in a
fork. A revocation of a device that the recovery key linked must now follow that link. Doing the same for all devices would let a
device with two honest links survive its revocation. A signature of the linked device in each link would not help a device that
has issued a link request, unless that request named the linker.
Test: `revoked_device_cannot_revoke_a_recovered_one_by_linking_its_keys`.

## A fix that we rejected

A device that starts from the recovery key alone has a link without parents. A thief who sees that link can merge it into
the stolen phone's log from before its revocation, and revoke the new device. The remedy is to link onto a log that already
has the phone's revocation (`recovery_key_ends_a_mutual_revocation`).

Letting the recovery key cancel its target's revocations would need no such log. But then revoking a broken laptop from an
unsynced device would revive every phone that the laptop had revoked. We kept revocations permanent, since losing access is
repairable and a leak is not.
