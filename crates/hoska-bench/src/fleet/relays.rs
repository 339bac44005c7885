//! Runs a node's relays, and their part of the timeline.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hoska_relay::RelayConfig;
use hoska_relay::files::read_key;
use hoska_relay::provision::{Operator, RelayFiles, RelaySpec};
use hoska_wire::Network;
use hoska_wire::signature::SigningKey;
use serde::{Deserialize, Serialize};

use super::relay_steps::{DirectoryChange, Step, plan_steps};
use crate::clock::{Micros, RunClock};
use crate::node::{NetworkAccess, Node, ServerAddress, Servers, UsageMeter};
use crate::relay::{ProxyPlan, Relay, RelayBundle, get_loopback_ip, publish_directory};
use crate::report::{Measurements, Promise, RelayUsage};
use crate::scenario::Scenario;
use crate::worker::{Role, WorkerOptions};

/// The relays of one node.
pub struct RelayHost {
    relays: Vec<HostedRelay>,
    steps: Vec<(Micros, usize, Step)>,
}

struct HostedRelay {
    index: usize,
    relay: Relay,
    /// The result of each remaining [`Step::Publish`].
    directories: VecDeque<Network>,
    snapshot_directory: PathBuf,
    meter: UsageMeter,
}

/// What node 0 generates for all nodes.
#[derive(Serialize, Deserialize)]
struct NetworkFiles {
    /// One for each region, with its own credential.
    networks: Vec<Network>,
    operator_key: SigningKey,
    relay_keys: Vec<SigningKey>,
}

/// What node 0 generates for the node of one relay. It contains whole directories, so sending each
/// to all nodes would grow with the cube of the number of relays.
#[derive(Serialize, Deserialize)]
struct PlannedRelay {
    bundle: RelayBundle,
    directories: VecDeque<Network>,
}

impl RelayHost {
    /// Starts this node's relays, and waits until those of all nodes are ready.
    pub async fn start(node: &mut Node<'_>) -> Result<(Self, NetworkAccess)> {
        let scenario = &node.schedule.scenario;
        let relay_count = scenario.get_total_relay_count();
        let addresses = match &node.packets {
            Some(packets) => packets.list_relay_addresses(),
            None => node.layout.gather_addresses(&mut node.hub, relay_count).await?,
        };
        let generate = || create_network(&node.directory.join("operator"), scenario, &addresses);
        let (files, plans) = (node.layout.index == 0).then(generate).transpose()?.unzip();
        let files = node.hub.exchange(files.map(|files| (None, files))).await?.pop();
        let files = files.context("node 0 sent no network")?;
        let plans = plans.into_iter().flatten().enumerate();
        let plans = plans.map(|it| (Some(node.layout.get_relay_node(it.0)), it));
        let plans = node.hub.exchange(plans).await?;

        let mut relays = Vec::new();
        for (core_set, (index, PlannedRelay { bundle, directories })) in
            plans.into_iter().enumerate()
        {
            let directory = node.directory.join(format!("relay-{index}"));
            let proxy = plan_proxy(scenario, &files, index, &addresses[index])?;
            let namespace = node.packets.as_ref().map(|packets| packets.get_relay_namespace(index));
            let core_count = scenario.relays.cores;
            let worker = WorkerOptions { role: Role::Relay, core_count, core_set, namespace };
            let mut relay = Relay::install(bundle, &directory, proxy, worker)?;
            if namespace.is_none() && !needs_proxy(scenario) {
                relay.set_metrics_address((get_loopback_ip(), addresses[index].second_port).into());
            }
            if index < scenario.relays.count {
                relay.start().await?;
            }
            let snapshot_directory = directory.join("snapshot");
            relays.push(HostedRelay {
                index,
                relay,
                directories,
                snapshot_directory,
                meter: UsageMeter::default(),
            });
        }
        let steps = plan_steps(scenario);
        for hosted in relays.iter_mut().filter(|hosted| hosted.index < scenario.relays.count) {
            hosted.relay.wait_until_ready().await?;
            if steps.iter().any(|&(_, index, step)| (index, step) == (hosted.index, Step::RollBack))
            {
                hosted.take_snapshot()?;
            }
        }
        node.hub.synchronize().await?;
        let addresses = addresses.iter().map(ServerAddress::format_public_address).collect();
        let operator_key = Some(files.operator_key).filter(|_| !needs_proxy(scenario));
        Ok((
            Self { relays, steps },
            NetworkAccess { networks: files.networks, operator_key, addresses },
        ))
    }
}

impl Servers for RelayHost {
    async fn run(&mut self, clock: RunClock) -> Result<()> {
        for hosted in &mut self.relays {
            hosted.relay.set_clock(clock).await?;
        }
        clock.sleep_until(0).await;
        for hosted in &mut self.relays {
            hosted.relay.get_process().inspect(|process| hosted.meter.start(process));
            hosted.relay.reset_metrics();
        }
        for &(time, index, step) in &self.steps {
            if let Some(hosted) = self.relays.iter_mut().find(|hosted| hosted.index == index) {
                clock.sleep_until(time).await;
                hosted.perform_step(step, clock).await?;
            }
        }
        Ok(())
    }

    fn read_usage(&mut self) -> Measurements {
        let mut measurements = Measurements::default();
        for hosted in &mut self.relays {
            if let Err(error) = hosted.relay.check_alive() {
                measurements.add_violation(Promise::Integrity, || error.to_string());
            }
            hosted.relay.get_process().inspect(|process| hosted.meter.stop(process));
            let (usage, metrics) =
                (hosted.meter.to_relay_usage(hosted.index), hosted.relay.read_metrics());
            measurements.relays.push(RelayUsage { metrics, ..usage });
        }
        measurements
    }
}

impl HostedRelay {
    async fn perform_step(&mut self, step: Step, clock: RunClock) -> Result<()> {
        match (step, self.relay.get_process()) {
            (Step::Pause | Step::Resume, Some(process)) => {
                process.set_paused(step == Step::Pause)?
            }
            (Step::Kill, _) => self.kill().await?,
            (Step::Wipe, _) => fs::remove_dir_all(self.relay.get_data_directory())?,
            (Step::RollBack, _) => {
                copy_directory(&self.snapshot_directory, self.relay.get_data_directory())?;
            }
            (Step::Start, None) => {
                self.relay.start().await?;
                self.relay.set_clock(clock).await?;
            }
            (Step::CheckDrained, _) => self.relay.check_drained().await?,
            (Step::Publish(_), _) => {
                publish_directory(
                    &self.directories.pop_front().context("no directory is planned")?,
                )?;
            }
            (Step::Pause | Step::Resume, None) | (Step::Start, Some(_)) => {}
        }
        Ok(())
    }

    async fn kill(&mut self) -> Result<()> {
        self.relay.get_process().inspect(|process| self.meter.stop(process));
        self.relay.kill().await
    }

    /// Copies the store of the paused relay.
    fn take_snapshot(&self) -> Result<()> {
        if let Some(process) = self.relay.get_process() {
            process.set_paused(true)?;
            copy_directory(self.relay.get_data_directory(), &self.snapshot_directory)?;
            process.set_paused(false)?;
        }
        Ok(())
    }
}

fn create_network(
    root: &Path,
    scenario: &Scenario,
    addresses: &[ServerAddress],
) -> Result<(NetworkFiles, Vec<PlannedRelay>)> {
    let build_spec = |(index, address): (u32, &ServerAddress)| RelaySpec {
        zone: format!("region-{}", scenario.get_region(index)),
        listen_address: Some(address.listen_address),
        ..RelaySpec::new(address.format_public_address())
    };
    let specs: Vec<_> = (0..).zip(addresses).map(build_spec).collect();
    let mut operator = Operator::create(root, &specs[..scenario.relays.count])?;
    let networks: Vec<_> =
        (0..scenario.population.regions).map(|_| operator.issue_credential()).collect();
    // Operator requests pass the proxy too, which knows only the regions' credentials.
    let get_network = |operator: &Operator, index: usize| Network {
        credential: networks[scenario.get_region(index as u32) as usize].credential.clone(),
        ..operator.get_network()
    };
    let mut relay_keys = Vec::new();
    let mut plan_relay = |files: &RelayFiles, network| -> Result<PlannedRelay> {
        relay_keys.push(read_key(&RelayConfig::load(&files.config_file)?.key_file)?);
        let bundle = RelayBundle::read(files, network, &scenario.relays.limits)?;
        Ok(PlannedRelay { bundle, directories: VecDeque::new() })
    };
    let mut relays = Vec::new();
    for (index, files) in operator.list_relays().iter().enumerate() {
        relays.push(plan_relay(files, get_network(&operator, index))?);
    }
    for (_, index, step) in plan_steps(scenario) {
        match step {
            Step::Publish(DirectoryChange::Add) => {
                let added = operator.add_relays(&specs[index..=index])?;
                relays.push(plan_relay(&added[0], get_network(&operator, index))?);
            }
            Step::Publish(DirectoryChange::Drain) => {
                operator.drain_relay(relays[index].bundle.id)?
            }
            Step::Publish(DirectoryChange::Remove) => {
                operator.remove_relay(relays[index].bundle.id)?
            }
            _ => continue,
        }
        relays[index].directories.push_back(get_network(&operator, index));
    }
    let operator_key = read_key(&root.join("operator.key"))?;
    Ok((NetworkFiles { networks, operator_key, relay_keys }, relays))
}

fn needs_proxy(scenario: &Scenario) -> bool {
    scenario.timeline.iter().any(|entry| entry.action.needs_proxy(scenario.packets.is_some()))
}

fn plan_proxy(
    scenario: &Scenario,
    files: &NetworkFiles,
    relay_index: usize,
    address: &ServerAddress,
) -> Result<Option<ProxyPlan>> {
    if !needs_proxy(scenario) {
        return Ok(None);
    }
    let relays = (0..).zip(&files.relay_keys).map(|(index, key)| (key, scenario.get_region(index)));
    let credentials = files.networks.iter().map(|network| &network.credential.key).zip(0..);
    let mut timeline = scenario.timeline.clone();
    timeline.retain(|entry| entry.action.needs_proxy(scenario.packets.is_some()));
    Ok(Some(ProxyPlan {
        relay_address: (get_loopback_ip(), address.second_port).into(),
        relay_index,
        identities: relays.chain(credentials).map(|(key, region)| (key.clone(), region)).collect(),
        timeline: serde_json::to_string(&timeline)?,
    }))
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
