//! Acts on the outcomes of rounds.

use hoska_wire::{Class, Topic};

use super::Client;
use crate::Time;
use crate::confirmations::get_fallback_timeout;
use crate::publisher::Repair;
use crate::reconciler::Report;
use crate::store::SyncStore;
use hoska_base::Error;

impl Client {
    /// Call it only when every arrival is committed.
    pub(super) fn advance_catch_up(
        &mut self,
        store: &mut impl SyncStore,
        now: Time,
    ) -> Result<(), Error> {
        self.history.advance(store, &mut self.links, now)?;
        for (topic, ids) in std::mem::take(&mut self.publisher.saved_imports) {
            self.reconciler.record_saved_imports(topic, ids, now);
        }
        let find_published_class = |topic| match self.subscriptions.has_imports(topic) {
            // The device's own sends may never pause, and a repair skips those that are queued.
            true => self.publisher.find_repaired_class(topic),
            false => self.publisher.is_publishing(topic).then_some(Class::Control),
        };
        let sink = &mut (&mut self.links, &self.subscriptions, &mut self.sessions);
        for report in self.reconciler.advance(store, sink, find_published_class, now)? {
            self.handle_report(store, report, now)?;
        }
        if !store.get_groups_with_drafts().is_empty() {
            self.links.expedite_standby();
        }
        let is_downloading = |topic| self.reconciler.has_differences(topic, Class::Control);
        self.confirmations.advance(store, is_downloading, now);
        self.apply_leases(store)?;
        self.refresh_awaited_topics(store, now);
        let is_caught_up = self.links.edge().is_some() && self.reconciler.is_caught_up();
        if is_caught_up && !self.is_caught_up {
            self.links.last_error = None;
            // No round covers a chunk or a parent from before the grant that was saved during the gap.
            if store.get_request_delay().is_some() {
                store.expedite_requests()?;
            }
        }
        self.is_caught_up = is_caught_up;
        Ok(())
    }

    /// Call it whenever a class of `topic` stops needing rounds. Any class can be the last.
    fn finish_imports(&mut self, store: &mut impl SyncStore, topic: Topic) -> Result<(), Error> {
        if self.subscriptions.has_imports(topic) && self.reconciler.is_uploaded(topic) {
            store.finish_forwarding(topic)?;
            self.publisher.imported_topics.remove(&topic);
        }
        Ok(())
    }

    fn handle_report(
        &mut self,
        store: &mut impl SyncStore,
        report: Report,
        now: Time,
    ) -> Result<(), Error> {
        match report {
            Report::Finished { topic, class, path, quorum_time, is_complete } => {
                if let Some(link) = self.links.get(path.connection)
                    && self.subscriptions.is_subscribed(topic)
                {
                    let timeout = get_fallback_timeout(link.get_bounded_round_trip());
                    let key = (topic, class);
                    self.confirmations.record_round(store, key, is_complete, timeout, now);
                    if class == Class::Control {
                        let (key, timeout) =
                            ((topic, path), timeout + self.estimate_subscription_time(now));
                        if let Some(time) = quorum_time {
                            self.leases.record_quorum_read(topic, time);
                            self.confirmations.record_quorum(store, topic);
                        }
                        self.freshness.record_round(store, key, quorum_time, timeout, now);
                        self.reconciler.verify_chunk_receipts(store, topic, path)?;
                    }
                }
                self.finish_imports(store, topic)?;
            }
            Report::Skipped(topic) => self.finish_imports(store, topic)?,
            Report::Surplus { topic, class, epoch, ids, path } => {
                if self.subscriptions.has_imports(topic) {
                    self.publisher.imported_topics.insert(topic);
                }
                if ids.is_none() && self.subscriptions.is_forwarded(topic) {
                    self.publisher.queue_forwarded_epoch(topic, class, epoch);
                    return Ok(());
                }
                let relay = Some(path.relay);
                let repair =
                    Repair { ids, includes_orphans: !self.history.has_outage(topic), relay };
                self.publisher.queue_repair(topic, class, epoch, repair);
            }
            Report::Recovered(connection) => self.links.prefer_auditor(connection, now),
        }
        Ok(())
    }
}
