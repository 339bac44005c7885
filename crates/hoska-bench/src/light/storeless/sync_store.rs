//! Presents a [`ClientState`] as a store that holds nothing back, imports nothing and never fails.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_device::model::UserId;
use hoska_device::sync::binding::{BindingStore, UnboundEvent};
use hoska_device::sync::store::{
    Changes, LookupOutcomes, Presence, Request, SyncStore, SyncTime, TopicInterest, TopicMode,
    Upload, UploadPosition, UploadReport,
};
use hoska_device::{Error, UserLog};
use hoska_group::RevocationInbox;
use hoska_wire::expiry::{ExpiredEpoch, Tombstone};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{
    Class, Digest, Envelope, Epoch, EventId, Network, ShortId, SignedDirectory, Topic, WrapHint,
};

use super::read_sync_clock;
use super::state::ClientState;
use crate::light::Notification;

type Result<T> = std::result::Result<T, Error>;

impl BindingStore for ClientState {
    fn list_unbound_events(&mut self) -> Result<Vec<UnboundEvent>> {
        Ok(Vec::new())
    }

    fn record_binding_events(&mut self, _: &[EventId]) -> Result<()> {
        Ok(())
    }
}

impl SyncStore for ClientState {
    fn get_network(&self) -> &Network {
        &self.network
    }

    fn get_inbox(&self) -> Topic {
        self.inbox
    }

    fn update_directory(&mut self, directory: SignedDirectory) -> Result<bool> {
        let version = self.network.verify_directory().map_or(0, |it| it.version);
        let is_newer =
            directory.verify(&self.network.operator_key).is_ok_and(|it| it.version > version);
        if is_newer {
            self.network.directory = directory;
        }
        Ok(is_newer)
    }

    fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    fn list_topics(&mut self) -> Result<Vec<TopicInterest>> {
        let build_interest = |&topic: &Topic| TopicInterest {
            topic,
            mode: TopicMode::Subscribed,
            has_imports: false,
            wrap_hint: WrapHint([0; 4]),
            control_epochs: 0..=Epoch::MAX,
            message_epochs: (topic != self.inbox).then_some(1..=Epoch::MAX),
        };
        Ok([&self.inbox].into_iter().chain(self.groups.keys()).map(build_interest).collect())
    }

    fn set_control_synced(&mut self, topic: Topic, is_synced: bool) {
        self.synced_topics.remove(&topic);
        self.synced_topics.extend(is_synced.then_some(topic));
    }

    fn read_clock(&mut self) -> SyncTime {
        self.clock_time = read_sync_clock().max(self.clock_time + Duration::from_nanos(1));
        self.clock_time
    }

    fn set_sync_time(&mut self, topic: Topic, time: Option<SyncTime>) {
        match time {
            Some(time) => self.sync_times.insert(topic, time),
            None => self.sync_times.remove(&topic).and(self.confirmed_times.remove(&topic)),
        };
    }

    fn confirm_sync_time(&mut self, topic: Topic, time: SyncTime) {
        let confirmed_time = self.confirmed_times.entry(topic).or_default();
        *confirmed_time = time.max(*confirmed_time);
    }

    fn get_groups_with_drafts(&self) -> &BTreeSet<Topic> {
        &self.groups_with_drafts
    }

    fn list_digests(&mut self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>> {
        let group = self.groups.get(&topic).into_iter();
        let digests = group.flat_map(|group| group.digests.range((class, 0)..=(class, Epoch::MAX)));
        Ok(digests.map(|(&(_, epoch), &digest)| (epoch, digest)).collect())
    }

    fn list_ids(&mut self, topic: Topic, class: Class, epoch: Epoch) -> Result<Vec<EventId>> {
        Ok(self.list_bucket(topic, class, epoch))
    }

    fn list_id_page(
        &mut self,
        (topic, class, epoch): (Topic, Class, Epoch),
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<EventId>> {
        let ids = self.list_bucket(topic, class, epoch).into_iter();
        Ok(ids.filter(|&id| Some(id) > after).take(max_count).collect())
    }

    fn sort_by_arrival(&mut self, mut ids: Vec<EventId>) -> Result<Vec<EventId>> {
        ids.sort_by_key(|id| self.catalog.find_location(id.to_short()));
        Ok(ids)
    }

    fn filter_unknown(&mut self, mut ids: Vec<ShortId>) -> Result<Vec<ShortId>> {
        ids.retain(|&id| self.find_event(id).is_none());
        Ok(ids)
    }

    fn list_presences(&mut self, ids: &[EventId]) -> Result<Vec<Presence>> {
        let locations = ids.iter().map(|id| self.find_event(id.to_short()));
        Ok(locations.map(|it| it.map_or(Presence::Absent, |_| Presence::Settled)).collect())
    }

    fn load_envelopes(&mut self, ids: &[EventId]) -> Result<Vec<Envelope>> {
        let locations = ids.iter().filter_map(|id| self.find_event(id.to_short()));
        Ok(locations.map(|it| self.catalog.get_event(it).envelope.clone()).collect())
    }

    fn receive(&mut self, envelopes: Vec<Envelope>) -> Result<()> {
        envelopes.iter().for_each(|envelope| self.add_event(envelope));
        Ok(())
    }

    fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>> {
        let mut length = 0;
        let uploads = (self.uploads.range(after + 1..))
            .filter(|(_, (_, envelope))| envelope.header().class == class)
            .take_while(|(_, (_, envelope))| {
                let has_room = length < max_bytes;
                length += envelope.bytes().len();
                has_room
            })
            .map(|(&position, (_, envelope))| Upload { position, envelope: envelope.clone() });
        Ok(uploads.take(max_count).collect())
    }

    fn filter_unqueued(&mut self, mut ids: Vec<EventId>) -> Result<Vec<EventId>> {
        ids.retain(|&id| self.uploads.values().all(|(_, envelope)| envelope.id() != id));
        Ok(ids)
    }

    fn record_uploads(&mut self, reports: &[UploadReport]) -> Result<()> {
        for report in reports {
            for position in &report.positions {
                let Some(&(send, _)) = self.uploads.get(position) else { continue };
                if report.relays.len() >= SAVED_RECEIPT_COUNT {
                    self.uploads.remove(position);
                    self.notify(Notification::Saved(send));
                } else if report.refusal.is_some() {
                    self.notify(Notification::Refused(send));
                }
            }
        }
        Ok(())
    }

    fn get_resume_time(&self) -> SyncTime {
        SyncTime::ZERO
    }

    fn monitor_suspensions(&self) {}

    fn set_control_partial(&mut self, _: Topic, _: bool) {}

    fn set_history_confirmed(&mut self, _: Topic, _: bool) {}

    fn set_relays_unreachable(&mut self, _: bool) {}

    fn set_redialed_groups(&mut self, _: Option<BTreeSet<Topic>>) {}

    fn take_groups_to_redial(&mut self) -> BTreeSet<Topic> {
        BTreeSet::new()
    }

    fn finish_forwarding(&mut self, _: Topic) -> Result<()> {
        Ok(())
    }

    fn get_first_imported_epoch(&mut self, _: Topic) -> Result<Epoch> {
        Ok(0)
    }

    fn has_unexpired_import(&mut self, _: Topic, _: Class, _: Epoch) -> Result<bool> {
        Ok(false)
    }

    fn record_expired(&mut self, _: Topic, _: &[(Epoch, u32)]) -> Result<()> {
        Ok(())
    }

    fn record_denied_events(&mut self, _: &[ShortId]) -> bool {
        false
    }

    fn filter_unlisted_epochs(
        &mut self,
        _: Topic,
        _: &[ExpiredEpoch],
    ) -> Result<Vec<ExpiredEpoch>> {
        Ok(Vec::new())
    }

    fn record_tombstones(&mut self, _: Topic, _: &[Tombstone], _: &[ExpiredEpoch]) -> Result<()> {
        Ok(())
    }

    fn list_unopened_keys(&mut self, _: Topic) -> Result<Vec<EventId>> {
        Ok(Vec::new())
    }

    fn lacks_space(&self, _: usize) -> bool {
        false
    }

    fn get_request_delay(&self) -> Option<Duration> {
        None
    }

    fn request_events(&mut self, _: Topic, _: &[EventId]) -> Result<()> {
        Ok(())
    }

    fn poll_requests(&mut self, _: Duration) -> Result<Vec<Request>> {
        Ok(Vec::new())
    }

    fn expedite_requests(&mut self) -> Result<()> {
        Ok(())
    }

    fn list_unchecked_users(&mut self) -> Result<Vec<RevocationInbox>> {
        Ok(Vec::new())
    }

    fn record_revocations(&mut self, _: &[UserLog]) -> Result<()> {
        Ok(())
    }

    fn finish_lookups(&mut self, _: &LookupOutcomes) -> Result<()> {
        Ok(())
    }

    fn update_repeated_lookups(&mut self, _: &[RevocationInbox], _: &[UserId]) -> Result<()> {
        Ok(())
    }

    fn handle_broadcast(&mut self, _: Topic, _: &[u8]) -> Result<()> {
        Ok(())
    }
}
