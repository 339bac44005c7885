//! A removal that is saved before a sender reconnects binds its drafts, while one relay is faulty.

use std::num::NonZeroU32;
use std::time::Duration;

use hoska_sim::scenario::{CrashKind, LinkProfile, Misbehavior, Node, Setup, Step};

use crate::support::Run;

const RELAY_COUNT: usize = 3;
const SENDERS: [usize; 6] = [2, 3, 4, 5, 6, 7];

/// Removes device 1 while the senders are offline, and reconnects them right after `step`.
fn check_drafts_use_the_new_key(run: &mut Run, step: Step) {
    run.set_offline(&SENDERS, true);
    run.wait(5000);
    let old_message = run.send_sealed(0);
    run.remove(0, 1);
    let new_message = run.send(0);
    run.wait(5000);
    let drafts = SENDERS.map(|sender| run.send(sender));
    run.apply(step);
    run.set_offline(&SENDERS, false);
    run.wait_until(|run| drafts.iter().all(|draft| run.is_applied(0, *draft)));
    let envelopes = run.export_events(0).unwrap();
    let get_epoch = |message| {
        let id = run.find_message_id(message).unwrap();
        envelopes.iter().find(|envelope| envelope.id() == id).unwrap().header().epoch
    };
    assert!(get_epoch(old_message) < get_epoch(new_message));
    assert!(drafts.into_iter().all(|draft| get_epoch(draft) >= get_epoch(new_message)));
}

fn start_run(seed: u64, relay: usize) -> Run {
    let untrusted_relay = Some(relay);
    let setup = Setup { seed, relay_count: RELAY_COUNT, untrusted_relay, ..Setup::default() };
    Run::start_with(&setup, 8, 8)
}

#[test]
fn relay_that_restarts_without_the_removal_causes_no_leak() {
    for (seed, relay) in (0..6).zip((0..RELAY_COUNT).cycle()) {
        let mut run = start_run(seed, relay);
        run.apply(Step::Crash(Node::Relay(relay), CrashKind::Kill));
        check_drafts_use_the_new_key(&mut run, Step::Start(Node::Relay(relay)));
    }
}

#[test]
fn relay_that_hides_the_removal_causes_no_leak() {
    for relay in 0..RELAY_COUNT {
        let step = Step::SetMisbehavior(Some(Misbehavior::Omit));
        check_drafts_use_the_new_key(&mut start_run(0, relay), step);
    }
}

#[test]
fn lease_of_one_relay_that_hides_the_removal_is_no_evidence() {
    let (sender, relay_count) = (2, 6);
    for relay in 0..relay_count {
        let setup = Setup { relay_count, untrusted_relay: Some(relay), ..Setup::default() };
        let mut run = Run::start_with(&setup, 3, 3);
        let honest_relays = (0..relay_count).filter(|other| *other != relay).map(Node::Relay);
        run.apply(Step::CutLinks(Node::Device(sender), honest_relays.collect()));
        run.wait(20_000);
        run.apply(Step::SetMisbehavior(Some(Misbehavior::Omit)));
        run.remove(0, 1);
        run.wait(12_000);
        run.send_sealed(sender);
        assert!(run.list_messages(sender)[0].sealed_unsynced);
        run.finish();
    }
}

#[test]
fn relay_that_strips_the_wrap_of_the_key_above_a_removal_causes_no_leak() {
    for (seed, relay) in (0..6).zip((0..RELAY_COUNT).cycle()) {
        let mut run = start_run(seed, relay);
        run.set_offline(&SENDERS, true);
        // The removal is sealed under this key, which the senders lack.
        run.rotate(0);
        let step = Step::SetMisbehavior(Some(Misbehavior::StripWraps));
        check_drafts_use_the_new_key(&mut run, step);
    }
}

#[test]
fn edge_that_strips_wraps_hides_no_key_from_a_connected_device() {
    for (seed, relay) in (0..6).zip((0..RELAY_COUNT).cycle()) {
        for reader in SENDERS {
            let mut run = start_run(seed, relay);
            // No other member may answer a request for the key.
            run.set_offline(&Vec::from_iter((1..8).filter(|device| *device != reader)), true);
            run.apply(Step::SetMisbehavior(Some(Misbehavior::StripWraps)));
            run.rotate(0);
            let message = run.send_sealed(0);
            run.wait(200);
            run.set_offline(&[0], true);
            run.wait_until(|run| run.is_applied(reader, message));
        }
    }
}

#[test]
fn draft_is_sealed_while_live_events_exceed_the_downlink() {
    for relay_count in 2..=3 {
        let mut run = Run::start_with(&Setup { relay_count, ..Setup::default() }, 2, 2);
        run.wait(20_000);
        let rate = NonZeroU32::new(6250).unwrap();
        let profile = LinkProfile {
            downlink_bytes_per_second: rate,
            uplink_bytes_per_second: rate,
            delay_ms: 50,
        };
        run.apply(Step::SetLink(Node::Device(1), Some(profile)));
        // The edge's socket then holds 16 s of the link.
        run.flood(0, 100, 900);
        run.wait(1000);
        let message = run.send(1);
        let elapsed = run.wait_until(|run| run.is_applied(0, message));
        assert!(elapsed < Duration::from_secs(5), "{elapsed:?}");
    }
}

#[test]
fn new_messages_overtake_the_drafts_of_another_member_on_a_slow_link() {
    for seed in 0..3 {
        let mut run = Run::start_with(&Setup { seed, ..Setup::default() }, 3, 3);
        let profile = LinkProfile {
            downlink_bytes_per_second: NonZeroU32::new(7000).unwrap(),
            uplink_bytes_per_second: NonZeroU32::new(3000).unwrap(),
            delay_ms: 250,
        };
        run.apply(Step::SetLink(Node::Device(1), Some(profile)));
        run.wait(20_000);
        // These take the link 30 s.
        let drafts = run.flood(2, 600, 120);
        let mut messages = Vec::new();
        for _ in 0..10 {
            run.wait(1000);
            messages.push(run.send(0));
        }
        run.wait_until(|run| messages.iter().all(|&message| run.is_applied(1, message)));
        for message in messages {
            let latency = run.find_latency(1, message).unwrap();
            assert!(latency <= Duration::from_secs(10), "seed {seed}: {latency:?}");
        }
        assert!(!drafts.clone().all(|draft| run.is_applied(1, draft)));
        run.finish();
    }
}

#[test]
fn urgent_message_overtakes_the_drafts_of_another_member_on_a_slow_link() {
    (0..4).for_each(check_urgent_message_on_a_slow_link);
}

fn check_urgent_message_on_a_slow_link(seed: u64) {
    let mut run = Run::start_with(&hoska_sim::scenario::Setup { seed, ..Default::default() }, 3, 3);
    run.wait(20_000);
    let rate = NonZeroU32::new(6250).unwrap();
    let profile = LinkProfile {
        downlink_bytes_per_second: rate,
        uplink_bytes_per_second: rate,
        delay_ms: 50,
    };
    run.apply(Step::SetLink(Node::Device(1), Some(profile)));
    run.flood(2, 100, 900);
    run.wait(1000);
    run.apply(Step::Send { device: 0, group: 0, count: 1, parent: None, is_urgent: true });
    let message = run.count_messages() - 1;
    let elapsed = run.wait_at_most(Duration::from_secs(60), |run| run.is_applied(1, message));
    assert!(elapsed <= Duration::from_secs(10), "the urgent message is late: {elapsed:?}");
}
