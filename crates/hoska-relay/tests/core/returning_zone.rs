//! What only a returning zone has reaches the subscribers, although edges do not report its digests.

use hoska_relay::Limits;
use hoska_wire::Envelope;

use crate::cluster::{Cluster, DeviceIndex, RelayIndex};
use crate::support::Group;

const ZONE: [RelayIndex; 3] = [2, 5, 8];

struct Partition {
    cluster: Cluster,
    group: Group,
    /// The primary replicas outside the zone.
    survivors: [RelayIndex; 2],
    /// A subscriber outside the zone.
    device: DeviceIndex,
    /// It is saved only inside the zone, whose primary replica has fewer events than the others.
    message: Envelope,
}

/// Each of `other_count` further groups gets a key outside the zone, which prolongs the scans.
fn start_partition(has_omitting_survivor: bool, other_count: u64) -> Partition {
    let mut cluster = Cluster::start_with_zones(9, 3, Limits::default());
    let group = cluster.create_group(1);
    let mut survivors = cluster.rank_relays(group.topic)[..3].to_vec();
    survivors.retain(|relay| !ZONE.contains(relay));
    let (survivors, message) = ([survivors[0], survivors[1]], group.create_message());
    if has_omitting_survivor {
        cluster.omit_event(survivors[0], message.id());
    }
    let mut others = Vec::from_iter((0..other_count).map(|seed| cluster.create_group(2 + seed)));
    let device = cluster.connect_follower(survivors[0], group.topic);
    cluster.isolate_relays(&ZONE);
    cluster.run_seconds(12);
    let signers = cluster.save_events(ZONE[0], std::slice::from_ref(&message));
    assert!(signers.iter().all(|relay| ZONE.contains(relay)));
    cluster.save_events(0, &group.create_messages(5));
    others.iter_mut().for_each(|other| _ = cluster.save_events(0, &[other.rotate_key()]));
    cluster.run_seconds(30);
    assert!(!cluster.devices[device].known_ids.contains(&message.id()));
    Partition { cluster, group, survivors, device, message }
}

#[test]
fn message_of_the_zone_is_copied_before_the_scan_has_covered_any_partition() {
    let Partition { mut cluster, survivors: [survivor, _], device, message, .. } =
        start_partition(false, 600);
    let event_count = cluster.get_status(survivor).event_count;
    cluster.cuts.clear();
    let mut max_count = 0;
    while cluster.get_status(survivor).event_count == event_count {
        max_count = max_count.max(cluster.get_status(survivor).catching_up_partition_count);
        assert!(max_count == 0 || !cluster.get_status(survivor).is_ready);
        cluster.run_steps(1);
    }
    assert_eq!(cluster.get_status(survivor).catching_up_partition_count, max_count);
    cluster.wait_for_event(device, &message);
}

#[test]
fn message_of_the_zone_passes_a_survivor_that_omits_it() {
    let Partition { mut cluster, device, message, .. } = start_partition(true, 0);
    cluster.cuts.clear();
    cluster.wait_for_event(device, &message);
}

#[test]
fn message_of_the_zone_arrives_after_its_relays_have_restarted() {
    let Partition { mut cluster, device, message, .. } = start_partition(true, 0);
    ZONE.iter().for_each(|relay| cluster.restart_relay(*relay));
    cluster.cuts.clear();
    cluster.wait_for_event(device, &message);
}

#[test]
fn message_of_the_zone_arrives_whichever_frame_of_the_first_links_is_lost() {
    for step_count in (0..40).step_by(2) {
        let Partition { mut cluster, group, survivors, device, message } =
            start_partition(false, 0);
        cluster.cuts.clear();
        cluster.run_steps(step_count);
        cluster.isolate_relays(&ZONE);
        cluster.run_seconds(12);
        cluster.cuts.clear();
        cluster.wait_for_event(device, &message);
        for survivor in survivors {
            assert!(cluster.read_stored_ids(survivor, group.topic).contains(&message.id()));
        }
    }
}

#[test]
fn replica_that_returns_only_to_the_edge_is_reported() {
    let Partition { mut cluster, group, survivors, message, .. } = start_partition(false, 0);
    let edge = (0..9).find(|relay| !ZONE.contains(relay) && !survivors.contains(relay)).unwrap();
    let device = cluster.connect_follower(edge, group.topic);
    cluster.cuts.retain(|(sender, receiver)| ![sender, receiver].contains(&&edge));
    cluster.wait_for_event(device, &message);
}
