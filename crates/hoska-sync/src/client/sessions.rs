//! Keeps the subscriptions in step with the roles of the connections and with the store's topics.

use hoska_wire::Topic;
use hoska_wire::frame::SubscriptionMode;

use super::Client;
use crate::confirmations::get_fallback_timeout;
use crate::link::MAX_ROUND_TRIP;
use crate::reconciler::SYNCED_CLASSES;
use crate::session::Session;
use crate::store::{MAX_SYNC_AGE, SyncStore, TopicMode};
use crate::subscriptions::InterestChange;
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// The subscriptions of a new auditor that leave at once, which is one packet. More would keep the
/// edge's publishes and comparisons from a 2G uplink for seconds.
const MAX_IMMEDIATE_AUDIT_COUNT: usize = 32;

impl Client {
    pub(super) fn collect_changes(&mut self, store: &mut impl SyncStore) {
        let changes = store.take_changes();
        self.has_new_interests |= changes.has_new_interests;
        self.has_user_activity |= changes.has_user_activity;
        if changes.has_unchecked_grants {
            self.lookups.notice_unchecked_grants();
        }
        if changes.has_unbound_events {
            self.bindings.notice_unbound_events();
        }
        if changes.has_new_uploads {
            self.publisher.notice_new_uploads();
        }
        for topic in changes.stale_topics {
            self.reconciler.restart_rounds(|other| other == topic, &SYNCED_CLASSES);
            self.confirmations.reset_topic(store, topic);
            self.freshness.reset_topic(store, topic);
            self.leases.restart_topic(topic, store.read_clock());
            self.is_caught_up = false;
        }
        for topic in changes.imported_topics {
            self.reconciler.record_import(topic);
            self.publisher.record_import(topic);
        }
        for topic in self.publisher.take_unblocked_topics() {
            self.reconciler.record_import(topic);
        }
    }

    pub(super) fn handle_subscription_limit(
        &mut self,
        connection: ConnectionId,
        limit: usize,
        now: Time,
    ) {
        let Some(link) = self.links.get(connection) else { return };
        self.has_new_interests |=
            self.subscription_limit.record_limit(link.relay, limit, self.links.directory());
        // The relay's own `Close` would exclude it for seconds.
        if self.sessions.contains_key(&connection)
            && self.subscriptions.iter_subscribed().count() > limit
        {
            let reason = format!("the device has more topics than max_subscriptions ({limit})");
            self.links.fail_link(connection, &reason, now);
        }
    }

    pub(super) fn follow_changes(
        &mut self,
        store: &mut impl SyncStore,
        now: Time,
    ) -> Result<(), Error> {
        // Relays authorize a connection once, so those of an applicant stay restricted.
        if self.links.adopt_credential(store.get_network()) {
            self.handle_suspension(store);
        }
        self.follow_roles(store, now);
        self.collect_changes(store);
        for topic in self.subscription_limit.take_due_topics(now) {
            self.reconciler.invalidate(topic, &SYNCED_CLASSES, None);
        }
        self.has_new_interests |=
            self.subscription_limit.has_new_drafts(store.get_groups_with_drafts());
        if !self.has_new_interests || self.links.is_offline {
            return Ok(());
        }
        let mut interests = store.list_topics()?;
        self.subscription_limit.apply_limit(&mut interests, store, &self.subscriptions, now);
        let changes = self.subscriptions.replace_interests(interests);
        self.has_new_interests = false;
        self.history.invalidate_outages();
        for (old, new) in &changes {
            new.iter().for_each(|new| self.reconciler.set_interest(new));
            let Some(old) = old else { continue };
            match new {
                None => self.reconciler.remove_topic(old.topic),
                Some(new) if new.message_epochs != old.message_epochs => {
                    self.confirmations.reset_messages(store, old.topic);
                }
                Some(_) => {}
            }
            if old.mode == TopicMode::Subscribed
                && new.as_ref().is_some_and(|it| it.mode == TopicMode::Archived)
            {
                // Members whose evidence precedes the device's removal can seal for it this much longer.
                self.reconciler.schedule_comparison(old.topic, now + MAX_SYNC_AGE);
            }
            if !self.subscriptions.is_subscribed(old.topic) {
                self.confirmations.reset_topic(store, old.topic);
                self.freshness.reset_topic(store, old.topic);
                self.leases.reset_topics(|other| other == old.topic);
                self.sessions.values_mut().for_each(|session| session.forget_versions(old.topic));
            }
        }
        for (&connection, session) in &self.sessions {
            let frames = self.subscriptions.build_frames(&changes, session.mode);
            frames.iter().for_each(|frame| self.links.send(connection, frame));
        }
        Ok(())
    }

    /// Subscribes each connection that has a new role, and compares every topic through it.
    pub(super) fn follow_roles(&mut self, store: &mut impl SyncStore, now: Time) {
        let (edge, mut unsynced_edge) = (self.links.edge(), None);
        if edge != std::mem::replace(&mut self.edge, edge) {
            // The promotion of an auditor that has been subscribed all along leaves the device synced.
            if !edge.and_then(|id| self.links.get(id)).is_some_and(|link| link.has_overlapped_edge)
            {
                self.mark_unsynced(store);
                unsynced_edge = edge;
            }
            (self.is_caught_up, self.reconciler.downloaded_count) = (false, 0);
            // A relay that has failed may have lost messages, which only a round shows.
            self.reconciler.unblock_messages();
        }
        self.request_leases(store, now);
        let is_backed_up = |id| self.publisher.is_backed_up(id) || self.downloads.is_blocked(id);
        let routes = self.links.list_routes(is_backed_up, now);
        self.sessions.retain(|id, _| routes.iter().any(|route| route.connection == *id));
        for route in self.reconciler.routes() {
            if route.is_responsive && !self.sessions.contains_key(&route.connection) {
                let timeout = get_fallback_timeout(route.round_trip.min(MAX_ROUND_TRIP));
                self.freshness.record_lost_connection(timeout, now);
            }
        }
        self.reconciler.set_routes(&routes, self.get_request_delay(), now);
        self.reconciler.set_overload_end_time(self.links.get_overload_end_time());
        let mut new_connections = Vec::new();
        for connection in routes.iter().map(|route| route.connection) {
            let is_edge = self.links.is_delivering(connection) && self.pause_end_time.is_none();
            let mode = if is_edge { SubscriptionMode::Deliver } else { SubscriptionMode::Audit };
            match self.sessions.get_mut(&connection) {
                // Only a round syncs a topic again, also if a former edge returns with its mode unchanged.
                Some(session) if session.mode == mode && unsynced_edge != Some(connection) => {
                    continue;
                }
                Some(session) => {
                    if std::mem::replace(&mut session.mode, mode) != mode {
                        self.links.send_mode(connection, mode);
                    }
                    for topic in self.subscriptions.list_topics() {
                        self.restart_stream(connection, topic);
                    }
                }
                None => {
                    self.sessions.insert(connection, Session::new(mode));
                    new_connections.push(connection);
                }
            }
            self.streams.cancel_checks(|_, other| other == connection);
        }
        self.links.send_partners(self.pause_end_time.is_some());
        if new_connections.is_empty() {
            return;
        }
        self.freshness.revoke_fallbacks(store, now);
        // The comparisons that drafts wait for precede the other subscriptions, which take seconds on 2G.
        let (preferred, others): (Vec<_>, Vec<_>) =
            self.subscriptions.list_as_changes().into_iter().partition(|(_, new)| {
                new.as_ref().is_some_and(|new| self.reconciler.is_preferred(new.topic))
            });
        if !preferred.is_empty() {
            self.subscribe_topics(&new_connections, &preferred);
            let sink = &mut (&mut self.links, &self.subscriptions, &mut self.sessions);
            if let Err(error) = self.reconciler.start_preferred_rounds(store, sink, now) {
                self.restart_downloads(store, &error, now);
            }
        }
        self.subscribe_topics(&new_connections, &others);
    }

    fn subscribe_topics(&mut self, connections: &[ConnectionId], changes: &[InterestChange]) {
        for &connection in connections {
            let Some(session) = self.sessions.get_mut(&connection) else { continue };
            let immediate_count = match session.mode {
                SubscriptionMode::Deliver => changes.len(),
                SubscriptionMode::Audit => changes.len().min(MAX_IMMEDIATE_AUDIT_COUNT),
            };
            let (immediate, deferred) = changes.split_at(immediate_count);
            session.deferred_topics.extend(iter_new_topics(deferred));
            let frames = self.subscriptions.build_frames(immediate, session.mode);
            frames.iter().for_each(|frame| self.links.send(connection, frame));
            iter_new_topics(changes).for_each(|topic| self.restart_stream(connection, topic));
        }
    }
}

fn iter_new_topics(changes: &[InterestChange]) -> impl Iterator<Item = Topic> {
    changes.iter().filter_map(|(_, new)| Some(new.as_ref()?.topic))
}
