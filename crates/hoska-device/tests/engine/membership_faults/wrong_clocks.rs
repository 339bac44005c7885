//! Resets, recoveries and revocations whose order depends on the clocks of several devices.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use hoska_device::Engine;

use super::lost_phones::check_is_excluded;
use super::*;
use crate::support::{build_environment, build_network};

const HOUR: u64 = 3600;

/// The true time, in seconds since 1970.
struct Clock(Arc<AtomicU64>);

impl Clock {
    fn new() -> Self {
        Self(Arc::new(AtomicU64::new(1_800_000_000)))
    }

    fn advance(&self, seconds: u64) {
        self.0.fetch_add(seconds, Ordering::Relaxed);
    }

    fn build_environment(&self, seed: &str, offset_seconds: u64) -> hoska_device::Environment {
        let (mut environment, seconds) = (build_environment(seed), self.0.clone());
        environment.clock = Box::new(move || {
            UNIX_EPOCH + Duration::from_secs(seconds.load(Ordering::Relaxed) + offset_seconds)
        });
        environment
    }

    /// Restarts `peer` with a clock that is `offset_seconds` ahead.
    fn restart(&self, mut peer: Peer, offset_seconds: u64) -> Peer {
        let environment = self.build_environment(&peer.get_device_id().to_string(), offset_seconds);
        let (directory, mut peer) = (peer.close(), Peer::create_unlinked("replaced"));
        *peer = Engine::open(directory.path(), environment).unwrap();
        peer.directory = directory;
        peer
    }

    fn recover(&self, recovery_key: &str) -> Peer {
        let (directory, mut peer) =
            (tempfile::tempdir().unwrap(), Peer::create_unlinked("replaced"));
        let (path, environment) = (directory.path(), self.build_environment("recovered", 0));
        *peer =
            Engine::recover_user(path, build_network(), "alice", recovery_key, None, environment)
                .unwrap();
        peer.directory = directory;
        peer
    }
}

/// Returns a group, the recovery key, and alice's phone, her laptop and bob.
fn create_devices(
    relay: &mut Relay,
    clock: &Clock,
    phone_offset_seconds: u64,
) -> (GroupId, String, [Peer; 3]) {
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    let laptop = link_device(relay, &mut phone, "laptop");
    (
        group,
        recovery_key,
        [clock.restart(phone, phone_offset_seconds), clock.restart(laptop, 0), bob],
    )
}

#[test]
fn offline_reset_excludes_a_phone_whose_earlier_reset_had_a_fast_clock_and_kept_the_laptop() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let (group, recovery_key, [mut phone, mut laptop, mut bob]) =
        create_devices(relay, &clock, HOUR);
    phone.reset_devices(&recovery_key, &[laptop.get_device_id()]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    clock.advance(HOUR / 2);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    clock.advance(HOUR);
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn device_that_is_recovered_after_an_offline_reset_stays_a_member() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let (group, recovery_key, [_, mut laptop, mut bob]) = create_devices(relay, &clock, 0);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    clock.advance(HOUR);
    let mut recovered = clock.recover(&recovery_key);
    relay.connect(&mut [&mut recovered, &mut bob]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Member);
    clock.advance(HOUR);
    relay.connect(&mut [&mut laptop, &mut recovered, &mut bob]);
    assert_eq!(get_membership(&mut recovered, group), Membership::Member);
}

#[test]
fn laptop_that_is_lost_after_an_offline_reset_does_not_undo_its_revocation() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let (group, recovery_key, [mut phone, mut laptop, mut bob]) = create_devices(relay, &clock, 0);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    clock.advance(HOUR);
    let mut recovered = clock.recover(&recovery_key);
    relay.connect(&mut [&mut recovered, &mut bob]);
    for lost in [&mut phone, &mut laptop] {
        recovered.revoke_device(lost.get_device_id()).unwrap();
    }
    relay.connect(&mut [&mut recovered, &mut bob]);
    clock.advance(HOUR);
    relay.connect(&mut [&mut laptop]);
    relay.connect(&mut [&mut recovered, &mut bob]);
    check_is_excluded(relay, group, &mut bob, &mut laptop);
}

#[test]
fn revocation_stands_after_an_earlier_reset_whose_clock_was_years_ahead() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let (group, recovery_key, [mut phone, mut laptop, mut bob]) =
        create_devices(relay, &clock, 100_000 * HOUR);
    phone.reset_devices(&recovery_key, &[laptop.get_device_id()]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    check_is_excluded(relay, group, &mut bob, &mut phone);
}

/// The first reset has the same events as one that precedes the recovery; see the threat model.
#[test]
fn phone_that_was_recovered_with_a_fast_clock_is_listed_and_a_second_reset_excludes_it() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let (group, recovery_key, [_, mut laptop, mut bob]) = create_devices(relay, &clock, 0);
    let fast_clock = Clock::new();
    fast_clock.advance(HOUR);
    let mut recovered = fast_clock.recover(&recovery_key);
    relay.connect(&mut [&mut recovered, &mut bob]);
    clock.advance(HOUR / 2);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    clock.advance(HOUR);
    relay.connect(&mut [&mut laptop, &mut bob]);
    let recovered_id = recovered.get_device_id();
    let devices = laptop.list_devices().unwrap();
    assert!(devices.iter().any(|device| device.device_id == recovered_id && device.is_live));
    assert!(laptop.get_identity().unwrap().warning.unwrap().contains(&recovered_id.to_string()));
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(laptop.get_identity().unwrap().warning, None);
    check_is_excluded(relay, group, &mut bob, &mut recovered);
}

#[test]
fn exported_exclusion_marks_only_what_was_written_after_it() {
    for is_revocation in [false, true] {
        let (clock, relay) = (Clock::new(), &mut Relay::default());
        let [mut alice, mut phone, mut carol] =
            ["alice", "bob", "carol"].map(|name| clock.restart(Peer::create_user(name), 0));
        let group = create_group(relay, &mut alice, &mut [&mut phone, &mut carol]);
        let mut laptop = clock.restart(link_device(relay, &mut phone, "laptop"), 0);
        save_text(relay, group, &mut phone, "saved");
        clock.advance(1);
        let excluder = if is_revocation {
            laptop.revoke_device(phone.get_device_id()).unwrap();
            &mut laptop
        } else {
            alice.remove(group, &mut phone);
            &mut alice
        };
        clock.advance(1);
        phone.send_text(group, "late");
        clock.advance(1);
        carol.pull(excluder);
        carol.pull(&mut phone);
        assert_eq!(carol.get_late_texts(group), ["late"], "is_revocation = {is_revocation}");
    }
}

#[test]
fn device_that_is_recovered_offline_with_a_slow_clock_is_told_why_it_is_excluded() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let (_, recovery_key, [mut phone, _, mut bob]) = create_devices(relay, &clock, HOUR);
    phone.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    let mut recovered = clock.recover(&recovery_key);
    relay.connect(&mut [&mut recovered, &mut bob]);
    assert!(recovered.get_identity().unwrap().warning.unwrap().contains("clocks"));
}

#[test]
fn exported_removal_of_an_admin_marks_only_what_its_joiner_writes_afterwards() {
    let (clock, relay) = (Clock::new(), &mut Relay::default());
    let [mut alice, mut admin, mut bob, mut carol] =
        ["alice", "admin", "bob", "carol"].map(|name| clock.restart(Peer::create_user(name), 0));
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    add_member(relay, group, &mut admin, &mut carol, Role::Member);
    save_text(relay, group, &mut carol, "saved");
    clock.advance(1);
    alice.remove(group, &mut admin);
    clock.advance(1);
    save_text(relay, group, &mut carol, "later");
    alice.export().into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_texts(group), ["saved", "later"]);
    assert_eq!(bob.get_late_texts(group), ["later"]);
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}

/// Returns the marked texts after an exported removal. The target has saved a message a second before
/// it, with a clock that is `target_offset_seconds` ahead. The remover's is an hour ahead.
fn list_marks_of_saved_message(target_offset_seconds: u64) -> Vec<String> {
    let (clock, relay) = (Clock::new(), &mut Relay::default());
    let [mut alice, mut bob, mut carol] =
        ["alice", "bob", "carol"].map(|name| clock.restart(Peer::create_user(name), HOUR));
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut carol]);
    save_text(relay, group, &mut bob, "before");
    relay.connect(&mut [&mut alice]);
    let mut bob = clock.restart(bob, target_offset_seconds);
    save_text(relay, group, &mut bob, "saved");
    clock.advance(1);
    alice.remove(group, &mut bob);
    carol.pull(&mut alice);
    alice.pull(&mut bob);
    carol.pull(&mut alice);
    assert_eq!(carol.get_texts(group), ["before", "saved"]);
    let provisional_marks = carol.get_late_texts(group);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
    provisional_marks
}

#[test]
fn exported_removal_marks_no_saved_message_from_a_slow_clock() {
    assert_eq!(list_marks_of_saved_message(0), NO_TEXTS);
}

#[test]
#[should_panic(expected = "the saved message is marked")]
fn exported_removal_marks_no_saved_message_from_a_fast_clock() {
    assert_eq!(list_marks_of_saved_message(2 * HOUR), NO_TEXTS, "the saved message is marked");
}

#[test]
fn second_offline_revocation_does_not_move_the_time_of_the_first() {
    let (clock, relay) = (Clock::new(), &mut Relay::default());
    let [mut laptop, mut bob] =
        ["alice", "bob"].map(|name| clock.restart(Peer::create_user(name), 0));
    let group = create_group(relay, &mut laptop, &mut [&mut bob]);
    let [mut phone, mut tablet] =
        ["phone", "tablet"].map(|name| clock.restart(link_device(relay, &mut laptop, name), 0));
    laptop.revoke_device(phone.get_device_id()).unwrap();
    clock.advance(1);
    phone.send_text(group, "late");
    clock.advance(1);
    laptop.revoke_device(tablet.get_device_id()).unwrap();
    bob.pull(&mut laptop);
    bob.pull(&mut phone);
    assert_eq!(bob.get_texts(group), ["late"]);
    assert_eq!(bob.get_late_texts(group), ["late"], "second revocation");
}

#[test]
fn final_cutoff_lifts_no_mark_of_a_user_who_was_added_after_the_ratification() {
    let (clock, relay) = (Clock::new(), &mut Relay::default());
    let [mut alice, mut admin, mut mallory] =
        ["alice", "admin", "mallory"].map(|name| clock.restart(Peer::create_user(name), 0));
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    alice.export();
    // As while two relays are down, the sync confirms no history.
    for _ in 0..3 {
        alice.mark_synced(group);
        alice.finish_work();
    }
    clock.advance(1);
    add_member(relay, group, &mut admin, &mut mallory, Role::Member);
    save_text(relay, group, &mut mallory, "late");
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_member_names(group), ["alice"]);
    assert_eq!(alice.get_late_texts(group), ["late"]);
}

#[test]
fn removal_fails_the_earlier_addition_of_a_sibling_with_a_fast_clock() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let [mut phone, mut dana] = ["alice", "dana"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    let mut laptop = clock.restart(link_device(relay, &mut phone, "laptop"), 2 * HOUR);
    let mut phone = clock.restart(phone, 0);
    let admission = laptop.prepare_addition(group, &[dana.get_contact()]).unwrap();
    laptop.admit_members(group, &admission, Role::Member).unwrap();
    clock.advance(HOUR);
    phone.remove_user(dana.get_user_id()).unwrap();
    relay.connect(&mut [&mut phone]);
    check_is_excluded(relay, group, &mut laptop, &mut dana);
}

/// An expected failure: a documented limit.
#[test]
#[should_panic = "the revoked device reads the message"]
fn offline_reset_with_a_fast_clock_does_not_undo_the_later_revocation_of_a_kept_device() {
    let (relay, clock) = (&mut Relay::default(), Clock::new());
    let (group, recovery_key, [mut phone, mut laptop, mut bob]) =
        create_devices(relay, &clock, 2 * HOUR);
    let mut tablet = clock.restart(link_device(relay, &mut phone, "tablet"), 0);
    phone.reset_devices(&recovery_key, &[laptop.get_device_id(), tablet.get_device_id()]).unwrap();
    clock.advance(HOUR);
    tablet.revoke_device(laptop.get_device_id()).unwrap();
    relay.connect(&mut [&mut tablet, &mut bob]);
    clock.advance(2 * HOUR);
    relay.connect(&mut [&mut phone, &mut tablet, &mut bob]);
    save_text(relay, group, &mut bob, "secret");
    laptop.deliver(relay.envelopes.clone());
    assert!(!has_text(&mut laptop, group, "secret"), "the revoked device reads the message");
}
