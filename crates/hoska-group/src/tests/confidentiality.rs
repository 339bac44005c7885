//! The removal promise, tested with cryptography alone: an adversary pools secrets, gets every
//! ciphertext, and tries every key on every one with no rule in its way.

use std::collections::BTreeSet;

use hoska_wire::{Envelope, EventId};

use super::{Device, create_members, promote};
use crate::crypto::cipher;
use crate::*;

/// Returns the IDs of the `envelopes` that the pooled secrets of `devices` decrypt.
pub(super) fn decrypt_with_pool(devices: &[&Device], envelopes: &[Envelope]) -> BTreeSet<EventId> {
    let mut pool = BTreeSet::<[u8; 32]>::new();
    for device in devices {
        pool.insert(*device.secrets.seed());
        pool.extend(device.key_secrets.values().map(|secret| *secret.as_bytes()));
        pool.extend(device.control_keys.values().map(|key| *key.as_bytes()));
        for envelope in envelopes {
            let Some(key) = envelope.key_seal() else { continue };
            let pair = device.secrets.agreement_pair();
            let pad = pair.derive_as_recipient("hoska v1 wrap", &key.ephemeral_key).unwrap();
            // Every wrap, whatever its hint.
            let unwrap =
                |wrap: hoska_wire::Wrap| std::array::from_fn(|i| wrap.ciphertext[i] ^ pad[i]);
            pool.extend(envelope.iter_wraps().map(unwrap));
        }
    }
    let (mut pending, mut opened) = (Vec::from_iter(pool.clone()), BTreeSet::new());
    while let Some(value) = pending.pop() {
        let secret = Secret::from_bytes(value);
        for key in [
            value,
            *secret.derive_content_key().as_bytes(),
            *secret.derive_control_key().as_bytes(),
        ] {
            for envelope in envelopes.iter().filter(|envelope| cipher::open(envelope, &key).is_ok())
            {
                opened.insert(envelope.id());
                if let Ok(event) = ControlEvent::open(envelope, &ControlKey::from_bytes(key)) {
                    let held_keys = event.held_keys().iter().map(|(_, key)| *key.as_bytes());
                    pending.extend(held_keys.filter(|key| pool.insert(*key)));
                }
            }
        }
    }
    opened
}

/// Makes `sender` seal one event of every kind, and returns all that it sealed.
fn seal_every_kind(sender: &mut Device) -> Vec<Envelope> {
    let start = sender.applied.len();
    let joiner = Device::new("joiner");
    sender.grant(&joiner, Role::Member).unwrap();
    let first = sender.send("after a grant");
    sender.remove(&joiner).unwrap();
    sender.rotate_key();
    let second = sender.try_send("reply", Some(&first)).unwrap();
    [&sender.applied[start..], &[first, second]].concat()
}

/// Checks that `adversaries` decrypt all of `readable` and none of `protected`, given those and
/// every control event of `member`.
#[track_caller]
fn assert_boundary(
    adversaries: &[&Device],
    member: &Device,
    readable: &[Envelope],
    protected: &[Envelope],
) {
    let opened = decrypt_with_pool(adversaries, &[&member.applied, readable, protected].concat());
    assert!(
        !readable.is_empty() && readable.iter().all(|envelope| opened.contains(&envelope.id()))
    );
    assert!(
        !protected.is_empty() && protected.iter().all(|envelope| !opened.contains(&envelope.id()))
    );
}

#[test]
fn removed_users_decrypt_nothing_that_is_sealed_after_their_removals_merge() {
    let [mut alice, mut bob, mut xavier, mut yvonne] =
        create_members(["alice", "bob", "xavier", "yvonne"]);
    let tablet = xavier.link_sibling();
    xavier.rotate_key();
    alice.pull(&xavier);
    promote(&mut alice, &mut bob);
    let earlier = alice.send("earlier");
    alice.remove(&xavier).unwrap();
    bob.remove(&yvonne).unwrap();
    yvonne.request_keys(&alice);
    xavier.request_keys(&bob);
    alice.pull(&bob);
    let message = alice.back_up().send("right after the merge");
    let sealed = [seal_every_kind(&mut alice), vec![message]].concat();
    assert_boundary(&[&xavier, &tablet, &yvonne], &alice, &[earlier], &sealed);
}

#[test]
fn member_that_left_decrypts_nothing_although_it_did_not_rotate() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let earlier = alice.send("earlier");
    bob.leave().unwrap();
    alice.pull(&bob);
    let sealed = seal_every_kind(&mut alice);
    assert_boundary(&[&bob], &alice, &[earlier], &sealed);
}

#[test]
fn revoked_device_and_its_accomplices_decrypt_nothing_that_follows_the_revocation() {
    let [mut alice, _] = create_members(["alice", "bob"]);
    let mut phone = alice.link_sibling();
    let earlier = alice.send("earlier");
    phone.pull(&alice);
    alice.revoke(&phone);
    let mut sealed = seal_every_kind(&mut alice);

    let (mut accomplice, mallory) = (phone.link_sibling(), Device::new("mallory"));
    accomplice.grant(&mallory, Role::Admin).unwrap();
    alice.pull(&accomplice);
    accomplice.request_keys(&alice);
    sealed.extend(seal_every_kind(&mut alice));
    assert_boundary(&[&phone, &accomplice, &mallory], &alice, &[earlier], &sealed);
}

#[test]
fn user_added_and_removed_while_the_sender_was_offline_decrypts_nothing_of_it() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    promote(&mut alice, &mut bob);
    let mut carol = Device::new("carol");
    alice.grant(&carol, Role::Member).unwrap();
    let earlier = alice.send("earlier");
    carol.request_keys(&alice);
    let removal = alice.remove(&carol).unwrap();
    // Only the grant and the removal arrive, so the old key has the current state again.
    bob.receive(alice.applied.iter().filter(|event| event.id() != removal.secrets[0].0));
    let sealed = seal_every_kind(&mut bob);
    assert_boundary(&[&carol], &bob, &[earlier], &sealed);
}

#[test]
fn joiners_decrypt_no_message_that_preceded_their_grants() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let [mut carol, mut dave] = ["carol", "dave"].map(Device::new);
    let mut earlier = vec![alice.send("first")];
    bob.rotate_key();
    earlier.push(bob.send("concurrent with the grant"));
    alice.grant(&carol, Role::Admin).unwrap();
    alice.pull(&bob);
    alice.grant(&dave, Role::Member).unwrap();
    let later = alice.send("later");
    carol.request_keys(&alice);
    dave.request_keys(&alice);
    assert_boundary(&[&carol, &dave], &alice, &[later], &earlier);
}

#[test]
fn readmitted_member_decrypts_no_message_from_its_membership_gap() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let before = alice.send("before");
    alice.remove(&bob).unwrap();
    let first = alice.send("during");
    alice.rotate_key();
    let second = alice.send("during, under another key");
    alice.grant(&bob, Role::Member).unwrap();
    let after = alice.send("after");
    bob.request_keys(&alice);
    assert_boundary(&[&bob], &alice, &[before, after], &[first, second]);
}

#[test]
fn copies_of_a_device_with_the_same_random_numbers_share_no_nonce_and_no_secret() {
    let [mut alice, bob, carol] = create_members(["alice", "bob", "carol"]);
    let mut copy = alice.clone();
    let messages = [alice.send("first copy"), copy.send("other copy")];
    assert_ne!(messages[0].header().nonce, messages[1].header().nonce);

    let removals = [alice.remove(&bob).unwrap(), copy.remove(&carol).unwrap()];
    assert_ne!(removals[0].events[0].header().nonce, removals[1].events[0].header().nonce);
    let (protected, readable) = (alice.send("without bob"), copy.send("with bob"));
    let readable = [&removals[1].events[..], &[readable]].concat();
    assert_boundary(&[&bob], &alice, &readable, &[protected]);

    let notices = [(&mut alice, &bob), (&mut copy, &carol)].map(|(sender, subject)| {
        let notice = Notice::UserLog(subject.log.clone());
        seal_notice(&sender.secrets, &bob.secrets.public_keys(), &notice, &mut sender.rng).unwrap()
    });
    assert_ne!(notices[0].header().seal, notices[1].header().seal);
}

#[test]
fn openly_removed_admin_and_its_accomplice_decrypt_nothing_before_or_after_the_decision() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let [mut carol, mut mallory] = ["carol", "mallory"].map(Device::new);
    promote(&mut alice, &mut bob);
    bob.grant(&carol, Role::Member).unwrap();
    let earlier = bob.send("earlier");
    alice.remove_unsynced(&bob);
    alice.pull(&bob);
    let start = alice.applied.len();
    let suspended = alice.send("while carol is suspended");
    assert_eq!(alice.decide(SyncProgress::Messages, &[&bob]), 1);
    let decision = alice.applied[start..].to_vec();

    bob.grant(&mallory, Role::Admin).unwrap();
    mallory.pull(&bob);
    alice.pull(&bob);
    assert_eq!(alice.decide(SyncProgress::Messages, &[&bob]), 0);
    carol.receive(&alice.applied);
    [&mut bob, &mut carol, &mut mallory]
        .into_iter()
        .for_each(|device| _ = device.request_keys(&alice));
    assert!(!carol.can_read(&suspended));
    alice
        .commit(|group, local, rng| group.readmit(local, &[carol.to_contact()], Role::Member, rng))
        .unwrap();
    carol.receive(&alice.applied);
    [&mut bob, &mut carol, &mut mallory]
        .into_iter()
        .for_each(|device| _ = device.request_keys(&alice));
    assert!(carol.can_read(&suspended));
    let sealed = [seal_every_kind(&mut alice), decision, vec![suspended]].concat();
    assert_boundary(&[&bob, &mallory], &alice, &[earlier], &sealed);
}

#[test]
fn devices_that_a_reset_omits_decrypt_nothing_whatever_they_revoke() {
    let [mut laptop, mut bob] = create_members(["alice", "bob"]);
    let mut phone = laptop.link_sibling();
    let mut tablet = phone.link_sibling();
    tablet.rotate_key();
    let earlier = tablet.send("earlier");
    laptop.pull(&tablet);
    let kept = vec![laptop.secrets.public_keys()];
    laptop.log.reset(&laptop.recovery_key, kept, 1).unwrap();
    laptop.rotate_key();
    phone.revoke(&laptop);
    phone.rotate_key();
    bob.pull(&laptop);
    bob.pull(&phone);
    [&mut phone, &mut tablet].into_iter().for_each(|device| _ = device.request_keys(&bob));
    let message = bob.send("after");
    laptop.receive(&bob.applied);
    assert!(laptop.can_read(&message));
    let sealed = [seal_every_kind(&mut laptop), vec![message]].concat();
    assert_boundary(&[&phone, &tablet], &laptop, &[earlier], &sealed);
}

#[test]
fn restored_user_decrypts_its_ejection_but_not_a_later_membership_gap() {
    let [mut alice, mut bob, mut carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    alice.remove(&bob).unwrap();
    bob.remove(&carol).unwrap();
    alice.pull(&bob);
    let ejected = alice.send("while ejected");
    alice.grant(&carol, Role::Member).unwrap();
    alice.remove(&carol).unwrap();
    let absent = alice.send("while removed");
    alice.grant(&carol, Role::Member).unwrap();
    carol.receive(&alice.applied);
    carol.request_keys(&alice);
    assert_boundary(&[&carol], &alice, &[ejected], &[absent]);
}

#[test]
fn admins_that_left_concurrently_decrypt_nothing_that_their_successor_seals() {
    let [mut alice, mut carol, mut bob] = create_members(["alice", "carol", "bob"]);
    promote(&mut alice, &mut bob);
    let earlier = alice.send("earlier");
    for admin in [&mut alice, &mut bob] {
        admin.leave_unsynced();
        carol.pull(admin);
    }
    let start = carol.applied.len();
    carol.succeed().unwrap();
    assert_eq!(carol.decide(SyncProgress::Messages, &[&alice, &bob]), 2);
    let succession = carol.applied[start..].to_vec();

    [&mut alice, &mut bob].into_iter().for_each(|it| _ = it.request_keys(&carol));
    let sealed = [seal_every_kind(&mut carol), succession].concat();
    assert_boundary(&[&alice, &bob], &carol, &[earlier], &sealed);
}

#[test]
fn target_of_a_repeated_removal_decrypts_nothing_that_follows_it() {
    let [mut laptop, mut mallory] = create_members(["alice", "mallory"]);
    let mut phone = laptop.link_sibling();
    laptop.rotate_key();
    let earlier = laptop.send("earlier");
    phone.pull(&laptop);
    phone.remove_unsynced(&mallory);
    laptop.log.revoke_device(LogSigner::Device(&laptop.secrets), phone.secrets.id()).unwrap();
    laptop.grant(&mallory, Role::Admin).unwrap();
    laptop.pull(&phone);
    assert!(!laptop.group().has_exclusions_to_repeat(laptop.user()));
    laptop.decide(SyncProgress::Control, &[]);
    laptop.commit(|group, local, rng| group.repeat_exclusions(local, rng)).unwrap();
    mallory.request_keys(&laptop);
    let sealed = seal_every_kind(&mut laptop);
    assert_boundary(&[&mallory, &phone], &laptop, &[earlier], &sealed);
}

#[test]
fn revoked_device_of_a_suspended_user_decrypts_nothing_of_the_ratification() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut laptop = Device::new("carol");
    let phone = laptop.link_sibling();
    promote(&mut alice, &mut bob);
    bob.grant(&laptop, Role::Member).unwrap();
    let earlier = bob.send("earlier");
    alice.remove_unsynced(&bob);
    alice.pull(&bob);
    laptop.log.revoke_device(LogSigner::Device(&laptop.secrets), phone.secrets.id()).unwrap();
    let (start, logs) = (alice.applied.len(), [laptop.log.clone()]);
    let decisions = alice.group().list_decisions(alice.user(), SyncProgress::Control, &[]);
    let decisions = decisions.into_iter().map(|decision| (decision, Vec::new())).collect();
    let options = DecisionOptions { logs: &logs, ..DecisionOptions::default() };
    alice
        .commit(|group, local, rng| {
            group.decide(local, decisions, SyncProgress::Control, options, rng)
        })
        .unwrap();
    assert!(alice.group().is_live(laptop.author()));
    assert_boundary(&[&phone], &alice, &[earlier], &alice.applied[start..]);
}

#[test]
fn no_secret_is_shared_for_a_ratified_admin_that_restores_itself_with_a_modified_client() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut mallory = Device::new("mallory");
    promote(&mut alice, &mut bob);
    alice.remove_unsynced(&bob);
    let secret = alice.send("secret");
    bob.grant(&mallory, Role::Admin).unwrap();
    alice.pull(&bob);
    let since = alice.group().find_dropped_user(mallory.user()).unwrap().causes;
    assert_eq!(alice.decide(SyncProgress::Messages, &[&bob]), 1);
    mallory.pull(&alice);
    let restoration = crate::amendment::Amendment::Restore { user: mallory.user(), since };
    mallory.commit(|group, local, rng| group.amend(local, restoration, rng)).unwrap();
    alice.pull(&mallory);
    let key = alice.group().get_key_view(secret.header().key_id().unwrap()).unwrap();
    assert!(alice.group().is_entitled(mallory.user(), &key), "the restoration must be valid");

    mallory.request_keys(&alice);
    assert!(!mallory.can_read(&secret));
    assert_eq!(alice.group().list_membership_gaps()[0].user, mallory.user());
}
