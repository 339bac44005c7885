//! Arrival orders, clocks and altered copies.

use hoska_device::model::EventState;
use hoska_sim::scenario::{Node, Setup, Step};
use hoska_wire::{Class, Envelope, Header};

use crate::support::Run;

#[test]
fn grant_key_message_and_reply_apply_in_every_order_with_restarts_between_them() {
    let mut run = Run::start(2, 1);
    run.set_offline(&[1], true);
    let history = run.export_missing(0, 1);
    run.import(1, &history);
    run.apply(Step::BackUp(Node::Device(1)));
    run.grant(0, 1);
    let message = run.send(0);
    let reply = run.reply(0, message);
    let events = run.export_missing(0, 1);
    assert_eq!(events.len(), 4);

    for mut permutation in 0..24 {
        run.apply(Step::RollBack(Node::Device(1)));
        let mut remaining = events.clone();
        for count in (1..=4).rev() {
            run.import(1, &[remaining.remove(permutation % count)]);
            permutation /= count;
            run.cycle_power(Node::Device(1));
        }
        assert_eq!(run.list_shown(1), [message, reply]);
    }
    run.finish();
}

#[test]
fn last_dependency_releases_everything_without_further_input() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    run.rotate(0);
    let messages = run.send_many(0, 5000);
    let events = run.export_missing(0, 1);
    run.import(1, &events[1..]);
    assert_eq!(run.get_status(1).held as usize, events.len() - 1);

    run.import(1, &events[..1]);
    run.wait(100);
    assert_eq!(run.list_shown(1), Vec::from_iter(messages));
}

#[test]
fn message_that_arrives_fifty_rotations_late_is_shown_at_its_position() {
    let mut run = Run::start(3, 3);
    run.set_offline(&[1], true);
    let late = run.send(1);
    run.export_events(1).unwrap();
    (0..50).for_each(|_| run.rotate(0));
    let recent = run.send(0);
    run.wait_until(|run| run.is_applied(2, recent));

    run.finish();
    (0..3).for_each(|device| assert_eq!(run.list_shown(device), [late, recent]));
}

#[test]
fn key_and_message_in_one_commit_apply_in_either_order() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    run.apply(Step::BackUp(Node::Device(1)));
    run.rotate(0);
    let message = run.send(0);
    let [grant, key, envelope] = &run.export_missing(0, 1)[..] else { panic!("expected 3 events") };
    // Without wraps, the key event makes the decryption fail that its complete copy then allows.
    let without_wraps = &key.with_wraps([]).unwrap();
    for order in [
        [without_wraps, envelope, key],
        [envelope, without_wraps, key],
        [key, envelope, without_wraps],
    ] {
        for split_index in 0..3 {
            run.apply(Step::RollBack(Node::Device(1)));
            let events = [vec![grant.clone()], order.map(Clone::clone).to_vec()].concat();
            run.import(1, &events[..=split_index]);
            run.import(1, &events[split_index + 1..]);
            assert_eq!(run.list_shown(1), [message]);
        }
    }
    run.finish();
}

#[test]
fn clocks_that_are_wrong_by_years_do_not_affect_the_order() {
    let mut run = Run::start(3, 3);
    run.apply(Step::SkewClock { device: 0, days: 20 * 365 });
    run.apply(Step::SkewClock { device: 1, days: -20 * 365 });
    for device in [0, 1, 2, 1, 0] {
        run.send(device);
        run.wait(500);
    }
    run.finish();
    (0..3).for_each(|device| assert_eq!(run.list_shown(device), [0, 1, 2, 3, 4]));
}

#[test]
fn reencrypted_and_reencoded_copies_are_rejected_and_do_not_block_the_original() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    let message = run.send(0);
    let original = run.export_missing(0, 1).remove(0);
    let urgent_header = Header { class: Class::Urgent, ..original.header().clone() };
    let copies = [
        run.reencrypt_message(message).unwrap(),
        Envelope::assemble(&urgent_header, original.ciphertext()).unwrap(),
        Envelope::parse([original.bytes(), &[0][..]].concat().into()).unwrap(),
    ];
    run.import(1, &copies);
    for copy in &copies {
        assert_eq!(run.engine(1).get_event_state(copy.id()).unwrap(), EventState::Rejected);
    }
    run.finish();
    assert_eq!(run.list_shown(1), [message]);
}

#[test]
fn event_that_names_a_dependency_twice_does_not_parse() {
    let mut run = Run::start(2, 1);
    run.send(0);
    let [_, key, message] = &run.export_missing(0, 1)[..] else { panic!("expected 3 events") };
    let repeated_head =
        Header { dependencies: key.header().dependencies.repeat(2), ..key.header().clone() };
    assert!(Envelope::assemble(&repeated_head, key.ciphertext()).is_err());
    let key_as_parent = Header { dependencies: vec![key.id()], ..message.header().clone() };
    assert!(Envelope::assemble(&key_as_parent, message.ciphertext()).is_err());
}

/// The gate's own tests have a chain of 100,000.
#[test]
fn deep_reply_chain_applies_from_its_root_when_that_arrives_last() {
    let mut run = Run::start(2, 2);
    run.set_offline(&[1], true);
    let mut message = run.send(0);
    for _ in 0..600 {
        message = run.reply(0, message);
        run.wait(20);
    }
    let mut events = run.export_missing(0, 1);
    events.reverse();
    events.chunks(100).for_each(|events| run.import(1, events));
    run.wait(1000);
    assert_eq!(run.list_shown(1), Vec::from_iter(0..=message));
}

#[test]
fn joiner_uploads_an_imported_message_from_before_its_grant_after_a_restart() {
    let mut run = Run::start(3, 2);
    let relays = || (0..Setup::default().relay_count).map(Node::Relay);
    relays().for_each(|relay| run.apply(Step::Pause(relay)));
    let message = run.send(1);
    run.set_offline(&[1], true);
    relays().for_each(|relay| run.cycle_power(relay));
    run.grant(0, 2);
    run.wait(10_000);
    assert_eq!(run.find_state(0, message), None);

    run.set_offline(&[2], true);
    run.transfer(1, 2);
    assert_eq!(run.find_state(2, message), Some(EventState::Opaque));
    run.cycle_power(Node::Device(2));
    run.set_offline(&[2], false);
    run.wait_until(|run| run.is_applied(0, message));
    run.finish();
}
