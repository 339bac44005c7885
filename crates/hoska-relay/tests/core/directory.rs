//! Adding, draining and replacing relays while devices publish.

use hoska_relay::Limits;
use hoska_wire::EventId;

use crate::cluster::{Cluster, DeviceIndex};
use crate::support::Group;

/// A device at relay 0 that publishes to, and follows, many groups.
struct Load {
    device: DeviceIndex,
    groups: Vec<Group>,
    expected_ids: Vec<Vec<EventId>>,
}

impl Load {
    fn start(cluster: &mut Cluster) -> Self {
        let groups: Vec<Group> = (0..12).map(|seed| cluster.create_group(seed)).collect();
        let device = cluster.connect_device(0);
        groups.iter().for_each(|group| cluster.devices[device].follow_topic(group.topic));
        let mut load = Self { device, expected_ids: vec![Vec::new(); groups.len()], groups };
        load.publish_rounds(cluster, 10);
        load
    }

    fn publish_rounds(&mut self, cluster: &mut Cluster, round_count: usize) {
        for _ in 0..round_count {
            for (group, ids) in self.groups.iter().zip(&mut self.expected_ids) {
                let message = group.create_message();
                ids.push(message.id());
                cluster.devices[self.device].send_publish(&[message]);
            }
            cluster.run_steps(10);
        }
    }

    fn check_delivery(&self, cluster: &mut Cluster) {
        cluster.run_seconds(4);
        let device = &cluster.devices[self.device];
        let mut publishes =
            device.outcomes.iter().filter(|outcome| !outcome.published_ids.is_empty());
        assert!(publishes.all(|outcome| outcome.is_saved()));
        assert!(self.expected_ids.iter().flatten().all(|id| device.known_ids.contains(id)));
        for (group, ids) in self.groups.iter().zip(&self.expected_ids) {
            for home in cluster.rank_relays(group.topic).into_iter().take(3) {
                let stored_ids = cluster.read_stored_ids(home, group.topic);
                assert!(ids.iter().all(|id| stored_ids.contains(id)));
            }
        }
    }
}

#[test]
fn added_relays_copy_their_partitions() {
    let mut cluster = Cluster::start(3);
    let mut load = Load::start(&mut cluster);
    cluster.add_relays(4, Limits::default());
    cluster.publish_directory(1, |_| {});
    load.publish_rounds(&mut cluster, 30);
    load.check_delivery(&mut cluster);
    assert_eq!(cluster.devices[load.device].directory_count, 1);
    assert!((0..7).all(|index| cluster.get_status(index).is_ready));
}

#[test]
fn added_relay_that_alone_has_the_directory_introduces_itself() {
    let mut cluster = Cluster::start(2);
    // The relay with the highest ID is the one that every other normally dials.
    let has_highest_id = |cluster: &Cluster, added| {
        (0..added).all(|index| cluster.get_id(index) < cluster.get_id(added))
    };
    for added in 2.. {
        cluster.add_relays(1, Limits::default());
        cluster.wait_until("every relay is linked and ready", |cluster| {
            let mut statuses = (0..=added).map(|index| cluster.get_status(index));
            statuses.all(|status| status.is_ready && status.connected_relay_count == added as u64)
        });
        if has_highest_id(&cluster, added) {
            break;
        }
    }
}

#[test]
fn drained_relays_can_be_removed_once_they_report_no_unconfirmed_partition() {
    let mut cluster = Cluster::start(6);
    let mut load = Load::start(&mut cluster);
    cluster.publish_directory(4, |directory| {
        directory.relays[3..].iter_mut().for_each(|relay| relay.is_draining = true);
    });
    let is_drained = |cluster: &Cluster, index| {
        let status = cluster.get_status(index);
        status.directory_version == cluster.directory.version
            && status.under_replicated_partition_count == 0
    };
    cluster.wait_until("the relays are drained", |cluster| {
        (3..6).all(|index| is_drained(cluster, index))
    });
    (3..6).for_each(|index| cluster.kill_relay(index));
    cluster.publish_directory(0, |directory| directory.relays.truncate(3));
    load.publish_rounds(&mut cluster, 10);
    load.check_delivery(&mut cluster);
}

#[test]
fn destroyed_relay_is_replaced_and_one_that_was_down_learns_the_directory() {
    let mut cluster = Cluster::start(5);
    let mut load = Load::start(&mut cluster);
    cluster.kill_relay(4);
    load.publish_rounds(&mut cluster, 10);
    cluster.kill_relay(3);
    cluster.directory.relays.truncate(4);
    cluster.add_relays(1, Limits::default());
    cluster.publish_directory(0, |_| {});
    load.publish_rounds(&mut cluster, 30);
    cluster.restart_relay(3);
    load.publish_rounds(&mut cluster, 10);
    load.check_delivery(&mut cluster);
    assert_eq!(cluster.get_status(3).directory_version, cluster.directory.version);
}
