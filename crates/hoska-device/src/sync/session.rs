//! What the device does on the edge's connection or on an auditor's.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, FrontCoded, Handle, MAX_SHARED_LENGTH, SubscriptionMode};
use hoska_wire::{Class, Envelope};
use rand::rngs::StdRng;

use super::link::Link;
use super::links::Links;
use super::reconciler::{OutgoingQuery, Reconciler, SYNCED_CLASSES, UploadPolicy};
use super::subscriptions::{InterestChange, Subscriptions};
use super::{ConnectionId, Time};

/// Lets a device compare this many topics in one round trip.
const MAX_EDGE_QUERIES: usize = 128;
/// The second comparison is paced, so that it never fills a slow uplink.
const MAX_STANDBY_QUERIES: usize = 16;
/// Longer than the time in which an edge gives up on its holders and says so.
const QUERY_TIMEOUT: Duration = Duration::from_millis(4500);

/// For the standby, and for an edge that no standby can replace. Closing either costs a handshake,
/// and closing the edge stops deliveries and sends that still work.
const CLOSING_QUERY_TIMEOUT: Duration = Duration::from_secs(15);

/// The sessions of all connections that have a role.
#[derive(Default)]
pub(super) struct Sessions {
    pub edge: Option<Session>,
    /// Those of the standby and of the listeners.
    pub auditors: Vec<Session>,
    pub standby: Option<ConnectionId>,
}

impl Sessions {
    pub fn iter(&self) -> impl Iterator<Item = &Session> {
        self.edge.iter().chain(&self.auditors)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.edge.iter_mut().chain(&mut self.auditors)
    }

    pub fn has_auditor(&self, connection: ConnectionId) -> bool {
        self.auditors.iter().any(|session| session.connection == connection)
    }

    pub fn find_mut(&mut self, connection: ConnectionId) -> Option<&mut Session> {
        self.iter_mut().find(|session| session.connection == connection)
    }
}

/// Twice the time of the longest message on a 2G uplink.
const MAX_UPLOAD_WAIT: Duration = Duration::from_secs(22);

/// The progress of an edge's catch-up.
#[derive(Clone, Copy)]
pub(super) enum CatchUp {
    Finished,
    RunningSince(Time),
    /// Running, and the standby has been asked for a sample of it.
    Sampled,
}

pub(super) struct Session {
    pub connection: ConnectionId,
    pub mode: SubscriptionMode,
    pub reconciler: Reconciler,
    /// The bytes that an auditor has delivered although it was not asked to.
    pub ignored_length: usize,
    pub catch_up: CatchUp,
    /// The start of the last envelope of each handle.
    previous_deliveries: BTreeMap<Handle, Vec<u8>>,
}

impl Session {
    pub fn new(connection: ConnectionId, mode: SubscriptionMode, rng: StdRng) -> Self {
        let reconciler = create_reconciler(mode, rng);
        Self {
            connection,
            mode,
            reconciler,
            ignored_length: 0,
            catch_up: CatchUp::Finished,
            previous_deliveries: BTreeMap::new(),
        }
    }

    /// Forgets all progress, because downloaded events were not committed.
    pub fn restart_rounds(&mut self, subscriptions: &Subscriptions, rng: StdRng, start_time: Time) {
        self.reconciler = create_reconciler(self.mode, rng);
        self.update_topics(&subscriptions.list_as_changes(), start_time);
    }

    /// Passes `changes` to the reconciler. The standby's rounds follow those of the edge.
    pub fn update_topics(&mut self, changes: &[InterestChange], start_time: Time) {
        for (old, new) in changes {
            let Some(new) = new else {
                old.iter().for_each(|old| self.reconciler.remove_topic(old.topic));
                continue;
            };
            self.reconciler.set_interest(new);
            let has_same_control = old.as_ref().is_some_and(|old| {
                (old.mode, old.wrap_hint, &old.control_epochs)
                    == (new.mode, new.wrap_hint, &new.control_epochs)
            });
            let (classes, policy) = match (new.has_imports, has_same_control) {
                (true, _) => (&Class::ALL[..], UploadPolicy::Always),
                (false, true) => (&SYNCED_CLASSES[1..], UploadPolicy::Confirm),
                (false, false) => (&SYNCED_CLASSES[..], UploadPolicy::Confirm),
            };
            if self.mode == SubscriptionMode::Deliver {
                self.reconciler.schedule_rounds(new.topic, classes, policy, start_time);
            }
        }
    }

    pub fn dispatch_queries(&mut self, link: &mut Link, now: Time) {
        let is_link_fast = link.is_fast();
        let send = |OutgoingQuery { topic, wrap_hint, holder, query }| {
            link.send_request(|request_id| DeviceFrame::Query {
                request_id,
                topic,
                wrap_hint,
                holder,
                query,
            })
        };
        self.reconciler.dispatch_queries(send, is_link_fast, now);
    }

    /// Returns `None` if the delivery is corrupt.
    pub fn expand_delivery(&mut self, handle: Handle, coded: &FrontCoded) -> Option<Envelope> {
        let previous = self.previous_deliveries.entry(handle).or_default();
        let bytes = coded.expand(previous).ok()?;
        bytes[..bytes.len().min(MAX_SHARED_LENGTH)].clone_into(previous);
        Envelope::parse(bytes).ok()
    }

    /// Returns when the relay counts as stalling the catch-up.
    pub fn get_query_timeout(&self, links: &Links, now: Time) -> Option<Time> {
        let link = links.get(self.connection)?;
        let start = self.reconciler.get_stall_start()?.max(link.last_long_frame_progress);
        let timeout = if self.mode == SubscriptionMode::Deliver && links.has_working_standby(now) {
            QUERY_TIMEOUT * links.get_stall_factor(now)
        } else {
            CLOSING_QUERY_TIMEOUT
        };
        // A query waits behind the publishes on the uplink.
        let upload_time = links.long_upload_end.saturating_sub(start).min(MAX_UPLOAD_WAIT);
        Some(start + upload_time + timeout + link.get_tolerance())
    }
}

fn create_reconciler(mode: SubscriptionMode, rng: StdRng) -> Reconciler {
    match mode {
        SubscriptionMode::Deliver => Reconciler::new(MAX_EDGE_QUERIES, rng),
        SubscriptionMode::Audit => {
            let mut reconciler = Reconciler::new(MAX_STANDBY_QUERIES, rng);
            reconciler.shuffles_fetches = true;
            reconciler
        }
    }
}
