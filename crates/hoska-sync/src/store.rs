//! The interface between the store and the network. Every method that writes commits durably
//! before it returns, and changes nothing if it fails.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
pub use hoska_gate::MissingCursor;
use hoska_group::{RevocationInbox, UserId, UserLog};
use hoska_wire::expiry::{ExpiredEpoch, Tombstone};
use hoska_wire::frame::{Refusal, StoreId};
use hoska_wire::{
    Class, Digest, Envelope, Epoch, EventId, Network, RelayId, ShortId, SignedDirectory, Topic,
    WrapHint,
};

use hoska_base::Error;

use crate::binding::BindingStore;

/// The most tombstones of one topic that a device downloads and stores. Beyond them it relies on counts.
pub const MAX_TOMBSTONE_COUNT: u64 = 1 << 20;

/// A reading of [`SyncStore::read_clock`].
pub type SyncTime = Duration;

/// The age above which a lease or a round no longer allows sealing. With the time of the sealing transaction,
/// it stays below the ten seconds after which a saved removal binds every connected sender.
pub const MAX_SYNC_AGE: Duration = Duration::from_secs(9);

/// How a device synchronizes a topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TopicMode {
    /// Its inbox, or a group that it is in or invited to: subscribe, download and upload.
    Subscribed,
    /// A group that it is no longer in: download and upload once per connection.
    Archived,
    /// Imported for others: only upload what a replica lacks.
    Forwarded,
}

/// A topic that a device synchronizes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicInterest {
    /// The topic.
    pub topic: Topic,
    /// What to do with it.
    pub mode: TopicMode,
    /// Whether this device may have the only copy of an imported event. All epochs and classes are
    /// then compared for upload, until [`SyncStore::finish_forwarding`].
    pub has_imports: bool,
    /// Selects this device's wraps.
    pub wrap_hint: WrapHint,
    /// The epochs of [`Class::Control`] to compare.
    pub control_epochs: RangeInclusive<Epoch>,
    /// The epochs of [`Class::Urgent`] and [`Class::Message`] to compare. `None` for an inbox,
    /// and for a group until the control events that admit the user are applied.
    pub message_epochs: Option<RangeInclusive<Epoch>>,
}

/// What has changed since the last [`SyncStore::take_changes`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// [`SyncStore::list_topics`] may return something new.
    pub has_new_interests: bool,
    /// [`SyncStore::list_uploads`] may return something new.
    pub has_new_uploads: bool,
    /// [`SyncStore::list_unchecked_users`] may return something new.
    pub has_unchecked_grants: bool,
    /// [`BindingStore::list_unbound_events`] may return something new.
    pub has_unbound_events: bool,
    /// The user is reading or typing, so a draft may follow.
    pub has_user_activity: bool,
    /// Topics that gained events from a file or another device. Relays may lack those events.
    pub imported_topics: BTreeSet<Topic>,
    /// Topics that only rounds which start from now on may report as synced or confirmed.
    pub stale_topics: BTreeSet<Topic>,
}

/// Whether and how a device stores an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// Unknown, expired or rejected.
    Absent,
    /// Held, and therefore unverified.
    HeldFromRelay,
    /// Held, and from a file or another device, so it may be the only copy.
    HeldImport,
    /// Opaque, from a relay and not authenticated, so it may be a corrupted copy of another event.
    OpaqueFromRelay,
    /// Applied, or opaque and either authenticated or from a file or another device.
    Settled,
}

impl Presence {
    /// Returns false for an unverified copy from a relay. A relay that corrupts each uploaded copy
    /// would multiply those.
    pub fn is_uploadable(self) -> bool {
        matches!(self, Self::Settled | Self::HeldImport)
    }
}

/// Orders the upload queue: an event follows its dependencies. Positions are never reused.
pub type UploadPosition = u64;

/// Control uploads above this position are acknowledgments that follow urgent messages. New uploads
/// are appended on both sides of it, so each side needs its own cursor.
pub const FIRST_DEMOTED_POSITION: UploadPosition = 1 << 55;

/// An event that must be published until it is saved.
#[derive(Clone, Debug)]
pub struct Upload {
    /// Its position in the queue.
    pub position: UploadPosition,
    /// The event, with all its wraps.
    pub envelope: Envelope,
}

/// The responses of relays to a publish of queued uploads.
#[derive(Clone, Debug)]
pub struct UploadReport {
    /// The uploads.
    pub positions: Vec<UploadPosition>,
    /// The relays whose receipts verified, each with the store that it has last named. Two complete the uploads.
    pub relays: BTreeMap<RelayId, StoreId>,
    /// The latest refusal, which the operations show until they are saved.
    pub refusal: Option<Refusal>,
}

/// A request for something that held events wait for. The store repeats it with backoff.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Fetch events from relays.
    Fetch {
        /// Their topic.
        topic: Topic,
        /// The events.
        ids: Vec<EventId>,
        /// The number of earlier requests, by which the replica is rotated.
        attempt: u32,
    },
    /// Ask the topic's other subscribers for keys or for events that relays lack.
    Broadcast {
        /// The topic.
        topic: Topic,
        /// The input of their [`SyncStore::handle_broadcast`].
        payload: Bytes,
    },
}

/// How the lookup of a user's revocations has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LookupOutcome {
    /// Two paths without a common relay have each answered with a read quorum.
    Complete,
    /// The reachable relays cannot provide that.
    Partial,
    /// Nothing waits for it, because the user has chosen so or the grant admits nobody. No running
    /// lookup ends with this.
    Waived,
}

/// The lookups that have ended.
pub type LookupOutcomes = BTreeMap<UserId, LookupOutcome>;

/// A device's events, as the sync protocol sees them.
pub trait SyncStore: BindingStore {
    /// Returns the relay directory and the credential.
    fn get_network(&self) -> &Network;

    /// Returns the device's inbox. It is unique to the device, so it can seed the choice of edge.
    fn get_inbox(&self) -> Topic;

    /// Stores `directory` if the operator signed it and it is newer, and returns whether it did.
    fn update_directory(&mut self, directory: SignedDirectory) -> Result<bool, Error>;

    /// Returns and resets the change flags. It does no I/O, so call it after every other call.
    fn take_changes(&mut self) -> Changes;

    /// Lists the topics to synchronize.
    fn list_topics(&mut self) -> Result<Vec<TopicInterest>, Error>;

    /// Records that relays have every event of a topic with [`TopicInterest::has_imports`].
    fn finish_forwarding(&mut self, topic: Topic) -> Result<(), Error>;

    /// Returns the epoch from which a topic with [`TopicInterest::has_imports`] may have imported
    /// messages.
    fn get_first_imported_epoch(&mut self, topic: Topic) -> Result<Epoch, Error>;

    /// Returns whether imports may have had a duplicate in an earlier epoch that has not expired on
    /// relays, because it has never reached them.
    fn has_unexpired_import(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
    ) -> Result<bool, Error>;

    /// Records how many messages each epoch had when a relay deleted them.
    fn record_expired(&mut self, topic: Topic, counts: &[(Epoch, u32)]) -> Result<(), Error>;

    /// Records that a complete replica, which has deleted events of their topic, lacks `ids`.
    /// Returns true if that is new for any of them.
    fn record_denied_events(&mut self, ids: &[ShortId]) -> bool;

    /// Returns those of `epochs` whose tombstones the device has yet to list.
    fn filter_unlisted_epochs(
        &mut self,
        topic: Topic,
        epochs: &[ExpiredEpoch],
    ) -> Result<Vec<ExpiredEpoch>, Error>;

    /// Stores a `page` of tombstones, which completes those of `listed_epochs`.
    fn record_tombstones(
        &mut self,
        topic: Topic,
        page: &[Tombstone],
        listed_epochs: &[ExpiredEpoch],
    ) -> Result<(), Error>;

    /// Records whether the topic's control events have been downloaded and are followed. It is false
    /// when the engine opens.
    fn set_control_synced(&mut self, topic: Topic, is_synced: bool);

    /// Records whether only a read quorum has synced the topic, so that further rounds may still find
    /// control events that are saved and not binding. Reviews wait for those.
    fn set_control_partial(&mut self, topic: Topic, is_partial: bool);

    /// Reads a strictly increasing clock that includes suspensions. It does no I/O.
    fn read_clock(&mut self) -> SyncTime;

    /// Returns the first reading of [`Self::read_clock`] after the latest possible suspension. No
    /// round that started earlier allows sealing.
    fn get_resume_time(&self) -> SyncTime;

    /// Makes only a real suspension change [`Self::get_resume_time`], for [`MAX_SYNC_AGE`].
    fn monitor_suspensions(&self);

    /// Records that the device has the topic's control events that were binding before `time`. Drafts
    /// are sealed only while their group and the inbox are followed, and the times of both are at
    /// most [`MAX_SYNC_AGE`] old.
    fn set_sync_time(&mut self, topic: Topic, time: Option<SyncTime>);

    /// Like [`Self::set_sync_time`], for a `time` that a quorum of relays vouches for, and that no
    /// timeout has replaced. It counts until that method is called with `None`.
    fn confirm_sync_time(&mut self, topic: Topic, time: SyncTime);

    /// Records whether the device has failed to reach relays, so that LAN peers stand in for them.
    fn set_relays_unreachable(&mut self, are_unreachable: bool);

    /// Limits that to `groups`, for which the device has also failed since they have had drafts.
    /// `None` is no limit, because the device is not dialing.
    fn set_redialed_groups(&mut self, groups: Option<BTreeSet<Topic>>);

    /// Returns the groups whose earlier attempts no longer count, because they have got their first
    /// draft or are being exported.
    fn take_groups_to_redial(&mut self) -> BTreeSet<Topic>;

    /// Records whether two disjoint paths with complete replicas have confirmed that the device has
    /// the topic's control events and all messages that it may read. Unlike
    /// [`SyncStore::set_control_synced`], no timeout replaces that.
    fn set_history_confirmed(&mut self, topic: Topic, is_confirmed: bool);

    /// Returns the groups with drafts or a rotation that wait for [`SyncStore::set_sync_time`].
    fn get_groups_with_drafts(&self) -> &BTreeSet<Topic>;

    /// Lists the digest of each nonempty epoch, ascending. Digests cover events in every state.
    fn list_digests(&mut self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>, Error>;

    /// Lists the IDs that one digest covers, ascending.
    fn list_ids(&mut self, topic: Topic, class: Class, epoch: Epoch)
    -> Result<Vec<EventId>, Error>;

    /// Lists the first `max_count` of those IDs that follow `after`. Its cost does not depend on the
    /// number of the others.
    fn list_id_page(
        &mut self,
        bucket: (Topic, Class, Epoch),
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<EventId>, Error>;

    /// Orders `ids` by when their events were settled, with the others last.
    fn sort_by_arrival(&mut self, ids: Vec<EventId>) -> Result<Vec<EventId>, Error>;

    /// Returns those of `ids` that the device has in no state.
    fn filter_unknown(&mut self, ids: Vec<ShortId>) -> Result<Vec<ShortId>, Error>;

    /// Returns whether a cascade remains, which may add to [`Self::list_unopened_keys`]. It does no I/O.
    fn has_pending_events(&self) -> bool {
        false
    }

    /// Lists the key events whose control key or secret held events wait for. A copy from another
    /// source may have the device's wrap, which no digest covers.
    fn list_unopened_keys(&mut self, topic: Topic) -> Result<Vec<EventId>, Error>;

    /// Returns the presence of each of `ids`, without loading the events.
    fn list_presences(&mut self, ids: &[EventId]) -> Result<Vec<Presence>, Error>;

    /// Loads those of `ids` that are stored and neither rejected nor deleted, in the order given. A key event has
    /// all its wraps if the device can recompute them; see [`Envelope::is_complete`].
    fn load_envelopes(&mut self, ids: &[EventId]) -> Result<Vec<Envelope>, Error>;

    /// Passes events from relays, of any topics and with any duplicates, through the gate in one
    /// commit. A few thousand per call amortize it. A cascade may remain as pending work.
    ///
    /// A full store commits the control and urgent events, and then fails for the others.
    fn receive(&mut self, envelopes: Vec<Envelope>) -> Result<(), Error>;

    /// Returns true if the store is full, and a measurement shows no space for `length` bytes of
    /// ordinary events. It writes nothing.
    fn lacks_space(&self, length: usize) -> bool;

    /// Lists queued uploads of `class` with a position above `after`, ascending, up to
    /// `max_count` and about `max_bytes` but at least one if there is any.
    fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>, Error>;

    /// Returns whether a chunk of an unsaved file of `topic` has its receipts.
    fn has_chunk_receipts(&mut self, _topic: Topic) -> Result<bool, Error> {
        Ok(false)
    }

    /// Records that `relay`, a complete replica, lacks the chunks `ids`, whatever it has signed.
    fn discard_lost_receipts(&mut self, _relay: RelayId, _ids: &[EventId]) -> Result<(), Error> {
        Ok(())
    }

    /// Returns those of `ids` that are not in the upload queue.
    fn filter_unqueued(&mut self, ids: Vec<EventId>) -> Result<Vec<EventId>, Error>;

    /// Records receipts and refusals.
    fn record_uploads(&mut self, reports: &[UploadReport]) -> Result<(), Error>;

    /// Returns how much more connected time must pass before [`SyncStore::poll_requests`] has work,
    /// or `None` if nothing is missing. It does no I/O.
    fn get_request_delay(&self) -> Option<Duration>;

    /// Makes [`Self::poll_requests`] ask relays and members for those of `ids` that are missing.
    fn request_events(&mut self, topic: Topic, ids: &[EventId]) -> Result<(), Error>;

    /// Advances the connected-time clock by `elapsed`, expires orphans and returns a bounded
    /// number of due requests. Time without a connection must not be included in `elapsed`.
    fn poll_requests(&mut self, elapsed: Duration) -> Result<Vec<Request>, Error>;

    /// Ends the backoff of the requests for missing events, because a source may have appeared.
    fn expedite_requests(&mut self) -> Result<(), Error>;

    /// Lists the users that this device has granted without a complete lookup.
    fn list_unchecked_users(&mut self) -> Result<Vec<RevocationInbox>, Error>;

    /// Stores the revocations in the verified logs that lookups have found.
    fn record_revocations(&mut self, logs: &[UserLog]) -> Result<(), Error>;

    /// Releases the drafts and invitations that wait for these lookups.
    fn finish_lookups(&mut self, outcomes: &LookupOutcomes) -> Result<(), Error>;

    /// Makes [`Self::list_unchecked_users`] list `added`, and no longer `finished`, although their lookups
    /// are complete. Nothing waits for these.
    fn update_repeated_lookups(
        &mut self,
        added: &[RevocationInbox],
        finished: &[UserId],
    ) -> Result<(), Error>;

    /// Answers another subscriber's request, if it is this device's turn, by queuing uploads.
    fn handle_broadcast(&mut self, topic: Topic, payload: &[u8]) -> Result<(), Error>;
}

/// What a device needs, beyond [`SyncStore`], to synchronize with another.
pub trait PeerStore: SyncStore {
    /// Returns a number that changes whenever an event is settled. It does no I/O.
    fn get_revision(&self) -> u64;

    /// Lists the IDs that start with `id`.
    fn expand_id(&mut self, id: ShortId) -> Result<Vec<EventId>, Error>;

    /// Lists up to `max_count` events after `cursor` that the device requests, and advances it.
    fn list_missing_events(
        &mut self,
        cursor: &mut MissingCursor,
        max_count: usize,
    ) -> Result<Vec<(Topic, EventId)>, Error>;

    /// Like [`SyncStore::receive`], for events that relays may lack.
    fn receive_from_peer(&mut self, envelopes: Vec<Envelope>) -> Result<(), Error>;

    /// Returns the inboxes of the devices that queued grants and links admit, by group.
    fn get_invitee_inboxes(&self) -> &BTreeMap<Topic, BTreeSet<Topic>>;

    /// Makes all waiting drafts wait for new attempts to reach relays, before peers stand in for those.
    fn restart_all_redials(&mut self);

    /// Like [`SyncStore::set_sync_time`], for all topics that are up to date with the peers.
    fn set_peer_synced_topics(&mut self, topics: BTreeMap<Topic, SyncTime>);
}
