//! Light clients, for saturating relays and for comparing them with NATS JetStream.
//!
//! A light client is one connection that publishes its scheduled messages and checks the bytes and
//! the uniqueness of what it receives. It has no store, cryptography, standby, retry or catch-up.

mod client;
mod nats;
mod nats_servers;
mod relay;
mod workload;

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

pub use nats_servers::NatsServers;

use crate::clock::RunClock;
use crate::device::plan::Phase;
use crate::node::{Clients, NetworkAccess, Node, Tracker};
use crate::report::Measurements;
use crate::schedule::{DeviceIndex, GroupIndex, SendIndex};
use client::{Client, SharedState};
use workload::Workload;

/// Keeps the servers' accept queues from overflowing.
const MAX_CONCURRENT_CONNECTS: usize = 64;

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
trait Connection: Send + 'static {
    fn publish(
        &mut self,
        send: SendIndex,
        group: GroupIndex,
        envelope: Bytes,
    ) -> impl Future<Output = Result<()>> + Send;

    /// It can be cancelled without losing data.
    fn receive(&mut self) -> impl Future<Output = Result<Notification>> + Send;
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
        let mut attempts = JoinSet::new();
        for (slot, &device) in tracker.list_devices().iter().enumerate() {
            let (permit, attempt) = (permits.clone().acquire_owned().await?, open(device));
            attempts.spawn(async move { (slot, attempt.await, drop(permit)) });
        }
        let shared = Arc::new(SharedState::new(workload, tracker.clone()));
        let (phase, mut tasks) = (watch::Sender::new(Phase::History), JoinSet::new());
        for (slot, connection, ()) in attempts.join_all().await {
            let connection = connection.context("a light client cannot connect")?;
            tasks.spawn(Client::new(shared.clone(), slot).run(connection, phase.subscribe()));
        }
        eprintln!("connected {} light clients", tasks.len());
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
