//! Assigns batches to connections, and hedges the overdue ones.

use std::time::Duration;

use hoska_wire::query::Query;
use hoska_wire::{RelayId, Topic, WrapHint};

use super::batch::{Attempt, Batch, BatchKey, Phase, UploadPriority};
use super::{MAX_RETAINED_LENGTH, Publisher};
use crate::links::Links;
use crate::path::{Path, Route};
use crate::store::SyncStore;
use crate::work_table::RequestKey;
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// A relay saves or refuses a publish within twice this time. An empty query follows a late one of
/// this age: its answer shows that the publish has arrived, so it is not repeated into a stalled link.
pub(super) const PROBE_DELAY: Duration = Duration::from_millis(1500);

enum Assignment {
    Send(Path),
    /// Every relay has been tried.
    Exhausted,
}

impl Publisher {
    /// Sends the batches of `priority` in order, and loads further ones, while a connection has
    /// room.
    pub(super) fn fill_priority(
        &mut self,
        store: &mut impl SyncStore,
        links: &mut Links,
        paths: &[Path],
        priority: UploadPriority,
        now: Time,
    ) -> Result<(), Error> {
        while let Some(&path) =
            paths.iter().find(|path| self.work.has_room(**path, priority.priority()))
        {
            let batches = || self.table.iter_ready(priority);
            let next = batches().find(|(_, batch)| !batch.is_redundant()).map(|(key, _)| key);
            let next_redundant = batches().next().map(|(key, _)| key);
            if next.is_none()
                && self.table.get_retained_length(priority) < MAX_RETAINED_LENGTH
                && self.load_batches(store, priority, self.work.get_request_length(path))?
            {
                continue;
            }
            let is_new = |key| self.table.get(key).is_some_and(|batch| batch.receipts.is_empty());
            if next.filter(|key| is_new(*key)).is_some_and(|key| self.defer_batch(key)) {
                continue;
            }
            let mut keys = Vec::from_iter(self.table.iter_uploading(priority));
            match next.or(next_redundant).and_then(|key| Some((key, self.table.get(key)?))) {
                Some((key, batch)) if keys.is_empty() || self.needs_fragments(batch, path) => {
                    keys.push(key)
                }
                // Short batches pass an upload one at a time. Control events keep their order, because
                // devices that are invited before their group's first event is stored all search for it.
                Some((key, _))
                    if priority != UploadPriority::Control
                        && !self.has_unreceipted_publish(priority) =>
                {
                    keys.insert(0, key)
                }
                _ => {}
            }
            let assignment = keys
                .into_iter()
                .find_map(|key| Some((key, self.assign_batch(key, links, paths, now)?)));
            match assignment {
                Some((key, Assignment::Send(path))) => self.send_batch(links, key, path, None, now),
                Some((key, Assignment::Exhausted)) => self.finish_pass(key, now),
                None => break,
            }
        }
        Ok(())
    }

    fn has_unreceipted_publish(&self, priority: UploadPriority) -> bool {
        let mut parts = self.work.iter_pending_items();
        parts.any(|part| {
            (part.key.priority == priority && part.fragment.is_none())
                && self.table.get(part.key).is_some_and(|batch| batch.receipts.is_empty())
        })
    }

    fn has_pending_part(&self, key: BatchKey) -> bool {
        self.work.iter_pending_items().any(|part| part.key == key)
    }

    /// Tries the subscribed connections, and after a failure also direct ones to the primary
    /// replicas. Returns
    /// `None` if the batch has to wait.
    fn assign_batch(
        &self,
        key: BatchKey,
        links: &mut Links,
        paths: &[Path],
        now: Time,
    ) -> Option<Assignment> {
        let (batch, priority) = (self.table.get(key)?, key.priority.priority());
        let is_usable = |path: &Path| {
            !batch.tried_relays.contains(&path.relay) && self.work.is_usable(*path, priority)
        };
        let required = match (batch.state.get_attempt(), self.find_dependency_attempt(batch)) {
            // The timeouts adapt to a slow path that is used alone, so no hedge would move its upload.
            (Some(Attempt { path, .. }), _) => {
                let is_better = |other: &Path| {
                    self.work.get_goodput(*other) > 2.0 * self.work.get_goodput(path)
                        && !self.work.is_busy(other.connection)
                        && !self.withholds_events(*other)
                };
                let is_kept = self.work.is_usable(path, priority) || self.has_pending_part(key);
                paths.iter().copied().filter(is_usable).find(is_better).or(is_kept.then_some(path))
            }
            // A publish must not overtake its dependencies.
            (None, Some(Attempt { path, phase: Phase::Published, .. })) => {
                (!batch.tried_relays.contains(&path.relay)).then_some(path)
            }
            (None, Some(_)) => return None,
            (None, None) => None,
        };
        let preferred = batch.preferred_relay.filter(|relay| !batch.tried_relays.contains(relay));
        let preferred = preferred.and_then(|relay| find_path(links, paths, relay, now));
        let mut candidates = match required.or(preferred.filter(is_usable)) {
            Some(path) => vec![path],
            None => Vec::from_iter(paths.iter().copied().filter(is_usable)),
        };
        if candidates.is_empty() && !batch.tried_relays.is_empty() {
            // A primary replica that is full has been reached.
            let mut primaries = links.list_primaries(batch.topic);
            primaries.retain(|primary| {
                !batch.tried_relays.contains(primary) && !batch.is_refused_as_full()
            });
            let mut paths =
                primaries.into_iter().filter_map(|primary| find_path(links, paths, primary, now));
            let Some(path) = paths.find(is_usable) else { return Some(Assignment::Exhausted) };
            candidates.push(path);
        }
        if !candidates.iter().all(|path| self.withholds_events(*path)) {
            candidates.retain(|path| !self.withholds_events(*path));
        }
        candidates.sort_by_key(|path| self.work.is_backed_up(path.connection, priority + 1));
        candidates
            .into_iter()
            .find(|path| self.work.has_room(*path, priority))
            .map(Assignment::Send)
    }

    /// Returns whether the relay of `path` takes events and does not pass them on, because it drops them
    /// or has a narrow uplink. Its window misses that: it acknowledges fragments, and signs one receipt.
    fn withholds_events(&self, path: Path) -> bool {
        self.failed_connections.contains(&path.connection)
            || self.work.iter_on(path.connection).any(|request| {
                let batch = self.table.get(request.item.key);
                batch.is_some_and(|batch| batch.receipts.contains_key(&path.relay))
                    && self.work.is_overdue(request)
            })
    }

    /// Returns the attempt of a dependency of `batch` that has no receipt, an unfinished one first.
    fn find_dependency_attempt(&self, batch: &Batch) -> Option<Attempt> {
        let ids = batch.envelopes.iter().flat_map(|envelope| envelope.header().iter_dependencies());
        let others = ids.filter_map(|id| self.table.find_batch(&id));
        (others.filter(|other| other.receipts.is_empty()))
            .filter_map(|other| other.state.get_attempt())
            .min_by_key(|attempt| attempt.phase == Phase::Published)
    }

    /// Repeats the most urgent overdue attempt on another connection.
    pub(super) fn send_hedge(&mut self, links: &mut Links, paths: &[Path], now: Time) {
        let hedge = self.work.list_overdue().into_iter().find_map(|original| {
            let part = self.work.get(original)?.item;
            let (attempt, batch) = (self.table.find_attempt(part)?, self.table.get(part.key)?);
            let is_accepted = |path: &&Path| {
                path.relay != attempt.path.relay && self.work.accepts_hedge(**path, original)
            };
            let is_tried = |path: &&Path| batch.tried_relays.contains(&path.relay);
            Some((part.key, *paths.iter().filter(is_accepted).min_by_key(is_tried)?, original))
        });
        if let Some((key, path, original)) = hedge {
            self.send_batch(links, key, path, Some(original), now);
        }
    }

    pub(super) fn send_probes(&mut self, links: &mut Links, now: Time) {
        self.probes.retain(|connection, _| links.get(*connection).is_some());
        for path in self.work.list_unacknowledged(now.saturating_sub(PROBE_DELAY)) {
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

    /// Lists the responsive routes as paths, best first. Their relays choose the replicas.
    pub(super) fn list_paths(&self, routes: &[Route]) -> Vec<Path> {
        let mut paths =
            Vec::from_iter(routes.iter().filter_map(|route| route.find_path(route.relay)));
        let best_goodput =
            paths.iter().map(|path| self.work.get_goodput(*path)).fold(0.0, f64::max);
        // A backlog stays on one connection if that is fast enough, so queries can use the other.
        paths.sort_by_key(|&path| {
            let is_slow = 2.0 * self.work.get_goodput(path) <= best_goodput;
            let is_avoided = routes.iter().any(|it| it.relay == path.relay && it.is_avoided);
            (
                is_avoided || self.work.get_penalty(path).0,
                is_slow,
                !self.work.is_busy(path.connection),
            )
        });
        paths
    }
}

/// Returns the path through `relay`, and dials it if needed. A batch never waits for a handshake.
fn find_path(links: &mut Links, paths: &[Path], relay: RelayId, now: Time) -> Option<Path> {
    paths.iter().copied().find(|path| path.relay == relay).or_else(|| {
        let connection = links.connect_directly(relay, now)?;
        let is_responsive = links.get(connection)?.is_responsive(now);
        is_responsive.then_some(Path::to_relay(connection, relay))
    })
}
