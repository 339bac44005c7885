//! Relays notice each other's silence, and do not suspect a relay that responds.

use std::collections::BTreeSet;

use hoska_relay::Limits;

use crate::cluster::{Cluster, RelayIndex};

/// Two timeouts of 40 ms, the intervals of the checks, and the alarm's 10 ms on the link.
const DETECTION_STEP_COUNT: usize = 17;

fn list_suspected_relays(cluster: &Cluster, index: RelayIndex) -> BTreeSet<RelayIndex> {
    let ids = cluster.nodes[index].relay.as_ref().unwrap().suspected_relays();
    (0..cluster.nodes.len()).filter(|other| ids.contains(&cluster.get_id(*other))).collect()
}

#[test]
fn every_relay_suspects_a_silent_zone_until_it_returns() {
    let mut cluster = Cluster::start_with_zones(12, 3, Limits::default());
    let zone = BTreeSet::from([0, 3, 6, 9]);
    zone.iter().for_each(|index| cluster.nodes[*index].is_paused = true);
    cluster.run_steps(DETECTION_STEP_COUNT);
    for index in (0..12).filter(|index| !zone.contains(index)) {
        assert_eq!(list_suspected_relays(&cluster, index), zone);
    }
    zone.iter().for_each(|index| cluster.nodes[*index].is_paused = false);
    cluster.run_steps(6);
    assert!((0..12).all(|index| list_suspected_relays(&cluster, index).is_empty()));
}

#[test]
fn relay_whose_watchers_have_failed_gets_new_ones() {
    let mut cluster = Cluster::start(8);
    for failed in 0..7 {
        cluster.nodes[failed].is_paused = true;
        cluster.run_steps(DETECTION_STEP_COUNT);
        assert_eq!(list_suspected_relays(&cluster, 7), (0..=failed).collect());
    }
}

#[test]
fn alarm_about_one_cut_link_makes_no_other_relay_suspect_its_ends() {
    let mut cluster = Cluster::start(4);
    cluster.cuts.extend([(0, 1), (1, 0)]);
    for _ in 0..100 {
        cluster.run_steps(1);
        assert!([2, 3].iter().all(|index| list_suspected_relays(&cluster, *index).is_empty()));
    }
    assert_eq!(list_suspected_relays(&cluster, 0), [1].into());
}

#[test]
fn link_that_works_in_one_direction_stays_suspected() {
    let mut cluster = Cluster::start(4);
    cluster.cuts.insert((0, 1));
    cluster.run_seconds(1);
    for _ in 0..300 {
        cluster.run_steps(1);
        assert_eq!(list_suspected_relays(&cluster, 0), [1].into());
    }
}

#[test]
fn relay_that_has_stalled_suspects_nobody_before_it_has_read_its_input() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[0].is_paused = true;
    cluster.run_seconds(1);
    cluster.isolate_relays(&[0]);
    cluster.nodes[0].is_paused = false;
    cluster.run_steps(3);
    assert_eq!(list_suspected_relays(&cluster, 0), [].into());
}

#[test]
fn repeated_short_stalls_are_suspected_only_at_first() {
    let mut cluster = Cluster::start(4);
    let count_suspicions = |cluster: &mut Cluster| {
        cluster.nodes[0].is_paused = true;
        cluster.run_steps(20);
        let count =
            (1..4).filter(|index| !list_suspected_relays(cluster, *index).is_empty()).count();
        cluster.nodes[0].is_paused = false;
        cluster.run_seconds(1);
        count
    };
    let counts = Vec::from_iter((0..20).map(|_| count_suspicions(&mut cluster)));
    assert_eq!((counts[0], counts[1..].iter().sum::<usize>()), (3, 0));
}

#[test]
fn message_is_delivered_through_a_fallback_replica_as_soon_as_all_primaries_are_suspected() {
    let mut cluster = Cluster::start(8);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    let subscriber = cluster.connect_follower(ranking[7], group.topic);
    let sender = cluster.connect_device(ranking[6]);
    cluster.run_seconds(2);
    ranking[..3].iter().for_each(|index| cluster.nodes[*index].is_paused = true);
    let message = [group.create_message()];
    let request = cluster.devices[sender].send_publish(&message);
    cluster.run_steps(2 * DETECTION_STEP_COUNT);
    assert_eq!(cluster.devices[subscriber].delivered, message);
    assert_eq!(cluster.wait_for_outcome(sender, request).receipts.len(), 2);
}
