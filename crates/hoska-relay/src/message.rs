//! The messages between the components of one relay. Each pair of components keeps their order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::coverage::Coverage;
use hoska_wire::directory_transfer::DirectoryPage;
use hoska_wire::frame::{
    ComparisonPurpose, EnvelopeBatch, Receipt, RelayFrame, RelayPrefix, Replica, ReplicaVersion,
    RequestId,
};
use hoska_wire::query::Query;
use hoska_wire::{
    Class, Digest, Envelope, EventId, Fingerprint, RelayId, ShortId, SignedDirectory, Topic,
    WrapHint,
};

use crate::edge::merger::MergerBatch;
use crate::endpoint::{ConnectionKey, Time};
use crate::event_batch::EventBatch;
use crate::fragments::UploadKey;
use crate::partition_set::PartitionSet;
use crate::protocol::{
    CopyReport, PeerFrame, PeerRequestId, PullPriority, PullRequest, ReplicationFrame, Transfer,
    UnconfirmedControl,
};
use crate::shares::Requester;
use crate::store::ScrubCursor;
use crate::topology::{ActiveFallbackReplicas, Topology};

const MAX_CHEAP_EVENT_COUNT: usize = 16;

/// A device's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Client {
    pub shard: usize,
    pub connection: ConnectionKey,
}

/// A relay as seen through one link. A response never reaches a later link to the same relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Peer {
    pub id: RelayId,
    /// `None` for this relay itself.
    pub link: Option<ConnectionKey>,
}

/// Who has made a request to the replica or a reader, and about which topic.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerRequest {
    pub peer: Peer,
    pub request_id: PeerRequestId,
    pub topic: Topic,
}

/// A message with its destination.
pub(crate) enum Message {
    Router(RouterInput),
    Merger(usize, MergerBatch),
    Shard(usize, ShardInput),
    Replica(ReplicaInput),
    Reader(ReadJob),
    /// The router has adopted a newer directory, which should be saved.
    Topology(Arc<Topology>),
    /// The router has no link to this relay and is the one that dials.
    Dial(RelayId),
}

pub(crate) enum RouterInput {
    // From a shard.
    Subscribe {
        shard: usize,
        topics: Vec<Topic>,
    },
    Unsubscribe {
        shard: usize,
        topics: Vec<Topic>,
    },
    Publish(DevicePublish),
    Query(DeviceQuery),
    ResumeUpload {
        client: Client,
        key: UploadKey,
        source: RelayId,
    },
    Broadcast {
        topic: Topic,
        payload: Bytes,
    },
    /// A directory with all revocations that this relay lacks.
    DeviceDirectory(DirectoryPage),
    /// `write_lag` is how long the oldest due write has waited.
    ShardProbed {
        shard: usize,
        write_lag: Duration,
    },

    // From a merger.
    /// These have not pushed a message that another replica has announced.
    LatePushers(BTreeSet<RelayId>),

    // From the replica and the readers.
    /// Also from a merger.
    Send(Peer, PeerFrame),
    SendCopyReport(Peer, Box<CopyReport>),
    /// The new value of [`crate::protocol::Watermark::unconfirmed`] for one peer. It precedes the
    /// receipts of the events that have caused it.
    UnconfirmedControl(Peer, Box<UnconfirmedControl>),
    /// Answers [`ReplicaInput::PullControl`]. With `is_complete`, the events are committed.
    ControlPulled {
        peer: Peer,
        topic: Topic,
        serial: u64,
        is_complete: bool,
    },
    /// A receipt for events that `primaries` may lack.
    FallbackReplicaReceipt {
        request: PeerRequest,
        receipt: Receipt,
        primaries: Vec<Peer>,
    },
    /// Like `Send`, and releases the cost of the read.
    ReadDone {
        peer: Peer,
        frame: PeerFrame,
        requester: Requester,
        cost: usize,
    },
    Committed {
        /// The events to push to the subscribed edges, dependencies first.
        pushes: Vec<Envelope>,
        /// What the commit has added to the digest of each topic.
        digest_changes: BTreeMap<Topic, Digest>,
    },
    /// The digests after all earlier commits.
    Digests(Vec<(Topic, Digest)>),
    /// Those of the control events after all earlier commits. It precedes their receipts.
    ControlFingerprints(Vec<(Topic, Fingerprint)>),
    /// Whether the replica is out of space.
    Full(bool),
    /// A publish has left the replica's queue.
    Ingested {
        topic: Topic,
        cost: usize,
    },
    ReplicaProbed,

    // From the operator.
    Directory(SignedDirectory),
    /// A client with the operator key has published the directory that this relay uses.
    OperatorConfirmation,
}

pub(crate) struct DevicePublish {
    pub client: Client,
    pub request_id: RequestId,
    pub topic: Topic,
    /// The lowest priority among the events.
    pub class: Class,
    pub cost: usize,
    pub envelopes: EnvelopeBatch,
    /// See [`hoska_wire::frame::DeviceFrame::Publish`].
    pub is_repair: bool,
}

pub(crate) struct DeviceQuery {
    pub client: Client,
    pub requester: Requester,
    pub request_id: RequestId,
    pub topic: Topic,
    pub wrap_hint: WrapHint,
    pub replica: Replica,
    pub query: Query,
    /// The highest version that the device has from a checkpoint, or 0.
    pub known_version: u32,
    pub purpose: ComparisonPurpose,
    /// What the shard has reserved for the answer.
    pub cost: usize,
}

impl DeviceQuery {
    pub fn is_for_draft(&self) -> bool {
        self.purpose == ComparisonPurpose::Draft
    }
}

pub(crate) enum ShardInput {
    Deliver(Arc<EventBatch>),
    Broadcast {
        topic: Topic,
        payload: Bytes,
    },
    /// For one subscriber of `topic`, or for all. `ids` are announced.
    DigestChanged {
        topic: Topic,
        connection: Option<ConnectionKey>,
        ids: Vec<ShortId>,
        versions: Vec<ReplicaVersion>,
    },
    /// Starts or ends the reports of these topics' events to [`crate::push`].
    WatchTopics {
        topics: Vec<Topic>,
        is_watched: bool,
    },
    Response(ConnectionKey, RelayFrame),
    /// A merger has dropped inputs of these topics while the shard was stalled.
    Skipped(Vec<Topic>),
    /// A receipt or a refusal. `released_cost` is nonzero once for each publish.
    PublishResponse {
        connection: ConnectionKey,
        frame: RelayFrame,
        released_cost: usize,
    },
    /// The only response to a query.
    QueryResponse {
        connection: ConnectionKey,
        requester: Requester,
        frame: RelayFrame,
        released_cost: usize,
    },
    Topology(Arc<Topology>),
    /// See [`crate::context::Context::is_directory_confirmed`].
    DirectoryConfirmed,
    /// The new value of [`RelayFrame::Unreachable`].
    Unreachable(Vec<RelayId>),
    /// With the fingerprints of control events that have changed since the previous one.
    LeaseBasis(Box<LeaseBasis>, Vec<(Topic, Option<Fingerprint>)>),
    /// The bypassed relays, each with the last time at which it has sent anything.
    Suspected(BTreeMap<RelayPrefix, Time>),
    /// Measures how long the shard's queue is.
    Probe,
}

/// A shard's fingerprints include every control event that was binding before `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LeaseBasis {
    pub time: Time,
    pub directory_version: u64,
    /// The partitions for which that does not hold.
    pub excluded_partitions: PartitionSet,
}

impl ShardInput {
    /// Returns true if this can wait for a coalesced write that the shard has scheduled already.
    pub fn is_deferrable(&self) -> bool {
        matches!(self, Self::Deliver(batch) if !batch.has_urgent_event)
            || matches!(self, Self::PublishResponse { released_cost: 0, .. })
    }

    /// Returns true if this visits few connections, and copies no page or key event.
    pub fn is_cheap(&self) -> bool {
        matches!(self, Self::Deliver(batch) if !batch.has_control_event && batch.count_events() <= MAX_CHEAP_EVENT_COUNT)
            || matches!(self, Self::PublishResponse { .. } | Self::Probe)
    }
}

pub(crate) enum ReplicaInput {
    Publish {
        request: PeerRequest,
        envelopes: Vec<Bytes>,
        has_fallback_replica: bool,
        is_repair: bool,
        /// This relay is not caught up in the topic's partition.
        is_behind: bool,
    },
    Replication(Peer, ReplicationFrame),
    /// Asks for [`RouterInput::Digests`].
    ReadDigests(Vec<Topic>),
    /// Asks for [`RouterInput::ControlFingerprints`].
    ReadControlFingerprints(Vec<Topic>),
    RequestCopyReport(Peer, PeerRequestId),
    /// Copies the control events of `topic` that `peer` stores now, for the quorum reads up to `serial`.
    PullControl {
        peer: Peer,
        topic: Topic,
        serial: u64,
    },
    Eligibility(Box<Eligibility>),
    /// The primary partitions that this relay is still copying from every primary replica that it reaches.
    StalePartitions(Box<PartitionSet>),
    LinkUp(Peer),
    LinkDown(RelayId),
    ActiveFallbackReplicas(ActiveFallbackReplicas),
    Topology(Arc<Topology>),
    /// A reader found records that fail their checksums.
    Damaged(Vec<(Topic, EventId)>),
    Scrubbed {
        /// Where the scrub continues, or `None` at the end of a pass.
        next_cursor: Option<ScrubCursor>,
        /// The events of the job that are intact after all.
        intact_events: Vec<(Topic, EventId)>,
    },
    /// Measures how long the replica's queue is.
    Probe,
}

/// In which quorums this relay takes part, under the settings of `transfer`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Eligibility {
    /// The partitions in which its receipts and watermarks count.
    pub counting: PartitionSet,
    pub transfer: Transfer,
}

pub(crate) enum ReadJob {
    Query {
        request: PeerRequest,
        requester: Requester,
        wrap_hint: WrapHint,
        query: Query,
        coverage: Coverage,
        is_for_draft: bool,
    },
    /// With the most bytes of a page of events.
    Pull(PeerRequest, PullRequest, PullPriority, u32),
    /// One step of the scrub, which also reads these damaged events again.
    Scrub(Vec<(Topic, EventId)>),
}

impl ReadJob {
    /// Returns the credential or relay on whose behalf the job runs, or `None` for this relay itself.
    pub fn get_requester(&self) -> Option<Requester> {
        match self {
            Self::Query { requester, .. } => Some(*requester),
            Self::Pull(request, ..) => Some((&request.peer.id).into()),
            Self::Scrub(_) => None,
        }
    }
}
