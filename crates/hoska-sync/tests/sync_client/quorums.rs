//! Write and read quorums of a replica set, with relays that are down, partitioned or dishonest.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_sync::Client;
use hoska_wire::Topic;
use hoska_wire::coverage::Completeness;
use hoska_wire::frame::RelayFrame;

use crate::faulty_relays::omit_live_events;
use crate::history::History;
use crate::sealing::{add_author, seal_draft};
use crate::world::{LinkProfile, PROMISE, World};

/// Far below the wait that precedes sealing without evidence.
const ROUND_TIMEOUT: Duration = Duration::from_millis(500);

fn start_world(relay_count: u8) -> (World, History, usize) {
    let (mut world, history) = (World::new(relay_count), History::new(1, 10));
    let admin = world.add_sender(&history);
    (world, history, admin)
}

fn set_down(world: &mut World, relays: &[usize], is_down: bool) {
    relays.iter().for_each(|relay| world.relays[*relay].is_silent = is_down);
}

fn save_removal(world: &mut World, admin: usize, history: &mut History) {
    history.rotate_key();
    world.get_store(admin).queue_exclusion(&history.events[history.events.len() - 1..]);
    world.wait_until_saved(admin, PROMISE);
}

fn is_binding(world: &World, admin: usize) -> bool {
    world.devices[admin].store.unbound_events.is_empty()
}

fn count_frames(world: &World, kind: &str) -> usize {
    world.traffic.get(kind).map_or(0, |(count, _)| *count)
}

/// Cuts the links between `relays` and all others. Devices still reach both sides.
fn isolate(world: &mut World, relays: &[usize]) {
    relays.iter().for_each(|relay| world.relays[*relay].side = 1);
}

#[test]
fn removal_becomes_binding_with_one_publish() {
    for relay_count in [2, 3, 4, 5, 6, 12] {
        let (mut world, mut history, admin) = start_world(relay_count);
        world.traffic.clear();
        save_removal(&mut world, admin, &mut history);
        world.run_until(ROUND_TIMEOUT, |world| is_binding(world, admin));
        world.run_for(PROMISE);
        assert_eq!(count_frames(&world, "Publish"), 1, "{relay_count} relays");
    }
}

#[test]
fn saved_removal_is_pending_until_a_write_quorum_has_signed() {
    for (relay_count, down_count) in [(4, 2), (5, 2), (12, 3)] {
        let (mut world, mut history, admin) = start_world(relay_count);
        let down_relays = &world.rank_replicas(history.topic)[..down_count];
        set_down(&mut world, down_relays, true);
        world.run_for(PROMISE);
        save_removal(&mut world, admin, &mut history);
        world.traffic.clear();
        world.run_for(6 * PROMISE);
        assert!(!is_binding(&world, admin), "{relay_count} relays");
        assert_eq!(count_frames(&world, "Publish"), 0, "{relay_count} relays");
        set_down(&mut world, &down_relays[..1], false);
        world.run_until(PROMISE, |world| is_binding(world, admin));
    }
}

#[test]
fn restarted_device_collects_the_receipts_again() {
    let (mut world, mut history, admin) = start_world(6);
    set_down(&mut world, &[0, 1, 2], true);
    world.run_for(PROMISE);
    save_removal(&mut world, admin, &mut history);
    world.cut_connections(admin);
    world.devices[admin].client = Client::new(&world.devices[admin].store, 7);
    set_down(&mut world, &[0, 1, 2], false);
    assert!(!is_binding(&world, admin));
    world.run_until(PROMISE, |world| is_binding(world, admin));
}

#[test]
fn edge_that_withholds_receipts_only_delays_the_binding() {
    let (mut world, mut history, admin) = start_world(6);
    let (edge, mut request_ids) = (world.find_edge(admin), Vec::new());
    world.relays[edge].tamper = Box::new(move |frame| {
        let RelayFrame::Receipt { request_id, .. } = frame else { return vec![frame] };
        request_ids.push(request_id);
        let count = request_ids.iter().filter(|id| **id == request_id).count();
        if count <= 2 { vec![frame] } else { Vec::new() }
    });
    save_removal(&mut world, admin, &mut history);
    world.run_for(ROUND_TIMEOUT);
    assert!(!is_binding(&world, admin));
    world.run_until(PROMISE, |world| is_binding(world, admin));
}

#[test]
fn receipts_of_two_directory_versions_do_not_add_up() {
    let (mut world, mut history, admin) = start_world(6);
    let forward_only = |world: &mut World, signers: [usize; 3]| {
        let ids = signers.map(|index| world.get_relay_id(index));
        for relay in &mut world.relays {
            relay.tamper = Box::new(move |frame| match frame {
                RelayFrame::Receipt { receipt, .. } if !ids.contains(&receipt.relay) => Vec::new(),
                frame => vec![frame],
            });
        }
    };
    forward_only(&mut world, [0, 1, 2]);
    save_removal(&mut world, admin, &mut history);
    world.run_for(PROMISE);
    world.change_directory(|directory| directory.retention_seconds = Some(30 * 86_400));
    forward_only(&mut world, [3, 4, 5]);
    world.run_for(9 * PROMISE);
    assert!(!is_binding(&world, admin));
    forward_only(&mut world, [2, 3, 4]);
    world.run_until(9 * PROMISE, |world| is_binding(world, admin));
}

#[test]
fn drafts_are_sealed_in_one_round_while_any_two_replicas_are_down() {
    for ranks in (0..6).flat_map(|first| (0..first).map(move |second| [first, second])) {
        let (mut world, mut history, admin) = start_world(12);
        let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 0);
        world.run_for(PROMISE);
        let ranking = world.rank_replicas(history.topic);
        set_down(&mut world, &ranks.map(|rank| ranking[rank]), true);
        world.run_for(2 * PROMISE);
        world.relays.iter_mut().for_each(omit_live_events);
        save_removal(&mut world, admin, &mut history);
        world.run_until(ROUND_TIMEOUT, |world| is_binding(world, admin));
        // As after a suspension, and after an exclusion by this device.
        world.get_store(author).resume_time = world.now;
        world.get_store(author).mark_stale(history.topic);
        world.run_for(Duration::from_micros(1));
        seal_draft(&mut world, author, history.topic, ROUND_TIMEOUT);
        assert!(world.devices[author].store.has_events(&history.events), "{ranks:?}");
    }
}

#[test]
fn reviews_wait_for_saved_events_while_drafts_need_only_a_quorum() {
    let (mut world, history, _) = start_world(12);
    let down_relays = &world.rank_replicas(history.topic)[1..3];
    set_down(&mut world, down_relays, true);
    world.run_for(PROMISE);
    let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 0);
    seal_draft(&mut world, author, history.topic, PROMISE);
    let has_topic = |topics: &BTreeSet<Topic>| topics.contains(&history.topic);
    assert!(has_topic(&world.devices[author].store.partial_topics));
    world.run_for(6 * PROMISE);
    assert!(!has_topic(&world.devices[author].store.partial_topics));
    assert!(!has_topic(&world.devices[author].store.confirmed_topics));
    set_down(&mut world, down_relays, false);
    world.run_until(PROMISE, |world| has_topic(&world.devices[author].store.confirmed_topics));
}

#[test]
fn minority_with_a_dishonest_relay_cannot_vouch_for_a_topic() {
    let (mut world, mut history, admin) = start_world(6);
    let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 0);
    world.run_for(PROMISE);
    let connectivity = world.get_connectivity(author);
    let minority =
        [connectivity.edge, connectivity.standby].map(|id| world.find_relay(id.unwrap()));
    isolate(&mut world, &minority);
    // Neither admits a partition, so the author dials no other relay. Only the edge forges a quorum.
    for (index, relay) in minority.into_iter().enumerate() {
        world.relays[relay].tamper = Box::new(move |mut frame| {
            match &mut frame {
                RelayFrame::Unreachable(relays) => relays.clear(),
                RelayFrame::Answer { coverage, .. } => {
                    coverage.completeness = Completeness::Complete;
                    if index == 0 {
                        (coverage.directory_version, coverage.replicas) = (1, (0..6).collect());
                    }
                }
                _ => {}
            }
            vec![frame]
        });
        world.relays[relay].is_port_closed = true;
        world.reset_connection(admin, relay);
    }
    world.run_for(PROMISE);
    save_removal(&mut world, admin, &mut history);
    world.run_until(ROUND_TIMEOUT, |world| is_binding(world, admin));
    seal_draft(&mut world, author, history.topic, PROMISE);
    assert!(world.devices[author].store.has_events(&history.events));
}

#[test]
fn failed_relays_are_probed_one_at_a_time_while_every_set_has_a_quorum() {
    let (mut world, history, admin) = start_world(12);
    world.set_offline(admin, true);
    let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 20);
    world.run_for(PROMISE);
    let down_relays = &world.rank_replicas(history.topic)[..2];
    // A paused relay accepts connections, and completes no handshake.
    for &relay in down_relays {
        (world.relays[relay].side, world.relays[relay].handshake_cost) = (1, 1000 * PROMISE);
        world.reset_connection(author, relay);
    }
    world.run_for(2 * PROMISE);
    world.traffic.clear();
    let mut attempt_samples = 0;
    for _ in 0..600 {
        world.run_for(Duration::from_millis(100));
        attempt_samples +=
            count_frames(&world, "Connect").saturating_sub(count_frames(&world, "Disconnect"));
    }
    assert!((9..=10).contains(&count_frames(&world, "Connect")), "{:?}", world.traffic);
    assert!(attempt_samples <= 60, "{attempt_samples}");
}

#[test]
fn device_with_a_quorum_still_hears_the_other_side_of_a_partition() {
    let (mut world, mut history, sender) = start_world(12);
    let member = world.add_member(LinkProfile::REFERENCE, &history);
    let connectivity = world.get_connectivity(member);
    let near = [connectivity.edge, connectivity.standby].map(|id| world.find_relay(id.unwrap()));
    let ranking = world.rank_replicas(history.topic).into_iter();
    let far = Vec::from_iter(ranking.filter(|relay| !near.contains(relay)).take(2));
    isolate(&mut world, &far);
    for relay in (0..12).filter(|relay| !far.contains(relay)) {
        world.relays[relay].is_port_closed = true;
        world.reset_connection(sender, relay);
    }
    world.run_for(2 * PROMISE);
    world.get_store(sender).queue_uploads(&history.add_messages(1));
    world.wait_until_saved(sender, PROMISE);
    world.wait_for_history(member, &history, PROMISE);
}
