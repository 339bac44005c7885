//! Acts on the outcomes of rounds, and follows each round of the edge with a second opinion.

use hoska_wire::frame::SubscriptionMode;
use hoska_wire::placement::HOME_COUNT;
use hoska_wire::{Class, Topic};

use super::Client;
use crate::Error;
use crate::replica::Replica;
use crate::sync::Time;
use crate::sync::reconciler::{Report, SYNCED_CLASSES, UploadPolicy};

/// One failed round is normal when a holder fails, so the edge is not blamed for it.
const SUSPICIOUS_FAILURE_COUNT: u32 = 2;

impl Client {
    /// Call it only when every arrival is committed.
    pub(super) fn advance_catch_up(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        let is_publishing = self.publisher.is_active();
        for mode in [SubscriptionMode::Deliver, SubscriptionMode::Audit] {
            let session =
                if mode == SubscriptionMode::Deliver { &mut self.edge } else { &mut self.standby };
            let Some(session) = session else { continue };
            for report in session.reconciler.advance(replica, is_publishing, now)? {
                self.handle_report(replica, mode, report, now)?;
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
        mode: SubscriptionMode,
        report: Report,
        now: Time,
    ) -> Result<(), Error> {
        let Some(edge) = &mut self.edge else { return Ok(()) };
        match report {
            Report::Finished { topic, class, has_failed } => {
                if class == Class::Control && !has_failed && self.subscriptions.is_subscribed(topic)
                {
                    replica.set_control_synced(topic, true);
                }
                if mode == SubscriptionMode::Deliver {
                    // Even if another round has started, or an edge could prevent audits with `Resync`.
                    self.start_audits(topic, &[class], now);
                } else if !has_failed
                    && edge.reconciler.count_failures(topic, class) >= SUSPICIOUS_FAILURE_COUNT
                {
                    self.links
                        .suspect_edge("edge cannot compare a topic that the standby can", now);
                }
            }
            Report::Surplus { topic, class, epoch, ids } => {
                if class == Class::Message {
                    // Attachments are compared only when there is evidence of a loss.
                    edge.reconciler.schedule_rounds(
                        topic,
                        &[Class::Bulk],
                        UploadPolicy::IfComplete,
                        now,
                    );
                }
                self.publisher.queue_repair(topic, class, epoch, ids);
            }
            Report::Carried(topic) => replica.finish_carrying(topic)?,
            Report::Recovered if edge.reconciler.is_caught_up() => {
                self.links.suspect_edge("edge did not deliver an announced event", now);
            }
            Report::Recovered => {}
        }
        Ok(())
    }

    pub(super) fn schedule_all_audits(&mut self, now: Time) {
        for topic in self.subscriptions.iter_subscribed().collect::<Vec<_>>() {
            self.schedule_audits(topic, now);
        }
    }

    /// Skips the classes that the edge is still downloading, which are audited when it finishes.
    pub(super) fn schedule_audits(&mut self, topic: Topic, now: Time) {
        let Some(edge) = &self.edge else { return };
        let is_settled = |class: &Class| !edge.reconciler.is_comparing(topic, *class, now);
        self.start_audits(
            topic,
            &SYNCED_CLASSES.into_iter().filter(is_settled).collect::<Vec<_>>(),
            now,
        );
    }

    /// Compares through the standby, at a home that is neither the edge nor the edge's holder. The
    /// edge cannot influence that choice by lying about which holder answered.
    fn start_audits(&mut self, topic: Topic, classes: &[Class], now: Time) {
        let (Some(edge), Some(standby)) = (&self.edge, &mut self.standby) else { return };
        if matches!(classes, [] | [Class::Bulk]) || !self.subscriptions.is_subscribed(topic) {
            return;
        }
        let get_relay = |connection| self.links.get(connection).map(|link| link.relay);
        let (edge_relay, standby_relay) =
            (get_relay(edge.connection), get_relay(standby.connection));
        let first_holder = edge.reconciler.get_last_holder(topic);
        let mut homes = self.links.rank_holders(topic);
        homes.truncate(HOME_COUNT);
        homes.retain(|home| Some(*home) != edge_relay);
        homes.sort_by_key(|home| (Some(*home) == first_holder, Some(*home) != standby_relay));
        standby.reconciler.prefer_holders(topic, homes, first_holder);
        standby.reconciler.schedule_rounds(topic, classes, UploadPolicy::Confirm, now);
    }
}
