//! The commands that run or describe a fleet.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::clock::to_seconds;
use crate::fleet::run_node;
use crate::micro::{catch_up, unblock};
use crate::node::{Layout, Node, PhaseLog, Placement};
use crate::packets::{PacketNetwork, unshare_network};
use crate::report::{Measurements, Report};
use crate::scenario::{Overrides, Scenario};
use crate::schedule::{Change, DeviceIndex, Outage, Schedule};

#[derive(clap::Args)]
pub struct ScenarioOptions {
    /// The scenario file
    scenario: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(clap::Args)]
pub struct DescribeOptions {
    #[command(flatten)]
    scenario: ScenarioOptions,
    /// Also print the schedule of these devices, which a report names in its violations
    #[arg(long, value_delimiter = ',')]
    devices: Vec<DeviceIndex>,
}

#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    scenario: ScenarioOptions,
    /// The directory into which node 0 writes report.json, report.html and deliveries.csv
    #[arg(long)]
    output: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Several machines")]
    placement: Placement,
}

/// The defaults of this and of the other parts define the baseline, so they must not change.
#[derive(Parser)]
pub struct LatencyOptions {
    /// The number of users in the group, each with two devices
    #[arg(long, default_value_t = 20)]
    users: u32,
    #[arg(long, default_value_t = 50)]
    messages_per_second: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

pub async fn run_baseline(directory: &Path) -> Result<()> {
    let create_directory = || tempfile::tempdir_in(directory);
    let text = include_str!("../../../scenarios/idle-senders.toml");
    let (scenario, layout) = (Scenario::parse(text, &Overrides::default())?, Layout::build_local());
    run_fleet(scenario, &layout, create_directory()?.path(), None, "failover ").await?;
    run_latency(&Parser::parse_from([""]), create_directory()?.path()).await?;
    unblock::run(&Parser::parse_from([""]), create_directory()?.path()).await?;
    catch_up::run(&Parser::parse_from([""]), create_directory()?.path()).await
}

pub async fn run_latency(options: &LatencyOptions, directory: &Path) -> Result<()> {
    let LatencyOptions { users, messages_per_second, seconds } = options;
    let text = format!(
        "name = 'latency'
        seed = 1
        duration_s = {seconds}
        relays.count = 3
        population = {{ users = {users}, device_count_weights = [0, 1] }}
        groups = [{{ count = 1, members = [{users}, {users}], traffic_share = 1 }}]
        traffic = {{ messages_per_second = {messages_per_second}, text_bytes = [170, 170] }}"
    );
    let scenario = Scenario::parse(&text, &Overrides::default())?;
    run_fleet(scenario, &Layout::build_local(), directory, None, "").await
}

/// Loads the scenario and returns its run. Threads that start earlier stay outside its namespace.
pub fn prepare_scenario(
    options: RunOptions,
    directory: &Path,
) -> Result<impl Future<Output = Result<()>>> {
    let RunOptions { scenario, output, placement } = options;
    let (scenario, layout) = (scenario.load()?, Layout::try_from(placement)?);
    layout.check_scenario(&scenario)?;
    if scenario.packets.is_some() {
        unshare_network()?;
    }
    Ok(async move { run_fleet(scenario, &layout, directory, output.as_deref(), "").await })
}

/// Runs this node. Node 0 then merges the measurements of all nodes and reports them.
async fn run_fleet(
    scenario: Scenario,
    layout: &Layout,
    directory: &Path,
    output: Option<&Path>,
    line_prefix: &str,
) -> Result<()> {
    let phase_log = PhaseLog::start();
    let schedule = Arc::new(Schedule::derive(scenario));
    let (hub, server) = layout.connect_to_hub().await?;
    let options = schedule.scenario.packets.as_ref();
    let packets =
        options.map(|options| PacketNetwork::create(schedule.clone(), options)).transpose()?;
    let mut node = Node { schedule: schedule.clone(), layout, directory, hub, packets, phase_log };
    let measurements = run_node(&mut node).await?;
    let all_measurements = node.hub.exchange([(Some(0), measurements)]).await?;
    drop(node);
    let Some(server) = server else { return Ok(()) };
    let merged = all_measurements.into_iter().fold(Measurements::default(), Measurements::merge);
    let report = Report::new(&schedule, merged, layout.node_count);
    report.to_string().lines().for_each(|line| println!("{line_prefix}{line}"));
    output.map(|directory| report.write_files(directory)).transpose()?;
    // The other nodes still need the hub for the end of the last round.
    server.await?;
    ensure!(report.is_clean, "a promise was violated");
    Ok(())
}

pub fn describe_scenario(options: &DescribeOptions) -> Result<()> {
    let schedule = Schedule::derive(options.scenario.load()?);
    let Schedule { scenario, users, devices, groups, sends, changes } = &schedule;
    let deliveries_per_second = schedule.estimate_delivery_count() as f64 / scenario.duration_s;
    let max_group_count = users.iter().map(|user| user.memberships.len()).max().unwrap_or(0);
    println!(
        "{} users on {} devices, in up to {max_group_count} of {} groups",
        users.len(),
        devices.len(),
        groups.len()
    );
    println!("{} messages and {} membership or device changes", sends.len(), changes.len());
    println!("{deliveries_per_second:.0} deliveries/s for {} s", scenario.duration_s);
    println!("{:.0}% of the messages have an idle sender", 100.0 * schedule.compute_idle_share());
    options.devices.iter().try_for_each(|&device| describe_device(&schedule, device))
}

fn describe_device(schedule: &Schedule, index: DeviceIndex) -> Result<()> {
    let device = schedule
        .devices
        .get(index as usize)
        .with_context(|| format!("device {index} does not exist"))?;
    let (user, region) = (device.user, schedule.scenario.get_region(device.user));
    let groups: Vec<_> = schedule.list_memberships(index).iter().map(|it| it.group).collect();
    println!(
        "device {index}: user {user}, region {region}, link class {}, groups {groups:?}",
        device.link_class
    );
    for Outage { interval, kind, .. } in &device.outages {
        let [start, end] = [interval.start, interval.end].map(to_seconds);
        println!("    {start:.3} s: {kind:?} until {end:.3} s");
    }
    let memberships = schedule.list_memberships(index).iter();
    let changes =
        memberships.flat_map(|it| [it.grant, it.removal]).chain([device.link, device.revocation]);
    for Change { time, actor, kind } in changes.flatten().map(|it| schedule.get_change(it)) {
        println!("    {:.3} s: {kind:?} by device {actor}", to_seconds(*time));
    }
    Ok(())
}

impl ScenarioOptions {
    fn load(&self) -> Result<Scenario> {
        Scenario::load(&self.scenario, &self.overrides)
    }
}
