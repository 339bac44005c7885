//! Runs a scenario on one or many nodes. Every node runs the same sequence of phases.

mod devices;
mod population;
mod relay_steps;
mod relays;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::OptionFuture;

use crate::clock::{Micros, RunClock, SECOND, get_time, to_micros, to_seconds};
use crate::light::{LightClients, NatsServers};
use crate::node::hub::DEFAULT_ROUND_TIMEOUT;
use crate::node::{Clients, Echo, Monitor, Node, Servers, Tracker};
use crate::report::{Measurements, NodeUsage};
use crate::scenario::ClientMode;
use devices::DeviceShard;
use relays::RelayHost;

/// The time between choosing the start of the run and that start, in which every process learns it.
const START_DELAY: Micros = 2 * SECOND;
const START_DELAY_PER_NODE: Micros = SECOND / 50;
/// Lets control events and standby connections settle after the last expected message.
const SETTLE_TIME: Micros = 2 * SECOND;
const IDLE_TIMEOUT: Micros = 15 * SECOND;
const DRAIN_ROUND_TIMEOUT: Duration = Duration::from_secs(60);
const PROGRESS_INTERVAL: Micros = 10 * SECOND;

/// Runs this node's part of `schedule`. Returns its own measurements.
pub async fn run_node(node: &mut Node<'_>) -> Result<Measurements> {
    check_file_limit(node)?;
    let fingerprint = (node.schedule.compute_fingerprint()?, node.layout.get_shape());
    let fingerprints = node.hub.gather(fingerprint).await?;
    ensure!(
        fingerprints.iter().all(|other| *other == fingerprint),
        "the nodes have different scenarios, options or builds"
    );
    let tracker = Arc::new(Tracker::new(&node.schedule, node.layout));
    if node.schedule.scenario.clients == ClientMode::Nats {
        let (servers, addresses) = NatsServers::start(node).await?;
        let clients = LightClients::connect_to_nats(node, &addresses, &tracker).await?;
        return measure(node, servers, clients, &tracker).await;
    }
    let (relays, access) = RelayHost::start(node).await?;
    node.phase_log.finish_phase("starting relays");
    if node.schedule.scenario.clients != ClientMode::Devices {
        let clients = LightClients::connect_to_relays(node, &access, &tracker).await?;
        return measure(node, relays, clients, &tracker).await;
    }
    let devices = DeviceShard::start(node, &access, &tracker).await?;
    measure(node, relays, devices, &tracker).await
}

/// Fails before any work is done if a process of this node would run out of file descriptors.
fn check_file_limit(Node { schedule, layout, .. }: &Node) -> Result<()> {
    let (scenario, device_count) = (&schedule.scenario, schedule.devices.len());
    let is_light = matches!(scenario.clients, ClientMode::Light | ClientMode::Nats);
    // A device has two connections, and the other relays take over from one that fails.
    let has_relay_fault = scenario.timeline.iter().any(|it| it.action.get_relay().is_some());
    let per_relay = match is_light {
        true => device_count / scenario.relays.count,
        false => 2 * device_count / (scenario.relays.count - usize::from(has_relay_fault)),
    };
    let has_relays = !layout.list_local_relays(scenario.relays.count).is_empty();
    let local_count = schedule.devices.iter().filter(|it| layout.is_local_user(it.user)).count();
    let per_shard = if is_light { local_count } else { 2 * local_count };
    let required = per_shard.max(if has_relays { per_relay } else { 0 }) * 21 / 20 + 100;
    let limit = crate::system::get_file_limit();
    ensure!(
        required as u64 <= limit,
        "a process needs {required} open files; ulimit -Hn is {limit}"
    );
    Ok(())
}

async fn measure(
    node: &mut Node<'_>,
    mut servers: impl Servers,
    mut clients: impl Clients,
    tracker: &Tracker,
) -> Result<Measurements> {
    let echo = Echo::bind(node).await?;
    node.hub.synchronize().await?;
    let first_offset = node.hub.measure_clock_offset().await?;
    node.hub.synchronize().await?;
    let start_delay = START_DELAY + START_DELAY_PER_NODE * node.layout.node_count as Micros;
    let proposals = node.hub.gather(get_time() + first_offset.offset + start_delay).await?;
    let clock = RunClock { origin: proposals[0] - first_offset.offset };
    let delay = to_seconds(-clock.get_time());
    let start_time = std::time::UNIX_EPOCH.elapsed()?.as_secs_f64() + delay;
    eprintln!("the run starts at Unix time {start_time:.3}");
    // From here on, losing a node that hosts relays is a fault like any other.
    node.hub.tolerates_lost_nodes = true;
    node.phase_log.finish_phase("waiting for all nodes");
    let monitor = Monitor::start(node.directory, clock, &node.schedule.scenario);
    let echo = echo.map(|echo| echo.start(clock, to_micros(node.schedule.scenario.duration_s)));
    let participants = async {
        tokio::try_join!(servers.run(clock), clients.run(clock))?;
        std::future::pending().await
    };
    tokio::select! {
        failure = participants => return failure,
        result = wait_for_end(node, clock, tracker) => result?,
    }
    let machine = monitor.finish().await?;
    let round_trips = OptionFuture::from(echo).await.transpose()?.unwrap_or_default();
    node.phase_log.finish_phase("traffic");
    let last_offset = node.hub.measure_clock_offset().await?;
    let clock_error = (last_offset.offset - first_offset.offset).abs() + first_offset.uncertainty;

    eprintln!("checking");
    let mut measurements = servers.read_usage().merge(clients.finish(node, clock).await?);
    node.phase_log.finish_phase("checking");
    let (latency, fsync_durations) = (measurements.sum_latencies(), machine.fsync_durations);
    let usage = NodeUsage {
        index: node.layout.index,
        core_count: crate::system::get_core_count(),
        device_count: tracker.list_devices().len(),
        delivery_count: measurements.totals.delivery_count,
        cpu_utilization: 1.0 - machine.usage.sum_cpu_shares(&["idle", "iowait"]),
        round_trip_p50_ms: round_trips.get_quantile(0.5) / 1e3,
        round_trip_p90_ms: round_trips.get_quantile(0.9) / 1e3,
        fsync_p50_ms: fsync_durations.get_quantile(0.5) / 1e3,
        fsync_p99_ms: fsync_durations.get_quantile(0.99) / 1e3,
        fsync_max_ms: fsync_durations.get_quantile(1.0) / 1e3,
        clock_error_ms: to_seconds(clock_error) * 1e3,
        latency_p50_ms: latency.get_quantile(0.5) / 1e3,
        latency_p99_ms: latency.get_quantile(0.99) / 1e3,
        device_threads: measurements.device_threads.clone(),
        traffic: machine.usage,
        windows: machine.windows,
        phases: node.phase_log.phases.clone(),
    };
    if node.layout.node_count > 1 {
        let (usage, violations) = (serde_json::to_string(&usage)?, measurements.violations.keys());
        eprintln!("{usage}\nviolated promises: {violations:?}");
    }
    measurements.round_trips = round_trips;
    measurements.nodes.push(usage);
    Ok(measurements)
}

/// Returns when every node has all that it expects, or the time for draining is over.
async fn wait_for_end(node: &mut Node<'_>, clock: RunClock, tracker: &Tracker) -> Result<()> {
    let scenario = &node.schedule.scenario;
    let end = to_micros(scenario.duration_s);
    let is_open_loop = scenario.traffic.in_flight_per_sender.is_none();
    if is_open_loop {
        for time in (0..end).step_by(PROGRESS_INTERVAL as usize) {
            clock.sleep_until(time).await;
            eprintln!("{:4.0} s: {}", to_seconds(time), tracker.describe_deliveries());
        }
        clock.sleep_until(end).await;
    }
    let deadline = scenario.get_drain_end();
    node.hub.round_timeout = DRAIN_ROUND_TIMEOUT;
    let (mut message_count, mut last_arrival_time) = (0, 0);
    loop {
        if std::mem::replace(&mut message_count, tracker.count_messages()) != message_count {
            last_arrival_time = clock.get_time();
        }
        // A closed loop has a long deadline, and its refused or skipped messages never arrive.
        let is_idle = !is_open_loop && clock.get_time() > last_arrival_time + IDLE_TIMEOUT;
        let is_done = is_idle || tracker.is_complete() || clock.get_time() >= deadline;
        if node.hub.gather(is_done).await?.into_iter().all(|is_done| is_done) {
            break;
        }
        clock.sleep_until(clock.get_time() + SECOND / 2).await;
    }
    node.hub.round_timeout = DEFAULT_ROUND_TIMEOUT;
    eprintln!("{:4.0} s: {}", to_seconds(clock.get_time()), tracker.describe_deliveries());
    clock.sleep_until(clock.get_time() + SETTLE_TIME).await;
    Ok(())
}
