//! What subscribers receive.

use bytes::Bytes;
use hoska_wire::Class;
use hoska_wire::frame::{DeviceFrame, SubscriptionMode};

use crate::cluster::Cluster;
use crate::support::{WRAP_HINT, list_ids};

#[test]
fn every_edge_delivers_each_event_once_in_order_without_bulk() {
    let mut cluster = Cluster::start(5);
    let mut group = cluster.create_group(1);
    let subscribers = [0, 1, 2, 3, 4].map(|edge| cluster.connect_subscriber(edge, group.topic));
    let events = [group.create_message(), group.rotate_key(), group.create_event(Class::Urgent, 9)];
    cluster.save_events(0, &events);
    cluster.save_events(1, &[group.create_event(Class::Bulk, 9)]);
    cluster.save_events(2, &events);
    cluster.run_seconds(3);
    for device in subscribers.map(|index| &cluster.devices[index]) {
        assert_eq!(device.get_delivered_ids(), list_ids(&events));
        assert!(device.delivered[1].iter_wraps().map(|wrap| wrap.hint).eq([WRAP_HINT]));
        assert_eq!(device.resync_count, 0);
    }
}

#[test]
fn front_coding_elides_the_header_and_serves_a_late_subscriber() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let early = cluster.connect_subscriber(0, group.topic);
    cluster.save_events(0, &[group.create_message()]);
    let late = cluster.connect_subscriber(0, group.topic);
    let (length_before, messages) =
        (cluster.devices[early].received_length, group.create_messages(10));
    cluster.save_events(0, &messages);
    let sent_length = cluster.devices[early].received_length - length_before;
    assert!(sent_length <= 10 * (messages[0].bytes().len() - 60), "{sent_length}");
    assert_eq!(cluster.devices[late].get_delivered_ids(), list_ids(&messages));
}

#[test]
fn urgent_messages_overtake_the_queue_of_a_slow_reader() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let reader = cluster.connect_subscriber(0, group.topic);
    let messages = group.create_messages(50);
    let urgent = [(); 2].map(|()| group.create_event(Class::Urgent, 9));
    cluster.save_events(0, &messages[..1]);
    cluster.devices[reader].is_reading_paused = true;
    for events in [&messages[1..30], &urgent[..1], &messages[30..40], &urgent[1..]] {
        cluster.save_events(0, events);
    }
    cluster.devices[reader].is_reading_paused = false;
    cluster.run_seconds(1);
    cluster.save_events(0, &messages[40..]);
    let expected = [&messages[..1], &urgent, &messages[1..]].concat();
    assert_eq!(cluster.devices[reader].get_delivered_ids(), list_ids(&expected));
}

#[test]
fn auditor_receives_ids_and_an_unsubscribed_device_nothing() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let (auditor, leaver) = (cluster.connect_device(1), cluster.connect_subscriber(1, group.topic));
    cluster.devices[auditor].subscribe_to_topic(group.topic, SubscriptionMode::Audit);
    cluster.devices[leaver].send_frame(&DeviceFrame::Unsubscribe(vec![0]));
    let messages = group.create_messages(3);
    cluster.save_events(0, &messages);
    cluster.run_seconds(4);
    let expected_ids: Vec<_> = messages.iter().map(|message| message.id().to_short()).collect();
    assert_eq!(cluster.devices[auditor].announced, expected_ids);
    assert!(
        cluster.devices[auditor].delivered.is_empty()
            && cluster.devices[leaver].delivered.is_empty()
    );
}

#[test]
fn heartbeats_are_sent_only_while_idle() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let device = cluster.connect_subscriber(0, group.topic);
    cluster.devices[device]
        .send_frame(&DeviceFrame::Heartbeat { interval_ms: 500, idle_interval_ms: 500 });
    (0..20).for_each(|_| drop(cluster.save_events(1, &[group.create_message()])));
    assert_eq!(cluster.devices[device].heartbeat_count, 1);
    cluster.run_seconds(2);
    assert_eq!(cluster.devices[device].heartbeat_count, 5);
}

#[test]
fn stalled_reader_is_told_to_resync_and_does_not_affect_others() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let [stalled, healthy] = [0, 0].map(|edge| cluster.connect_subscriber(edge, group.topic));
    cluster.devices[stalled].is_reading_paused = true;
    for _ in 0..6 {
        cluster.save_events(1, &group.create_messages(100));
        cluster.run_seconds(1);
    }
    cluster.devices[stalled].is_reading_paused = false;
    cluster.run_steps(2);
    let last_messages = group.create_messages(2);
    cluster.save_events(1, &last_messages);
    assert_eq!(cluster.devices[stalled].resync_count, 1);
    assert_eq!(cluster.devices[stalled].get_delivered_ids(), list_ids(&last_messages));
    assert_eq!(cluster.devices[healthy].delivered.len(), 602);
}

#[test]
fn event_that_was_delivered_before_a_subscription_and_is_late_at_the_replica_is_announced() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let [edge, _, _, publishing_edge] = cluster.rank_relays(group.topic)[..] else {
        unreachable!()
    };
    let subscriber = cluster.connect_subscriber(edge, group.topic);
    // The edge answers from its own store, which gets the message last.
    cluster.cuts.insert((publishing_edge, edge));
    let (sender, message) = (cluster.connect_device(publishing_edge), group.create_message());
    cluster.devices[sender].send_publish(std::slice::from_ref(&message));
    cluster.wait_for_event(subscriber, &message);
    let device = cluster.connect_device(edge);
    cluster.devices[device].follow_topic(group.topic);
    cluster.run_steps(4);
    assert!(!cluster.devices[device].known_ids.contains(&message.id()));
    assert_eq!(cluster.devices[device].announced, [message.id().to_short()]);
}

#[test]
fn broadcasts_are_coalesced_and_rate_limited() {
    let mut cluster = Cluster::start(4);
    let topic = cluster.create_group(1).topic;
    let listener = cluster.connect_subscriber(3, topic);
    let senders = [0, 1].map(|edge| cluster.connect_device(edge));
    for sender in senders {
        let payload = Bytes::from_static(b"request");
        cluster.devices[sender].send_frame(&DeviceFrame::Broadcast { topic, payload });
    }
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[listener].broadcasts, ["request"]);
    for index in 0..200 {
        cluster.devices[senders[0]]
            .send_frame(&DeviceFrame::Broadcast { topic, payload: vec![index].into() });
    }
    cluster.run_seconds(1);
    assert_eq!(cluster.devices[listener].broadcasts.len(), 1 + 41);
}
