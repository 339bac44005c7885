//! Relays that return or restart copy what they have missed from their peers, without the members.

use std::sync::Arc;
use std::time::Duration;

use hoska_sync::store::{SyncStore, TopicMode};
use hoska_wire::frame::{ComparisonPurpose, DeviceFrame};
use hoska_wire::query::Query;

use crate::history::History;
use crate::sealing::{add_author, can_seal, seal_draft};
use crate::world::{LinkProfile, PROMISE, World};

const ZONE: [usize; 3] = [2, 5, 8];
const GROUP_COUNT: u64 = 30;
const MEMBER_COUNT: usize = 9;
const OUTAGE_SECONDS: usize = 50;
const SCAN_SECONDS: usize = 8;

/// Nine relays in three zones, and devices that are all members of every group.
struct Fleet {
    world: World,
    groups: Vec<History>,
    send_count: usize,
}

impl Fleet {
    fn start() -> Self {
        let mut world = World::with_zones(9, 3);
        world.relay_delay = Duration::from_millis(20);
        let groups = Vec::from_iter((0..GROUP_COUNT).map(|seed| History::new(seed, 5)));
        let topics = Vec::from_iter(groups.iter().map(|group| group.topic));
        for _ in 0..MEMBER_COUNT {
            let device = world.add_device(LinkProfile::REFERENCE, &topics);
            let store = world.get_store(device);
            store.set_topic(store.get_inbox(), TopicMode::Subscribed);
        }
        groups.iter().for_each(|group| world.get_store(0).queue_uploads(&group.events));
        world.run_for(PROMISE);
        Self { world, groups, send_count: 0 }
    }

    /// Sends ten messages per second, to the groups in turn. Returns how many samples of a device and
    /// its next group have found no evidence to seal on.
    fn run_traffic(&mut self, seconds: usize) -> usize {
        let mut lapse_count = 0;
        for _ in 0..10 * seconds {
            self.send_count += 1;
            let group = &mut self.groups[self.send_count % GROUP_COUNT as usize];
            let sender = self.send_count % MEMBER_COUNT;
            lapse_count +=
                (0..MEMBER_COUNT).filter(|it| !can_seal(&self.world, *it, group.topic)).count();
            self.world.get_store(sender).queue_uploads(&group.add_messages(1));
            self.world.run_for(Duration::from_millis(100));
        }
        lapse_count
    }

    fn isolate_zone(&mut self) {
        ZONE.iter().for_each(|relay| self.world.relays[*relay].is_silent = true);
        self.run_traffic(OUTAGE_SECONDS);
    }

    /// Ends the outage by `restore`. Anti-entropy then makes no progress for [`SCAN_SECONDS`], as with
    /// large stores. Asserts that the members only repeat their periodic comparisons.
    fn assert_quiet_return(&mut self, restore: impl Fn(&mut World, usize)) {
        self.world.traffic.clear();
        self.world.backlog_time = self.world.now + Duration::from_secs(SCAN_SECONDS as u64);
        ZONE.iter().for_each(|relay| restore(&mut self.world, *relay));
        // A device that moves back to its preferred relay would compare every topic there.
        ZONE.iter().for_each(|relay| self.world.relays[*relay].ignore = is_trial_query);
        let mut lapse_count = self.run_traffic(2);
        let early_count = self.world.traffic.get("Query").map_or(0, |(count, _)| *count);
        assert!(
            early_count <= MEMBER_COUNT * GROUP_COUNT as usize / 6,
            "{early_count} queries at once"
        );
        lapse_count += self.run_traffic(SCAN_SECONDS + 2);
        let counts = ["DigestChanged", "List", "Repair", "Query"]
            .map(|kind| self.world.traffic.get(kind).map_or(0, |(count, _)| *count));
        println!("checkpoints, lists, repairs, queries: {counts:?}; lapses: {lapse_count}");
        let [checkpoint_count, list_count, repair_count, query_count] = counts;
        assert_eq!([checkpoint_count, repair_count, lapse_count], [0; 3]);
        // A repetition at a complete replica lists the message that is in flight.
        assert!(list_count <= MEMBER_COUNT, "{list_count} lists");
        assert!(query_count <= 2 * MEMBER_COUNT * GROUP_COUNT as usize, "{query_count} queries");
        self.assert_converged();
    }

    fn assert_converged(&mut self) {
        for device in 0..MEMBER_COUNT {
            for group in &self.groups {
                self.world.wait_for_history(device, group, PROMISE);
            }
        }
        self.world
            .run_until(PROMISE, |world| world.relays.iter().all(|it| it.get_status().is_ready));
        self.world.run_for(Duration::from_secs(3));
        let count_events = |zone: usize| -> u64 {
            self.world.relays[zone..].iter().step_by(3).map(|it| it.get_status().event_count).sum()
        };
        // Fallback replicas may keep further copies.
        let event_count: usize = self.groups.iter().map(|group| group.events.len()).sum();
        assert!((0..3).all(|zone| count_events(zone) >= event_count as u64));
    }
}

fn is_trial_query(frame: &DeviceFrame) -> bool {
    matches!(frame, DeviceFrame::Query { query: Query::Fetch { max_bytes: 0, .. }, .. })
}

fn resume_relay(world: &mut World, relay: usize) {
    world.relays[relay].is_silent = false;
}

#[test]
fn members_send_no_query_while_no_replica_can_be_complete_and_confirm_afterwards() {
    let mut fleet = Fleet::start();
    ZONE.iter().for_each(|relay| fleet.world.relays[*relay].is_silent = true);
    fleet.run_traffic(10);
    let device = fleet.world.add_member(LinkProfile::REFERENCE, &fleet.groups[0]);
    fleet.world.traffic.clear();
    fleet.run_traffic(OUTAGE_SECONDS);
    assert_eq!(fleet.world.traffic.get("Query"), None);
    assert!(fleet.world.devices[device].store.confirmed_topics.is_empty());
    ZONE.iter().for_each(|relay| resume_relay(&mut fleet.world, *relay));
    fleet
        .world
        .run_until(4 * PROMISE, |world| !world.devices[device].store.confirmed_topics.is_empty());
}

#[test]
fn zone_returns_without_work_for_the_members() {
    let mut fleet = Fleet::start();
    fleet.isolate_zone();
    fleet.assert_quiet_return(resume_relay);
}

#[test]
fn zone_whose_links_come_up_in_turn_returns_without_work_for_the_members() {
    let mut fleet = Fleet::start();
    fleet.isolate_zone();
    let link_time = fleet.world.now + Duration::from_millis(1500);
    fleet.world.late_links = ZONE.iter().map(|relay| ([*relay, *relay - 1], link_time)).collect();
    fleet.assert_quiet_return(resume_relay);
}

#[test]
fn zone_restarts_on_its_disks_without_work_for_the_members() {
    let mut fleet = Fleet::start();
    fleet.isolate_zone();
    fleet.assert_quiet_return(|world, relay| {
        world.restart_relay(relay, world.relays[relay].storage.clone())
    });
}

#[test]
fn zone_restarts_on_wiped_disks_without_work_for_the_members() {
    let mut fleet = Fleet::start();
    fleet.isolate_zone();
    fleet.assert_quiet_return(|world, relay| world.restart_relay(relay, Arc::default()));
}

#[test]
fn zone_restarts_on_rolled_back_disks_without_work_for_the_members() {
    let mut fleet = Fleet::start();
    let snapshots =
        Vec::from_iter(fleet.world.relays.iter().map(|it| Arc::new((*it.storage).clone())));
    fleet.run_traffic(10);
    fleet.isolate_zone();
    fleet.assert_quiet_return(|world, relay| world.restart_relay(relay, snapshots[relay].clone()));
}

#[test]
fn draft_does_not_wait_for_the_comparisons_that_precede_it() {
    let (mut world, history) = (World::with_zones(9, 3), History::new(1, 10));
    world.add_sender(&history);
    for relay in &mut world.relays {
        relay.ignore = |frame| match frame {
            DeviceFrame::Compare { purpose, .. } => *purpose != ComparisonPurpose::Draft,
            _ => matches!(frame, DeviceFrame::RequestLeases(_)),
        };
    }
    let author = add_author(&mut world, LinkProfile::REFERENCE, &history, 10);
    world.run_until(PROMISE, |world| world.get_connectivity(author).standby.is_some());
    world.run_for(Duration::from_millis(50));
    let elapsed = seal_draft(&mut world, author, history.topic, PROMISE);
    assert!(elapsed < 2 * LinkProfile::REFERENCE.round_trip, "{elapsed:?}");
}
