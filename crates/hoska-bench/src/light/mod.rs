//! Light clients, for saturating relays and for comparing them with NATS JetStream.
//!
//! A light client publishes its scheduled messages and checks the bytes and the uniqueness of what
//! it receives. It has no store or cryptography. A [`storeless`] one runs the production sync
//! client. The others are one connection without retries, as a NATS subscriber is.

mod client;
mod nats;
mod nats_servers;
mod relay;
mod storeless;
mod workload;

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::try_join_all;
use hoska_wire::Envelope;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::task::JoinSet;

pub use nats_servers::NatsServers;

use crate::check::compute_sample_interval;
use crate::clock::RunClock;
use crate::device::plan::Phase;
use crate::node::{Clients, JoinRamp, NetworkAccess, Node, Tracker};
use crate::report::Measurements;
use crate::scenario::ClientMode;
use crate::schedule::{DeviceIndex, GroupIndex, SendIndex};
use client::{Client, SharedState};
use storeless::{Catalog, StorelessClient};
use workload::Workload;

/// Keeps the servers' accept queues from overflowing.
const MAX_CONCURRENT_CONNECTS: usize = 64;
const PROGRESS_CLIENT_COUNT: usize = 1000;

/// What a server tells a client.
enum Notification {
    /// The end of a delivered envelope, which includes all of its ciphertext.
    Delivered(Bytes),
    Saved(SendIndex),
    Refused(SendIndex),
    /// The server has said that it skipped deliveries.
    Skipped,
}

/// A connection that is subscribed to a client's groups.
trait Connection: Sized + Send + 'static {
    fn publish(
        &mut self,
        send: SendIndex,
        group: GroupIndex,
        envelope: Envelope,
    ) -> impl Future<Output = Result<()>> + Send;

    /// It can be cancelled without losing data.
    fn receive(&mut self) -> impl Future<Output = Result<Notification>> + Send;

    /// Adds what only the connection has observed.
    fn add_measurements(self, _clock: RunClock, _measurements: &mut Measurements) {}
}

/// The light clients of one node.
pub struct LightClients {
    shared: Arc<SharedState>,
    phase: watch::Sender<Phase>,
    tasks: JoinSet<Client>,
}

impl LightClients {
    pub async fn connect_to_relays(
        node: &mut Node<'_>,
        access: &NetworkAccess,
        tracker: &Arc<Tracker>,
    ) -> Result<Self> {
        let workload = Arc::new(Workload::new(node.schedule.clone()));
        relay::publish_keys(node, &access.issue_network(0), &workload).await?;
        node.hub.synchronize().await?;
        node.phase_log.finish_phase("publishing keys");
        if node.schedule.scenario.clients == ClientMode::Storeless {
            let build_catalog = || Catalog::new(&workload, tracker.list_devices());
            let shared = Arc::new(storeless::Shared {
                workload: workload.clone(),
                catalog: Arc::new(tokio::task::block_in_place(build_catalog)),
                relay_addresses: access.addresses[..].into(),
                sample_interval: compute_sample_interval(&node.schedule),
            });
            let join = |device| {
                let region =
                    node.schedule.scenario.get_region(node.schedule.get_device(device).user);
                StorelessClient::join(shared.clone(), access.issue_network(region), device)
            };
            return Self::connect(workload, tracker, join).await;
        }
        Self::connect(workload.clone(), tracker, |device| {
            relay::RelayConnection::open(access.issue_network(0), workload.clone(), device)
        })
        .await
    }

    pub async fn connect_to_nats(
        node: &mut Node<'_>,
        addresses: &[String],
        tracker: &Arc<Tracker>,
    ) -> Result<Self> {
        let workload = Arc::new(Workload::new(node.schedule.clone()));
        Self::connect(workload, tracker, |device| {
            let address = addresses[device as usize % addresses.len()].clone();
            let groups = node.schedule.list_memberships(device).iter().map(|it| it.group).collect();
            nats::NatsConnection::subscribe(address, device, groups)
        })
        .await
    }

    async fn connect<C: Connection, F: Future<Output = Result<C>> + Send + 'static>(
        workload: Arc<Workload>,
        tracker: &Arc<Tracker>,
        open: impl Fn(DeviceIndex) -> F,
    ) -> Result<Self> {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_CONNECTS));
        let ramp = JoinRamp::start(&workload.schedule.scenario, tracker.list_devices().len());
        let shared = Arc::new(SharedState::new(workload, tracker.clone()));
        let (phase, mut tasks) = (watch::Sender::new(Phase::History), JoinSet::new());
        let mut results = Vec::new();
        for (slot, &device) in tracker.list_devices().iter().enumerate() {
            ramp.wait_for_slot(slot).await;
            if slot % PROGRESS_CLIENT_COUNT == 0 {
                eprintln!("started {slot} light clients in {:.1?}", ramp.get_elapsed_time());
            }
            let (permit, attempt) = (permits.clone().acquire_owned().await?, open(device));
            let (client, phase) = (Client::new(shared.clone(), slot), phase.subscribe());
            let (report, result) = oneshot::channel();
            results.push(result);
            tasks.spawn(async move {
                match (attempt.await, drop(permit)) {
                    (Ok(connection), ()) => {
                        drop(report.send(Ok(())));
                        client.run(connection, phase).await
                    }
                    (Err(error), ()) => {
                        drop(report.send(Err(error)));
                        client
                    }
                }
            });
        }
        let results = try_join_all(results).await?;
        results.into_iter().collect::<Result<()>>().context("a light client cannot connect")?;
        eprintln!("connected {} light clients in {:.1?}", tasks.len(), ramp.get_elapsed_time());
        Ok(Self { shared, phase, tasks })
    }
}

impl Clients for LightClients {
    async fn run(&mut self, clock: RunClock) -> Result<()> {
        self.phase.send_replace(Phase::Run(clock));
        Ok(())
    }

    async fn finish(self, node: &mut Node<'_>, _clock: RunClock) -> Result<Measurements> {
        self.phase.send_replace(Phase::Finish);
        let clients = self.tasks.join_all().await;
        let local: Vec<SendIndex> = clients.iter().flat_map(Client::iter_unsaved).collect();
        let unsaved: HashSet<_> = node.hub.gather(local).await?.into_iter().flatten().collect();
        let mut measurements = self.shared.take_measurements();
        clients.iter().for_each(|client| client.check(&unsaved, &mut measurements));
        Ok(measurements)
    }
}
