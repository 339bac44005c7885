//! The sync client: connects the links, the sessions, the publisher and the store.

mod catch_up;
mod congestion;
mod directories;
mod frames;
mod gaps;
mod gateway;
mod leases;
mod preconditions;
mod push;
mod requests;
mod sealing;
mod sessions;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::directory_transfer::DirectoryPage;
use hoska_wire::{Class, Envelope, SignedDirectory, Topic};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::gateway::Gateway;
pub(crate) use self::push::PushRegistration;
use self::requests::RequestAccount;
use self::sealing::Outage;
use crate::arrivals::RefusedDownloads;
use crate::background::BackgroundShare;
use crate::backoff::{Backoff, RecentCount};
use crate::binding::Bindings;
use crate::confirmations::Confirmations;
use crate::downloads::Downloads;
use crate::freshness::Freshness;
use crate::history::History;
use crate::leases::Leases;
use crate::links::Links;
use crate::lookups::Lookups;
use crate::publisher::Publisher;
use crate::reconciler::{Reconciler, SYNCED_CLASSES};
use crate::session::Session;
use crate::store::SyncStore;
use crate::streams::Streams;
use crate::subscription_limit::SubscriptionLimit;
use crate::subscriptions::Subscriptions;
use crate::waits::Waits;
use crate::{ConnectionId, Connectivity, STORE_RETRY_DELAY, Time, Transport};
use hoska_base::Error;
use hoska_base::thread_pool::LazyPool;

/// Leaves time to catch up within ten seconds after space is freed.
const STORAGE_FULL_BACKOFF: Backoff =
    Backoff { initial: STORE_RETRY_DELAY, max: Duration::from_secs(6) };

/// Lets a device compare this many topics in one round trip.
const MAX_QUERY_COUNT: usize = 128;

/// Bounds what a slow disk adds to the windows, and so to the latency of live events.
const MAX_LOCAL_DELAY: Duration = Duration::from_secs(2);

/// A part of [`Client::step`]. What one has sent should leave before the next, which may commit.
#[derive(Clone, Copy, Debug, Default)]
pub enum StepPhase {
    /// Runs the timers of the connections.
    #[default]
    Start,
    /// Commits the input, and sends what follows from it.
    Input {
        /// Whether the step commits events.
        is_receiving: bool,
    },
    /// Commits receipts.
    Reports {
        /// As before.
        is_receiving: bool,
    },
}

/// Keeps a [`SyncStore`] synchronized with the relays of its network.
pub struct Client {
    links: Links,
    subscriptions: Subscriptions,
    subscription_limit: SubscriptionLimit,
    sessions: BTreeMap<ConnectionId, Session>,
    /// The edge for which the sessions were last updated.
    edge: Option<ConnectionId>,
    reconciler: Reconciler,
    confirmations: Confirmations,
    freshness: Freshness,
    leases: Leases,
    /// Until when the device holds leases in low-power mode.
    activity_end_time: Time,
    has_user_activity: bool,
    outage: Option<Outage>,
    /// Until when at most the edge only announces events. Without a lease, only control events are downloaded.
    pause_end_time: Option<Time>,
    publisher: Publisher,
    bindings: Bindings,
    downloads: Downloads,
    streams: Streams,
    history: History,
    lookups: Lookups,
    waits: Waits,
    gateway: Gateway,
    /// Input that waits for the next step.
    arrivals: Vec<Envelope>,
    broadcasts: Vec<(ConnectionId, Topic, Bytes)>,
    directory_pages: Vec<(ConnectionId, DirectoryPage)>,
    /// Complete directories that the store has not stored yet.
    directories: Vec<SignedDirectory>,
    /// Each with the first revocation that the relay lacks.
    directory_requests: Vec<(ConnectionId, u32)>,
    has_new_interests: bool,
    /// Connected time that the store has not been told of.
    unreported_time: Duration,
    request_time: Option<Time>,
    request_share: BackgroundShare<RequestAccount>,
    store_retry_time: Option<Time>,
    storage_full_count: RecentCount,
    refused_downloads: RefusedDownloads,
    last_step_time: Option<Time>,
    is_caught_up: bool,
    received_bytes: u64,
    replica_rotation: usize,
    rng: StdRng,
}

impl Client {
    /// Creates a client that connects at its first step. `seed` determines all jitter.
    pub fn new(store: &impl SyncStore, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let links = Links::new(store.get_network(), store.get_inbox(), StdRng::from_rng(&mut rng));
        let directory = links.directory().clone();
        Self {
            links,
            subscriptions: Subscriptions::default(),
            subscription_limit: SubscriptionLimit::default(),
            sessions: BTreeMap::new(),
            edge: None,
            reconciler: Reconciler::new(directory, MAX_QUERY_COUNT, StdRng::from_rng(&mut rng)),
            confirmations: Confirmations::default(),
            freshness: Freshness::default(),
            leases: Leases::default(),
            activity_end_time: Time::ZERO,
            has_user_activity: false,
            outage: None,
            pause_end_time: None,
            publisher: Publisher::new(StdRng::from_rng(&mut rng)),
            bindings: Bindings::new(StdRng::seed_from_u64(seed.swap_bytes() ^ 1)),
            downloads: Downloads::new(),
            streams: Streams::default(),
            history: History::new(StdRng::seed_from_u64(!seed)),
            lookups: Lookups::new(StdRng::seed_from_u64(seed.reverse_bits())),
            waits: Waits::default(),
            gateway: Gateway::default(),
            arrivals: Vec::new(),
            broadcasts: Vec::new(),
            directory_pages: Vec::new(),
            directories: Vec::new(),
            directory_requests: Vec::new(),
            has_new_interests: true,
            unreported_time: Duration::ZERO,
            request_time: None,
            request_share: BackgroundShare::default(),
            store_retry_time: None,
            storage_full_count: RecentCount::new(2 * STORAGE_FULL_BACKOFF.max),
            refused_downloads: RefusedDownloads::default(),
            last_step_time: None,
            is_caught_up: false,
            received_bytes: 0,
            replica_rotation: rng.random::<u16>().into(),
            rng,
        }
    }

    /// Closes the connections at the next step and opens no more, or resumes connecting.
    pub fn set_offline(&mut self, is_offline: bool) {
        self.links.is_offline = is_offline;
    }

    /// Selects the low-power mode from the next step on.
    pub fn set_low_power(&mut self, is_low_power: bool) {
        self.links.is_low_power = is_low_power;
    }

    /// Lets `pool` help to parse large pages.
    pub fn set_thread_pool(&mut self, pool: LazyPool) {
        self.reconciler.thread_pool = pool;
    }

    /// Reports that the handshake of [`Transport::connect`] has completed.
    pub fn handle_connected(&mut self, connection: ConnectionId, now: Time) {
        self.links.handle_connected(connection, now);
    }

    /// Reports that a connection or an attempt has failed.
    pub fn handle_closed(&mut self, connection: ConnectionId, reason: &str, now: Time) {
        self.links.fail_link(connection, reason, now);
    }

    /// Reports that the process has not run for a while. Its connections may be dead and its
    /// membership stale, so it reconnects and seals nothing until it has caught up.
    pub fn handle_suspension(&mut self, store: &mut impl SyncStore) {
        self.links.close_all();
        (self.edge, self.outage) = (None, None);
        store.set_relays_unreachable(self.links.is_offline);
        self.mark_unsynced(store);
    }

    /// Reports how long the caller has just worked without reading its connections. The windows
    /// grow by that time, which would otherwise look like a queue on the link and shrink them.
    pub fn record_busy_time(&mut self, duration: Duration) {
        let delay = &mut self.links.local_delay;
        *delay = duration.min(MAX_LOCAL_DELAY).max(*delay * 3 / 4);
    }

    /// Commits the input that has accumulated, runs the timers and sends what follows from both.
    ///
    /// A store error loses nothing: relays keep what could not be committed, and the client
    /// downloads it again. The error appears in [`Connectivity::last_error`].
    pub fn step(&mut self, store: &mut impl SyncStore, transport: &mut impl Transport, now: Time) {
        let mut next = Some(StepPhase::Start);
        while let Some(phase) = next {
            next = self.run_phase(phase, store, transport, now);
        }
    }

    /// Runs one part of [`Client::step`], and returns the next. All get the same `now`.
    pub fn run_phase(
        &mut self,
        phase: StepPhase,
        store: &mut impl SyncStore,
        transport: &mut impl Transport,
        now: Time,
    ) -> Option<StepPhase> {
        match phase {
            StepPhase::Start => {
                Some(StepPhase::Input { is_receiving: self.start_step(store, transport, now) })
            }
            StepPhase::Input { is_receiving } => {
                if let Err(error) = self.commit_input(store, now) {
                    self.restart_downloads(store, &error, now);
                }
                self.send_output(store, transport, now);
                Some(StepPhase::Reports { is_receiving })
            }
            StepPhase::Reports { is_receiving } => {
                self.finish_step(store, transport, is_receiving, now);
                None
            }
        }
    }

    /// Returns whether events have arrived.
    fn start_step(
        &mut self,
        store: &mut impl SyncStore,
        transport: &mut impl Transport,
        now: Time,
    ) -> bool {
        let elapsed = now.saturating_sub(self.last_step_time.replace(now).unwrap_or(now));
        if self.edge.is_some() {
            self.unreported_time += elapsed;
        }
        self.store_retry_time = self.store_retry_time.filter(|time| *time > now);
        self.discard_long_queues(now);
        self.relieve_downlink(now);
        self.links.rebalance(
            self.subscriptions.count_topics(),
            self.reconciler.is_caught_up(),
            now,
        );
        self.links.advance(now);
        self.follow_outage(store, now);
        let is_receiving = !self.arrivals.is_empty();
        if is_receiving {
            // The link works on the next pages and publishes while this thread commits.
            self.send_output(store, transport, now);
        }
        is_receiving
    }

    fn finish_step(
        &mut self,
        store: &mut impl SyncStore,
        transport: &mut impl Transport,
        is_receiving: bool,
        now: Time,
    ) {
        match self.publisher.commit_reports(store, is_receiving, now) {
            // Receipts can queue a confirmation, for which no timer would start a step.
            Ok(true) => self.send_output(store, transport, now),
            Ok(false) => {}
            Err(error) => self.record_store_error(&error),
        }
        let is_work_waiting = self.reconciler.is_saturated()
            || self.publisher.is_saturated()
            || self.freshness.is_delayed(now);
        self.links.update_demand(self.subscriptions.iter_subscribed(), is_work_waiting, now);
        self.advance_waits(now);
    }

    /// Returns the latest time for the next [`Client::step`], or `None` if only input needs one.
    pub fn get_deadline(&self) -> Option<Time> {
        let Some(now) = self.last_step_time else { return Some(Time::ZERO) };
        // Nothing that reads the store runs before the retry time.
        let store_deadlines = [
            self.reconciler.get_deadline(),
            self.streams.get_deadline(),
            self.confirmations.get_deadline(now),
            self.freshness.get_deadline(now),
            self.request_time,
            self.refused_downloads.get_deadline(),
            self.lookups.get_deadline(now),
            self.bindings.get_deadline(),
            self.subscription_limit.get_deadline(),
            self.links.edge().and(self.history.get_deadline()),
        ];
        let store_deadline = self.store_retry_time.or(store_deadlines.into_iter().flatten().min());
        [
            self.links.get_deadline(now),
            self.publisher.get_deadline(),
            self.downloads.get_deadline(),
            self.waits.get_deadline(),
            self.get_pause_end_time(now),
            self.get_outage_deadline(now),
            store_deadline,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns the signature of the credential if a relay has refused it, and an outage has followed.
    pub fn find_refused_credential(&self) -> Option<hoska_wire::signature::Signature> {
        let outage = self.outage.as_ref().filter(|_| self.links.is_credential_refused)?;
        (self.last_step_time? >= outage.deadline).then_some(self.links.credential.signature)
    }

    /// Returns the state of the connections and of the catch-up.
    pub fn get_connectivity(&self) -> Connectivity {
        let is_connected = !self.links.is_stalled(self.last_step_time.unwrap_or_default());
        let [edge, standby] = [self.links.edge(), self.links.standby()]
            .map(|connection| self.links.get(connection.filter(|_| is_connected)?));
        let backlog_remaining = self.reconciler.count_remaining_events();
        let (push_relay_count, push_error) = push::summarize_results([edge, standby]);
        Connectivity {
            push_relay_count,
            push_error,
            edge: edge.map(|link| link.relay),
            standby: standby.map(|link| link.relay),
            round_trip_ms: edge.map(|link| link.round_trip.as_millis() as u64),
            // The round of an incomplete replica can end while that of another still downloads.
            is_caught_up: is_connected && self.is_caught_up && backlog_remaining == 0,
            is_low_power: self.links.is_low_power,
            backlog_remaining,
            backlog_downloaded: self.reconciler.downloaded_count,
            failover_count: self.links.failover_count,
            received_bytes: self.received_bytes,
            sent_bytes: self.links.sent_bytes,
            last_error: self.links.last_error.clone(),
            is_credential_refused: self.links.is_credential_refused,
            ..Connectivity::default()
        }
    }

    fn commit_input(&mut self, store: &mut impl SyncStore, now: Time) -> Result<(), Error> {
        self.history.update_outages(
            store,
            &self.links,
            &self.subscriptions,
            self.is_caught_up,
            now,
        )?;
        // A full store must still take the essential arrivals.
        if let Err(error) = self.report_connected_time(store, now) {
            self.record_store_error(&error);
        }
        if !self.arrivals.is_empty() {
            let arrivals = std::mem::take(&mut self.arrivals);
            self.reconciler.check_pages(store, now)?;
            self.reconciler.record_arrivals(&arrivals);
            self.leases.record_arrivals(&arrivals);
            self.commit_arrivals(store, arrivals, now)?;
        }
        if self.store_retry_time.is_some() {
            return Ok(());
        }
        self.update_directory(store)?;
        for (connection, topic, payload) in std::mem::take(&mut self.broadcasts) {
            let is_from_edge = Some(connection) == self.links.edge();
            if !self.history.handle_broadcast(
                store,
                &mut self.reconciler,
                topic,
                &payload,
                is_from_edge,
                now,
            )? {
                self.gateway.record_broadcast(topic, &payload);
                store.handle_broadcast(topic, &payload)?;
            }
        }
        self.follow_changes(store, now)?;
        self.check_streams(store, now)?;
        self.request_missing(store, now)?;
        self.advance_catch_up(store, now)?;
        self.advance_lookups(store, now)?;
        // Finishing a carried topic or expiring orphans may have changed the topics again.
        self.follow_changes(store, now)?;
        let topology = (self.links.directory(), self.reconciler.routes());
        self.bindings.advance(store, &mut self.publisher, topology, now)
    }

    /// A full store still takes control and urgent events, so only the messages are downloaded again.
    fn commit_arrivals(
        &mut self,
        store: &mut impl SyncStore,
        arrivals: Vec<Envelope>,
        now: Time,
    ) -> Result<(), Error> {
        let Some(error) = self.refused_downloads.commit_essential(
            store,
            &mut self.reconciler,
            arrivals,
            SyncStore::receive,
            now,
        )?
        else {
            return Ok(());
        };
        self.record_store_error(&error);
        let delay =
            STORAGE_FULL_BACKOFF.draw_delay(self.storage_full_count.get(now), &mut self.rng);
        self.storage_full_count.increment(now);
        self.reconciler.suspend_messages(now + delay);
        self.subscriptions
            .iter_subscribed()
            .for_each(|topic| self.confirmations.reset_class(store, topic, Class::Message));
        Ok(())
    }

    fn send_output(
        &mut self,
        store: &mut impl SyncStore,
        transport: &mut impl Transport,
        now: Time,
    ) {
        self.follow_roles(store, now);
        self.collect_changes(store);
        let routes = self.reconciler.routes();
        if let Err(error) = self.publisher.dispatch(store, &mut self.links, routes, now) {
            self.record_store_error(&error);
        }
        self.reconciler
            .dispatch_queries(&mut (&mut self.links, &self.subscriptions, &mut self.sessions), now);
        let request_delay = self.get_request_delay();
        self.downloads.advance(&mut self.links, request_delay, now);
        self.reconciler.set_stalled_queries(self.downloads.list_stalled_queries());
        self.answer_directory_requests(store);
        self.links.flush(transport, now);
    }

    /// Returns what this device adds to the latency of a download, which is no queue on the downlink.
    fn get_request_delay(&self) -> Duration {
        self.links.local_delay + self.publisher.get_queue_delay()
    }

    fn mark_unsynced(&mut self, store: &mut impl SyncStore) {
        self.is_caught_up = false;
        self.freshness.record_gap(store);
        self.subscriptions
            .iter_subscribed()
            .for_each(|topic| self.confirmations.reset_topic(store, topic));
    }

    fn restart_downloads(&mut self, store: &mut impl SyncStore, error: &Error, now: Time) {
        self.record_store_error(error);
        self.mark_unsynced(store);
        self.leases.reset_topics(|_| true);
        self.store_retry_time.get_or_insert(now + STORE_RETRY_DELAY);
        self.reconciler.restart_rounds(|_| true, &SYNCED_CLASSES);
    }

    fn record_store_error(&mut self, error: &Error) {
        tracing::warn!(%error, "store operation failed and will be retried");
        self.links.last_error = Some(error.to_string());
    }
}
