//! Relay processes, and the networks that they belong to.

pub mod connection;
mod metrics;
mod proxy;
mod tamper;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hoska_relay::provision::{Operator, RelayFiles, RelaySpec};
use hoska_relay::{Limits, RelayConfig, admin, files};
use hoska_wire::{Network, RelayEntry, RelayId};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

use metrics::Metrics;
pub use proxy::ProxyPlan;

use crate::channel::{read_message, write_message};
use crate::clock::RunClock;
use crate::worker::{Process, Role, WorkerOptions, read_log_tail};

const CONFIG_FILE_NAME: &str = "relay.toml";
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// Below the ephemeral ports, one of which could be taken while a killed relay is down.
const LOCAL_PORTS: std::ops::Range<u16> = 17_000..32_000;

/// Everything that a relay needs, in a form that can be sent to its machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayBundle {
    pub id: RelayId,
    /// The first network whose directory lists the relay.
    pub network: Network,
    key_file_contents: String,
    config: RelayConfig,
}

/// The input of a relay process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayPlan {
    config: RelayConfig,
    proxy: Option<ProxyPlan>,
}

/// An installed relay, which can be stopped and started again.
pub struct Relay {
    bundle: RelayBundle,
    plan: RelayPlan,
    worker: WorkerOptions,
    log_file: PathBuf,
    running: Option<(Process, UnixStream)>,
    /// The values of the running process's counters at the start of the run.
    initial_metrics: Metrics,
}

/// Runs a relay process until its parent exits.
pub async fn run(
    RelayPlan { mut config, proxy }: RelayPlan,
    mut channel: UnixStream,
) -> Result<()> {
    let clock = Arc::new(OnceLock::new());
    if let Some(plan) = proxy {
        let public_address = std::mem::replace(&mut config.listen_address, plan.relay_address);
        let listener = tokio::net::TcpListener::bind(public_address).await?;
        tokio::spawn(proxy::serve(listener, plan, clock.clone()));
    }
    let shutdown = async {
        while let Ok(run_clock) = read_message::<RunClock>(&mut channel).await {
            clock.get_or_init(|| run_clock);
        }
    };
    Ok(hoska_relay::serve(config, shutdown).await?)
}

/// Runs the relay that a run has left in `directory`, without a parent.
pub async fn restart(directory: PathBuf) -> Result<()> {
    let config = RelayConfig::load(&directory.join(CONFIG_FILE_NAME))?;
    Ok(hoska_relay::serve(config, std::future::pending()).await?)
}

/// Returns a loopback address of this process's own, so that concurrent runs cannot take each
/// other's ports between choosing and binding them.
pub fn get_loopback_ip() -> Ipv4Addr {
    // Process IDs have at most 22 bits.
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() | std::process::id())
}

/// Returns `count` addresses on [`get_loopback_ip`] that are free now.
pub fn find_free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let addresses = LOCAL_PORTS.map(|port| SocketAddr::from((get_loopback_ip(), port)));
    let free: Vec<_> = addresses.filter(|it| TcpListener::bind(it).is_ok()).take(count).collect();
    ensure!(free.len() == count, "only {} of {count} loopback ports are free", free.len());
    Ok(free)
}

/// Starts a network of `relay_count` relays on loopback, and waits until they are ready.
pub async fn start_local_network(
    directory: &Path,
    relay_count: usize,
    limits: &Limits,
) -> Result<(Network, Vec<Relay>)> {
    let specs: Vec<_> = find_free_addresses(relay_count)?.iter().map(RelaySpec::new).collect();
    let operator = Operator::create(&directory.join("operator"), &specs)?;
    let mut relays = Vec::new();
    for (index, files) in operator.list_relays().iter().enumerate() {
        let bundle = RelayBundle::read(files, operator.get_network(), limits)?;
        let directory = directory.join(format!("relay-{index}"));
        let mut relay = Relay::install(bundle, &directory, None, Role::Relay.into())?;
        relay.start().await?;
        relays.push(relay);
    }
    for relay in &mut relays {
        relay.wait_until_ready().await?;
    }
    Ok((operator.get_network(), relays))
}

impl RelayBundle {
    pub fn read(files: &RelayFiles, network: Network, limits: &Limits) -> Result<Self> {
        let config =
            RelayConfig { limits: limits.clone(), ..RelayConfig::load(&files.config_file)? };
        let key_file_contents = std::fs::read_to_string(&config.key_file)?;
        Ok(Self { id: files.id, network, key_file_contents, config })
    }

    fn get_entry(&self) -> Result<&RelayEntry> {
        let entry = self.network.verify_directory()?.find_relay(&self.id);
        entry.context("the relay is not in its own directory")
    }
}

impl Relay {
    /// Writes the relay's files into `directory`.
    pub fn install(
        bundle: RelayBundle,
        directory: &Path,
        proxy: Option<ProxyPlan>,
        worker: WorkerOptions,
    ) -> Result<Self> {
        let config = RelayConfig {
            key_file: directory.join("relay.key"),
            directory_file: directory.join("directory.json"),
            data_dir: directory.join("data"),
            ..bundle.config.clone()
        };
        files::write_json(&config.directory_file, &bundle.network.directory)?;
        std::fs::write(&config.key_file, &bundle.key_file_contents)?;
        std::fs::File::open(&config.key_file)?.sync_all()?;
        let (plan, log_file) = (RelayPlan { config, proxy }, directory.join("log"));
        Ok(Self { bundle, plan, worker, log_file, running: None, initial_metrics: Metrics::new() })
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.plan.config.data_dir
    }

    /// Returns the process, unless the relay is stopped.
    pub fn get_process(&self) -> Option<&Process> {
        self.running.as_ref().map(|(process, _)| process)
    }

    pub async fn start(&mut self) -> Result<()> {
        self.plan.config.save(&self.log_file.with_file_name(CONFIG_FILE_NAME))?;
        self.initial_metrics.clear();
        self.running = Some(self.worker.spawn(&self.plan, &self.log_file).await?);
        Ok(())
    }

    pub async fn kill(&mut self) -> Result<()> {
        match self.running.take() {
            Some((mut process, _channel)) => process.kill().await,
            None => Ok(()),
        }
    }

    /// Starts the timeline of the relay's proxy.
    pub async fn set_clock(&mut self, clock: RunClock) -> Result<()> {
        match &mut self.running {
            Some((_, channel)) => write_message(channel, &clock).await,
            None => Ok(()),
        }
    }

    /// Fails if the process has exited by itself.
    pub fn check_alive(&mut self) -> Result<()> {
        if let Some((process, _)) = &mut self.running {
            ensure!(
                !process.has_exited()?,
                "a relay has exited: {}",
                read_log_tail(&self.log_file)
            );
        }
        Ok(())
    }

    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let deadline = tokio::time::Instant::now() + READY_TIMEOUT;
        loop {
            self.check_alive()?;
            match admin::get_status(&self.bundle.network, self.bundle.get_entry()?).await {
                Ok(status) if status.is_ready => return Ok(()),
                status if tokio::time::Instant::now() > deadline => {
                    bail!("relay is not ready after {READY_TIMEOUT:?}: {status:?}")
                }
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// Fails unless the relay is draining and has nothing left to hand over.
    pub async fn check_drained(&self) -> Result<()> {
        let status = admin::get_status(&self.bundle.network, self.bundle.get_entry()?).await?;
        let is_drained = status.is_draining && status.under_replicated_partition_count == 0;
        ensure!(is_drained, "relay is not drained at the end of drain_relay: {status:?}");
        Ok(())
    }
}

/// Sends the directory of `network` to every relay that answers.
pub fn publish_directory(network: &Network) -> Result<()> {
    for entry in network.verify_directory()?.relays.clone() {
        let network = network.clone();
        // Relays pass the directory on, so one that is down needs no retry.
        tokio::spawn(async move { admin::publish_directory(&network, &entry).await });
    }
    Ok(())
}
