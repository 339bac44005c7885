//! Relays that stop, lose data, lie or are cut off.

use hoska_relay::storage::{MemoryStorage, Storage};
use hoska_wire::frame::{Holder, Refusal};
use hoska_wire::query::{Answer, Difference, Query};
use hoska_wire::{Class, Digest, Envelope, Topic};

use crate::cluster::{Cluster, DeviceIndex};
use crate::device::span_class;
use crate::support::{Group, list_ids};

fn build_comparison(messages: &[Envelope]) -> Query {
    let fingerprint = list_ids(messages).into_iter().sum::<Digest>().to_fingerprint();
    Query::Compare(vec![(span_class(Class::Message), fingerprint)])
}

fn connect_follower(cluster: &mut Cluster, edge: usize, topic: Topic) -> DeviceIndex {
    let device = cluster.connect(edge);
    cluster.devices[device].follow(topic);
    // Until the edge has forgotten which holder the device compared with.
    cluster.run_for(26);
    device
}

#[track_caller]
fn wait_for_event(cluster: &mut Cluster, device: DeviceIndex, event: &Envelope) {
    let id = event.id();
    cluster.wait_until("the device has the event", |cluster| {
        cluster.devices[device].known_ids.contains(&id)
    });
}

#[test]
fn silent_home_delays_nothing_and_causes_no_resync() {
    let mut cluster = Cluster::start(4);
    let group = cluster.create_group(1);
    let [silent, _, _, edge] = cluster.rank(group.topic)[..] else { unreachable!() };
    let device = connect_follower(&mut cluster, edge, group.topic);
    cluster.nodes[silent].is_paused = true;
    for step in 0..80 {
        cluster.nodes[silent].is_paused = step < 50;
        let message = [group.create_message()];
        let request = cluster.devices[device].publish(&message);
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
fn publish_is_not_refused_while_one_of_two_homes_fetches_its_key() {
    let mut cluster = Cluster::start(3);
    let mut group = cluster.create_group(1);
    cluster.kill(2);
    cluster.cuts.insert((0, 1));
    let key_sender = cluster.connect(0);
    cluster.devices[key_sender].publish(&[group.rotate_key()]);
    let sender = cluster.connect(1);
    cluster.run_steps(2);
    let request = cluster.devices[sender].publish(&[group.create_message()]);
    cluster.run_steps(10);
    cluster.cuts.clear();
    let outcome = cluster.wait_for_outcome(sender, request);
    assert_eq!((outcome.receipts.len(), &outcome.refusal), (2, &None));
}

#[test]
fn query_to_a_silent_home_is_answered_by_another() {
    let mut cluster = Cluster::start(4);
    let topic = cluster.create_group(1).topic;
    let [first, second, third, edge] = cluster.rank(topic)[..] else { unreachable!() };
    [first, second].into_iter().for_each(|home| cluster.nodes[home].is_paused = true);
    let devices = [edge; 3].map(|edge| cluster.connect(edge));
    devices.iter().for_each(|device| {
        _ = cluster.devices[*device].query(topic, Holder::Any, build_comparison(&[]))
    });
    cluster.run_for(1);
    for device in devices {
        assert_eq!(
            cluster.devices[device].outcomes[0].answer.as_ref().unwrap().0,
            cluster.get_id(third)
        );
    }
}

#[test]
fn relay_with_an_old_or_empty_disk_is_incomplete_until_it_has_caught_up() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::start(3);
        let mut group = cluster.create_group(1);
        let backup =
            if is_empty { MemoryStorage::default() } else { (*cluster.nodes[0].storage).clone() };
        let mut messages = Vec::new();
        for _ in 0..5 {
            let batch = [vec![group.rotate_key()], group.create_messages(900)].concat();
            cluster.save(1, &batch);
            messages.extend_from_slice(&batch[1..]);
        }
        let subscriber = cluster.connect_subscriber(1, group.topic);
        cluster.restart_from(0, backup);
        let (device, holder) = (cluster.connect(0), Holder::Exactly(cluster.get_id(0)));
        for _ in 0..200 {
            cluster.devices[device].query(group.topic, holder, build_comparison(&messages));
            cluster.run_steps(1);
        }
        let answers =
            cluster.devices[device].outcomes.iter().filter_map(|outcome| outcome.answer.clone());
        let (complete, incomplete): (Vec<_>, Vec<_>) = answers.partition(|answer| answer.1);
        assert!(!complete.is_empty() && !incomplete.is_empty());
        assert!(complete.iter().all(|answer| answer.2 == Answer::Compare(vec![Difference::Equal])));
        let subscriber = &cluster.devices[subscriber];
        assert!(subscriber.delivered.is_empty() && subscriber.resync_count == 0);
    }
}

#[test]
fn catch_up_handles_many_topics_and_replies_across_classes() {
    let mut cluster = Cluster::start(3);
    cluster.kill(2);
    for seed in 0..2500 {
        let sender = cluster.connect(seed as usize % 2);
        cluster.devices[sender].publish(&Group::new(seed).control_events[..1]);
    }
    let group = cluster.create_group(1);
    let mut chain = vec![group.create_message()];
    for class in [Class::Urgent, Class::Message].repeat(10) {
        chain.push(group.create_reply(class, chain.last().unwrap()));
    }
    cluster.save(0, &chain);
    cluster.restart(2);
    cluster.wait_until("the relay is ready", |cluster| cluster.get_status(2).is_ready);
    assert_eq!(cluster.get_status(2).event_count, 2500 + 1 + 21);
}

#[test]
fn idle_topics_cause_no_traffic() {
    let measure_idle_bytes = |group_count| {
        let mut cluster = Cluster::start(3);
        let sender = cluster.connect(0);
        (0..group_count)
            .for_each(|seed| _ = cluster.devices[sender].publish(&Group::new(seed).control_events));
        cluster.run_for(3);
        cluster.link_bytes = 0;
        cluster.run_for(10);
        cluster.link_bytes
    };
    assert!(measure_idle_bytes(500).abs_diff(measure_idle_bytes(0)) <= 24);
}

#[test]
fn corrupt_records_are_replaced_from_peers_whether_or_not_they_are_read() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    cluster.save(0, &group.create_messages(10));
    let (expected_ids, log_length) =
        (cluster.read_stored_ids(0, group.topic), cluster.nodes[0].storage.get_log_length());
    [0, 1].into_iter().for_each(|index| cluster.nodes[index].storage.corrupt_log(log_length - 1));
    let query = Query::Read { range: span_class(Class::Message), skip: 0, max_bytes: u32::MAX };
    let outcome = cluster.query(0, group.topic, Holder::Any, query);
    let Some((_, false, Answer::Read { envelopes, .. })) = &outcome.answer else {
        panic!("{outcome:?}")
    };
    assert_eq!(envelopes.expand().unwrap().len(), 9);
    cluster.run_for(5);
    cluster.kill(2);
    for index in [0, 1] {
        assert_eq!(cluster.read_stored_ids(index, group.topic), expected_ids);
        assert_eq!(cluster.get_status(index).event_count, 12);
    }
}

#[test]
fn scrub_returns_to_old_records_while_the_last_topic_grows() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    for second in 0..8 {
        cluster.save(0, &[group.create_message()]);
        if second == 3 {
            cluster.nodes[0].storage.corrupt_log(20);
        }
        cluster.run_for(1);
    }
    let lengths = [0, 1].map(|index| cluster.nodes[index].storage.get_log_length());
    assert!(lengths[0] > lengths[1], "the damaged record was not appended again");
}

#[test]
fn side_with_two_stand_ins_saves_and_delivers_and_hands_over_after_healing() {
    let mut cluster = Cluster::start(5);
    let group = cluster.create_group(1);
    let ranking = cluster.rank(group.topic);
    let (homes, stand_ins) = ranking.split_at(3);
    let [near, far] =
        [stand_ins[1], homes[0]].map(|edge| connect_follower(&mut cluster, edge, group.topic));
    cluster.isolate(stand_ins);
    cluster.run_for(3);
    let (minority, majority) = (group.create_messages(100), group.create_messages(100));
    let refusal = &cluster.publish(stand_ins[0], &minority).refusal;
    assert_eq!(*refusal, Some(Refusal::MissingDependencies(vec![group.get_key_id()])));
    assert_eq!(cluster.devices[near].get_delivered_ids(), list_ids(&minority));
    let batch = [&group.control_events[..], &minority].concat();
    assert_eq!(cluster.save(stand_ins[0], &batch), stand_ins.iter().copied().collect());
    cluster.save(homes[0], &majority);
    cluster.run_for(1);
    assert_eq!(cluster.get_status(stand_ins[0]).under_replicated_partition_count, 1);

    cluster.cuts.clear();
    wait_for_event(&mut cluster, far, &minority[99]);
    wait_for_event(&mut cluster, near, &majority[99]);
    cluster.run_for(3);
    assert!(homes.iter().all(|home| cluster.get_status(*home).event_count == 202));
    assert!((0..5).all(|index| cluster.get_status(index).under_replicated_partition_count == 0));
}

#[test]
fn stand_in_copies_the_control_history_from_the_last_home() {
    let mut cluster = Cluster::start(5);
    let mut group = cluster.create_group(1);
    cluster.save(0, &(0..1000).map(|_| group.rotate_key()).collect::<Vec<_>>());
    let [first, second, third, stand_in, edge] = cluster.rank(group.topic)[..] else {
        unreachable!()
    };
    [first, second].into_iter().for_each(|home| cluster.kill(home));
    let message = [group.create_message()];
    cluster.publish(edge, &message);
    cluster.wait_until("the history is copied", |cluster| {
        cluster.get_status(stand_in).event_count >= 1002
    });
    assert_eq!(cluster.save(edge, &message), [third, stand_in].into());
}

#[test]
fn single_relay_delivers_without_two_receipts_and_does_not_look_healthy() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let [near, far] = [0, 1].map(|edge| connect_follower(&mut cluster, edge, group.topic));
    cluster.isolate(&[0]);
    let message = [group.create_message()];
    let outcome = cluster.publish(0, &message);
    assert!(
        outcome.receipts.len() == 1 && matches!(outcome.refusal, Some(Refusal::Unavailable { .. }))
    );
    assert_eq!(cluster.devices[near].delivered, message);
    assert!(!cluster.get_status(0).is_ready);
    assert!(
        !cluster
            .query(0, group.topic, Holder::Any, build_comparison(&[]))
            .answer
            .as_ref()
            .unwrap()
            .1
    );
    cluster.cuts.clear();
    wait_for_event(&mut cluster, far, &message[0]);
}

#[test]
fn publisher_that_alone_cannot_reach_the_homes_still_reaches_every_subscriber() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let ranking = cluster.rank(group.topic);
    let subscriber = connect_follower(&mut cluster, ranking[0], group.topic);
    let edge = ranking[5];
    cluster.cuts.extend(ranking[..3].iter().map(|home| (edge, *home)));
    let (sender, message) = (cluster.connect(edge), group.create_message());
    let request = cluster.devices[sender].publish(std::slice::from_ref(&message));
    wait_for_event(&mut cluster, subscriber, &message);
    assert_eq!(cluster.devices[sender].outcomes[request].receipts.len(), 2);
}

#[test]
fn edge_without_a_home_keeps_telling_its_devices_to_resync() {
    let mut cluster = Cluster::start(4);
    let topic = cluster.create_group(1).topic;
    let edge = cluster.rank(topic)[3];
    let device = cluster.connect_subscriber(edge, topic);
    cluster.isolate(&[edge]);
    cluster.run_for(4);
    assert!(cluster.devices[device].resync_count > 0);
    cluster.run_for(8);
    let resync_count = cluster.devices[device].resync_count;
    cluster.run_for(10);
    assert_eq!(cluster.devices[device].resync_count, resync_count + 2);
}

#[test]
fn event_that_one_home_omits_and_only_one_other_has_is_delivered_and_replicated() {
    let mut cluster = Cluster::start(5);
    let group = cluster.create_group(1);
    let [dishonest, honest, missed, edge, publishing_edge] = cluster.rank(group.topic)[..] else {
        unreachable!()
    };
    let message = group.create_message();
    cluster.make_omit(dishonest, message.id());
    cluster.cuts.extend([(publishing_edge, missed), (honest, edge)]);
    let subscriber = connect_follower(&mut cluster, edge, group.topic);
    assert_eq!(
        cluster.save(publishing_edge, std::slice::from_ref(&message)),
        [dishonest, honest].into()
    );
    wait_for_event(&mut cluster, subscriber, &message);
    assert!(cluster.read_stored_ids(missed, group.topic).contains(&message.id()));
}

#[test]
fn edge_names_every_unreachable_relay() {
    let mut cluster = Cluster::start(4);
    let early = cluster.connect(0);
    cluster.kill(3);
    cluster.run_for(1);
    assert_eq!(cluster.devices[early].unreachable_relays, [cluster.get_id(3)]);
    cluster.isolate(&[0, 1]);
    cluster.run_for(3);
    let late = cluster.connect(0);
    cluster.run_steps(2);
    for device in [early, late] {
        assert_eq!(
            cluster.devices[device].unreachable_relays,
            [2, 3].map(|index| cluster.get_id(index))
        );
    }
    cluster.cuts.clear();
    cluster.run_for(1);
    assert_eq!(cluster.devices[early].unreachable_relays, [cluster.get_id(3)]);
    cluster.restart(3);
    cluster.run_for(3);
    assert_eq!(cluster.devices[early].unreachable_relays, []);
}

#[test]
fn links_that_stall_for_seconds_stay_open_and_lose_nothing() {
    let mut cluster = Cluster::start(3);
    let group = cluster.create_group(1);
    let device = connect_follower(&mut cluster, 0, group.topic);
    cluster.isolate(&[0]);
    let messages = group.create_messages(100);
    cluster.save(1, &messages);
    cluster.run_for(8);
    assert_eq!(cluster.get_status(0).connected_relay_count, 2);
    cluster.cuts.clear();
    cluster.run_for(3);
    assert_eq!(
        (&cluster.devices[device].delivered, cluster.devices[device].resync_count),
        (&messages, 0)
    );
}

#[test]
fn failure_of_a_home_causes_a_resync_only_if_another_lacks_an_event() {
    for is_omitted in [false, true] {
        let mut cluster = Cluster::start(4);
        let group = cluster.create_group(1);
        let [source, omitter, _, edge] = cluster.rank(group.topic)[..] else { unreachable!() };
        let messages = group.create_messages(2);
        if is_omitted {
            cluster.make_omit(omitter, messages[0].id());
        }
        let device = connect_follower(&mut cluster, edge, group.topic);
        cluster.save(source, &messages);
        cluster.run_for(60);
        let resync_count = cluster.devices[device].resync_count;
        cluster.kill(source);
        cluster.run_for(15);
        assert_eq!(cluster.devices[device].resync_count - resync_count, usize::from(is_omitted));
    }
}
