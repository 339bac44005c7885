//! Assigns batches to connections, and hedges the overdue ones.

use std::time::Duration;

use hoska_wire::query::Query;
use hoska_wire::{RelayId, Topic, WrapHint};

use super::batch::{Batch, BatchKey, BatchState, Lane};
use super::{MAX_RETAINED_LENGTH, Publisher};
use crate::Error;
use crate::replica::Replica;
use crate::sync::fragments::MIN_FRAGMENTED_LENGTH;
use crate::sync::links::Links;
use crate::sync::path::{Path, Route};
use crate::sync::reconciler::QuerySink;
use crate::sync::work_table::{RequestKey, Transmission};
use crate::sync::{ConnectionId, Time};

/// A relay saves or refuses a publish within twice this time. An empty query follows one that is
/// this old: its answer shows that the publish has arrived, so it is not repeated into a stalled link.
pub(super) const PROBE_DELAY: Duration = Duration::from_millis(1500);

enum Assignment {
    Send(Path),
    Wait,
    /// Every relay has been tried.
    Exhausted,
}

impl Publisher {
    /// Sends the batches of `lane` in order, and loads further ones, while a connection has room.
    pub(super) fn fill_lane(
        &mut self,
        replica: &mut impl Replica,
        links: &mut Links,
        paths: &[Path],
        lane: Lane,
        now: Time,
    ) -> Result<(), Error> {
        while let Some(&path) =
            paths.iter().find(|path| self.work.has_room(**path, lane.priority()))
        {
            let batches = || self.table.iter_ready(lane);
            let next = batches().find(|(_, batch)| !batch.is_redundant()).map(|(key, _)| key);
            let next_redundant = batches().next().map(|(key, _)| key);
            if next.is_none()
                && self.table.get_retained_length(lane) < MAX_RETAINED_LENGTH
                && self.load_batches(replica, lane, self.work.get_request_length(path))?
            {
                continue;
            }
            let Some(key) = next.or(next_redundant) else { break };
            match self.assign_batch(key, links, paths, now) {
                Assignment::Send(path) => self.send_batch(links, key, path, None, now),
                Assignment::Wait => break,
                Assignment::Exhausted => self.finish_pass(key, now),
            }
        }
        Ok(())
    }

    /// Tries the subscribed connections, and after a failure also direct ones to the homes.
    fn assign_batch(
        &self,
        key: BatchKey,
        links: &mut Links,
        paths: &[Path],
        now: Time,
    ) -> Assignment {
        let (Some(batch), priority) = (self.table.get(key), key.lane.priority()) else {
            return Assignment::Wait;
        };
        let is_usable = |path: &Path| {
            !batch.tried_relays.contains(&path.relay) && self.work.is_usable(*path, priority)
        };
        // A publish must not overtake its dependencies.
        let required = self
            .find_dependency_path(batch)
            .filter(|path| !batch.tried_relays.contains(&path.relay));
        let preferred = batch.preferred_relay.filter(|relay| !batch.tried_relays.contains(relay));
        let preferred = preferred.and_then(|relay| find_path(links, paths, relay, now));
        let mut candidates = match required.or(preferred.filter(is_usable)) {
            Some(path) => vec![path],
            None => Vec::from_iter(paths.iter().copied().filter(is_usable)),
        };
        if candidates.is_empty() && !batch.tried_relays.is_empty() {
            let homes = links.list_homes(batch.topic).into_iter();
            let homes = homes.filter(|home| !batch.tried_relays.contains(home));
            candidates.extend(
                homes.filter_map(|home| find_path(links, paths, home, now)).find(is_usable),
            );
            if candidates.is_empty() {
                return Assignment::Exhausted;
            }
        }
        candidates.sort_by_key(|path| self.work.is_backed_up(path.connection, priority + 1));
        let path = candidates.into_iter().find(|path| self.work.has_room(*path, priority));
        path.map_or(Assignment::Wait, Assignment::Send)
    }

    /// Returns the path of a dependency of `batch` that is in flight and has no receipt.
    fn find_dependency_path(&self, batch: &Batch) -> Option<Path> {
        let ids = batch.envelopes.iter().flat_map(|envelope| envelope.header().iter_dependencies());
        let mut others = ids.filter_map(|id| self.table.find_batch(&id));
        others.find_map(|other| match other.state {
            BatchState::InFlight(path) if other.receipts.is_empty() => Some(path),
            _ => None,
        })
    }

    /// Repeats the most urgent overdue publish on another connection.
    pub(super) fn send_hedge(&mut self, links: &mut Links, paths: &[Path], now: Time) {
        let hedge = self.work.list_overdue().into_iter().find_map(|original| {
            let request = self.work.get(original)?;
            let batch = self.table.get_in_flight(request.item)?;
            let is_accepted = |path: &&Path| {
                path.relay != request.path.relay
                    && self.work.accepts_hedge(**path, request.priority)
            };
            let is_tried = |path: &&Path| batch.tried_relays.contains(&path.relay);
            Some((
                request.item.key,
                *paths.iter().filter(is_accepted).min_by_key(is_tried)?,
                original,
            ))
        });
        if let Some((key, path, original)) = hedge {
            self.send_batch(links, key, path, Some(original), now);
        }
    }

    pub(super) fn send_probes(&mut self, links: &mut Links, now: Time) {
        self.probes.retain(|connection, _| links.get(*connection).is_some());
        for path in self.work.list_unacknowledged(now.saturating_sub(PROBE_DELAY)) {
            // A probe would overtake the fragments.
            if links
                .get(path.connection)
                .is_some_and(|link| now < link.last_fragment_progress + PROBE_DELAY)
            {
                continue;
            }
            self.probes.entry(path.connection).or_insert_with(|| {
                let query = Query::Compare(Vec::new());
                (links.send_query(path, Topic([0; 32]), WrapHint([0; 4]), query), now)
            });
        }
    }

    /// Handles any response to a query, which may be a probe.
    pub fn handle_query_response(&mut self, (connection, request_id): RequestKey, now: Time) {
        if let Some(&(_, sent_at)) =
            self.probes.get(&connection).filter(|probe| probe.0 == request_id)
        {
            self.probes.remove(&connection);
            self.work.acknowledge(connection, sent_at, now + PROBE_DELAY);
        }
    }

    /// Returns whether a query on `connection` would wait long behind publishes.
    pub fn is_backed_up(&self, connection: ConnectionId) -> bool {
        self.work.is_backed_up(connection, 0)
    }

    /// Lists the responsive routes as paths, best first. Their relays choose the holders.
    pub(super) fn list_paths(&self, routes: &[Route]) -> Vec<Path> {
        let mut paths =
            Vec::from_iter(routes.iter().filter_map(|route| route.find_path(route.relay)));
        let best_goodput =
            paths.iter().map(|path| self.work.get_goodput(*path)).fold(0.0, f64::max);
        // A backlog stays on one connection if that is fast enough, so queries can use the other.
        paths.sort_by_key(|&path| {
            let is_slow = 2.0 * self.work.get_goodput(path) <= best_goodput;
            (self.work.get_penalty(path).0, is_slow, !self.work.is_busy(path.connection))
        });
        paths
    }

    fn send_batch(
        &mut self,
        links: &mut Links,
        key: BatchKey,
        path: Path,
        original: Option<RequestKey>,
        now: Time,
    ) {
        let (Some(batch), Some(link)) = (self.table.get(key), links.get_mut(path.connection))
        else {
            return self.table.set_state(key, BatchState::Waiting(Some(now)));
        };
        let envelopes = batch.envelopes.iter().map(|envelope| envelope.bytes().clone()).collect();
        // Whole, it would keep the connection's other frames waiting.
        let is_long = batch.length > 2 * self.work.get_window(path).max(MIN_FRAGMENTED_LENGTH / 2);
        let request_id = link.send_publish(envelopes, is_long);
        let (round_trip, priority) = (link.round_trip, key.lane.priority());
        let transmission =
            Transmission { path, round_trip, priority, length: batch.length, original };
        let attempt = self.table.start_attempt(key, path, request_id);
        self.work.insert(request_id, attempt, transmission, now);
    }
}

/// Returns the path through `relay`, and dials it if needed. A batch never waits for a handshake.
fn find_path(links: &mut Links, paths: &[Path], relay: RelayId, now: Time) -> Option<Path> {
    paths.iter().copied().find(|path| path.relay == relay).or_else(|| {
        let connection = links.connect_directly(relay, now)?;
        let is_responsive = links.get(connection)?.is_responsive(now);
        is_responsive.then_some(Path { connection, relay, holder: relay })
    })
}
