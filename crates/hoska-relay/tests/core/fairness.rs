//! One client, with or without a credential, cannot take what the others need.

use hoska_relay::Limits;
use hoska_wire::frame::{
    ComparisonPurpose, DeviceFrame, Refusal, Replica, Subscription, SubscriptionMode,
};
use hoska_wire::{Class, Topic};

use crate::cluster::{Cluster, DeviceIndex};
use crate::device::build_read;
use crate::support::WRAP_HINT;

/// Subscribes the first handles to `topics`.
fn subscribe_handles(
    cluster: &mut Cluster,
    device: DeviceIndex,
    topics: impl Iterator<Item = u32>,
) {
    let subscriptions = (0..).zip(topics).map(|(handle, index): (_, u32)| {
        let topic = Topic(*blake3::hash(&index.to_be_bytes()).as_bytes());
        Subscription { handle, topic, wrap_hint: WRAP_HINT }
    });
    let (mode, subscriptions) = (SubscriptionMode::Deliver, subscriptions.collect());
    cluster.devices[device].send_frame(&DeviceFrame::Subscribe { mode, subscriptions });
    cluster.run_steps(2);
}

#[test]
fn connection_that_keeps_replacing_its_topics_is_refused_and_one_that_repeats_them_is_not() {
    let limits =
        Limits { max_subscriptions: 1000, max_connections_per_credential: 2, ..Limits::default() };
    let mut cluster = Cluster::start_with_limits(3, limits);
    let device = cluster.connect_device(0);
    (0..10).for_each(|_| subscribe_handles(&mut cluster, device, 0..1000));
    assert!(cluster.is_connected(device));
    (1..10).for_each(|set| subscribe_handles(&mut cluster, device, set * 1000..(set + 1) * 1000));
    assert!(matches!(cluster.devices[device].close_reason, Some(Refusal::Overloaded { .. })));
}

#[test]
fn topic_under_many_handles_is_refused() {
    let mut cluster = Cluster::start(3);
    let device = cluster.connect_device(0);
    subscribe_handles(&mut cluster, device, [7; 100].into_iter());
    assert!(matches!(cluster.devices[device].close_reason, Some(Refusal::Invalid(_))));
}

#[test]
fn unread_answers_of_one_credential_leave_memory_for_the_queries_of_another() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.save_events(0, &[group.create_event(Class::Message, 15_000)]);
    let credential = cluster.issue_credential(100);
    for _ in 0..80 {
        let device = cluster.connect_with_credential(0, &credential);
        cluster.devices[device].is_reading_paused = true;
        for _ in 0..70 {
            cluster.devices[device].send_query(
                group.topic,
                Replica::Any,
                build_read(Class::Message),
            );
        }
        cluster.run_steps(1);
    }
    let outcome = cluster.run_query(0, group.topic, Replica::Any, build_read(Class::Message));
    assert!(outcome.answer.is_some(), "{outcome:?}");
}

#[test]
fn connection_without_a_credential_gives_way_at_the_limit() {
    let mut cluster =
        Cluster::start_with_limits(3, Limits { max_connections: 1, ..Limits::default() });
    let stranger = cluster.connect_device(0);
    cluster.devices[stranger].output.clear();
    cluster.run_seconds(2);
    let device = cluster.connect_device(0);
    cluster.run_seconds(3);
    assert_eq!([stranger, device].map(|index| cluster.is_connected(index)), [false, true]);
}

#[test]
fn standby_gives_way_to_an_edge_at_the_limit_and_not_to_another_standby() {
    use SubscriptionMode::{Audit, Deliver};
    let mut cluster =
        Cluster::start_with_limits(3, Limits { max_connections: 1, ..Limits::default() });
    for (mode, expected_index) in
        [(Some(Audit), 0), (Some(Audit), 0), (None, 0), (Some(Deliver), 3), (Some(Deliver), 3)]
    {
        let device = cluster.connect_device(0);
        mode.into_iter()
            .for_each(|mode| cluster.devices[device].subscribe_to_topic(Topic([1; 32]), mode));
        cluster.run_seconds(3);
        let connected = (0..=device).filter(|index| cluster.is_connected(*index));
        assert_eq!(Vec::from_iter(connected), [expected_index]);
    }
}

#[test]
fn comparison_of_a_draft_passes_those_of_its_own_and_of_other_connections() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let [replica, .., edge] = cluster.rank_relays(group.topic)[..] else { unreachable!() };
    let devices = [(); 8].map(|()| cluster.connect_subscriber(edge, group.topic));
    cluster.run_seconds(70);
    cluster.nodes[edge].relay.as_mut().unwrap().set_saturated(true);
    let replica = cluster.get_id(replica);
    for device in devices.into_iter().flat_map(|device| [device; 120]) {
        cluster.devices[device].send_comparison(replica, ComparisonPurpose::CatchUp);
    }
    cluster.run_steps(1);
    let request = cluster.devices[devices[7]].send_comparison(replica, ComparisonPurpose::Draft);
    cluster.wait_until("the draft has its answer", |cluster| {
        cluster.devices[devices[7]].outcomes[request].answer.is_some()
    });
    let outcomes = devices.iter().flat_map(|device| &cluster.devices[*device].outcomes);
    let answer_count = outcomes.filter(|outcome| outcome.answer.is_some()).count();
    assert!(answer_count <= 200, "{answer_count} of 961 comparisons were answered first");
}
