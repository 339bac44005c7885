//! Starts the fetches and rounds that checkpoints and the live streams call for.

use std::time::Duration;

use hoska_wire::frame::ReplicaVersion;
use hoska_wire::placement::{PRIMARY_COUNT, SAVED_RECEIPT_COUNT};
use hoska_wire::{Class, Envelope, RelayId, Topic};

use super::Client;
use crate::path::Path;
use crate::store::SyncStore;
use crate::streams::Announcement;
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// An announced event is fetched after at most this long, because a joiner needs several in a row.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(2);

impl Client {
    /// Compares with one replica of each new version. The connections choose different replicas, so
    /// that one which lies cannot mislead both. A lone connection asks two.
    pub(super) fn handle_checkpoint(
        &mut self,
        connection: ConnectionId,
        topic: Topic,
        versions: Vec<ReplicaVersion>,
        now: Time,
    ) {
        let mut routes = self.links.list_routes(|_| false, now);
        routes.retain(|route| route.is_responsive);
        let index = routes.iter().position(|route| route.connection == connection);
        let (Some(index), Some(session)) = (index, self.sessions.get_mut(&connection)) else {
            return;
        };
        let directory = self.links.directory();
        // A route has every full fallback replica that precedes those with space.
        let max_count = directory.relays.len().max(PRIMARY_COUNT + SAVED_RECEIPT_COUNT);
        for ReplicaVersion { version, replicas } in versions.into_iter().take(max_count) {
            let ids =
                replicas.iter().take(max_count).map(|prefix| directory.resolve_prefix(prefix));
            // The relay's directory may be newer. The answer to a comparison names the versions again.
            let Some(mut replicas) = Option::<Vec<RelayId>>::from_iter(ids) else {
                return self.restart_stream(connection, topic);
            };
            if replicas.is_empty() || !session.record_version(topic, version) {
                continue;
            }
            // Spreads the devices over the replicas.
            let rotation = (self.replica_rotation + index) % replicas.len();
            replicas.rotate_left(rotation);
            let is_connected = |id: &RelayId| routes.iter().any(|route| route.relay == *id);
            replicas.sort_by_key(|id| (*id != routes[index].relay, is_connected(id)));
            let count = if routes.len() > 1 || replicas[0] == routes[index].relay { 1 } else { 2 };
            for &replica in replicas.iter().take(count) {
                let path = Path { connection, relay: routes[index].relay, replica };
                self.reconciler.compare_replica(topic, path);
            }
        }
    }

    /// Compares a topic whose live stream has a gap that no checkpoint describes.
    pub(super) fn restart_stream(&mut self, connection: ConnectionId, topic: Topic) {
        if let Some(session) = self.sessions.get_mut(&connection) {
            session.forget_versions(topic);
            self.reconciler.compare_topic(topic, connection);
        }
    }

    /// Passes `envelopes` to the check of the streams.
    pub(super) fn record_arrivals(
        &mut self,
        supplier: ConnectionId,
        envelopes: &[Envelope],
        is_live: bool,
        now: Time,
    ) {
        let list_streams = |envelope: &Envelope| {
            let (topic, class) = (envelope.topic(), envelope.header().class);
            let is_named = class != Class::Bulk && self.subscriptions.is_subscribed(topic);
            let is_covered = |id| self.reconciler.is_covered_by_round((topic, class), id, is_live);
            self.sessions.keys().copied().filter(|id| is_named && !is_covered(*id)).collect()
        };
        self.streams.record_arrivals(supplier, envelopes, list_streams, now);
    }

    pub(super) fn check_streams(
        &mut self,
        store: &mut impl SyncStore,
        now: Time,
    ) -> Result<(), Error> {
        self.streams.set_overloaded(self.links.is_overloaded(now));
        for (topic, connection) in self.streams.take_incomplete_streams(now) {
            if self.sessions.contains_key(&connection) {
                self.reconciler.compare_topic(topic, connection);
            }
        }
        if let Some(edge) = self.links.edge().filter(|_| self.streams.has_new_announcements()) {
            self.links.get_mut(edge).into_iter().for_each(|edge| edge.expect_frame(now));
        }
        let grace_period = MAX_GRACE_PERIOD.min(self.links.get_delivery_timeout(now) * 3 / 2);
        for announcement in self.streams.take_missing_events(store, grace_period, now)? {
            let Announcement { connection, topic, ids, is_overdue } = announcement;
            if is_overdue {
                self.reconciler.fetch_announced(topic, connection, ids);
            } else {
                let wrap_hint = self.subscriptions.get_wrap_hint(topic);
                self.reconciler.fetch_missing(topic, wrap_hint, ids, 0);
            }
        }
        Ok(())
    }
}
