//! Most of these stall the recipient in a way that the checker cannot see, so that every delivery
//! to it is late whatever the product does. The report then shows the deadline.

use std::num::NonZeroU32;
use std::time::Duration;

use super::{DELIVERY_TIMEOUT, LateDelivery, UPDATE_INTERVAL};
use crate::scenario::Node::{Device, Relay};
use crate::scenario::{CrashKind, Direction, LinkProfile, Node, RelayLimits, Setup, Step};
use crate::{Promise, Simulation, Tally, Verbosity, Violation};

const SENDER: usize = 0;
const RECIPIENT: usize = 1;
const BYSTANDER: usize = 2;
const RELAY_COUNT: usize = 4;
/// When [`start_group`] returns.
const SEND_TIME: Duration = Duration::from_secs(8);
const STALL_DELAY: Duration = Duration::from_hours(1);
const SEND: Step =
    Step::Send { device: SENDER, group: 0, count: 1, parent: None, is_urgent: false };
const FLOOD: Step = Step::Flood { device: SENDER, group: 0, count: 10, text_length: 16_000 };
/// 6,250 B/s, at which [`FLOOD`] takes 27 s.
const SLOW_LINK: LinkProfile = LinkProfile::from_kilobits(50, 50, 5);

fn perform_steps(simulation: &mut Simulation, steps: impl IntoIterator<Item = Step>) {
    steps.into_iter().for_each(|step| simulation.perform(step).unwrap());
}

/// Creates three devices, of which the sender and the recipient are in group 0.
fn start_group() -> Simulation {
    let setup = Setup { relay_count: RELAY_COUNT, ..Setup::default() };
    let mut simulation = Simulation::new(&setup, Verbosity::Events);
    let create = Step::CreateGroup { device: SENDER, targets: vec![RECIPIENT], is_direct: false };
    perform_steps(&mut simulation, [Step::CreateUser, Step::CreateUser, Step::CreateUser, create]);
    while simulation.advance(SEND_TIME).unwrap() {}
    simulation
}

fn start_stalled_group() -> Simulation {
    let mut simulation = start_group();
    simulation.world.network.delays.insert(Device(RECIPIENT), STALL_DELAY);
    simulation
}

/// Performs `steps` with a stalled recipient, and lets the deadline pass.
fn find_late_delivery(steps: impl IntoIterator<Item = Step>) -> Option<LateDelivery> {
    let mut simulation = start_stalled_group();
    perform_steps(&mut simulation, steps.into_iter().chain([Step::Wait(60_000)]));
    simulation.find_late_deliveries().map(|deliveries| deliveries.worst)
}

/// Returns the time from [`SEND_TIME`] to the deadline of the delivery with the greatest lateness.
#[track_caller]
fn measure_timeout(steps: impl IntoIterator<Item = Step>) -> Duration {
    let delivery = find_late_delivery(steps).expect("a delivery to the stalled recipient is late");
    assert_eq!(delivery.recipient, RECIPIENT, "{delivery:?}");
    delivery.deadline - SEND_TIME
}

fn limit_link(node: Node) -> Step {
    // A link replaces the delay of its node, which must keep the recipient stalled.
    let delay_ms = if node == Device(RECIPIENT) { STALL_DELAY.as_millis() as u64 } else { 5 };
    Step::SetLink(node, Some(LinkProfile { delay_ms, ..SLOW_LINK }))
}

fn limit_quota(relay: usize) -> Step {
    let publish_bytes_per_second = NonZeroU32::new(6250);
    Step::SetRelayLimits(relay, RelayLimits { publish_bytes_per_second, max_connections: None })
}

#[test]
fn late_delivery_is_reported_with_lateness_event_recipient_and_faults() {
    let mut simulation = start_stalled_group();
    let unrelated_fault = Step::SetOffline { device: BYSTANDER, is_offline: true };
    perform_steps(
        &mut simulation,
        [Step::Pause(Relay(3)), unrelated_fault, SEND, Step::Wait(9900)],
    );
    assert_eq!(simulation.check_deadlines(), Ok(()));
    perform_steps(&mut simulation, [Step::Wait(3100)]);
    let violation = simulation.check_deadlines().unwrap_err();
    assert_eq!(violation.promise, Promise::DeliveryDeadline);
    let delivery = violation.late_deliveries.unwrap().worst;
    assert_eq!((delivery.recipient, delivery.start_time), (RECIPIENT, SEND_TIME));
    assert!(delivery.lateness.abs_diff(Duration::from_secs(3)) <= UPDATE_INTERVAL, "{delivery:?}");
    assert!(delivery.description.contains("Message \"0\""), "{delivery:?}");
    assert_eq!(delivery.faults, ["Relay(3) Paused"]);
}

#[test]
fn unrelated_steps_and_relay_failures_do_not_restart_a_deadline() {
    for step in [
        Step::CreateUser,
        Step::AddRelay,
        Step::Heal,
        Step::Crash(Device(BYSTANDER), CrashKind::Kill),
        Step::Partition([Device(BYSTANDER), Relay(0)].into(), Direction::Both),
        Step::CutLinks(Device(RECIPIENT), [Relay(0), Relay(1), Relay(2)].into()),
        Step::Crash(Relay(1), CrashKind::PowerLoss),
        Step::WipeRelay(2),
    ] {
        let timeout = measure_timeout([SEND, Step::Wait(9000), step.clone()]);
        assert_eq!(timeout, DELIVERY_TIMEOUT, "{step:?}");
    }
}

#[test]
fn fault_that_disconnects_the_recipient_restarts_its_deadline() {
    let node = Device(RECIPIENT);
    let set_offline = |is_offline| Step::SetOffline { device: RECIPIENT, is_offline };
    for (fault, repair) in [
        (set_offline(true), set_offline(false)),
        (Step::Pause(node), Step::Start(node)),
        (Step::Partition([node].into(), Direction::Outbound), Step::Heal),
        (Step::ResetConnections(node), Step::ResetConnections(node)),
    ] {
        let steps = [SEND, Step::Wait(5000), fault.clone(), Step::Wait(4000), repair];
        assert_eq!(measure_timeout(steps), Duration::from_secs(9) + DELIVERY_TIMEOUT, "{fault:?}");
    }
}

#[test]
fn later_fault_does_not_erase_lateness() {
    let fault = Step::SetOffline { device: RECIPIENT, is_offline: true };
    let delivery = find_late_delivery([SEND, Step::Wait(12_000), fault]).unwrap();
    assert_eq!((delivery.lateness, delivery.is_complete), (Duration::from_secs(2), false));
}

#[test]
fn event_is_due_from_relays_alone_and_is_not_due_without_any_source() {
    let fault = Step::SetOffline { device: SENDER, is_offline: true };
    let timeout = measure_timeout([SEND, Step::Wait(2000), fault.clone()]);
    assert!((DELIVERY_TIMEOUT..Duration::from_secs(12)).contains(&timeout), "{timeout:?}");
    assert_eq!(find_late_delivery([fault, SEND]), None);
}

#[test]
fn event_is_not_due_before_its_dependency_is_reachable() {
    let mut simulation = start_stalled_group();
    let set_offline = |device, is_offline| Step::SetOffline { device, is_offline };
    let reply =
        Step::Send { device: SENDER, group: 0, count: 1, parent: Some(0), is_urgent: false };
    perform_steps(&mut simulation, [SEND, reply, Step::Wait(1000)]);
    let parent = simulation.sends[0].events[0];
    perform_steps(&mut simulation, [set_offline(SENDER, true)]);
    (0..RELAY_COUNT).for_each(|relay| super::record_damage(&mut simulation, relay, &[parent]));
    simulation.deadlines.mark_stale();
    perform_steps(
        &mut simulation,
        [Step::Wait(19_000), set_offline(SENDER, false), Step::Wait(9900)],
    );
    assert_eq!(simulation.find_late_deliveries(), None);
    perform_steps(&mut simulation, [Step::Wait(200)]);
    assert!(simulation.find_late_deliveries().is_some());
}

#[test]
fn backlog_extends_a_deadline_by_its_transfer_time_on_the_links_involved() {
    let all_quotas = Vec::from_iter((0..RELAY_COUNT).map(limit_quota));
    for steps in [vec![limit_link(Device(SENDER))], all_quotas] {
        let mut simulation = start_stalled_group();
        perform_steps(&mut simulation, steps.into_iter().chain([FLOOD, Step::Wait(38_000)]));
        let deliveries = simulation.find_late_deliveries().unwrap();
        assert_eq!(deliveries.count, 10);
        // What has passed the bottleneck is due ten seconds after a relay has stored it.
        assert!(deliveries.worst.start_time > SEND_TIME, "{deliveries:?}");
    }
    let timeout = measure_timeout([limit_link(Device(RECIPIENT)), FLOOD]);
    assert_eq!(timeout.as_secs(), 10 + 27);
}

#[test]
fn backlog_that_was_delivered_earlier_extends_nothing() {
    let mut simulation = start_group();
    perform_steps(&mut simulation, [FLOOD, Step::Wait(5000), limit_link(Device(RECIPIENT))]);
    perform_steps(&mut simulation, [SEND, Step::Wait(10_300)]);
    assert!(simulation.find_late_deliveries().is_some());
}

#[test]
fn lifting_a_limit_ends_the_extension() {
    let node = Device(RECIPIENT);
    let timeout =
        measure_timeout([limit_link(node), FLOOD, Step::Wait(4000), Step::SetLink(node, None)]);
    // The backlog starts at the first update after a relay has stored the events.
    assert_eq!(timeout, Duration::from_secs(4) - UPDATE_INTERVAL + DELIVERY_TIMEOUT);
}

#[test]
fn limited_or_full_relays_exempt_nothing_while_another_path_has_capacity() {
    let primaries = start_group().rank_relays(0)[..RELAY_COUNT - 1].to_vec();
    let faults: [fn(usize) -> Step; 4] = [
        |relay| limit_link(Relay(relay)),
        |relay| Step::SetFreeSpace(Relay(relay), Some(0)),
        |relay| Step::SetCommitDuration(relay, 8000),
        limit_quota,
    ];
    for create_fault in faults {
        let steps = primaries
            .iter()
            .copied()
            .map(create_fault)
            .chain([limit_link(Device(BYSTANDER)), FLOOD]);
        assert_eq!(measure_timeout(steps), DELIVERY_TIMEOUT, "{:?}", create_fault(0));
    }
}

#[test]
fn slow_commits_on_every_relay_exempt_nothing() {
    let steps = (0..RELAY_COUNT).map(|relay| Step::SetCommitDuration(relay, 250));
    assert_eq!(measure_timeout(steps.chain([SEND])), DELIVERY_TIMEOUT);
}

#[test]
fn disk_limit_that_refuses_no_write_exempts_nothing() {
    let limit = Step::SetFreeSpace(Device(RECIPIENT), Some(1 << 30));
    assert_eq!(measure_timeout([limit, SEND]), DELIVERY_TIMEOUT);
}

#[test]
fn refusal_of_another_device_exempts_nothing() {
    let mut simulation = start_stalled_group();
    for relay in &mut simulation.world.relays {
        relay.limits.max_connections = Some(1);
        relay.overload_log.refused_devices.insert(BYSTANDER);
    }
    perform_steps(&mut simulation, [SEND, Step::Wait(10_200)]);
    assert!(simulation.find_late_deliveries().is_some());
}

#[test]
fn delivery_that_only_the_link_delays_passes() {
    // Each backlog takes about 14 s.
    for (node, count) in [(Device(SENDER), 36), (Device(RECIPIENT), 180)] {
        let mut simulation = start_group();
        let flood = Step::Flood { device: SENDER, group: 0, count, text_length: 2000 };
        let steps = [
            Step::SetLink(node, Some(LinkProfile::MOBILE_2G)),
            Step::Crash(node, CrashKind::Kill),
            Step::Start(node),
            Step::Wait(9000),
            flood,
            Step::Wait(30_000),
        ];
        perform_steps(&mut simulation, steps);
        simulation.finish().unwrap();
        let latencies =
            (0..count).map(|message| simulation.find_latency(RECIPIENT, message).unwrap());
        assert!(latencies.max().unwrap() > DELIVERY_TIMEOUT);
    }
}

#[test]
fn late_delivery_does_not_hide_a_later_violation() {
    let mut simulation = start_stalled_group();
    perform_steps(&mut simulation, [SEND, Step::Wait(11_000)]);
    simulation.sends[0].is_refused = true;
    let violation = simulation.finish().unwrap_err();
    assert_eq!(violation.promise, Promise::Refusal);

    let late_deliveries = simulation.find_late_deliveries().map(Box::new);
    let mut tally = Tally::default();
    tally.add_result(1, Err(Violation { late_deliveries, ..violation }));
    tally.add_result(2, simulation.check_deadlines().map(|()| unreachable!()));
    assert_eq!((tally.count_late_seeds(), tally.count_failed_seeds()), (2, 1));
    for row in ["2 DeliveryDeadline", "1 Refusal", "2 60 s or more", "2 with 0"] {
        assert!(tally.to_string().contains(row), "{tally}");
    }
}

/// Returns when the first delivery to the stalled recipient becomes late, if it does in `steps`.
fn find_first_late_time(steps: impl IntoIterator<Item = Step>) -> Option<Duration> {
    let mut simulation = start_stalled_group();
    steps.into_iter().find_map(|step| {
        simulation.perform(step).unwrap();
        simulation.find_late_deliveries().map(|deliveries| deliveries.worst.deadline - SEND_TIME)
    })
}

#[test]
fn traffic_that_the_links_carry_without_a_backlog_extends_nothing() {
    // Each message keeps either link busy for 0.7 s of its second.
    let traffic =
        [Step::Flood { device: SENDER, group: 0, count: 1, text_length: 4000 }, Step::Wait(1000)];
    let links = [limit_link(Device(SENDER)), limit_link(Device(RECIPIENT))];
    let time = find_first_late_time(links.into_iter().chain(traffic.into_iter().cycle().take(120)));
    assert!(time.is_some_and(|time| time < Duration::from_secs(13)), "{time:?}");
}

#[test]
fn changes_of_a_rate_do_not_count_a_backlog_again() {
    let changes = (0..20).flat_map(|index| {
        let link = LinkProfile::from_kilobits(50 + index % 2, 50, STALL_DELAY.as_millis() as u64);
        [Step::SetLink(Device(RECIPIENT), Some(link)), Step::Wait(5000)]
    });
    let time =
        find_first_late_time([limit_link(Device(RECIPIENT)), FLOOD].into_iter().chain(changes));
    assert_eq!(time.map(|time| time.as_secs()), Some(10 + 27));
}

#[test]
fn backlog_that_starts_after_a_deadline_does_not_reduce_the_lateness() {
    let steps = [limit_link(Device(RECIPIENT)), SEND, Step::Wait(12_000), FLOOD];
    assert_eq!(measure_timeout(steps).as_secs(), 10);
}
