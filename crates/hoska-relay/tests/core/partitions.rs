//! Relays that cannot reach each other.

use hoska_wire::Class;
use hoska_wire::frame::{Refusal, Replica};

use crate::cluster::Cluster;
use crate::device::build_comparison;
use crate::support::list_ids;

#[test]
fn side_with_two_fallback_replicas_saves_and_delivers_and_hands_over_after_healing() {
    let mut cluster = Cluster::start(8);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    let (primaries, fallback_replicas) = (&ranking[..3], &ranking[6..]);
    let [near, far] = [fallback_replicas[1], primaries[0]]
        .map(|edge| cluster.connect_follower(edge, group.topic));
    cluster.isolate_relays(fallback_replicas);
    cluster.run_seconds(3);
    let (minority, majority) = (group.create_messages(100), group.create_messages(100));
    let refusal = &cluster.publish_events(fallback_replicas[0], &minority).refusal;
    assert_eq!(*refusal, Some(Refusal::MissingDependencies(vec![group.get_key_id()])));
    assert_eq!(cluster.devices[near].get_delivered_ids(), list_ids(&minority));
    let batch = [&group.control_events[..], &minority].concat();
    assert_eq!(
        cluster.save_events(fallback_replicas[0], &batch),
        fallback_replicas.iter().copied().collect()
    );
    cluster.save_events(primaries[0], &majority);
    cluster.run_seconds(1);
    assert_eq!(cluster.get_status(fallback_replicas[0]).under_replicated_partition_count, 1);

    cluster.cuts.clear();
    cluster.wait_for_event(far, &minority[99]);
    cluster.wait_for_event(near, &majority[99]);
    cluster.run_seconds(3);
    assert!(primaries.iter().all(|primary| cluster.get_status(*primary).event_count == 202));
    assert!((0..8).all(|index| cluster.get_status(index).under_replicated_partition_count == 0));
}

#[test]
fn fallback_replica_copies_the_control_history_from_the_last_primary() {
    let mut cluster = Cluster::start(5);
    let mut group = cluster.create_group(1);
    cluster.save_events(0, &(0..1000).map(|_| group.rotate_key()).collect::<Vec<_>>());
    let [first, second, third, fallback_replica, edge] = cluster.rank_relays(group.topic)[..]
    else {
        unreachable!()
    };
    [first, second].into_iter().for_each(|primary| cluster.kill_relay(primary));
    let message = [group.create_message()];
    cluster.publish_events(edge, &message);
    cluster.wait_until("the history is copied", |cluster| {
        cluster.get_status(fallback_replica).event_count >= 1002
    });
    assert_eq!(cluster.save_events(edge, &message), [third, fallback_replica].into());
}

#[test]
fn fallback_replica_does_not_deliver_the_history_that_it_copies() {
    let mut cluster = Cluster::start(4);
    let mut group = cluster.create_group(1);
    cluster.save_events(0, &Vec::from_iter((0..3).map(|_| group.rotate_key())));
    let parent = [group.create_message()];
    cluster.save_events(0, &parent);
    // Edges forget the IDs that they have delivered.
    cluster.run_seconds(30);
    let [first, second, third, fallback_replica] = cluster.rank_relays(group.topic)[..] else {
        unreachable!()
    };
    [first, second].into_iter().for_each(|primary| cluster.kill_relay(primary));
    let subscriber = cluster.connect_subscriber(third, group.topic);
    cluster.run_seconds(3);
    let reply = [group.create_reply(Class::Message, &parent[0])];
    assert_eq!(cluster.save_events(third, &reply), [third, fallback_replica].into());
    cluster.run_seconds(3);
    assert_eq!(cluster.devices[subscriber].get_delivered_ids(), list_ids(&reply));
}

#[test]
fn single_relay_delivers_without_two_receipts_and_does_not_look_healthy() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let [near, far] = [0, 1].map(|edge| cluster.connect_follower(edge, group.topic));
    cluster.isolate_relays(&[0]);
    let message = [group.create_message()];
    let outcome = cluster.publish_events(0, &message);
    assert!(
        outcome.receipts.len() == 1 && matches!(outcome.refusal, Some(Refusal::Unavailable { .. }))
    );
    assert_eq!(cluster.devices[near].delivered, message);
    assert!(!cluster.get_status(0).is_ready);
    let outcome = cluster.run_query(0, group.topic, Replica::Any, build_comparison(&[]));
    assert!(outcome.answer.is_some() && !outcome.is_complete);
    cluster.cuts.clear();
    cluster.wait_for_event(far, &message[0]);
}

#[test]
fn publisher_that_alone_cannot_reach_the_primaries_still_reaches_every_subscriber() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    let subscriber = cluster.connect_follower(ranking[0], group.topic);
    let edge = ranking[5];
    cluster.cuts.extend(ranking[..3].iter().map(|primary| (edge, *primary)));
    let (sender, message) = (cluster.connect_device(edge), group.create_message());
    let request = cluster.devices[sender].send_publish(std::slice::from_ref(&message));
    cluster.wait_for_event(subscriber, &message);
    assert_eq!(cluster.devices[sender].outcomes[request].receipts.len(), 2);
}

#[test]
fn edge_without_a_primary_names_its_fallback_replica_once() {
    let mut cluster = Cluster::start(7);
    let topic = cluster.create_group(1).topic;
    let edge = cluster.rank_relays(topic)[6];
    let device = cluster.connect_subscriber(edge, topic);
    cluster.isolate_relays(&[edge]);
    for seconds in [4, 20] {
        cluster.run_seconds(seconds);
        assert!(cluster.devices[device].versions.values().eq([&[cluster.get_id(edge)]]));
    }
}

#[test]
fn edge_names_every_unreachable_relay() {
    let mut cluster = Cluster::start(4);
    let early = cluster.connect_device(0);
    cluster.kill_relay(3);
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[early].unreachable_relays, [cluster.get_id(3)]);
    cluster.isolate_relays(&[0, 1]);
    cluster.run_seconds(3);
    let late = cluster.connect_device(0);
    cluster.run_steps(2);
    for device in [early, late] {
        assert_eq!(
            cluster.devices[device].unreachable_relays,
            [2, 3].map(|index| cluster.get_id(index))
        );
    }
    cluster.cuts.clear();
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[early].unreachable_relays, [cluster.get_id(3)]);
    cluster.restart_relay(3);
    cluster.run_seconds(3);
    assert_eq!(cluster.devices[early].unreachable_relays, []);
}

#[test]
fn links_that_stall_for_seconds_stay_open_and_lose_nothing() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let device = cluster.connect_follower(0, group.topic);
    cluster.isolate_relays(&[0]);
    let messages = group.create_messages(100);
    cluster.save_events(1, &messages);
    cluster.run_seconds(8);
    assert_eq!(cluster.get_status(0).connected_relay_count, 2);
    cluster.cuts.clear();
    cluster.run_seconds(3);
    assert_eq!(
        (&cluster.devices[device].delivered, cluster.devices[device].resync_count),
        (&messages, 0)
    );
}
