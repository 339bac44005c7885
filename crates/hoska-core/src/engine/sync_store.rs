//! The engine as the sync protocol sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use hoska_base::Error;
use hoska_gate::{MissingCursor, Outcome, State};
use hoska_group::{RevocationInbox, UserId, UserLog};
use hoska_sync::store::{
    Changes, LookupOutcomes, PeerStore, Presence, Request, SyncStore, SyncTime, TopicInterest,
    Upload, UploadPosition, UploadReport,
};
use hoska_wire::expiry::{ExpiredEpoch, Tombstone};
use hoska_wire::{
    Class, Digest, Envelope, Epoch, EventId, Network, RelayId, ShortId, SignedDirectory, Topic,
};

use crate::engine::Engine;
use crate::events::ConditionKind;
use crate::history::completion;
use crate::identity::resets;
use crate::ingest::{repair, topics};
use crate::membership::batches;
use crate::tasks::{lookups, rounds, withheld_imports};
use crate::work::{group_work, lookup_results, uploads};

/// Batches the requests of a large held set, and bounds their rate.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl SyncStore for Engine {
    fn get_network(&self) -> &Network {
        &self.network
    }

    fn get_inbox(&self) -> Topic {
        self.memory.profile.get_inbox()
    }

    fn update_directory(&mut self, directory: SignedDirectory) -> Result<bool, Error> {
        let network = Network { directory, ..self.network.clone() };
        if !network.has_newer_directory(&self.network) {
            return Ok(false);
        }
        self.set_network(network).map(|()| true)
    }

    fn take_changes(&mut self) -> Changes {
        let mut changes = std::mem::take(&mut self.memory.changes);
        changes.has_new_uploads |= self.upload_state.take_new_uploads_flag();
        changes
    }

    fn list_topics(&mut self) -> Result<Vec<TopicInterest>, Error> {
        let mut interests = self.transact(|transaction| topics::list_topics(transaction))?;
        // Relays give an applicant nothing else.
        interests
            .retain(|it| !self.network.credential.is_applicant() || it.topic == self.get_inbox());
        Ok(interests)
    }

    fn finish_forwarding(&mut self, topic: Topic) -> Result<(), Error> {
        self.recheck_offboardings();
        self.transact(|transaction| {
            match withheld_imports::sum_withheld(transaction, topic)?.is_empty() {
                true => transaction.imports.record_saved_imports(topic, transaction.changes),
                false => Ok(()),
            }
        })
    }

    fn get_first_imported_epoch(&mut self, topic: Topic) -> Result<Epoch, Error> {
        self.transact(|transaction| {
            Ok(transaction.imports.find_first_epoch(topic)?.unwrap_or(Epoch::MAX))
        })
    }

    fn has_chunk_receipts(&mut self, topic: Topic) -> Result<bool, Error> {
        self.transact(|transaction| transaction.uploads.has_chunk_receipts(topic))
    }

    fn discard_lost_receipts(&mut self, relay: RelayId, ids: &[EventId]) -> Result<(), Error> {
        self.transact(|transaction| transaction.uploads.discard_lost_receipts(relay, ids))
    }

    fn has_unexpired_import(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
    ) -> Result<bool, Error> {
        self.transact(|transaction| transaction.retention.has_unexpired_import(topic, class, epoch))
    }

    fn filter_unlisted_epochs(
        &mut self,
        topic: Topic,
        epochs: &[ExpiredEpoch],
    ) -> Result<Vec<ExpiredEpoch>, Error> {
        let epochs = if self.network.has_retention() { epochs } else { &[] };
        self.transact(|transaction| transaction.retention.filter_unlisted_epochs(topic, epochs))
    }

    fn record_tombstones(
        &mut self,
        topic: Topic,
        page: &[Tombstone],
        listed_epochs: &[ExpiredEpoch],
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.uploads.discard_expired_receipts(page)?;
            transaction.retention.record_tombstones(topic, page, listed_epochs)
        })
    }

    fn record_denied_events(&mut self, ids: &[ShortId]) -> bool {
        self.memory.freshness.record_denied_events(ids)
    }

    fn record_expired(&mut self, topic: Topic, counts: &[(Epoch, u32)]) -> Result<(), Error> {
        // Unless the signed directory sets a retention period, `counts` can only be forged.
        let counts = if self.network.has_retention() { counts } else { &[] };
        self.transact(|transaction| transaction.retention.record_expired(topic, counts))
    }

    fn set_control_synced(&mut self, topic: Topic, is_synced: bool) {
        self.memory.freshness.set_control_synced(topic, is_synced);
    }

    fn set_control_partial(&mut self, topic: Topic, is_partial: bool) {
        let has_changed = self.memory.freshness.set_control_partial(topic, is_partial);
        if has_changed && !is_partial && self.memory.work.end_history_wait(topic) {
            self.memory.work.add_group(topic);
        }
    }

    fn read_clock(&mut self) -> SyncTime {
        self.memory.advance_clock()
    }

    fn get_resume_time(&self) -> SyncTime {
        self.memory.freshness.clock().get_resume_time()
    }

    fn monitor_suspensions(&self) {
        self.memory.freshness.clock().extend_monitoring();
    }

    fn set_sync_time(&mut self, topic: Topic, time: Option<SyncTime>) {
        self.memory.freshness.set_sync_time(topic, time);
    }

    fn confirm_sync_time(&mut self, topic: Topic, time: SyncTime) {
        let age = self.memory.advance_clock().saturating_sub(time);
        let now = (self.memory.environment.clock)().duration_since(UNIX_EPOCH).unwrap_or_default();
        let unix_ms = now.saturating_sub(age).as_millis() as u64;
        self.memory.freshness.evidence_mut().record_confirmation(topic, time, unix_ms);
    }

    fn set_relays_unreachable(&mut self, are_unreachable: bool) {
        self.memory.freshness.redials_mut().set_relays_unreachable(are_unreachable);
    }

    fn set_redialed_groups(&mut self, groups: Option<BTreeSet<Topic>>) {
        self.memory.freshness.redials_mut().set_redialed_groups(groups);
    }

    fn take_groups_to_redial(&mut self) -> BTreeSet<Topic> {
        self.memory.freshness.redials_mut().take_groups_to_redial()
    }

    fn set_history_confirmed(&mut self, topic: Topic, is_confirmed: bool) {
        self.memory.freshness.set_history_confirmed(topic, is_confirmed);
        if is_confirmed
            && (self.memory.work.end_history_wait(topic)
                || self.memory.profile.is_recovery_inbox(topic)
                || self.memory.profile.is_sibling_inbox(topic))
        {
            self.memory.work.add_group(topic);
        }
    }

    fn get_groups_with_drafts(&self) -> &BTreeSet<Topic> {
        self.memory.work.get_groups()
    }

    fn list_digests(&mut self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>, Error> {
        self.transact(|transaction| {
            let mut digests = transaction.buckets.list_digests(topic, class)?;
            if class == Class::Control {
                let withheld = withheld_imports::sum_withheld(transaction, topic)?;
                digests.retain_mut(|(epoch, digest)| {
                    *digest -= withheld.get(epoch).copied().unwrap_or_default();
                    digest.count > 0
                });
            }
            Ok(digests)
        })
    }

    fn list_ids(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
    ) -> Result<Vec<EventId>, Error> {
        self.transact(|transaction| {
            let withheld_ids = withheld_imports::load_withheld_ids(transaction)?;
            let mut ids = transaction.buckets.list_ids(topic, class, epoch)?;
            ids.retain(|id| !withheld_ids.contains(id));
            Ok(ids)
        })
    }

    fn list_id_page(
        &mut self,
        bucket: (Topic, Class, Epoch),
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<EventId>, Error> {
        self.transact(|transaction| transaction.buckets.list_id_page(bucket, after, max_count))
    }

    fn sort_by_arrival(&mut self, ids: Vec<EventId>) -> Result<Vec<EventId>, Error> {
        self.transact(|transaction| {
            let mut entries = BTreeSet::new();
            for id in ids {
                entries.insert((transaction.gate.find_sequence(id)?.unwrap_or(u64::MAX), id));
            }
            Ok(entries.into_iter().map(|(_, id)| id).collect())
        })
    }

    fn filter_unknown(&mut self, ids: Vec<ShortId>) -> Result<Vec<ShortId>, Error> {
        self.transact(|transaction| {
            let (mut unknown_ids, withheld_ids) =
                (Vec::new(), withheld_imports::load_withheld_ids(transaction)?);
            for id in ids {
                let matches = transaction.gate.list_by_prefix(&id.0)?;
                if matches.iter().all(|(id, _)| withheld_ids.contains(id)) {
                    unknown_ids.push(id);
                }
            }
            Ok(unknown_ids)
        })
    }

    fn has_pending_events(&self) -> bool {
        self.gate.get_counts().pending > 0
    }

    fn list_unopened_keys(&mut self, topic: Topic) -> Result<Vec<EventId>, Error> {
        self.transact(|transaction| {
            let mut ids =
                transaction.gate.list_condition_kind_roots(topic, ConditionKind::CONTROL_KEY)?;
            ids.extend(transaction.gate.list_condition_kind_roots(topic, ConditionKind::SECRET)?);
            Ok(ids)
        })
    }

    fn list_presences(&mut self, ids: &[EventId]) -> Result<Vec<Presence>, Error> {
        self.transact(|transaction| {
            let withheld_ids = withheld_imports::load_withheld_ids(transaction)?;
            let get_presence = |id| match withheld_ids.contains(id) {
                true => Ok(Presence::Absent),
                false => topics::get_presence(transaction, *id),
            };
            ids.iter().map(get_presence).collect()
        })
    }

    fn load_envelopes(&mut self, ids: &[EventId]) -> Result<Vec<Envelope>, Error> {
        self.transact(|transaction| {
            let mut envelopes = Vec::with_capacity(ids.len());
            let withheld_ids = withheld_imports::load_withheld_ids(transaction)?;
            for &id in ids.iter().filter(|id| !withheld_ids.contains(id)) {
                if transaction.gate.get_state(id)? != Some(State::Settled(Outcome::Rejected))
                    && let Some(envelope) = transaction.imports.find_uploadable_envelope(id)?
                {
                    envelopes.push(completion::complete_key(transaction, envelope)?);
                }
            }
            Ok(envelopes)
        })
    }

    fn receive(&mut self, envelopes: Vec<Envelope>) -> Result<(), Error> {
        self.commit_by_priority(envelopes, Self::commit_arrivals)
    }

    fn lacks_space(&self, length: usize) -> bool {
        // Without a measurement, the next commit decides.
        self.reserve.lacks_space(&self.connection, length as u64).unwrap_or(false)
    }

    fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>, Error> {
        self.transact(|transaction| {
            uploads::load_uploads(transaction, class, after, max_count, max_bytes)
        })
    }

    fn filter_unqueued(&mut self, ids: Vec<EventId>) -> Result<Vec<EventId>, Error> {
        self.transact(|transaction| {
            let get_unqueued =
                |id| transaction.uploads.is_upload_queued(id).map(|it| (!it).then_some(id));
            ids.into_iter().map(get_unqueued).filter_map(Result::transpose).collect()
        })
    }

    fn record_uploads(&mut self, reports: &[UploadReport]) -> Result<(), Error> {
        self.recheck_offboardings();
        self.transact(|transaction| {
            for report in reports {
                for &position in &report.positions {
                    transaction.uploads.record_upload(
                        position,
                        report,
                        transaction.freshness.get_save_conditions(transaction.environment),
                    )?;
                }
            }
            rounds::record_relay_contact(transaction)?;
            batches::poll_batches(transaction, Duration::ZERO)?;
            lookups::look_up_saved_grants(transaction)
        })
    }

    fn get_request_delay(&self) -> Option<Duration> {
        // Before its catch-up, a device lacks the confirmations that relays have.
        let is_caught_up = |_: &Duration| self.memory.freshness.is_connected();
        let confirmation_delay = self.memory.work.get_confirmation_delay().filter(is_caught_up);
        let delays = [
            self.memory.work.get_request_delay(),
            self.memory.work.get_work_delay(),
            self.memory.merge_schedule.get_delay(),
            self.memory.change_batches.get_delay(),
            self.memory.review_delays.get_delay(),
            confirmation_delay,
        ];
        delays.into_iter().flatten().min().map(|delay| delay.max(MIN_POLL_INTERVAL))
    }

    fn request_events(&mut self, topic: Topic, ids: &[EventId]) -> Result<(), Error> {
        self.transact(|transaction| {
            Ok(ids
                .iter()
                .try_for_each(|id| transaction.gate.request(*id, topic, Duration::ZERO))?)
        })
    }

    fn poll_requests(&mut self, elapsed: Duration) -> Result<Vec<Request>, Error> {
        self.memory.ratification_waits.advance(elapsed);
        if self.memory.review_delays.advance(elapsed) {
            self.memory.work.set_work_delay(Some(Duration::ZERO));
        }
        let rotation_delay =
            self.memory.work.get_work_delay().map(|delay| delay.saturating_sub(elapsed));
        let requests = self.transact(|transaction| {
            if rotation_delay == Some(Duration::ZERO) {
                group_work::load_due_group_work(transaction)?;
            }
            repair::poll_requests(transaction, elapsed)
        })?;
        self.memory.work.set_work_delay(rotation_delay.filter(|delay| !delay.is_zero()));
        Ok(requests)
    }

    fn expedite_requests(&mut self) -> Result<(), Error> {
        self.transact(|transaction| Ok(transaction.gate.expedite_requests()?))
    }

    fn list_unchecked_users(&mut self) -> Result<Vec<RevocationInbox>, Error> {
        self.transact(|transaction| {
            // A grant that was rolled back has blocked its group in memory only.
            lookups::load_blocked_groups(transaction)?;
            lookup_results::list_unchecked_users(transaction)
        })
    }

    fn record_revocations(&mut self, logs: &[UserLog]) -> Result<(), Error> {
        // Each log that adds a sibling's revocation causes notices, and the longest usually has them all.
        let mut logs = Vec::from_iter(logs);
        logs.sort_by_cached_key(|log| std::cmp::Reverse(log.iter_revoked_devices().count()));
        self.transact(|transaction| {
            logs.iter().try_for_each(|log| resets::record_found_log(transaction, log))
        })
    }

    fn finish_lookups(&mut self, outcomes: &LookupOutcomes) -> Result<(), Error> {
        self.transact(|transaction| lookup_results::finish_lookups(transaction, outcomes))
    }

    fn update_repeated_lookups(
        &mut self,
        added: &[RevocationInbox],
        finished: &[UserId],
    ) -> Result<(), Error> {
        self.transact(|transaction| lookups::update_repeated_lookups(transaction, added, finished))
    }

    fn handle_broadcast(&mut self, topic: Topic, payload: &[u8]) -> Result<(), Error> {
        self.transact(|transaction| repair::answer_request(transaction, topic, payload))
    }
}

impl PeerStore for Engine {
    fn get_revision(&self) -> u64 {
        self.get_feed_sequence()
    }

    fn expand_id(&mut self, id: ShortId) -> Result<Vec<EventId>, Error> {
        let matches = self.transact(|transaction| Ok(transaction.gate.list_by_prefix(&id.0)?))?;
        Ok(matches.into_iter().map(|(id, _)| id).collect())
    }

    fn list_missing_events(
        &mut self,
        cursor: &mut MissingCursor,
        max_count: usize,
    ) -> Result<Vec<(Topic, EventId)>, Error> {
        self.transact(|transaction| Ok(transaction.gate.list_missing_events(cursor, max_count)?))
    }

    fn receive_from_peer(&mut self, envelopes: Vec<Envelope>) -> Result<(), Error> {
        self.import(envelopes).map(drop)
    }

    fn get_invitee_inboxes(&self) -> &BTreeMap<Topic, BTreeSet<Topic>> {
        self.memory.work.get_invitee_inboxes()
    }

    fn restart_all_redials(&mut self) {
        self.memory.freshness.redials_mut().restart_redials(self.memory.work.get_groups().clone());
    }

    fn set_peer_synced_topics(&mut self, topics: BTreeMap<Topic, SyncTime>) {
        self.memory.freshness.set_peer_synced_topics(topics);
    }
}

impl Engine {
    /// Runs `operation` with the events that are withheld from relays visible, as LAN peers need.
    pub fn serve_peers<T>(&mut self, operation: impl FnOnce(&mut Self) -> T) -> T {
        self.memory.call_mode.is_serving_peers = true;
        let result = operation(self);
        self.memory.call_mode.is_serving_peers = false;
        result
    }
}
