//! What a short outage of all members of a busy group costs the relays.

use std::time::Duration;

use crate::history::History;
use crate::world::{LinkProfile, PROMISE, World};

const MEMBER_COUNT: usize = 20;
const OUTAGE_SECONDS: u32 = 3;

/// Sends `rate` messages per second in concurrent pairs, which the primary replicas store in
/// different orders.
fn send_messages(
    world: &mut World,
    senders: [usize; 2],
    history: &mut History,
    rate: u32,
    seconds: u32,
) {
    for _ in 0..seconds * rate / 2 {
        senders.iter().for_each(|it| world.get_store(*it).queue_uploads(&history.add_messages(1)));
        world.run_for(Duration::from_secs(2) / rate);
    }
}

#[test]
fn catch_up_under_live_traffic_costs_little_more_than_the_missed_messages() {
    for (profile, rate, page_delay_seconds, has_drafts) in [
        (LinkProfile::REFERENCE, 2, 0, true),
        (LinkProfile::REFERENCE, 20, 0, false),
        (LinkProfile::REFERENCE, 20, 0, true),
        (LinkProfile::REFERENCE, 20, 2, false),
        (LinkProfile::REFERENCE, 20, 2, true),
        (LinkProfile::SLOW, 20, 0, false),
    ] {
        let (mut world, mut history) = (World::new(4), History::new(1, 5300));
        let senders = [world.add_sender(&history), world.add_member(LinkProfile::FAST, &history)];
        let members = [(); MEMBER_COUNT].map(|()| {
            let member = world.add_device(profile, &[history.topic]);
            world.get_store(member).store_events(&history.events);
            member
        });
        world.run_for(PROMISE);
        members.iter().for_each(|member| world.set_offline(*member, true));
        send_messages(&mut world, senders, &mut history, rate, OUTAGE_SECONDS);
        world.page_delay = Duration::from_secs(page_delay_seconds);
        world.traffic.clear();
        for member in members {
            world.get_store(member).queue_uploads(&history.add_messages(has_drafts.into()));
            world.set_offline(member, false);
        }
        send_messages(&mut world, senders, &mut history, rate, 10);
        members.iter().for_each(|member| _ = world.wait_for_history(*member, &history, PROMISE));

        let lengths = ["Compare", "List", "Page"]
            .map(|kind| world.traffic.get(kind).map_or(0, |it| it.1) / MEMBER_COUNT);
        let query_count = world.traffic["Query"].0 / MEMBER_COUNT;
        println!("comparisons, lists and pages: {lengths:?} bytes; {query_count} queries");
        let missed_length = (OUTAGE_SECONDS * rate) as usize * 400;
        assert!(lengths.iter().sum::<usize>() < missed_length + 3000);
    }
}

#[test]
fn gap_is_filled_although_no_period_of_uptime_allows_a_comparison_a_list_and_a_fetch() {
    let profile = LinkProfile { round_trip: Duration::from_secs(1), ..LinkProfile::SLOW };
    let (mut world, history) = (World::new(3), History::new(1, 20));
    world.add_sender(&history);
    let device = world.add_device(profile, &[history.topic]);
    let mut stored = history.events.clone();
    stored.remove(stored.len() - 5);
    world.get_store(device).store_events(&stored);
    for is_expected in [false, true] {
        world.set_offline(device, false);
        world.run_for(Duration::from_millis(4900));
        world.set_offline(device, true);
        world.run_for(PROMISE);
        assert_eq!(world.devices[device].store.has_events(&history.events), is_expected);
    }
}
