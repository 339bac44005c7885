//! One relay misbehaves toward devices, in each role, and nothing is delayed past the promise.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, Refusal, RelayFrame, ReplicaVersion};
use hoska_wire::query::{Answer, Difference};
use hoska_wire::{Class, Envelope};

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, TestRelay, World};

/// Applies `fault` to each relay in turn, and checks a catch-up, a delivery and a publish.
#[track_caller]
fn check_fault(fault: impl Fn(&mut TestRelay)) {
    const RELAY_COUNT: u8 = 4;
    for faulty_index in 0..RELAY_COUNT.into() {
        let (mut world, mut history) = (World::new(RELAY_COUNT), History::new(1, 1_400));
        let sender = world.add_sender(&history);
        let receiver = world.add_member(LinkProfile::REFERENCE, &history);
        fault(&mut world.relays[faulty_index]);

        let joiner = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
        let catch_up_time = world.wait_for_history(joiner, &history, PROMISE);
        world.get_store(sender).queue_uploads(&history.add_messages(1));
        let delivery_time = world.run_until(PROMISE, |world| {
            world.devices[sender].store.unsaved.is_empty()
                && [receiver, joiner]
                    .iter()
                    .all(|it| world.devices[*it].store.has_events(&history.events))
        });
        println!("relay {faulty_index}: catch-up {catch_up_time:?}, delivery {delivery_time:?}");
    }
}

fn tamper_with_answers(relay: &mut TestRelay, mut change: impl FnMut(&mut Answer) + 'static) {
    relay.tamper = Box::new(move |mut frame| {
        if let RelayFrame::Answer { answer, .. } = &mut frame {
            change(answer);
        }
        vec![frame]
    });
}

pub fn omit_live_events(relay: &mut TestRelay) {
    let is_kept =
        |frame: &_| !matches!(frame, RelayFrame::Deliver { .. } | RelayFrame::Announce(_));
    relay.tamper = Box::new(move |frame| [frame].into_iter().filter(is_kept).collect());
}

#[test]
fn relay_omits_every_delivery_and_announcement() {
    check_fault(omit_live_events);
}

#[test]
fn relay_claims_that_nothing_is_missing() {
    check_fault(|relay| {
        tamper_with_answers(relay, |answer| {
            if let Answer::Compare(differences) = answer {
                differences.fill(Difference::Equal);
            }
        });
    });
}

#[test]
fn relay_keeps_the_device_comparing_and_claims_that_nothing_is_missing() {
    check_fault(|relay| {
        relay.tamper = Box::new(|mut frame| {
            let RelayFrame::Answer { answer: Answer::Compare(differences), .. } = &mut frame else {
                return vec![frame];
            };
            differences.fill(Difference::Equal);
            vec![RelayFrame::Skipped(vec![0]), frame]
        });
    });
}

#[test]
fn relay_claims_messages_in_every_epoch() {
    check_fault(|relay| {
        tamper_with_answers(relay, |answer| {
            if let Answer::Compare(differences) = answer
                && let [_, _, Difference::Behind { last_epoch, fingerprint, .. }] =
                    &mut differences[..]
            {
                (*last_epoch, fingerprint.count) = (u32::MAX, u32::MAX.into());
            }
        });
    });
}

#[test]
fn relay_ends_every_read_after_one_page() {
    check_fault(|relay| {
        tamper_with_answers(relay, |answer| {
            if let Answer::Read { next, .. } = answer {
                *next = None;
            }
        });
    });
}

#[test]
fn relay_replays_one_page_without_end() {
    check_fault(|relay| {
        let (mut first_pages, mut position) = (BTreeMap::new(), 0);
        tamper_with_answers(relay, move |answer| {
            if let Answer::Read { envelopes, next } = answer
                && let Some(bytes) = envelopes.expand().unwrap().pop()
            {
                let header = Envelope::parse(bytes).unwrap().header().clone();
                if header.class == Class::Message {
                    position += 1;
                    *envelopes =
                        first_pages.entry(header.epoch).or_insert(envelopes.clone()).clone();
                    *next = Some((header.epoch, position));
                }
            }
        });
    });
}

#[test]
fn relay_corrupts_deliveries_and_pages() {
    let corrupt = |bytes: &[u8]| [&bytes[..bytes.len() - 1], &[1]].concat().into();
    check_fault(|relay| {
        relay.tamper = Box::new(move |mut frame| {
            match &mut frame {
                RelayFrame::Deliver { envelope, .. } => envelope.suffix = corrupt(&envelope.suffix),
                RelayFrame::Answer {
                    answer: Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. },
                    ..
                } => {
                    *envelopes = envelopes.expand().unwrap().iter().map(|it| corrupt(it)).collect()
                }
                _ => {}
            }
            vec![frame]
        });
    });
}

#[test]
fn relay_names_an_unknown_replica_before_every_frame() {
    check_fault(|relay| {
        relay.tamper = Box::new(|frame| {
            let build_checkpoint = |handle| RelayFrame::DigestChanged {
                handle,
                versions: vec![ReplicaVersion { version: 1, replicas: vec![[0; 8]] }],
            };
            vec![build_checkpoint(0), build_checkpoint(1), frame]
        });
    });
}

#[test]
fn relay_answers_heartbeats_and_ignores_requests() {
    check_fault(|relay| {
        relay.ignore = |frame| {
            matches!(
                frame,
                DeviceFrame::Publish { .. }
                    | DeviceFrame::Query { .. }
                    | DeviceFrame::Compare { .. }
            )
        };
    });
}

#[test]
fn relay_refuses_every_request_as_overloaded() {
    check_fault(|relay| {
        relay.tamper = Box::new(|frame| {
            let (RelayFrame::Answer { request_id, .. } | RelayFrame::Receipt { request_id, .. }) =
                frame
            else {
                return vec![frame];
            };
            let refusal = Refusal::Overloaded { retry_after_ms: u32::MAX };
            vec![RelayFrame::Refused { request_id, refusal }]
        });
    });
}

#[test]
fn relay_is_cut_off_from_the_other_relays() {
    check_fault(|relay| relay.side = 1);
}

#[test]
fn topic_is_not_synced_on_the_word_of_one_relay() {
    for faulty_index in 0..3 {
        let (mut world, history) = (World::new(3), History::new(1, 1_100));
        world.add_sender(&history);
        tamper_with_answers(&mut world.relays[faulty_index], |answer| {
            if let Answer::Compare(differences) = answer {
                differences.fill(Difference::Equal);
            }
        });
        let device = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
        world.run_until(PROMISE, |world| !world.devices[device].store.synced_topics.is_empty());
        let mut control = history.events.clone();
        control.retain(|event| event.header().class == Class::Control);
        assert!(world.devices[device].store.has_events(&control));
        world.run_until(PROMISE, |world| !world.devices[device].store.confirmed_topics.is_empty());
        assert!(world.devices[device].store.has_events(&history.events));
    }
}

#[test]
fn stale_topic_is_confirmed_only_by_new_rounds() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let device = world.add_member(LinkProfile::REFERENCE, &history);
    world.relays.iter_mut().for_each(omit_live_events);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_until_saved(sender, PROMISE);
    assert!(!world.devices[device].store.has_events(&history.events));

    world.get_store(device).mark_stale(history.topic);
    world.run_until(PROMISE, |world| !world.devices[device].store.confirmed_topics.is_empty());
    assert!(world.devices[device].store.has_events(&history.events));
}

#[test]
fn lone_relay_syncs_a_topic_after_the_fallback_and_never_confirms_it() {
    let (mut world, history) = (World::new(3), History::new(1, 10));
    world.add_sender(&history);
    world.relays[1..].iter_mut().for_each(|relay| relay.is_silent = true);
    world.run_for(PROMISE);
    let device = world.add_device(LinkProfile::REFERENCE, &[history.topic]);
    world.run_until(PROMISE / 2, |world| !world.devices[device].store.synced_topics.is_empty());
    world.run_for(PROMISE);
    assert!(world.devices[device].store.confirmed_topics.is_empty());
}

#[test]
fn event_that_primaries_have_stored_without_a_push_is_found_by_a_checkpoint() {
    let (mut world, mut history) = (World::new(3), History::new(1, 10));
    let sender = world.add_sender(&history);
    let receiver = world.add_member(LinkProfile::REFERENCE, &history);
    let connectivity = world.get_connectivity(receiver);
    let own = [connectivity.edge, connectivity.standby].map(|id| world.find_relay(id.unwrap()));
    let other = (0..3).find(|index| !own.contains(index)).unwrap();
    // The receiver cannot listen at the other relay, and the sender can reach no other.
    world.set_offline(sender, true);
    world.relays[other].side = 1;
    own.iter().for_each(|index| world.relays[*index].is_port_closed = true);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.run_for(Duration::from_secs(1));
    world.set_offline(sender, false);
    world.run_until(PROMISE, |world| world.get_connectivity(sender).edge.is_some());
    world.relays[other].is_port_closed = true;
    world.run_for(2 * PROMISE);
    world.set_offline(sender, true);
    assert!(!world.devices[receiver].store.has_events(&history.events));
    world.traffic.clear();
    world.relays[other].side = 0;
    println!("{:?}", world.wait_for_history(receiver, &history, PROMISE));
    assert!(world.traffic.contains_key("DigestChanged") && !world.traffic.contains_key("Deliver"));
}
