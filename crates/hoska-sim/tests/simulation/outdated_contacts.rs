//! Grants with a contact from before a revocation. The removal check decides what can be decrypted.

use std::num::NonZeroU32;
use std::time::Duration;

use hoska_sim::scenario::{CrashKind, LinkProfile, Misbehavior, Node, Setup, Step};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::Run;

const CREATOR: usize = 0;
/// An admin of group 0 and no member of group 1.
const ADMIN: usize = 1;
const LAPTOP: usize = 2;
/// The laptop's sibling. It stays offline, so its contact never has its revocation.
const PHONE: usize = 3;

/// Puts the creator and the user of the laptop and the phone in two groups.
fn start_run(seed: u64) -> Run {
    start_run_with(&Setup { seed, untrusted_relay: Some(0), ..Setup::default() })
}

fn start_run_with(setup: &Setup) -> Run {
    let mut run = Run::start_with(setup, 3, 3);
    run.promote(ADMIN);
    run.apply(Step::LinkDevice(LAPTOP));
    run.apply(Step::CreateGroup { device: CREATOR, targets: vec![LAPTOP], is_direct: false });
    run.wait(3000);
    run.set_offline(&[PHONE], true);
    run
}

fn revoke_phone(run: &mut Run) {
    run.apply(Step::Revoke { device: LAPTOP, target: PHONE });
}

/// The creator seals every kind of event, and the admin builds on those to readmit the phone.
fn seal_and_readmit(run: &mut Run) {
    run.rotate(CREATOR);
    run.send(CREATOR);
    run.export_events(CREATOR).unwrap();
    run.wait(1000);
    run.grant(ADMIN, PHONE);
    let message = run.send(ADMIN);
    run.finish();
    assert_eq!(run.list_shown(LAPTOP), [message]);
    assert!(!run.is_applied(PHONE, message));
}

#[test]
fn revocation_concurrent_with_a_removal_reaches_the_admin_who_readmits() {
    let mut run = start_run(0);
    run.set_offline(&[LAPTOP], true);
    revoke_phone(&mut run);
    run.remove(CREATOR, LAPTOP);
    run.wait(1000);
    run.set_offline(&[CREATOR, ADMIN], true);
    let revocation = run.export_missing(LAPTOP, CREATOR);
    run.import(CREATOR, &revocation);
    run.rotate(CREATOR);
    let mut events = run.export_missing(CREATOR, ADMIN);
    events.retain(|event| revocation.iter().all(|withheld| withheld.id() != event.id()));
    run.import(ADMIN, &events);
    seal_and_readmit(&mut run);
}

#[test]
fn revocation_known_from_another_group_reaches_the_admin_who_readmits() {
    let mut run = start_run(0);
    run.remove(CREATOR, LAPTOP);
    run.wait(1000);
    revoke_phone(&mut run);
    // The outdated contact now also has a device whose link is void.
    run.apply(Step::LinkDevice(PHONE));
    run.wait(1000);
    seal_and_readmit(&mut run);
}

#[test]
fn leave_after_a_revocation_is_under_no_key_that_an_unaware_admin_has() {
    let mut run = start_run(0);
    run.remove(CREATOR, LAPTOP);
    run.wait(1000);
    run.set_offline(&[ADMIN], true);
    revoke_phone(&mut run);
    run.wait(1000);
    run.remove(CREATOR, CREATOR);
    run.grant(ADMIN, PHONE);
    run.finish();
}

/// Leaves the revocation only at the relays and at the creator, and the admin free to readmit.
fn start_with_unaware_admin(seed: u64) -> Run {
    let mut run = start_run(seed);
    run.remove(CREATOR, LAPTOP);
    run.wait(1000);
    revoke_phone(&mut run);
    run.wait(1000);
    run.apply(Step::Destroy(LAPTOP));
    run
}

/// Returns whether the phone shows `message` once it has all of the admin's events.
fn is_exposed(run: &mut Run, message: usize) -> bool {
    run.transfer(ADMIN, PHONE);
    run.wait(100);
    run.is_applied(PHONE, message)
}

#[test]
fn member_that_knows_the_revocation_excludes_a_readmitted_device_without_sending() {
    let mut run = start_with_unaware_admin(0);
    run.set_offline(&[ADMIN], true);
    run.grant(ADMIN, PHONE);
    let exposed = run.send(ADMIN);
    run.transfer(ADMIN, CREATOR);
    run.wait(4000);
    let events = run.export_missing(CREATOR, ADMIN);
    run.import(ADMIN, &events);
    let protected = run.send(ADMIN);
    assert!(is_exposed(&mut run, exposed) && !is_exposed(&mut run, protected));
    run.finish();
}

#[test]
fn connected_admin_finds_the_revocation_despite_one_fault() {
    let faults = [
        Step::SetMisbehavior(Some(Misbehavior::Omit)),
        Step::SetMisbehavior(Some(Misbehavior::Corrupt)),
        Step::Pause(Node::Relay(0)),
        Step::Crash(Node::Relay(0), CrashKind::Kill),
        Step::WipeRelay(0),
    ];
    // The seed decides the faulty relay's roles.
    for (seed, fault) in (0..40).zip(faults.into_iter().cycle()) {
        let mut run = start_with_unaware_admin(seed);
        run.apply(fault);
        if seed % 4 < 2 {
            run.cycle_power(Node::Device(ADMIN));
        }
        run.apply(match seed % 2 {
            0 => Step::Grant { device: ADMIN, group: 0, target: PHONE, is_admin: false },
            _ => Step::CreateGroup { device: ADMIN, targets: vec![PHONE], is_direct: true },
        });
        let group_id = run.get_group_id(0);
        let is_queued = !run.engine(ADMIN).get_group(group_id).unwrap().queued_changes.is_empty();
        if is_queued {
            run.wait_until(|run| run.is_in_roster(ADMIN, 0, LAPTOP));
            assert!(!run.is_in_roster(ADMIN, 0, PHONE));
        }
        let checked_count = run.finish().get_count("revoked devices that a grant must exclude");
        assert_eq!(checked_count, 1);
    }
}

#[test]
fn relay_that_hides_a_revocation_does_not_end_the_lookup_of_a_filled_inbox() {
    for seed in 0..8 {
        let setup = Setup { seed, relay_count: 3, untrusted_relay: Some(0), ..Setup::default() };
        let mut run = start_run_with(&setup);
        run.remove(CREATOR, LAPTOP);
        run.wait(1000);
        run.fill_revocation_inbox(LAPTOP, CREATOR, 12);
        revoke_phone(&mut run);
        run.wait(3000);
        [CREATOR, LAPTOP].into_iter().for_each(|device| run.apply(Step::Destroy(device)));
        run.apply(Step::SetMisbehavior(Some(Misbehavior::Omit)));
        let rate = NonZeroU32::new(100_000).unwrap();
        let link = LinkProfile {
            downlink_bytes_per_second: rate,
            uplink_bytes_per_second: rate,
            delay_ms: 150,
        };
        run.apply(Step::SetLink(Node::Device(ADMIN), Some(link)));
        run.wait(5000);
        run.grant(ADMIN, PHONE);
        run.wait_at_most(Duration::from_secs(60), |run| run.is_in_roster(ADMIN, 0, LAPTOP));
        assert!(!run.is_in_roster(ADMIN, 0, PHONE), "seed {seed}");
    }
}

#[test]
fn admin_that_granted_offline_rotates_before_sealing_and_does_not_invite_the_revoked_device() {
    for seed in 0..8 {
        let mut run = start_with_unaware_admin(seed);
        run.apply(Step::SetMisbehavior(Some(Misbehavior::Omit)));
        run.set_offline(&[CREATOR, ADMIN], true);
        run.grant(ADMIN, PHONE);
        let message = run.send(ADMIN);
        run.set_offline(&[PHONE], false);
        run.wait(10_000);
        let phone_status = run.get_status(PHONE);
        run.cycle_power(Node::Device(ADMIN));
        run.set_offline(&[ADMIN], false);
        run.wait(10_000);
        assert_eq!((run.get_status(ADMIN).unsaved, run.get_status(PHONE)), (0, phone_status));
        assert!(!is_exposed(&mut run, message));
        run.finish();
    }
}

#[test]
fn lookup_at_primaries_with_empty_disks_is_repeated_until_the_third_primary_returns() {
    check_lookup_is_repeated(false);
}

#[test]
fn repetition_of_a_lookup_survives_a_restart() {
    check_lookup_is_repeated(true);
}

fn check_lookup_is_repeated(is_restarted: bool) {
    let mut run = start_run_with(&Setup { relay_count: 3, ..Setup::default() });
    run.remove(CREATOR, LAPTOP);
    run.wait(1000);
    run.apply(Step::Destroy(CREATOR));
    revoke_phone(&mut run);
    run.wait(3000);
    run.apply(Step::Destroy(LAPTOP));
    run.apply(Step::Crash(Node::Relay(0), CrashKind::Kill));
    [1, 2].into_iter().for_each(|relay| run.apply(Step::WipeRelay(relay)));
    run.grant(ADMIN, PHONE);
    let exposed = run.send(ADMIN);
    run.wait(8000);
    if is_restarted {
        // The last lookup for the grant follows its upload.
        run.wait(20_000);
        run.cycle_power(Node::Device(ADMIN));
    }
    run.apply(Step::Start(Node::Relay(0)));
    run.wait(30_000);
    let protected = run.send(ADMIN);
    assert!(is_exposed(&mut run, exposed) && !is_exposed(&mut run, protected));
    run.finish();
}

#[test]
fn admin_dials_the_only_relay_with_the_revocation_if_its_own_relays_cannot_reach_that() {
    for seed in 0..12 {
        let mut run = start_run_with(&Setup { seed, relay_count: 3, ..Setup::default() });
        run.remove(CREATOR, LAPTOP);
        run.wait(1000);
        revoke_phone(&mut run);
        run.wait(3000);
        [CREATOR, LAPTOP].into_iter().for_each(|device| run.apply(Step::Destroy(device)));
        run.apply(Step::CutLinks(Node::Relay(0), [1, 2].map(Node::Relay).into()));
        [1, 2].into_iter().for_each(|relay| run.apply(Step::WipeRelay(relay)));
        run.wait(8000);
        run.cycle_power(Node::Device(ADMIN));
        run.grant(ADMIN, PHONE);
        let message = run.send(ADMIN);
        assert!(!is_exposed(&mut run, message), "seed {seed}");
    }
}

#[test]
fn creator_that_has_not_synced_excludes_its_own_revoked_sibling() {
    let mut run = start_run(0);
    run.apply(Step::BackUp(Node::Device(LAPTOP)));
    revoke_phone(&mut run);
    run.wait(1000);
    run.apply(Step::RollBack(Node::Device(LAPTOP)));
    run.apply(Step::CreateGroup { device: LAPTOP, targets: Vec::new(), is_direct: false });
    assert_eq!(run.finish().get_count("revoked devices that a grant must exclude"), 1);
}

#[test]
fn revocation_after_a_leave_voids_no_grant_and_marks_no_message() {
    let mut run = Run::start(3, 2);
    run.promote(1);
    run.grant(1, 2);
    run.send_sealed(1);
    run.apply(Step::CreateGroup { device: 0, targets: vec![1], is_direct: true });
    run.remove(1, 1);
    run.wait(1000);
    // The new device never sees group 0, so its revocation has no cutoff for it.
    run.apply(Step::LinkDevice(1));
    run.wait(3000);
    run.apply(Step::Revoke { device: 3, target: 1 });
    run.wait(1000);
    run.rotate(0);
    assert_eq!(run.finish().get_count("revocations"), 1);
    assert_eq!(run.filter_members(0, 0..3), [0, 2]);
    assert!(!run.list_messages(0)[0].after_removal);
}

#[test]
fn random_orders_of_revocation_removal_and_outdated_grant_keep_the_removal_promise() {
    (0..30).for_each(run_random_steps);
}

fn run_random_steps(seed: u64) {
    let (mut run, rng) = (start_run(seed), &mut StdRng::seed_from_u64(seed));
    let revocation_index = rng.random_range(2..12);
    for index in 0..24 {
        let admin = *[CREATOR, ADMIN].choose(rng).unwrap();
        let [device, other] = [(); 2].map(|()| rng.random_range(CREATOR..=LAPTOP));
        match rng.random_range(1..14) {
            _ if index == revocation_index => revoke_phone(&mut run),
            1..=3 => run.remove(*[admin, LAPTOP].choose(rng).unwrap(), LAPTOP),
            4 | 5 => run.grant(ADMIN, PHONE),
            6..=8 => run.rotate(admin),
            9 => _ = run.send(device),
            10 => run.set_offline(&[device], rng.random()),
            11 => run.apply(Step::BackUp(Node::Device(admin))),
            12 => run.apply(Step::RollBack(Node::Device(admin))),
            _ => {
                let (from, to) = (device, other);
                run.apply(Step::Transfer { from, to, percent: 70, is_corrupted: false });
            }
        }
        run.wait(*[0, 500].choose(rng).unwrap());
    }
    run.finish();
}
