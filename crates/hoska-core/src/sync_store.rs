//! The engine as the sync protocol sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use hoska_gate::{MissingCursor, Outcome, State};
use hoska_group::{RecoveryInbox, RevocationInbox, UserId, UserLog};
use hoska_wire::expiry::{ExpiredEpoch, Tombstone};
use hoska_wire::{
    Class, Digest, Envelope, Epoch, EventId, Network, RelayId, ShortId, SignedDirectory, Topic,
};

use crate::Engine;
use crate::events::ConditionKind;
use crate::groups::state::EpochRange;
use crate::ingest::repair::MIN_POLL_INTERVAL;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_sync::store::{
    Changes, LookupOutcomes, PeerStore, Presence, Request, SyncStore, SyncTime, TopicInterest,
    TopicMode, Upload, UploadPosition, UploadReport,
};

impl SyncStore for Engine {
    fn get_network(&self) -> &Network {
        &self.network
    }

    fn get_inbox(&self) -> Topic {
        self.memory.get_inbox()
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
        self.transact(|transaction| transaction.list_topics())
    }

    fn finish_forwarding(&mut self, topic: Topic) -> Result<(), Error> {
        self.transact(|transaction| match transaction.sum_withheld(topic)?.is_empty() {
            true => {
                transaction.imports.record_saved_imports(topic, &mut transaction.memory.changes)
            }
            false => Ok(()),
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
        ids.iter().filter(|&&id| self.memory.denied_ids.put(id, ()).is_none()).count() > 0
    }

    fn record_expired(&mut self, topic: Topic, counts: &[(Epoch, u32)]) -> Result<(), Error> {
        // Unless the signed directory sets a retention period, `counts` can only be forged.
        let counts = if self.network.has_retention() { counts } else { &[] };
        self.transact(|transaction| transaction.retention.record_expired(topic, counts))
    }

    fn set_control_synced(&mut self, topic: Topic, is_synced: bool) {
        if is_synced {
            self.memory.synced_topics.insert(topic);
        } else {
            self.memory.synced_topics.remove(&topic);
        }
    }

    fn set_control_partial(&mut self, topic: Topic, is_partial: bool) {
        let memory = &mut self.memory;
        if is_partial {
            memory.partial_topics.insert(topic);
        } else if memory.partial_topics.remove(&topic)
            && memory.groups_awaiting_history.remove(&topic)
        {
            memory.groups_with_work.insert(topic);
        }
    }

    fn read_clock(&mut self) -> SyncTime {
        self.memory.advance_clock()
    }

    fn get_resume_time(&self) -> SyncTime {
        self.memory.sync_clock.get_resume_time()
    }

    fn monitor_suspensions(&self) {
        self.memory.sync_clock.extend_monitoring();
    }

    fn set_sync_time(&mut self, topic: Topic, time: Option<SyncTime>) {
        match time {
            Some(time) => self.memory.sync_times.insert(topic, time),
            None => self.memory.sync_times.remove(&topic),
        };
        if time.is_none() {
            self.memory.sync_evidence.discard_confirmation(topic);
        }
    }

    fn confirm_sync_time(&mut self, topic: Topic, time: SyncTime) {
        let age = self.memory.advance_clock().saturating_sub(time);
        let now = (self.memory.environment.clock)().duration_since(UNIX_EPOCH).unwrap_or_default();
        let unix_ms = now.saturating_sub(age).as_millis() as u64;
        self.memory.sync_evidence.record_confirmation(topic, time, unix_ms);
    }

    fn set_relays_unreachable(&mut self, are_unreachable: bool) {
        self.memory.are_relays_unreachable = are_unreachable;
    }

    fn set_redialed_groups(&mut self, groups: Option<BTreeSet<Topic>>) {
        match groups.as_ref().filter(|_| self.memory.are_relays_unreachable) {
            Some(groups) => self.memory.groups_redialed_for_calls.extend(groups),
            None => self.memory.groups_redialed_for_calls.clear(),
        }
        self.memory.redialed_groups = groups;
    }

    fn take_groups_to_redial(&mut self) -> BTreeSet<Topic> {
        std::mem::take(&mut self.memory.groups_to_redial)
    }

    fn set_history_confirmed(&mut self, topic: Topic, is_confirmed: bool) {
        if is_confirmed {
            self.memory.confirmed_topics.insert(topic);
            if self.memory.groups_awaiting_history.remove(&topic)
                || self.memory.is_recovery_inbox(topic)
                || self.memory.is_sibling_inbox(topic)
            {
                self.memory.groups_with_work.insert(topic);
            }
        } else {
            self.memory.confirmed_topics.remove(&topic);
        }
    }

    fn get_groups_with_drafts(&self) -> &BTreeSet<Topic> {
        &self.memory.groups_with_work
    }

    fn list_digests(&mut self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>, Error> {
        self.transact(|transaction| {
            let mut digests = transaction.buckets.list_digests(topic, class)?;
            if class == Class::Control {
                let withheld = transaction.sum_withheld(topic)?;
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
            let withheld_ids = transaction.load_withheld_ids()?;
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
            let (mut unknown_ids, withheld_ids) = (Vec::new(), transaction.load_withheld_ids()?);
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
            let withheld_ids = transaction.load_withheld_ids()?;
            let get_presence = |id| match withheld_ids.contains(id) {
                true => Ok(Presence::Absent),
                false => transaction.get_presence(*id),
            };
            ids.iter().map(get_presence).collect()
        })
    }

    fn load_envelopes(&mut self, ids: &[EventId]) -> Result<Vec<Envelope>, Error> {
        self.transact(|transaction| {
            let mut envelopes = Vec::with_capacity(ids.len());
            let withheld_ids = transaction.load_withheld_ids()?;
            for &id in ids.iter().filter(|id| !withheld_ids.contains(id)) {
                if transaction.gate.get_state(id)? != Some(State::Settled(Outcome::Rejected))
                    && let Some(envelope) = transaction.imports.find_uploadable_envelope(id)?
                {
                    envelopes.push(transaction.complete_key(envelope)?);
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
        self.transact(|transaction| transaction.list_uploads(class, after, max_count, max_bytes))
    }

    fn filter_unqueued(&mut self, ids: Vec<EventId>) -> Result<Vec<EventId>, Error> {
        self.transact(|transaction| {
            let get_unqueued =
                |id| transaction.uploads.is_upload_queued(id).map(|it| (!it).then_some(id));
            ids.into_iter().map(get_unqueued).filter_map(Result::transpose).collect()
        })
    }

    fn record_uploads(&mut self, reports: &[UploadReport]) -> Result<(), Error> {
        self.transact(|transaction| {
            for report in reports {
                for &position in &report.positions {
                    transaction.uploads.record_upload(
                        position,
                        report,
                        transaction.memory.get_save_conditions(),
                    )?;
                }
            }
            transaction.record_relay_contact()?;
            transaction.poll_batches(Duration::ZERO)?;
            transaction.look_up_saved_grants()
        })
    }

    fn get_request_delay(&self) -> Option<Duration> {
        // Before its catch-up, a device lacks the confirmations that relays have.
        let is_caught_up =
            |_: &Duration| self.memory.synced_topics.contains(&self.memory.get_inbox());
        let confirmation_delay = self.memory.confirmation_delay.filter(is_caught_up);
        let delays = [
            self.memory.request_delay,
            self.memory.rotation_delay,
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
            self.memory.rotation_delay = Some(Duration::ZERO);
        }
        let rotation_delay = self.memory.rotation_delay.map(|delay| delay.saturating_sub(elapsed));
        let requests = self.transact(|transaction| {
            if rotation_delay == Some(Duration::ZERO) {
                transaction.load_due_group_work()?;
            }
            transaction.poll_requests(elapsed)
        })?;
        self.memory.rotation_delay = rotation_delay.filter(|delay| !delay.is_zero());
        Ok(requests)
    }

    fn expedite_requests(&mut self) -> Result<(), Error> {
        self.transact(|transaction| Ok(transaction.gate.expedite_requests()?))
    }

    fn list_unchecked_users(&mut self) -> Result<Vec<RevocationInbox>, Error> {
        self.transact(|transaction| {
            // A grant that was rolled back has blocked its group in memory only.
            transaction.load_blocked_groups()?;
            transaction.list_unchecked_users()
        })
    }

    fn record_revocations(&mut self, logs: &[UserLog]) -> Result<(), Error> {
        // Each log that adds a sibling's revocation causes notices, and the longest usually has them all.
        let mut logs = Vec::from_iter(logs);
        logs.sort_by_cached_key(|log| std::cmp::Reverse(log.iter_revoked_devices().count()));
        self.transact(|transaction| {
            logs.iter().try_for_each(|log| transaction.record_found_log(log))
        })
    }

    fn finish_lookups(&mut self, outcomes: &LookupOutcomes) -> Result<(), Error> {
        self.transact(|transaction| transaction.finish_lookups(outcomes))
    }

    fn update_repeated_lookups(
        &mut self,
        added: &[RevocationInbox],
        finished: &[UserId],
    ) -> Result<(), Error> {
        self.transact(|transaction| transaction.update_repeated_lookups(added, finished))
    }

    fn handle_broadcast(&mut self, topic: Topic, payload: &[u8]) -> Result<(), Error> {
        self.transact(|transaction| transaction.answer_request(topic, payload))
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
        &self.memory.invitee_inboxes
    }

    fn restart_all_redials(&mut self) {
        self.memory.groups_redialed_for_calls.clear();
        for topic in self.memory.groups_with_work.clone() {
            self.memory.restart_redial(topic);
        }
    }

    fn set_peer_synced_topics(&mut self, topics: BTreeMap<Topic, SyncTime>) {
        self.memory.peer_synced_topics = topics;
    }
}

impl Transaction<'_> {
    fn get_presence(&mut self, id: EventId) -> Result<Presence, Error> {
        Ok(match self.gate.get_state(id)? {
            None | Some(State::Expired | State::Settled(Outcome::Rejected)) => Presence::Absent,
            Some(State::Settled(Outcome::Opaque))
                if self.gate.is_unpinned_opaque(id)? && !self.is_authentic_notice(id)? =>
            {
                Presence::OpaqueFromRelay
            }
            Some(State::Settled(_)) => Presence::Settled,
            Some(State::Held) if self.gate.is_unpinned_waiter(id)? => Presence::HeldFromRelay,
            Some(State::Held) => Presence::HeldImport,
        })
    }

    fn list_topics(&self) -> Result<Vec<TopicInterest>, Error> {
        let read_topics = |query| self.gate.query_all(query, [], |row| row.get(0).map(Topic));
        let forwarded_topics = self.imports.list_topics()?;
        let build_interest = |topic, mode, last_epoch, message_epochs| TopicInterest {
            topic,
            mode,
            has_imports: forwarded_topics.contains(&topic),
            wrap_hint: self.memory.secrets.id().derive_wrap_hint(topic),
            control_epochs: 0..=last_epoch,
            message_epochs,
        };
        // A later source overrides an earlier one for the same topic.
        let mut interests = BTreeMap::new();
        for &topic in &forwarded_topics {
            interests.insert(topic, build_interest(topic, TopicMode::Forwarded, Epoch::MAX, None));
        }
        let mut open_topics = self.invitations.list_topics()?;
        open_topics.push(self.memory.get_inbox());
        for &topic in &open_topics {
            interests.insert(topic, build_interest(topic, TopicMode::Subscribed, Epoch::MAX, None));
        }
        // They have no messages, but only a topic with epochs of them is ever confirmed.
        let recovery_topic = self.memory.recovery_inbox.as_ref().map(RecoveryInbox::topic);
        for topic in recovery_topic.into_iter().chain(self.find_subscribed_sibling_inbox()?) {
            interests.insert(
                topic,
                build_interest(topic, TopicMode::Subscribed, Epoch::MAX, Some(0..=0)),
            );
        }
        open_topics.extend(self.groups.list_topics(|row| row.is_pending)?);
        let mut watched_topics = read_topics(
            "SELECT topic FROM unsynced_leaves
             UNION SELECT topic FROM key_requests WHERE needs_sync",
        )?;
        watched_topics.extend(self.groups.list_topics(|row| row.is_dropped)?);
        for (topic, EpochRange { first_epoch, last_epoch }) in self.groups.list_epoch_ranges()? {
            let (mode, last_epoch) = match last_epoch {
                Some(epoch) if !open_topics.contains(&topic) => (TopicMode::Archived, epoch),
                _ => (TopicMode::Subscribed, Epoch::MAX),
            };
            let is_deleted = mode == TopicMode::Archived && self.is_deleted_group(topic)?;
            let message_epochs =
                (first_epoch <= last_epoch && !is_deleted).then_some(first_epoch..=last_epoch);
            let (mode, last_epoch) = match watched_topics.contains(&topic) {
                true => (TopicMode::Subscribed, Epoch::MAX),
                // A stale removal can be concurrent with deeper keys that have a wrap for this device.
                false => (mode, last_epoch.saturating_add((!self.memory.is_revoked()).into())),
            };
            interests.insert(topic, build_interest(topic, mode, last_epoch, message_epochs));
        }
        Ok(interests.into_values().collect())
    }
}
