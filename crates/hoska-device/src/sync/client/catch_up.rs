//! Acts on the outcomes of rounds, and follows each round of the edge with a second opinion.

use hoska_wire::frame::Holder;
use hoska_wire::{Class, Topic};

use super::Client;
use crate::Error;
use crate::replica::Replica;
use crate::sync::publisher::Repair;
use crate::sync::reconciler::{Fetch, HolderPreference, Report, UploadPolicy};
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
        if let Some(edge) = &mut self.edge {
            let is_repairing = self.publisher.is_repairing();
            self.history.advance(
                replica,
                &mut self.links,
                &mut edge.reconciler,
                is_repairing,
                now,
            )?;
        }
        for connection in self.links.edge().into_iter().chain(self.list_auditors()) {
            let mut sessions = self.edge.iter_mut().chain(&mut self.auditors);
            let Some(session) = sessions.find(|it| it.connection == connection) else { continue };
            let is_publishing = |topic| self.publisher.is_publishing(topic);
            for report in session.reconciler.advance(replica, is_publishing, now)? {
                self.handle_report(replica, connection, report, now)?;
            }
        }
        let is_caught_up = self.edge.as_ref().is_some_and(|edge| edge.reconciler.is_caught_up());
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
        let Some(edge) = &mut self.edge else { return Ok(()) };
        let is_edge = connection == edge.connection;
        let is_standby = Some(connection) == self.links.standby();
        match report {
            Report::Finished { topic, class, has_failed } => {
                if class == Class::Control && !has_failed && self.subscriptions.is_subscribed(topic)
                {
                    replica.set_control_synced(topic, true);
                }
                if is_edge {
                    // Even if another round has started, or an edge could prevent audits with `Resync`.
                    for auditor in self.list_auditors() {
                        self.start_audit(auditor, topic, class, now);
                    }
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
                self.publisher.queue_repair(
                    topic,
                    class,
                    epoch,
                    Repair { ids, includes_orphans: !self.history.has_outage(topic) },
                );
            }
            Report::Gap { topic, class, epoch, ids } if is_edge => {
                self.history.record_gap(topic, class, epoch, ids);
            }
            Report::Gap { .. } => {}
            Report::Unfetched { topic, fetch } => {
                let fetch =
                    Fetch { fallbacks: vec![Holder::Any], has_second_route: false, ..fetch };
                let other = if is_edge { self.links.standby() } else { Some(edge.connection) };
                other.into_iter().for_each(|other| self.start_fetch(other, topic, fetch.clone()));
            }
            Report::Recovered if is_standby && self.is_caught_up => {
                self.links.suspect_edge("edge did not deliver an announced event", now);
            }
            Report::Recovered => {}
        }
        Ok(())
    }

    pub(super) fn list_auditors(&self) -> Vec<ConnectionId> {
        self.links.iter_auditors().collect()
    }

    /// One relay's word is not enough to stop offering what may be the only copy.
    fn is_uploaded(&self, topic: Topic) -> bool {
        let mut sessions = self.edge.iter().chain(&self.auditors);
        !self.auditors.is_empty() && sessions.all(|session| session.reconciler.is_uploaded(topic))
    }

    /// Skips the classes that the edge is still downloading, which are audited when it finishes.
    pub(super) fn schedule_audits(&mut self, auditor: ConnectionId, topic: Topic, now: Time) {
        for class in Class::ALL {
            if self.edge.as_ref().is_some_and(|it| !it.reconciler.is_comparing(topic, class, now)) {
                self.start_audit(auditor, topic, class, now);
            }
        }
    }

    /// Compares through `auditor` so that no relay takes part in both comparisons, as forwarder
    /// or as holder. An edge that lies about which holder answered only changes the order.
    fn start_audit(&mut self, auditor: ConnectionId, topic: Topic, class: Class, now: Time) {
        let auditor = self.auditors.iter_mut().find(|session| session.connection == auditor);
        let (Some(edge), Some(auditor)) = (&mut self.edge, auditor) else { return };
        let get_relay = |connection| self.links.get(connection).map(|link| link.relay);
        let relays = get_relay(edge.connection).zip(get_relay(auditor.connection));
        let Some((edge_relay, auditor_relay)) = relays else { return };
        let policy = if self.subscriptions.has_imports(topic) {
            UploadPolicy::Always
        } else if class != Class::Bulk && self.subscriptions.is_subscribed(topic) {
            UploadPolicy::Confirm
        } else {
            return;
        };
        let first_holder = edge.reconciler.get_last_holder(topic, class);
        if first_holder == Some(auditor_relay) && self.links.standby() == Some(auditor.connection) {
            let preferred = vec![Holder::Except(auditor_relay)];
            let holders = HolderPreference { preferred, avoided: vec![auditor_relay] };
            if edge.reconciler.prefer_holders(topic, class, holders) {
                edge.reconciler.schedule_rounds(topic, &[class], policy, now);
            }
        }
        let mut homes = self.links.list_reachable_homes(auditor.connection, topic);
        auditor.reconciler.set_polled(topic, homes.is_empty());
        homes.retain(|home| *home != edge_relay);
        homes.sort_by_key(|home| (Some(*home) == first_holder, *home != auditor_relay));
        let preferred = homes.into_iter().map(Holder::Exactly).collect();
        let avoided = first_holder.into_iter().chain([edge_relay]).collect();
        let holders = HolderPreference { preferred, avoided };
        auditor.reconciler.prefer_holders(topic, class, holders);
        auditor.reconciler.schedule_rounds(topic, &[class], policy, now);
    }
}
