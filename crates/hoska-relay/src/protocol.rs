//! The frames between relays. Each pair shares one link, on which either side makes requests.

use bytes::Bytes;
use hoska_wire::coverage::Coverage;
use hoska_wire::directory::SettingsId;
use hoska_wire::directory_transfer::DirectoryPage;
use hoska_wire::envelope::Preamble;
use hoska_wire::expiry::{ExpiredEpoch, Tombstone, TombstoneRange};
use hoska_wire::frame::{EnvelopeBatch, Receipt, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::query::{Answer, Query};
use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, Fingerprint, RelayId, Topic, WrapHint};
use serde::{Deserialize, Serialize};

use crate::context::Confirmation;
use crate::fragments::UploadKey;
use crate::partition_set::PartitionSet;
use crate::shares::Requester;
use crate::store::{Bucket, IdPage, Listing};
use crate::topic_filter::TopicFilter;

/// The ALPN name of these frames. It changes when they change incompatibly.
pub(crate) const PEER_PROTOCOL: &[u8] = b"hoska-relay/9";
pub(crate) const PEER_PROTOCOL_PREFIX: &[u8] = b"hoska-relay/";

/// Leaves room for the fields that an edge adds when it forwards a response to a device.
pub(crate) const MAX_PEER_FRAME_LENGTH: usize = hoska_wire::codec::MAX_FRAME_LENGTH - 128;

/// The most IDs in one [`PullRequest::Events`], announcement or request to resend.
pub(crate) const MAX_REQUESTED_IDS: usize = 2048;

/// Matches a response to its request. Unique within one run of the requester.
pub(crate) type PeerRequestId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerFrame {
    /// The first frame, and any newer directory later. It may be what admits the sender.
    Directory {
        page: DirectoryPage,
        /// The frame repeats when this changes.
        confirmation: Confirmation,
    },
    /// Follows the first frame, and every change.
    State(ReplicaState),
    Heartbeat,

    // From an edge to a replica.
    Subscribe(Vec<Topic>),
    Unsubscribe(Vec<Topic>),
    /// The partitions whose messages the edge gets from another replica. It is empty at first.
    AnnounceOnly(PartitionSet),
    /// Asks for announced messages.
    RequestResend(Vec<(Topic, EventId)>),
    Publish {
        request_id: PeerRequestId,
        topic: Topic,
        class: Class,
        envelopes: EnvelopeBatch,
        /// True if a fallback replica's receipt may make the events saved.
        has_fallback_replica: bool,
        /// See [`hoska_wire::frame::DeviceFrame::Publish`].
        is_repair: bool,
    },
    Query {
        request_id: PeerRequestId,
        topic: Topic,
        wrap_hint: WrapHint,
        query: Query,
        requester: Requester,
        /// See [`hoska_wire::frame::ComparisonPurpose::Draft`].
        is_for_draft: bool,
    },
    Broadcast {
        topic: Topic,
        payload: Bytes,
    },

    // From a replica to an edge.
    /// A refusal for missing dependencies is followed by a receipt if they arrive soon. A full
    /// replica that has some of the events names them in [`Refusal::AlreadyStored`].
    Published {
        request_id: PeerRequestId,
        result: Result<Receipt, Refusal>,
    },
    Answer {
        request_id: PeerRequestId,
        result: Result<ReplicaAnswer, Refusal>,
    },
    /// New events. The IDs let the edge discard duplicates without hashing them.
    Push {
        topic: Topic,
        events: Vec<(EventId, Bytes)>,
    },
    /// Replaces `Push` for the messages of the partitions of `AnnounceOnly`.
    Announce(Vec<(Topic, EventId)>),
    /// A message that the digest includes since its announcement.
    Resend {
        topic: Topic,
        id: EventId,
        envelope: Bytes,
    },
    /// The digest of a subscribed topic's control events and messages. It answers `Subscribe`, and
    /// follows every commit that has changed it by anything but the pushed and announced events.
    Digest {
        topic: Topic,
        digest: Digest,
    },
    PushBroadcast {
        topic: Topic,
        payload: Bytes,
    },

    // Between edges.
    /// Asks for what a device has uploaded of a large envelope.
    RequestUpload {
        request_id: PeerRequestId,
        key: UploadKey,
    },
    Upload {
        request_id: PeerRequestId,
        prefix: Bytes,
    },

    // Between replicas.
    Pull {
        request_id: PeerRequestId,
        topic: Topic,
        request: PullRequest,
        priority: PullPriority,
    },
    Replication(ReplicationFrame),
    /// Asks for a [`CopyReport`] now and whenever it changes.
    RequestCopyReport(PeerRequestId),
    CopyReport(Box<CopyReport>),
    /// Asks for a [`Watermark`] with this serial number.
    RequestWatermark(u64),
    Watermark(Box<Watermark>),

    /// Asks for the page of the directory that starts at this revocation.
    DirectoryRequest(u32),
    /// Answers each `CopyReport` with [`CopyReport::pending_fallback`], once it applies to every later query.
    CopyReportReceived,

    // Failure detection.
    /// Asks for a `ProbeResponse` with this serial number at once.
    Probe(u8),
    ProbeResponse(u8),
    /// The sender's probe of this relay is overdue, so the receiver should probe it too.
    Alarm(RelayId),

    Lease(LeaseFrame),
}

/// How much of what the sender stores the receiver has confirmed to have copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CopyReport {
    /// The receiver's last request.
    pub request_id: PeerRequestId,
    pub directory_version: u64,
    pub scanned: Scanned,
    /// The partitions with unconfirmed events from before that request, or whose copying was
    /// interrupted or is overdue. The part of the scan that remains does not count.
    pub pending: PartitionSet,
    /// The partitions with unconfirmed events that the sender may have saved together with a
    /// fallback replica.
    pub pending_fallback: PartitionSet,
    /// True while the sender cannot read a part of its log, which may have events of any partition.
    pub has_unread_range: bool,
    /// `pending` covers what the sender stored when this last changed.
    pub transfer: Transfer,
}

/// The partitions whose scan a peer has confirmed, and whose changes it has been offered since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scanned {
    /// For the control events.
    pub control: PartitionSet,
    /// For all events.
    pub all: PartitionSet,
}

/// For which replica sets a store has every event that became binding under earlier ones. An old
/// copy of a disk has an old value, which is still true of that copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub current: TransferredSets,
    /// The value of `current` when the relay adopted its directory's settings.
    pub previous: TransferredSets,
    /// The primary partitions, under the settings of `current`, of which the store also has every
    /// event that was only saved under earlier ones. Any relay may have had those.
    pub saved: PartitionSet,
}

impl Transfer {
    /// Returns the value for a store that a release without quorums has last used under `settings_id`.
    pub fn for_upgrade(settings_id: SettingsId, replica_count: u8) -> Self {
        let current = TransferredSets { settings_id, replica_count, ..Default::default() };
        Self {
            current,
            previous: TransferredSets { replica_count: 0, ..current },
            ..Self::default()
        }
    }

    /// Returns true for the result of [`Self::for_upgrade`], until the settings change. No event has
    /// become binding under earlier ones.
    pub fn is_upgrade(&self) -> bool {
        self.previous.settings_id == self.current.settings_id
    }
}

/// The part of a [`Transfer`] for the settings of one directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TransferredSets {
    pub settings_id: SettingsId,
    /// The size of each replica set.
    pub replica_count: u8,
    pub partitions: PartitionSet,
}

/// The state of a replica's control events when it received a request. It covers all partitions, so
/// its cost does not depend on the number of queries that wait for it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Watermark {
    /// That of the request.
    pub serial: u64,
    pub directory_version: u64,
    /// The partitions that the sender is a replica of, but does not count in.
    pub ineligible: PartitionSet,
    pub unconfirmed: UnconfirmedControl,
}

/// Where the sender may store control events that the receiver has not confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnconfirmedControl {
    /// The partitions whose scan is not confirmed.
    pub partitions: PartitionSet,
    /// The topics that have changed since their scan.
    pub topics: TopicFilter,
}

impl UnconfirmedControl {
    /// Returns the value for a new link.
    pub fn for_new_link() -> Self {
        Self { partitions: PartitionSet::ALL, topics: TopicFilter::default() }
    }

    pub fn may_contain(&self, topic: &Topic) -> bool {
        self.partitions.contains(get_partition(topic)) || self.topics.may_contain(topic)
    }
}

/// The frames from which an edge issues leases. They keep their order on a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaseFrame {
    /// Asks for the fingerprints of these topics' control events, now and after each change.
    Follow(Vec<Topic>),
    Unfollow(Vec<Topic>),
    /// `None` answers `Unfollow`.
    Fingerprints(Vec<(Topic, Option<Fingerprint>)>),
    Watermark(LeaseWatermark),
}

/// States that the preceding fingerprints include every event that the sender has signed for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseWatermark {
    pub sender_time_ms: u64,
    /// A lower bound of the same moment on the receiver's clock, once that has sent a watermark.
    pub receiver_time_ms: Option<u64>,
    pub directory_version: u64,
    /// As in [`Watermark`], unless it is empty.
    pub ineligible: Option<Box<PartitionSet>>,
}

/// What an edge needs to know to choose among replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaState {
    /// False while the disk does not complete writes.
    pub is_available: bool,
    /// True while it has no space for new events.
    pub is_full: bool,
    /// The partitions that the relay is primary replica to and has caught up on.
    pub complete: PartitionSet,
    /// The partitions that the relay is primary replica to and of which it does not hear every
    /// other primary replica.
    pub degraded: PartitionSet,
}

impl ReplicaState {
    pub fn can_store(&self) -> bool {
        self.is_available && !self.is_full
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaAnswer {
    pub coverage: Coverage,
    pub retention_watermark: Epoch,
    pub answer: Answer,
}

/// The frames of anti-entropy that the replica handles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReplicationFrame {
    /// Asks the receiver to pull whatever it lacks. A stream has one offer outstanding.
    Offer { stream: ReplicationStream, items: Vec<OfferItem> },
    /// The receiver durably stores everything offered in `stream`, except in `failed_topics`.
    OfferDone {
        stream: ReplicationStream,
        failed_topics: Vec<Topic>,
        /// Those of `failed_topics` of which a retry would get more.
        interrupted_topics: Vec<Topic>,
    },
    Pulled {
        request_id: PeerRequestId,
        /// That of the request.
        priority: PullPriority,
        result: Result<PullResponse, Refusal>,
    },
}

/// The order in which pulls are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PullPriority {
    /// A device's publish or query waits for the pull, so its short responses pass the backlog too.
    Awaited,
    Normal,
    Scan,
}

/// Recent changes have their own stream, so that they do not wait for a long catch-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ReplicationStream {
    /// What changed since the link came up.
    Recent,
    /// What the sender stores of the partitions that the receiver is a replica of, once per link.
    Scan,
    /// What changed while the link was down. The scan covers it too, but may reach it much later.
    Missed,
}

/// A part of a topic.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum OfferScope {
    Topic,
    /// All control events.
    Control,
    Bucket(Bucket),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OfferItem {
    pub topic: Topic,
    pub scope: OfferScope,
    /// The number of the bucket's events that the receiver has confirmed already.
    pub skip: u64,
    pub fingerprint: Fingerprint,
    /// In a scan, the epoch below which the topic's messages have expired. Otherwise 0.
    pub retention_watermark: Epoch,
    /// For a whole topic in which anything has expired, the fingerprint of its tombstones.
    pub tombstones: Option<Fingerprint>,
    /// For control events, all those after `skip` if they are few. A relay that only
    /// forwards an invitation never has its replicas' fingerprint, so they would pull a list each time.
    pub new_ids: Option<Vec<EventId>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PullRequest {
    /// The fingerprints of the buckets in an inclusive range.
    Buckets([Bucket; 2]),
    /// The IDs in each bucket's arrival order, which puts dependencies first, and the requester's
    /// retention watermark.
    Ids(Listing, Epoch),
    /// Envelopes with all their wraps.
    Events(Vec<EventId>),
    /// The expired epochs from this one on.
    ExpiredEpochs(Epoch),
    Tombstones(TombstoneRange),
}

impl PullRequest {
    pub fn is_within_limits(&self) -> bool {
        !matches!(self, Self::Events(ids) if ids.len() > MAX_REQUESTED_IDS)
    }
}

/// One page of the response to the [`PullRequest`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PullResponse {
    Buckets { buckets: Vec<(Bucket, Fingerprint)>, next: Option<Bucket> },
    Ids(IdPage),
    Events { envelopes: EnvelopeBatch, searched_count: u32 },
    ExpiredEpochs(Vec<ExpiredEpoch>),
    Tombstones(Vec<Tombstone>),
}

/// Returns the class that `encoding` claims without hashing it, or the lowest if it is malformed.
pub(crate) fn peek_class(encoding: &[u8]) -> Class {
    Preamble::parse(EventId([0; 32]), encoding).map_or(Class::Bulk, |preamble| preamble.class)
}

/// Parses the events of a publish, which must belong to one topic.
pub(crate) fn parse_publish(envelopes: &[Bytes]) -> Result<(Topic, Vec<Envelope>), Refusal> {
    let parse = |bytes: &Bytes| {
        Envelope::parse(bytes.clone()).map_err(|error| Refusal::Invalid(error.to_string()))
    };
    let envelopes: Vec<Envelope> = envelopes.iter().map(parse).collect::<Result<_, _>>()?;
    match envelopes.first().map(Envelope::topic) {
        Some(topic) if envelopes.iter().all(|envelope| envelope.topic() == topic) => {
            Ok((topic, envelopes))
        }
        _ => Err(Refusal::Invalid("a publish needs one or more events of one topic".into())),
    }
}
