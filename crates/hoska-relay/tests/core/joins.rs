//! Many devices read the start of a new group through one edge.

use hoska_wire::Class;
use hoska_wire::frame::Replica;
use hoska_wire::query::{Answer, Query};

use crate::cluster::{Cluster, DeviceIndex, RelayIndex};
use crate::device::build_full_range;
use crate::support::Group;

const MAX_BYTES: u32 = 2000;
const DEVICE_COUNT: usize = 30;

/// Returns a cluster that has saved a group, and its relays: the primary replicas, then one that is
/// none.
fn save_group(create_length: usize) -> (Cluster, Group, Vec<RelayIndex>) {
    let (mut cluster, group) = (Cluster::start(4), Group::with_ciphertext(&vec![7; create_length]));
    let relays = cluster.rank_relays(group.topic);
    cluster.save_events(relays[0], &group.control_events);
    cluster.run_seconds(3);
    (cluster, group, relays)
}

fn start_read(
    cluster: &mut Cluster,
    group: &Group,
    edge: RelayIndex,
    replica: RelayIndex,
) -> DeviceIndex {
    let (device, replica) =
        (cluster.connect_device(edge), Replica::Exactly(cluster.get_id(replica)));
    let range = build_full_range(Class::Control);
    let query = Query::Read { range, skip: 0, end: None, max_bytes: MAX_BYTES };
    cluster.devices[device].send_query(group.topic, replica, query);
    device
}

fn count_read_events(cluster: &mut Cluster, group: &Group, device: DeviceIndex) -> usize {
    let outcome = cluster.wait_for_outcome(device, 0);
    let Some(Answer::Read { envelopes, .. }) = &outcome.answer else { panic!("{outcome:?}") };
    let envelopes = envelopes.expand().unwrap();
    assert_eq!(envelopes[0], group.control_events[0].bytes());
    envelopes.len()
}

#[test]
fn create_event_crosses_each_link_once_for_concurrent_reads_and_never_for_later_ones() {
    for create_length in [12_000, 50_000] {
        let (mut cluster, group, relays) = save_group(create_length);
        for (replicas, expected_count) in [(&relays[..2], 2), (&relays[2..3], 0)] {
            let link_bytes = cluster.link_bytes;
            let replicas = replicas.iter().cycle().take(DEVICE_COUNT);
            let devices =
                replicas.map(|primary| start_read(&mut cluster, &group, relays[3], *primary));
            for device in Vec::from_iter(devices) {
                assert_eq!(count_read_events(&mut cluster, &group, device), 1);
            }
            assert_eq!((cluster.link_bytes - link_bytes) / create_length, expected_count);
        }
    }
}

#[test]
fn short_create_event_shares_its_page_and_readers_do_not_wait_for_each_other_in_turn() {
    let (mut cluster, group, relays) = save_group(100);
    let devices = (0..DEVICE_COUNT).map(|_| start_read(&mut cluster, &group, relays[3], relays[0]));
    let devices = Vec::from_iter(devices);
    cluster.run_steps(20);
    assert!(devices.iter().all(|device| cluster.devices[*device].outcomes[0].answer.is_some()));
    for device in devices {
        assert_eq!(count_read_events(&mut cluster, &group, device), 2);
    }
}

#[test]
fn read_at_a_stalled_primary_delays_no_read_at_another() {
    let (mut cluster, group, relays) = save_group(12_000);
    cluster.nodes[relays[0]].is_backlog_paused = true;
    let stalled = [0; 2].map(|_| start_read(&mut cluster, &group, relays[3], relays[0]));
    cluster.run_steps(10);
    let device = start_read(&mut cluster, &group, relays[3], relays[1]);
    cluster.run_steps(20);
    for device in [device, stalled[1]] {
        assert!(cluster.devices[device].outcomes[0].answer.is_some(), "device {device}");
    }
    assert!(cluster.devices[stalled[0]].outcomes[0].answer.is_none());
}
