//! Runs a node's relays, and their part of the timeline.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hoska_relay::files::read_key;
use hoska_relay::provision::{Operator, RelaySpec};
use hoska_wire::Network;
use hoska_wire::signature::SigningKey;
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, RunClock};
use crate::node::{NetworkAccess, Node, ServerAddress, Servers, UsageMeter};
use crate::relay::{ProxyPlan, Relay, RelayBundle, get_loopback_ip};
use crate::report::{Measurements, Promise};
use crate::scenario::{Action, Scenario};
use crate::worker::{Role, WorkerOptions};

/// The relays of one node.
pub struct RelayHost {
    relays: Vec<HostedRelay>,
}

struct HostedRelay {
    index: usize,
    relay: Relay,
    steps: Vec<(Micros, Step)>,
    snapshot_directory: PathBuf,
    meter: UsageMeter,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Pause,
    Resume,
    Kill,
    Wipe,
    RollBack,
    Start,
    PublishDirectory,
}

/// What node 0 generates for all nodes.
#[derive(Serialize, Deserialize)]
struct NetworkFiles {
    /// One for each region, with its own credential.
    networks: Vec<Network>,
    operator_key: SigningKey,
    relays: Vec<(RelayBundle, SigningKey)>,
}

impl RelayHost {
    /// Starts this node's relays, and waits until those of all nodes are ready.
    pub async fn start(node: &mut Node<'_>) -> Result<(Self, NetworkAccess)> {
        let scenario = &node.schedule.scenario;
        let relay_count = scenario.get_total_relay_count();
        let addresses = node.layout.gather_addresses(&mut node.hub, relay_count).await?;
        let generate = || create_network(&node.directory.join("operator"), scenario, &addresses);
        let files = (node.layout.index == 0).then(generate).transpose()?;
        let files = node.hub.exchange(files.map(|files| (None, files))).await?.pop();
        let files = files.context("node 0 sent no network")?;

        let mut relays = Vec::new();
        for (core_set, index) in node.layout.list_local_relays(relay_count).into_iter().enumerate()
        {
            let directory = node.directory.join(format!("relay-{index}"));
            let proxy = plan_proxy(scenario, &files, index, &addresses[index])?;
            let worker =
                WorkerOptions { role: Role::Relay, core_count: scenario.relays.cores, core_set };
            let mut relay =
                Relay::install(files.relays[index].0.clone(), &directory, proxy, worker)?;
            if index < scenario.relays.count {
                relay.start().await?;
            }
            let (steps, snapshot_directory) =
                (plan_steps(scenario, index), directory.join("snapshot"));
            relays.push(HostedRelay {
                index,
                relay,
                steps,
                snapshot_directory,
                meter: UsageMeter::default(),
            });
        }
        for hosted in relays.iter_mut().filter(|hosted| hosted.index < scenario.relays.count) {
            hosted.relay.wait_until_ready().await?;
            hosted.take_snapshot()?;
        }
        node.hub.synchronize().await?;
        let addresses = addresses.iter().map(ServerAddress::format_public_address).collect();
        let operator_key = Some(files.operator_key).filter(|_| !needs_proxy(scenario));
        Ok((Self { relays }, NetworkAccess { networks: files.networks, operator_key, addresses }))
    }
}

impl Servers for RelayHost {
    async fn run(&mut self, clock: RunClock) -> Result<()> {
        let mut steps = Vec::new();
        for (slot, hosted) in self.relays.iter_mut().enumerate() {
            hosted.relay.set_clock(clock).await?;
            steps.extend(hosted.steps.iter().map(|&(time, step)| (time, slot, step)));
        }
        steps.sort_by_key(|&(time, ..)| time);
        clock.sleep_until(0).await;
        for hosted in &mut self.relays {
            hosted.relay.get_process().inspect(|process| hosted.meter.start(process));
        }
        for (time, slot, step) in steps {
            clock.sleep_until(time).await;
            self.relays[slot].perform_step(step, clock).await?;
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
            measurements.relays.push(hosted.meter.to_relay_usage(hosted.index));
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
            (Step::PublishDirectory, _) => self.relay.publish_directory()?,
            (Step::Pause | Step::Resume, None) | (Step::Start, Some(_)) => {}
        }
        Ok(())
    }

    async fn kill(&mut self) -> Result<()> {
        self.relay.get_process().inspect(|process| self.meter.stop(process));
        self.relay.kill().await
    }

    /// Copies the store of the paused relay, if the timeline rolls it back.
    fn take_snapshot(&self) -> Result<()> {
        if let Some(process) = self.relay.get_process()
            && self.steps.iter().any(|&(_, step)| step == Step::RollBack)
        {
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
) -> Result<NetworkFiles> {
    let build_spec = |(index, address): (u32, &ServerAddress)| RelaySpec {
        zone: format!("region-{}", scenario.get_region(index)),
        listen_address: Some(address.listen_address),
        ..RelaySpec::new(address.format_public_address())
    };
    let specs: Vec<_> = (0..).zip(addresses).map(build_spec).collect();
    let (initial_specs, added_specs) = specs.split_at(scenario.relays.count);
    let mut operator = Operator::create(root, initial_specs)?;
    let networks = (0..scenario.population.regions).map(|_| operator.issue_credential()).collect();
    let operator_key = read_key(&root.join("operator.key"))?;
    let mut files = NetworkFiles { networks, operator_key, relays: Vec::new() };
    let mut relays: Vec<_> =
        operator.list_relays().into_iter().map(|it| (it, operator.get_network())).collect();
    for spec in added_specs {
        let added = operator.add_relays(std::slice::from_ref(spec))?;
        relays.extend(added.into_iter().map(|it| (it, operator.get_network())));
    }
    for (index, (relay, mut network)) in (0..).zip(relays) {
        // Status requests pass the proxy too, which knows only the regions' credentials.
        network.credential = files.networks[scenario.get_region(index) as usize].credential.clone();
        let key = read_key(&hoska_relay::RelayConfig::load(&relay.config_file)?.key_file)?;
        files.relays.push((RelayBundle::read(&relay, network, &scenario.relays.limits)?, key));
    }
    Ok(files)
}

fn needs_proxy(scenario: &Scenario) -> bool {
    scenario.timeline.iter().any(|entry| entry.action.needs_proxy())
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
    let relays =
        (0..).zip(&files.relays).map(|(index, (_, key))| (key, scenario.get_region(index)));
    let credentials = files.networks.iter().map(|network| &network.credential.key).zip(0..);
    Ok(Some(ProxyPlan {
        relay_address: (get_loopback_ip(), address.second_port).into(),
        relay_index,
        identities: relays.chain(credentials).map(|(key, region)| (key.clone(), region)).collect(),
        timeline: serde_json::to_string(&scenario.timeline)?,
    }))
}

fn plan_steps(scenario: &Scenario, relay: usize) -> Vec<(Micros, Step)> {
    let (mut steps, mut next_added_relay) = (Vec::new(), scenario.relays.count);
    for entry in &scenario.timeline {
        let (first_steps, last_steps): (&[Step], &[Step]) = match entry.action {
            Action::AddRelay {} => {
                next_added_relay += 1;
                let is_added = relay + 1 == next_added_relay;
                (if is_added { &[Step::Start, Step::PublishDirectory] } else { &[] }, &[])
            }
            action if action.get_relay() != Some(relay) => continue,
            Action::PauseRelay { .. } => (&[Step::Pause], &[Step::Resume]),
            Action::KillRelay { .. } => (&[Step::Kill], &[Step::Start]),
            Action::WipeRelay { .. } => (&[Step::Kill, Step::Wipe], &[Step::Start]),
            Action::RollBackRelay { .. } => {
                (&[Step::Kill, Step::Wipe, Step::RollBack], &[Step::Start])
            }
            _ => continue,
        };
        let interval = entry.get_interval();
        steps.extend(first_steps.iter().map(|&step| (interval.start, step)));
        steps.extend(last_steps.iter().map(|&step| (interval.end, step)));
    }
    steps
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
