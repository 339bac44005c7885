//! Acts on the outcomes of rounds.

use hoska_wire::frame::Holder;
use hoska_wire::{Class, Topic};

use super::Client;
use crate::Error;
use crate::replica::Replica;
use crate::sync::path::Path;
use crate::sync::publisher::{Repair, select_route};
use crate::sync::reconciler::{Fetch, Report, UploadPolicy};
use crate::sync::session::Session;
use crate::sync::{ConnectionId, Time};

/// One failed round is normal when a holder fails, so the edge is not blamed for it.
const SUSPICIOUS_FAILURE_COUNT: u32 = 2;

impl Client {
    /// Call it only when every arrival is committed.
    pub(super) fn advance_catch_up(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        if let Some(edge) = &mut self.sessions.edge {
            let is_repairing = self.publisher.is_repairing();
            self.history.advance(
                replica,
                &mut self.links,
                &mut edge.reconciler,
                is_repairing,
                now,
            )?;
        }
        let mut reports = Vec::new();
        for Session { connection, reconciler, .. } in self.sessions.iter_mut() {
            let is_publishing = |topic| self.publisher.is_publishing(topic);
            let new_reports = reconciler.advance(replica, is_publishing, now)?;
            reports.extend(new_reports.into_iter().map(|report| (*connection, report)));
        }
        for (connection, report) in reports {
            self.handle_report(replica, connection, report, now)?;
        }
        let is_downloading = |topic| {
            self.sessions.iter().any(|it| it.reconciler.is_downloading(topic, Class::Control))
        };
        self.confirmations.advance(replica, is_downloading, now);
        let is_caught_up =
            self.sessions.edge.as_ref().is_some_and(|edge| edge.reconciler.is_caught_up());
        if is_caught_up && !self.is_caught_up {
            self.links.last_error = None;
        }
        self.is_caught_up = is_caught_up;
        Ok(())
    }

    fn handle_report(
        &mut self,
        replica: &mut impl Replica,
        connection: ConnectionId,
        report: Report,
        now: Time,
    ) -> Result<(), Error> {
        let Some(edge) = &mut self.sessions.edge else { return Ok(()) };
        let is_edge = connection == edge.connection;
        let is_standby = Some(connection) == self.links.standby();
        match report {
            Report::Finished { topic, class, has_failed, complete_holder } => {
                if let Some(link) = self.links.get(connection)
                    && !has_failed
                    && self.subscriptions.is_subscribed(topic)
                {
                    if class == Class::Control {
                        let round_trip = link.get_bounded_round_trip();
                        self.confirmations.start_fallback(topic, round_trip, now);
                    }
                    if let Some(holder) = complete_holder {
                        let path = Path { connection, relay: link.relay, holder };
                        let relay_count = self.links.directory().relays.len();
                        self.confirmations.record_path(replica, (topic, class), path, relay_count);
                    }
                }
                if is_edge {
                    // Even if another round has started, or an edge could prevent audits with `Resync`.
                    self.audit_round(topic, class, now);
                    if !has_failed {
                        let publisher = &mut self.publisher;
                        self.history.finish_round(replica, publisher, topic, class, now)?;
                    }
                } else if is_standby
                    && !has_failed
                    && edge.reconciler.count_failures(topic, class) >= SUSPICIOUS_FAILURE_COUNT
                {
                    self.links
                        .suspect_edge("edge cannot compare a topic that the standby can", now);
                }
                if self.subscriptions.has_imports(topic) && self.is_uploaded(topic) {
                    replica.finish_carrying(topic)?;
                }
            }
            Report::Surplus { topic, required_home: Some(holder), .. }
                if !self.links.list_homes(topic).contains(&holder) => {}
            Report::Surplus { topic, class, epoch, ids, .. } => {
                if class == Class::Message {
                    // Attachments are compared only when there is evidence of a loss.
                    edge.reconciler.schedule_rounds(
                        topic,
                        &[Class::Bulk],
                        UploadPolicy::IfComplete,
                        now,
                    );
                }
                let holder = self
                    .sessions
                    .find_mut(connection)
                    .and_then(|session| session.reconciler.get_last_holder(topic, class));
                let route = holder.map_or(0, |holder| select_route(&self.links, topic, holder));
                let repair =
                    Repair { ids, includes_orphans: !self.history.has_outage(topic), route };
                self.publisher.queue_repair(topic, class, epoch, repair);
            }
            Report::Gap { topic, class, epoch, ids } if is_edge => {
                self.history.record_gap(topic, class, epoch, ids);
            }
            Report::Gap { .. } => {}
            Report::Fetched => self.standby_fetch_time = is_standby.then_some(now),
            Report::Unfetched { topic, fetch } => {
                let fetch =
                    Fetch { fallbacks: vec![Holder::Any], has_second_route: false, ..fetch };
                let other = if is_edge { self.links.standby() } else { Some(edge.connection) };
                other.into_iter().for_each(|other| self.start_fetch(other, topic, fetch.clone()));
            }
            Report::Recovered
                if is_standby
                    && self.is_caught_up
                    && !self.links.is_edge_late(now)
                    && !self.links.is_edge_limited_by_downlink(now) =>
            {
                self.links.suspect_edge("edge did not deliver an announced event", now);
            }
            Report::Sampled { topic, ids } => {
                self.audit.add_announcement(connection, topic, ids);
            }
            Report::Measured { bytes_per_second } if is_standby => {
                self.links.compare_with_standby(bytes_per_second, now)
            }
            Report::Recovered | Report::Measured { .. } => {}
        }
        Ok(())
    }

    /// One relay's word is not enough to stop offering what may be the only copy.
    fn is_uploaded(&self, topic: Topic) -> bool {
        !self.sessions.auditors.is_empty()
            && self.sessions.iter().all(|session| session.reconciler.is_uploaded(topic))
    }
}
