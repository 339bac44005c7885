//! A primary replica that is silent, stops or omits events.

use hoska_wire::frame::Replica;

use crate::cluster::Cluster;
use crate::device::build_comparison;

#[test]
fn silent_primary_delays_nothing_and_causes_no_resync() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let [silent, _, _, edge] = cluster.rank_relays(group.topic)[..] else { unreachable!() };
    let device = cluster.connect_follower(edge, group.topic);
    cluster.nodes[silent].is_paused = true;
    for step in 0..80 {
        cluster.nodes[silent].is_paused = step < 50;
        let message = [group.create_message()];
        let request = cluster.devices[device].send_publish(&message);
        cluster.run_steps(10);
        assert!(cluster.devices[device].outcomes[request].receipts.len() >= 2);
        assert_eq!(cluster.devices[device].delivered.last(), message.first());
    }
    assert_eq!(
        (cluster.devices[device].delivered.len(), cluster.devices[device].resync_count),
        (80, 0)
    );
    cluster.wait_until("the home has caught up", |cluster| {
        cluster.get_status(silent).event_count == 82
    });
}

#[test]
fn publish_is_not_refused_while_one_of_two_primaries_fetches_its_key() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    cluster.kill_relay(2);
    cluster.cuts.insert((0, 1));
    let key_sender = cluster.connect_device(0);
    cluster.devices[key_sender].send_publish(&[group.rotate_key()]);
    let sender = cluster.connect_device(1);
    cluster.run_steps(2);
    let request = cluster.devices[sender].send_publish(&[group.create_message()]);
    cluster.run_steps(10);
    cluster.cuts.clear();
    let outcome = cluster.wait_for_outcome(sender, request);
    assert_eq!((outcome.receipts.len(), &outcome.refusal), (2, &None));
}

#[test]
fn query_to_a_silent_primary_is_answered_by_another() {
    let mut cluster = Cluster::start(4);
    let topic = cluster.create_group(1).topic;
    let [first, second, third, edge] = cluster.rank_relays(topic)[..] else { unreachable!() };
    [first, second].into_iter().for_each(|primary| cluster.nodes[primary].is_paused = true);
    let devices = [edge; 3].map(|edge| cluster.connect_device(edge));
    for device in &devices {
        cluster.devices[*device].send_query(topic, Replica::Any, build_comparison(&[]));
    }
    cluster.run_seconds(1);
    for device in devices {
        assert_eq!(cluster.devices[device].outcomes[0].replica, Some(cluster.get_id(third)));
    }
}

#[test]
fn event_that_one_primary_omits_and_only_one_other_has_is_delivered_and_replicated() {
    let mut cluster = Cluster::start(5);
    let group = cluster.create_group(1);
    let [dishonest, honest, missed, edge, publishing_edge] = cluster.rank_relays(group.topic)[..]
    else {
        unreachable!()
    };
    let message = group.create_message();
    cluster.omit_event(dishonest, message.id());
    cluster.cuts.extend([(publishing_edge, missed), (honest, edge)]);
    let subscriber = cluster.connect_follower(edge, group.topic);
    assert_eq!(
        cluster.save_events(publishing_edge, std::slice::from_ref(&message)),
        [dishonest, honest].into()
    );
    cluster.wait_for_event(subscriber, &message);
    assert!(cluster.read_stored_ids(missed, group.topic).contains(&message.id()));
}

#[test]
fn failure_of_a_primary_causes_a_resync_only_if_another_lacks_an_event() {
    for is_omitted in [false, true] {
        let mut cluster = Cluster::start(4);
        let group = cluster.create_group(1);
        let [source, omitter, _, edge] = cluster.rank_relays(group.topic)[..] else {
            unreachable!()
        };
        let messages = group.create_messages(2);
        if is_omitted {
            cluster.omit_event(omitter, messages[0].id());
        }
        let device = cluster.connect_follower(edge, group.topic);
        cluster.save_events(source, &messages);
        cluster.run_seconds(60);
        let resync_count = cluster.devices[device].resync_count;
        cluster.kill_relay(source);
        cluster.run_seconds(15);
        assert_eq!(cluster.devices[device].resync_count > resync_count, is_omitted);
    }
}

#[test]
fn answers_are_incomplete_while_two_running_primaries_have_no_link() {
    let mut cluster = Cluster::start(4);
    let topic = cluster.create_group(1).topic;
    let [left, bridge, right, edge] = cluster.rank_relays(topic)[..] else { unreachable!() };
    let compare = |cluster: &mut Cluster, replica| {
        let outcome = cluster.run_query(edge, topic, replica, build_comparison(&[]));
        (outcome.replica.unwrap(), outcome.is_complete)
    };
    let [left_id, bridge_id, right_id] = [left, bridge, right].map(|index| cluster.get_id(index));
    cluster.cuts.extend([(left, right), (right, left)]);
    cluster.run_seconds(3);
    assert_eq!(compare(&mut cluster, Replica::Exactly(bridge_id)), (bridge_id, false));
    assert_eq!(compare(&mut cluster, Replica::Except(left_id)), (right_id, false));
    assert_eq!(compare(&mut cluster, Replica::Except(right_id)), (left_id, false));

    cluster.kill_relay(right);
    cluster.run_seconds(3);
    assert_eq!(compare(&mut cluster, Replica::Except(left_id)), (bridge_id, true));
}
