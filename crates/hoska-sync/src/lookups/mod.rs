//! Looks up users' revocations for calls that wait, and for the store's unchecked grants.
//!
//! A lookup subscribes to nothing and stores no event, because anyone with a contact can fill the inbox.

mod connections;
mod lookup;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_group::{RevocationInbox, UserId, UserLog};
use hoska_wire::frame::{Refusal, RelayFrame, RequestId};
use hoska_wire::{Directory, RelayId};
use rand::rngs::StdRng;

use self::connections::DirectConnections;
use self::lookup::{Lookup, MAX_PATH_COUNT, Response};
use crate::backoff::{Backoff, draw_retry_delay};
use crate::evidence::Evidence;
use crate::links::Links;
use crate::store::{LookupOutcome, LookupOutcomes, SyncStore};
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// The queries in flight on one connection: a full group, or about a second of a 2G uplink.
const MAX_FAST_QUERIES: usize = 256;
const MAX_SLOW_QUERIES: usize = 64;
const RETRY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(2), max: Duration::from_mins(10) };

pub(super) struct Lookups {
    running: BTreeMap<UserId, Lookup>,
    routes: BTreeMap<ConnectionId, Route>,
    direct_connections: DirectConnections,
    /// Logs that are not committed yet.
    logs: Vec<UserLog>,
    /// The users whose outcomes the store waits for.
    unchecked_users: BTreeSet<UserId>,
    /// When to ask the store for its users again.
    listing_time: Option<Time>,
    retry_count: u32,
    rng: StdRng,
}

#[derive(Default)]
struct Route {
    in_flight: BTreeMap<RequestId, UserId>,
    paused_until: Option<Time>,
}

impl Lookups {
    pub fn new(rng: StdRng) -> Self {
        Self {
            running: BTreeMap::new(),
            routes: BTreeMap::new(),
            direct_connections: DirectConnections::default(),
            logs: Vec::new(),
            unchecked_users: BTreeSet::new(),
            listing_time: Some(Time::ZERO),
            retry_count: 0,
            rng,
        }
    }

    /// Replaces a running lookup, whose answers may be older than a revocation.
    pub fn start_lookup(&mut self, inbox: RevocationInbox) {
        self.running.insert(inbox.user_id(), Lookup::new(inbox));
    }

    /// Stops the lookups that neither the store nor `is_awaited` needs.
    pub fn retain_lookups(&mut self, is_awaited: impl Fn(&UserId) -> bool) {
        self.running.retain(|user, _| self.unchecked_users.contains(user) || is_awaited(user));
    }

    pub fn notice_unchecked_grants(&mut self) {
        (self.listing_time, self.retry_count) = (Some(Time::ZERO), 0);
    }

    /// Consumes `frame` if it responds to a lookup, and otherwise returns it.
    pub fn filter_frame(
        &mut self,
        connection: ConnectionId,
        frame: RelayFrame,
        directory: &Directory,
        now: Time,
    ) -> Option<RelayFrame> {
        let (
            &(RelayFrame::Answer { request_id, .. } | RelayFrame::Refused { request_id, .. }),
            Some(route),
        ) = (&frame, self.routes.get_mut(&connection))
        else {
            return Some(frame);
        };
        let Some(user) = route.in_flight.remove(&request_id) else { return Some(frame) };
        let response = match frame {
            RelayFrame::Answer { answer, coverage, .. } => Response::Answer {
                answer,
                has_quorum: Evidence::evaluate(coverage, directory).has_quorum,
            },
            RelayFrame::Refused { refusal: Refusal::Overloaded { retry_after_ms }, .. } => {
                let lookup = self.running.get(&user);
                if lookup.is_some_and(|lookup| lookup.is_relay_overloaded(connection)) {
                    let delay = draw_retry_delay(retry_after_ms, &mut self.rng);
                    route.paused_until = Some(now + delay);
                }
                Response::Overloaded
            }
            _ => Response::Refused,
        };
        let lookup = self.running.get_mut(&user)?;
        lookup.handle_response((connection, request_id), response, &mut self.logs);
        None
    }

    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        let deadlines = self.running.values().map(|lookup| lookup.get_deadline(now));
        let pauses = self.routes.values().map(|route| route.paused_until);
        deadlines.chain(pauses).chain([self.listing_time]).flatten().min()
    }

    /// Commits the logs that have arrived, sends queries, and returns the lookups that have ended.
    pub fn advance(
        &mut self,
        store: &mut impl SyncStore,
        links: &mut Links,
        now: Time,
    ) -> Result<LookupOutcomes, Error> {
        if !self.logs.is_empty() {
            store.record_revocations(&self.logs)?;
            self.logs = Vec::new();
        }
        if self.listing_time.is_some_and(|time| now >= time) {
            for inbox in store.list_unchecked_users()? {
                self.unchecked_users.insert(inbox.user_id());
                self.running.entry(inbox.user_id()).or_insert_with(|| Lookup::new(inbox));
            }
            self.listing_time = None;
        }
        self.routes.retain(|connection, route| {
            route.paused_until.take_if(|time| now >= *time);
            let is_idle = route.in_flight.is_empty() && route.paused_until.is_none();
            links.get(*connection).is_some() && !is_idle
        });
        if self.running.is_empty() || links.edge().is_none() {
            self.direct_connections = DirectConnections::default();
        } else {
            let is_delayed = self.running.values().any(|lookup| lookup.needs_further_relay(now));
            let relay_count = if is_delayed { MAX_PATH_COUNT } else { 2 };
            let connections = self.direct_connections.select_connections(
                links,
                store.get_inbox(),
                relay_count,
                self.running.values().map(Lookup::topic),
                now,
            );
            self.send_queries(&connections, links, now);
        }
        self.finish_lookups(store, links, now)
    }

    fn send_queries(
        &mut self,
        connections: &BTreeMap<RelayId, ConnectionId>,
        links: &mut Links,
        now: Time,
    ) {
        self.running.values_mut().for_each(|lookup| lookup.update_reads(connections));
        for &connection in connections.values() {
            let Some(link) = links.get(connection).filter(|link| link.is_responsive(now)) else {
                continue;
            };
            let max_count = if link.is_fast() { MAX_FAST_QUERIES } else { MAX_SLOW_QUERIES };

            let route = self.routes.entry(connection).or_default();
            for (&user, lookup) in &mut self.running {
                if route.paused_until.is_none() && route.in_flight.len() < max_count {
                    let request_id = lookup.send_query(connection, links);
                    route.in_flight.extend(request_id.map(|request_id| (request_id, user)));
                }
                if let Some(link) = links.get(connection) {
                    lookup.start_timeouts(link, links.get_overload_end_time(), now);
                }
            }
        }
    }

    fn finish_lookups(
        &mut self,
        store: &mut impl SyncStore,
        links: &Links,
        now: Time,
    ) -> Result<LookupOutcomes, Error> {
        let outcomes: LookupOutcomes = (self.running.iter())
            .filter_map(|(user, lookup)| Some((*user, lookup.get_outcome(links, now)?)))
            .collect();
        let mut reported = outcomes.clone();
        reported.retain(|user, _| self.unchecked_users.contains(user));
        // Two replicas of three complete a lookup. Both may have lost their disks, so it is repeated
        // until the third returns.
        let (mut repeated_inboxes, mut finished_users) = (Vec::new(), Vec::new());
        for (user, lookup) in &self.running {
            if outcomes.get(user) != Some(&LookupOutcome::Complete) {
                continue;
            }
            if lookup.lacks_replica(links) {
                repeated_inboxes.push(lookup.inbox().clone());
            } else if reported.contains_key(user) {
                finished_users.push(*user);
            }
        }
        if !repeated_inboxes.is_empty() || !finished_users.is_empty() {
            store.update_repeated_lookups(&repeated_inboxes, &finished_users)?;
        }
        if !reported.is_empty() {
            store.finish_lookups(&reported)?;
        }
        for user in outcomes.keys() {
            self.unchecked_users.remove(user);
            self.running.remove(user);
        }
        let needs_retry = !repeated_inboxes.is_empty()
            || reported.values().any(|outcome| *outcome == LookupOutcome::Partial);
        if needs_retry && self.listing_time.is_none() {
            self.listing_time =
                Some(now + RETRY_BACKOFF.draw_delay(self.retry_count, &mut self.rng));
            self.retry_count += 1;
        }
        Ok(outcomes)
    }
}
