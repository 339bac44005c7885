//! What a change of the unreachable relays costs an edge with many connections.

use hoska_wire::RelayId;
use hoska_wire::frame::{DeviceFrame, Partner, to_relay_prefix};

use crate::cluster::{Cluster, DeviceIndex};
use crate::leases::Holder;

const DEVICE_COUNT: usize = 2000;

/// Connects idle devices to relay 0, with the heartbeat intervals of an edge in low-power mode.
fn connect_idle_devices(cluster: &mut Cluster) -> Vec<DeviceIndex> {
    let devices = Vec::from_iter((0..DEVICE_COUNT).map(|_| cluster.connect_device(0)));
    for &device in &devices {
        let frame = DeviceFrame::Heartbeat { interval_ms: 800, idle_interval_ms: 60_000 };
        cluster.devices[device].send_frame(&frame);
    }
    cluster.run_seconds(7);
    devices
}

fn take_write_count(cluster: &mut Cluster) -> usize {
    cluster.devices.iter_mut().map(|device| std::mem::take(&mut device.write_count)).sum()
}

fn count_informed_devices(cluster: &Cluster, relays: &[RelayId]) -> usize {
    cluster.devices.iter().filter(|device| device.unreachable_relays == relays).count()
}

#[test]
fn burst_of_failures_causes_writes_at_a_bounded_rate() {
    let mut cluster = Cluster::start(12);
    connect_idle_devices(&mut cluster);
    take_write_count(&mut cluster);
    for index in 1..=5 {
        cluster.kill_relay(index);
        cluster.run_steps(10);
    }
    cluster.run_seconds(1);
    let write_count = take_write_count(&mut cluster);
    assert!(write_count < DEVICE_COUNT, "{write_count} writes");
    cluster.run_seconds(8);
    let expected = Vec::from_iter((1..=5).map(|index| cluster.get_id(index)));
    assert_eq!(count_informed_devices(&cluster, &expected), DEVICE_COUNT);
}

#[test]
fn report_that_joins_a_lease_leaves_the_connection_idle() {
    let mut cluster = Cluster::start(4);
    let device = connect_idle_devices(&mut cluster)[DEVICE_COUNT - 1];
    cluster.devices[device].request_leases(1, cluster.directory.version, 1000);
    cluster.run_seconds(1);
    cluster.devices[device].heartbeat_count = 0;
    cluster.kill_relay(3);
    cluster.run_seconds(9);
    assert_eq!(cluster.devices[device].unreachable_relays, [cluster.get_id(3)]);
    assert_eq!(cluster.devices[device].heartbeat_count, 1, "expected only the frame `Idle`");
}

#[test]
fn report_passes_the_queue_if_it_names_the_partner_or_shares_a_write() {
    let mut cluster = Cluster::start(4);
    let devices = connect_idle_devices(&mut cluster);
    let [.., requester, partnered] = devices[..] else { unreachable!() };
    let id = cluster.get_id(3);
    let partner = Partner { relay: to_relay_prefix(&id), is_edge: true };
    cluster.devices[partnered].send_frame(&DeviceFrame::SetPartner(partner));
    cluster.nodes[3].is_paused = true;
    cluster.wait_until("a report", |cluster| count_informed_devices(cluster, &[id]) > 0);
    assert_eq!(cluster.devices[partnered].unreachable_relays, [id]);
    assert_eq!(cluster.devices[requester].unreachable_relays, []);
    cluster.devices[requester].send_frame(&DeviceFrame::Echo(1));
    cluster.run_steps(1);
    assert_eq!(cluster.devices[requester].unreachable_relays, [id]);
}

#[test]
fn end_of_an_exclusion_renews_only_the_leases_that_it_concerns() {
    let mut cluster = Cluster::start(12);
    let groups = Vec::from_iter((1..=12).map(|seed| cluster.create_group(seed)));
    let ranking = cluster.rank_relays(groups[0].topic);
    let (failed, edge) = (&ranking[..3], ranking[11]);
    let is_unaffected =
        |topic| cluster.rank_relays(topic)[..5].iter().filter(|it| failed.contains(it)).count() < 2;
    let other_topic = groups.iter().map(|group| group.topic).find(|it| is_unaffected(*it)).unwrap();
    let holders = [groups[0].topic, other_topic].map(|it| Holder::connect(&mut cluster, edge, it));
    failed.iter().for_each(|&index| cluster.nodes[index].is_paused = true);
    cluster.run_seconds(2);
    for holder in holders {
        cluster.devices[holder.device].request_leases(2, cluster.directory.version, 60_000);
    }
    cluster.run_seconds(1);
    holders.iter().for_each(|holder| cluster.devices[holder.device].leases.clear());
    failed.iter().for_each(|&index| cluster.nodes[index].is_paused = false);
    cluster.run_seconds(5);
    let lease_counts = holders.map(|holder| cluster.devices[holder.device].leases.len());
    assert!(lease_counts[0] > 0 && lease_counts[1] == 0, "{lease_counts:?} leases");
}
