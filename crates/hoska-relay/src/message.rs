//! The messages between the components of one relay. Each pair of components keeps their order.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::frame::{EnvelopeBatch, Holder, Refusal, RelayFrame, RequestId};
use hoska_wire::query::Query;
use hoska_wire::signature::SigningKey;
use hoska_wire::{Class, Envelope, EventId, RelayId, SignedDirectory, Topic, WrapHint};

use crate::config::Limits;
use crate::endpoint::{ConnectionKey, Time};
use crate::metrics::Metrics;
use crate::protocol::{PeerFrame, PeerRequestId, PullRequest, ReplicationFrame};
use crate::shard::Quotas;
use crate::store::EventCursor;
use crate::topology::{PartitionSet, Substitutes, Topology};

/// Selects events that a relay acknowledges but neither stores nor delivers, so that tests and
/// benchmarks can check that devices tolerate a dishonest relay. No configuration file sets it.
pub type OmissionFilter = Arc<dyn Fn(&Envelope) -> bool + Send + Sync>;

/// What all components of a relay share.
pub(crate) struct Context {
    pub id: RelayId,
    pub key: SigningKey,
    pub limits: Limits,
    pub shard_count: usize,
    pub metrics: Metrics,
    pub quotas: Quotas,
    pub omission_filter: Option<OmissionFilter>,
}

impl Context {
    pub fn new(
        key: SigningKey,
        limits: Limits,
        shard_count: usize,
        omission_filter: Option<OmissionFilter>,
    ) -> Arc<Self> {
        let (id, metrics, quotas) = (key.public_key(), Metrics::default(), Quotas::default());
        Arc::new(Self { id, key, limits, shard_count, metrics, quotas, omission_filter })
    }

    pub fn is_omitted(&self, envelope: &Envelope) -> bool {
        self.omission_filter.as_ref().is_some_and(|filter| filter(envelope))
    }
}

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

/// A message with its destination.
pub(crate) enum Message {
    Router(RouterInput),
    Shard(usize, ShardInput),
    Holder(HolderInput),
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
    Broadcast {
        topic: Topic,
        payload: Bytes,
    },
    /// `write_lag` is how long the oldest due write has waited.
    ShardProbed {
        shard: usize,
        write_lag: Duration,
    },

    // From the holder and the readers.
    Send(Peer, PeerFrame),
    /// Like `Send`, and releases the cost of the read.
    ReadDone {
        peer: Peer,
        frame: PeerFrame,
        cost: usize,
    },
    /// Durable events to push to the subscribed edges, dependencies first.
    Stored(Vec<Envelope>),
    Changed(Topic),
    Complete(PartitionSet),
    /// A publish has left the holder's queue.
    Ingested {
        topic: Topic,
        cost: usize,
    },
    HolderProbed,

    // From the operator.
    Directory(SignedDirectory),
}

pub(crate) struct DevicePublish {
    pub client: Client,
    pub request_id: RequestId,
    pub topic: Topic,
    /// The lowest priority among the events.
    pub class: Class,
    pub cost: usize,
    pub envelopes: EnvelopeBatch,
}

pub(crate) struct DeviceQuery {
    pub client: Client,
    pub request_id: RequestId,
    pub topic: Topic,
    pub wrap_hint: WrapHint,
    pub holder: Holder,
    pub query: Query,
    /// What the shard has reserved for the answer.
    pub cost: usize,
}

pub(crate) enum ShardInput {
    /// The coalescing delay counts from `arrived_at`, however late the shard reads this.
    Deliver {
        envelope: Arc<Envelope>,
        arrived_at: Time,
    },
    /// An event that was delivered before this connection compared with a holder that lacked it.
    Redeliver(ConnectionKey, Arc<Envelope>),
    Broadcast {
        topic: Topic,
        payload: Bytes,
    },
    Resync(Vec<Topic>),
    ResyncConnection(ConnectionKey, Topic),
    /// A receipt or a refusal. `released_cost` is nonzero once for each publish.
    PublishResponse {
        connection: ConnectionKey,
        frame: RelayFrame,
        released_cost: usize,
    },
    /// The only response to a query.
    QueryResponse {
        connection: ConnectionKey,
        frame: RelayFrame,
        released_cost: usize,
    },
    Topology(Arc<Topology>),
    /// The new value of [`RelayFrame::Unreachable`].
    Unreachable(Vec<RelayId>),
    /// Measures how long the shard's queue is.
    Probe,
}

impl ShardInput {
    /// Returns true if this can wait for a coalesced write that the shard has scheduled already.
    pub fn is_deferrable(&self) -> bool {
        matches!(self, Self::Deliver { envelope, .. } if envelope.header().class != Class::Urgent)
            || matches!(self, Self::PublishResponse { released_cost: 0, .. })
    }
}

pub(crate) enum HolderInput {
    Publish {
        peer: Peer,
        request_id: PeerRequestId,
        topic: Topic,
        envelopes: Vec<Bytes>,
    },
    Replication(Peer, ReplicationFrame),
    LinkUp(Peer),
    LinkDown(RelayId),
    Substitutes(Substitutes),
    Topology(Arc<Topology>),
    /// A reader found records that fail their checksums.
    Damaged(Vec<(Topic, EventId)>),
    /// The position at which the next scrub starts.
    Scrubbed(EventCursor),
    /// Measures how long the holder's queue is.
    Probe,
}

pub(crate) enum ReadJob {
    Query {
        peer: Peer,
        request_id: PeerRequestId,
        topic: Topic,
        wrap_hint: WrapHint,
        query: Query,
        is_complete: bool,
    },
    Pull {
        peer: Peer,
        request_id: PeerRequestId,
        topic: Topic,
        request: PullRequest,
    },
    /// Verifies the checksums of some records.
    Scrub(EventCursor),
}

/// Returns the load that one publish causes, in bytes. Receipts and indexing make a small publish
/// cost far more than its length.
pub(crate) fn get_publish_cost(envelopes: &[Bytes]) -> usize {
    const COST_PER_PUBLISH: usize = 8 << 10;
    const COST_PER_EVENT: usize = 1 << 10;
    COST_PER_PUBLISH + envelopes.iter().map(|bytes| bytes.len() + COST_PER_EVENT).sum::<usize>()
}

/// Returns the memory to reserve for the answer to `query`.
pub(crate) fn get_query_cost(query: &Query) -> usize {
    const BASE_COST: usize = 16 << 10;
    match query {
        Query::Read { max_bytes, .. } | Query::Fetch { max_bytes, .. } => {
            BASE_COST + *max_bytes.min(&hoska_wire::query::MAX_PAGE_BYTES) as usize
        }
        Query::Compare(_) | Query::List { .. } | Query::ListExpired { .. } => BASE_COST,
    }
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

/// The refusal when a queue is full.
pub(crate) const OVERLOADED: Refusal = Refusal::Overloaded { retry_after_ms: 250 };
/// The refusal when too few holders are reachable.
pub(crate) const UNAVAILABLE: Refusal = Refusal::Unavailable { retry_after_ms: 1000 };
/// The refusal when there is no space.
pub(crate) const FULL: Refusal = Refusal::Full { retry_after_ms: 2000 };
