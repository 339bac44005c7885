//! A whole relay as one deterministic state machine, for tests and simulation.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::frame::StoreId;
use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{RelayId, SignedDirectory};

use crate::admin::RelayStatus;
use crate::config::Limits;
use crate::context::Context;
use crate::edge::Shard;
use crate::edge::merger::Merger;
use crate::endpoint::{
    ConnectionKey, Endpoint, OUTPUT_CHUNK_LENGTH, OutputState, Time, Traffic, UplinkDelays,
};
use crate::message::{Message, ReplicaInput, RouterInput};
use crate::reader;
use crate::replication::Replica;
use crate::router::Router;
use crate::storage::{Storage, StorageError};
use crate::store::Store;
use crate::topology::Topology;

/// The components that [`crate::serve`] runs on threads, wired together without threads or sockets.
///
/// The caller reports connections and their bytes, calls [`Relay::advance`], and performs what
/// [`Relay::poll_action`] returns. Dropping the value is a crash. Equal calls give equal results.
pub struct Relay {
    context: Arc<Context>,
    topology: Arc<Topology>,
    store: Store,
    shard: Shard,
    mergers: Vec<Merger>,
    router: Router,
    replica: Replica,
    /// Inputs wait here during a commit, as they do in the mailbox of the replica's thread.
    replica_inputs: Vec<ReplicaInput>,
    commit_duration: Duration,
    /// When the commit in progress began.
    commit_start_time: Option<Time>,
    dials: VecDeque<RelayId>,
}

/// What [`Relay::start`] needs besides storage.
#[derive(Clone)]
pub struct RelayOptions {
    /// The relay's key.
    pub key: SigningKey,
    /// The directory to start from. Many relays can share one.
    pub topology: Arc<Topology>,
    /// Quotas and tuning.
    pub limits: Limits,
}

/// An ordered, reliable byte stream whose other end has proven its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Connection {
    /// From a device.
    Device(ConnectionKey),
    /// From or to another relay.
    Relay(ConnectionKey),
}

/// What a relay asks of its network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect to this relay and call [`Relay::open_link`] on both. Repeats until that happens.
    Dial(RelayId),
    /// Call [`Relay::take_output`] once the connection has room. This may be repeated meanwhile.
    Write(Connection),
}

impl Relay {
    /// Recovers the store in `storage` and starts without connections.
    pub fn start(
        options: RelayOptions,
        storage: Arc<dyn Storage>,
        now: Time,
    ) -> Result<Self, StorageError> {
        let RelayOptions { key, topology, limits } = options;
        // The time distinguishes this relay's stores, and keeps the results reproducible.
        let store = Store::new(storage, StoreId((now.as_nanos() as u64).to_be_bytes()));
        let context = Context::new(key, limits, 1);
        let replica = Replica::open(context.clone(), topology.clone(), store.clone(), now)?;
        Ok(Self {
            shard: Shard::new(context.clone(), 0, topology.clone(), now),
            mergers: (0..context.get_merger_count())
                .map(|_| Merger::new(context.clone()))
                .collect(),
            router: Router::new(context.clone(), topology.clone(), replica.get_transfer(), now),
            replica,
            replica_inputs: Vec::new(),
            commit_duration: Duration::ZERO,
            commit_start_time: None,
            dials: VecDeque::new(),
            context,
            topology,
            store,
        })
    }

    /// Returns the newest directory that the relay knows, which a restart should begin with.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Returns what `hoska cluster status` would show.
    pub fn get_status(&self) -> RelayStatus {
        self.context.get_status()
    }

    /// Returns the relays that this one takes for failed.
    pub fn suspected_relays(&self) -> &BTreeSet<RelayId> {
        self.router.suspected_relays()
    }

    /// Returns the most bytes that are queued for one device connection.
    pub fn get_max_queue_length(&mut self) -> usize {
        self.shard.get_max_queue_length()
    }

    /// Makes the relay acknowledge the events that `filter` selects, and neither store nor deliver
    /// them. Only the first call has an effect.
    #[cfg(feature = "test-hooks")]
    pub fn set_omission_filter(
        &mut self,
        filter: impl Fn(&hoska_wire::Envelope) -> bool + Send + Sync + 'static,
    ) {
        self.context.omission_filter.get_or_init(|| Box::new(filter));
    }

    /// Returns whether the index lists `id`. The log can still have an event that has expired.
    #[cfg(feature = "test-hooks")]
    pub fn is_indexed(&self, topic: hoska_wire::Topic, id: hoska_wire::EventId) -> bool {
        let rows = self.store.find_events(&topic, id.to_short());
        rows.is_ok_and(|rows| rows.iter().any(|row| row.id == id))
    }

    /// Makes each commit block the replica for `duration`, as a slow disk does.
    pub fn set_commit_duration(&mut self, duration: Duration) {
        self.commit_duration = duration;
    }

    /// Accepts a connection from a device whose credential has `client_key`.
    pub fn open_device(&mut self, client_key: PublicKey, now: Time) -> Connection {
        Connection::Device(self.shard.open(client_key, now))
    }

    /// Accepts a connection from or to the relay `id`.
    pub fn open_link(&mut self, id: RelayId, now: Time) -> Connection {
        Connection::Relay(self.router.open(id, now))
    }

    /// Handles bytes in any segmentation.
    pub fn receive(&mut self, connection: Connection, bytes: &[u8], now: Time) {
        match connection {
            Connection::Device(key) => self.shard.receive(key, bytes, now),
            Connection::Relay(key) => self.router.receive(key, bytes, now),
        }
    }

    /// Handles the end of a connection.
    pub fn close(&mut self, connection: Connection, now: Time) {
        match connection {
            Connection::Device(key) => self.shard.close(key, now),
            Connection::Relay(key) => self.router.close(key, now),
        }
    }

    /// Handles a directory from the operator.
    pub fn publish_directory(&mut self, directory: SignedDirectory, now: Time) {
        self.router.handle_input(RouterInput::Directory(directory), now);
    }

    /// Runs the timers, and processes and commits everything received so far. After an error the
    /// relay must be dropped.
    pub fn advance(&mut self, now: Time) -> Result<(), StorageError> {
        self.shard.advance(now);
        self.router.advance(now);
        let mut messages = Vec::new();
        loop {
            self.run_replica(now)?;
            messages.append(&mut self.replica.messages);
            messages.append(self.shard.messages());
            messages.append(self.router.messages());
            if messages.is_empty() {
                return Ok(());
            }
            let mut queue = VecDeque::from(std::mem::take(&mut messages));
            while let Some(message) = queue.pop_front() {
                match message {
                    Message::Router(input) => self.router.handle_input(input, now),
                    Message::Merger(index, batch) => {
                        self.mergers[index].handle_batch(batch);
                        let outputs = self.mergers[index].messages().drain(..);
                        outputs.rev().for_each(|output| queue.push_front(output));
                    }
                    Message::Shard(_, input) => self.shard.handle_input(input, now),
                    Message::Replica(input) => self.replica_inputs.push(input),
                    Message::Reader(job) => reader::run_job(&self.store, job, &mut messages)?,
                    Message::Topology(topology) => self.topology = topology,
                    Message::Dial(id) => self.dials.push_back(id),
                }
            }
        }
    }

    fn run_replica(&mut self, now: Time) -> Result<(), StorageError> {
        if self.commit_start_time.take_if(|time| *time + self.commit_duration <= now).is_some() {
            self.replica.commit(now)?;
        }
        if self.commit_start_time.is_some() {
            return Ok(());
        }
        self.replica_inputs
            .drain(..)
            .try_for_each(|input| self.replica.handle_input(input, now))?;
        self.replica.advance(now)?;
        if self.commit_duration.is_zero() || !self.replica.has_staged_events() {
            return self.replica.commit(now);
        }
        self.commit_start_time = Some(now);
        Ok(())
    }

    /// Returns when to call [`Relay::advance`] and [`Relay::poll_action`] if nothing is received.
    pub fn get_deadline(&self) -> Time {
        let commit_end = self.commit_start_time.map(|time| time + self.commit_duration);
        let replica_deadline = commit_end.unwrap_or_else(|| self.replica.get_deadline());
        self.shard.get_deadline().min(self.router.get_deadline()).min(replica_deadline)
    }

    /// Returns the next thing to do.
    pub fn poll_action(&mut self, now: Time) -> Option<Action> {
        (self.router.poll_output(now).map(Connection::Relay))
            .or_else(|| self.shard.poll_output(now).map(Connection::Device))
            .map(Action::Write)
            .or_else(|| self.dials.pop_front().map(Action::Dial))
    }

    /// Returns true if [`Self::take_output`] should be called although the connection has no room.
    pub fn is_closing(&self, connection: Connection) -> bool {
        match connection {
            Connection::Device(key) => self.shard.is_closing(key),
            Connection::Relay(key) => self.router.is_closing(key),
        }
    }

    /// Appends the next chunk of a connection's output to `buffer`.
    pub fn take_output(
        &mut self,
        connection: Connection,
        buffer: &mut Vec<u8>,
        now: Time,
    ) -> OutputState {
        match connection {
            Connection::Device(key) => take_chunk(&mut self.shard, key, buffer, now),
            Connection::Relay(key) => take_chunk(&mut self.router, key, buffer, now),
        }
    }

    /// Makes the relay take its threads for saturated, so that slow requests count as an overload.
    pub fn set_saturated(&mut self, is_saturated: bool) {
        self.context.load.set_saturated_thread(is_saturated);
    }

    /// Makes live output wait for an uplink that has no room, or ends that.
    pub fn set_uplink_full(&mut self, is_full: bool) {
        let delays =
            UplinkDelays { live: is_full.then_some(Time::ZERO), ..UplinkDelays::default() };
        self.shard.set_uplink_delays(delays);
        self.router.set_uplink_delays(delays);
    }

    /// Like [`Self::take_output`], for an uplink that has no room for backlog.
    pub fn take_live_output(
        &mut self,
        connection: Connection,
        buffer: &mut Vec<u8>,
        now: Time,
    ) -> OutputState {
        match connection {
            Connection::Device(key) => {
                self.shard.take_output(key, buffer, OUTPUT_CHUNK_LENGTH, now)
            }
            Connection::Relay(key) => {
                self.router.take_output(key, buffer, OUTPUT_CHUNK_LENGTH, now)
            }
        }
    }
}

/// Takes live output, and fills the rest of the chunk with backlog.
fn take_chunk(
    endpoint: &mut impl Endpoint,
    key: ConnectionKey,
    buffer: &mut Vec<u8>,
    now: Time,
) -> OutputState {
    let end = buffer.len() + OUTPUT_CHUNK_LENGTH;
    let state = endpoint.take_output(key, buffer, OUTPUT_CHUNK_LENGTH, now);
    if state != OutputState::Drained {
        return state;
    }
    endpoint.take_paced_output(
        key,
        Traffic::Backlog,
        buffer,
        end.saturating_sub(buffer.len()),
        now,
    );
    if endpoint.has_paced_output(key, Traffic::Backlog) {
        OutputState::More
    } else {
        OutputState::Drained
    }
}
