//! One replica pushes each message to an edge, and the others replace it when it fails.

use std::time::Duration;

use hoska_relay::Limits;
use hoska_wire::{Class, Envelope};

use crate::cluster::{Cluster, DeviceIndex, RelayIndex};
use crate::support::{Group, list_ids};

const ZONE_COUNT: usize = 3;
/// The streams to the sender's edge, to the replica and to the subscriber's edge.
const NORMAL_DELAY: Duration = Duration::from_millis(30);
/// A heartbeat, the wait for the pusher, and a round trip.
const RESEND_DELAY: Duration = Duration::from_millis(700);

/// A group with a subscriber and a sender at two edges that are not its primary replicas.
struct Fixture {
    cluster: Cluster,
    group: Group,
    edge: RelayIndex,
    /// The primary replica in the zone of `edge`.
    pusher: RelayIndex,
    publishing_edge: RelayIndex,
    subscriber: DeviceIndex,
    sender: DeviceIndex,
}

impl Fixture {
    fn new() -> Self {
        Self::with_relay_count(9)
    }

    fn with_relay_count(relay_count: usize) -> Self {
        let mut cluster = Cluster::start_with_zones(relay_count, ZONE_COUNT, Limits::default());
        let group = cluster.create_group(1);
        let ranking = cluster.rank_relays(group.topic);
        let (edge, publishing_edge) = (ranking[7], ranking[8]);
        let pusher = *ranking.iter().find(|it| *it % ZONE_COUNT == edge % ZONE_COUNT).unwrap();
        let subscriber = cluster.connect_subscriber(edge, group.topic);
        let sender = cluster.connect_device(publishing_edge);
        cluster.run_seconds(1);
        Self { cluster, group, edge, pusher, publishing_edge, subscriber, sender }
    }

    /// Sends one message in each step, checks that each is delivered once, and returns the longest delay.
    fn measure_delay(&mut self, messages: &[Envelope]) -> Duration {
        let Self { cluster, subscriber, sender, .. } = self;
        let (mut send_times, mut max_delay) = (Vec::new(), Duration::ZERO);
        let (mut pending_ids, deadline) = (list_ids(messages), cluster.now + 10 * RESEND_DELAY);
        while !pending_ids.is_empty() {
            assert!(cluster.now < deadline, "{} messages are missing", pending_ids.len());
            if let Some(message) = messages.get(send_times.len()) {
                cluster.devices[*sender].send_publish(std::slice::from_ref(message));
                send_times.push(cluster.now);
            }
            cluster.run_steps(1);
            for envelope in cluster.devices[*subscriber].delivered.drain(..) {
                assert_eq!(pending_ids.extract_if(.., |id| *id == envelope.id()).count(), 1);
                let index = messages.iter().position(|it| it.id() == envelope.id()).unwrap();
                max_delay = max_delay.max(cluster.now - send_times[index]);
            }
        }
        max_delay
    }

    fn measure_message_delay(&mut self, count: usize) -> Duration {
        self.measure_delay(&self.group.create_messages(count))
    }

    #[track_caller]
    fn assert_no_comparison(&mut self) {
        self.cluster.run_seconds(5);
        let device = &self.cluster.devices[self.subscriber];
        assert_eq!((device.resync_count, device.delivered.len()), (0, 0));
    }
}

#[test]
fn each_edge_gets_one_copy_of_a_message() {
    const MESSAGE_LENGTH: usize = 15_000;
    let Fixture { mut cluster, group, publishing_edge, .. } = Fixture::new();
    let subscribers = Vec::from_iter((0..9).map(|it| cluster.connect_subscriber(it, group.topic)));
    let messages = [(); 10].map(|()| group.create_event(Class::Message, MESSAGE_LENGTH));
    let link_bytes = cluster.link_bytes;
    cluster.save_events(publishing_edge, &messages);
    cluster.run_seconds(2);
    // The publish reaches three edges, and a push each of the other six.
    assert_eq!((cluster.link_bytes - link_bytes) / (messages.len() * MESSAGE_LENGTH), 9);
    for subscriber in subscribers {
        assert_eq!(cluster.devices[subscriber].get_delivered_ids(), list_ids(&messages));
    }
}

#[test]
fn silent_pusher_is_replaced_when_it_is_suspected() {
    for step_count in 0..10 {
        // In the larger network, the detector does not check every link each time.
        let mut fixture = Fixture::with_relay_count(if step_count < 8 { 9 } else { 54 });
        assert_eq!(fixture.measure_message_delay(1 + step_count), NORMAL_DELAY);
        fixture.cluster.nodes[fixture.pusher].is_paused = true;
        let delay = fixture.measure_message_delay(50);
        assert!(delay > NORMAL_DELAY && delay <= Duration::from_millis(200), "{delay:?}");
        assert_eq!(fixture.measure_message_delay(10), NORMAL_DELAY);
        fixture.cluster.nodes[fixture.pusher].is_paused = false;
        fixture.measure_message_delay(200);
        fixture.assert_no_comparison();
    }
}

#[test]
fn failure_of_the_other_zones_delays_no_message() {
    let mut fixture = Fixture::new();
    fixture.sender = fixture.cluster.connect_device(fixture.edge);
    fixture.cluster.run_seconds(1);
    for (index, node) in fixture.cluster.nodes.iter_mut().enumerate() {
        node.is_paused = index % ZONE_COUNT != fixture.edge % ZONE_COUNT;
    }
    assert_eq!(fixture.measure_message_delay(50), NORMAL_DELAY);
}

#[test]
fn pusher_that_omits_delays_or_misses_messages_is_replaced() {
    let faults: [fn(&mut Fixture); 4] = [
        |it| it.cluster.nodes[it.pusher].relay.as_mut().unwrap().set_omission_filter(|_| true),
        |it| {
            let relay = it.cluster.nodes[it.pusher].relay.as_mut().unwrap();
            relay.set_commit_duration(Duration::from_secs(1))
        },
        |it| _ = it.cluster.cuts.insert((it.publishing_edge, it.pusher)),
        |it| _ = it.cluster.cuts.insert((it.pusher, it.edge)),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        inject_fault(&mut fixture);
        let delay = fixture.measure_message_delay(80);
        assert!(delay > NORMAL_DELAY && delay <= RESEND_DELAY, "fault {index}: {delay:?}");
        assert_eq!(fixture.measure_message_delay(10), NORMAL_DELAY, "fault {index}");
        fixture.assert_no_comparison();
    }
}

#[test]
fn omitting_pusher_delays_no_key_and_no_urgent_message() {
    let mut fixture = Fixture::new();
    fixture.cluster.nodes[fixture.pusher].relay.as_mut().unwrap().set_omission_filter(|_| true);
    let events = [fixture.group.create_event(Class::Urgent, 9), fixture.group.rotate_key()];
    assert_eq!(fixture.measure_delay(&events), NORMAL_DELAY);
}

#[test]
fn announced_message_that_no_replica_resends_is_found_by_a_comparison() {
    let Fixture { mut cluster, group, edge, pusher, sender, .. } = Fixture::new();
    let (follower, message) = (cluster.connect_follower(edge, group.topic), group.create_message());
    cluster.nodes[pusher].relay.as_mut().unwrap().set_omission_filter(|_| true);
    // The requests arrive after the message has left the caches.
    cluster.cuts.extend((0..9).map(|replica| (edge, replica)));
    cluster.devices[sender].send_publish(std::slice::from_ref(&message));
    cluster.run_seconds(4);
    cluster.cuts.clear();
    cluster.wait_for_event(follower, &message);
    assert_eq!(cluster.devices[follower].delivered, []);
}

#[test]
fn messages_that_members_upload_to_a_returned_zone_are_not_delivered_again() {
    let mut fixture = Fixture::new();
    let (edge, messages) = (fixture.edge, fixture.group.create_messages(20));
    let zone = (0..ZONE_COUNT)
        .find(|zone| [edge, fixture.publishing_edge].iter().all(|it| it % ZONE_COUNT != *zone));
    let relays = Vec::from_iter((0..9).filter(|index| Some(index % ZONE_COUNT) == zone));
    fixture.cluster.isolate_relays(&relays);
    fixture.cluster.run_seconds(3);
    fixture.measure_delay(&messages);
    // The edge forgets the IDs.
    fixture.cluster.run_seconds(30);
    fixture.cluster.nodes.iter_mut().for_each(|node| node.is_backlog_paused = true);
    fixture.cluster.cuts.clear();
    fixture.cluster.run_seconds(3);
    for message in messages.chunks(1) {
        assert_eq!(fixture.cluster.save_events(edge, message).len(), ZONE_COUNT);
    }
    fixture.cluster.run_seconds(2);
    assert_eq!(list_ids(&fixture.cluster.devices[fixture.subscriber].delivered), []);
    let messages = fixture.group.create_messages(5);
    assert_eq!(fixture.measure_delay(&messages), NORMAL_DELAY);
}
