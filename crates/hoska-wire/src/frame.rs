//! The frames between a device and a relay. [`crate::codec`] delimits and encodes them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::coverage::Coverage;
use crate::credential::Delegation;
use crate::digest::Fingerprint;
use crate::directory::RelayId;
use crate::directory_transfer::DirectoryPage;
use crate::envelope::Epoch;
use crate::fragment::{Fragment, Manifest};
pub use crate::front_coding::{
    EnvelopeBatch, FrontCoded, FrontCodingError, MAX_BATCH_LENGTH, MAX_SHARED_LENGTH,
};
use crate::id::{EventId, ShortId, Topic, WrapHint};
use crate::lease::{Lease, LeaseRequest, LeaseTerms};
use crate::push::PushSubscription;
use crate::query::{Answer, Query, Range};
pub use crate::receipt::{Receipt, StoreId};
use crate::signature::Signature;

/// The version of these frames. `Hello` and `Close` keep their encodings in every version, so that
/// a mismatch is reported.
pub const PROTOCOL_VERSION: u32 = 8;
/// The largest payload of a broadcast.
pub const MAX_BROADCAST_LENGTH: usize = 8 << 10;
/// The longest time for which one [`RelayFrame::Overloaded`] counts.
pub const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(5);

/// Matches a response to its request on one connection. The device chooses it.
pub type RequestId = u32;
/// Abbreviates a subscribed topic on one connection. The device chooses it.
pub type Handle = u32;
/// The first bytes of a [`RelayId`], which identify it within a directory.
pub type RelayPrefix = [u8; 8];

/// Abbreviates `id`. [`crate::Directory::resolve_prefix`] is the inverse.
pub fn to_relay_prefix(id: &RelayId) -> RelayPrefix {
    std::array::from_fn(|index| id.0[index])
}

/// A frame from a device to its relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeviceFrame {
    /// The first frame. Further frames may follow without waiting for [`RelayFrame::Welcome`].
    Hello {
        /// [`PROTOCOL_VERSION`].
        protocol_version: u32,
        /// The issuer's signature of the TLS client key.
        credential_signature: Signature,
        /// The relay sends its directory if that is newer.
        directory_version: u64,
    },
    /// Subscribes to topics, or changes the mode of their handles. Later queries on this
    /// connection are answered from a state that leaves no gap before the first live event.
    Subscribe {
        /// What the relay sends for each new event.
        mode: SubscriptionMode,
        /// The topics.
        subscriptions: Vec<Subscription>,
    },
    /// Ends subscriptions.
    Unsubscribe(Vec<Handle>),
    /// Stores events of one topic, dependencies first. Each replica that is asked answers with a
    /// [`RelayFrame::Receipt`] for all of them or with [`RelayFrame::Refused`].
    Publish {
        /// Identifies the responses.
        request_id: RequestId,
        /// The events. Key events carry all their wraps, unless the device cannot recompute them.
        envelopes: EnvelopeBatch,
        /// True if a comparison has found the events missing, and no other publish waits for them.
        /// The edge may then answer [`Refusal::AlreadyStored`].
        is_repair: bool,
    },
    /// Queries one replica of a topic.
    Query {
        /// Identifies the response.
        request_id: RequestId,
        /// The topic.
        topic: Topic,
        /// Selects the wraps in the answer.
        wrap_hint: WrapHint,
        /// The relay that answers.
        replica: Replica,
        /// The query.
        query: Query,
    },
    /// Sends a transient payload to the topic's connected subscribers, at best effort.
    Broadcast {
        /// The topic.
        topic: Topic,
        /// Opaque to relays.
        payload: Bytes,
    },
    /// Asks for a heartbeat now, and after every silence of the relay.
    Heartbeat {
        /// The longest time from any frame but [`RelayFrame::Idle`] to the next.
        interval_ms: u32,
        /// The longest time from [`RelayFrame::Idle`] to the next frame.
        idle_interval_ms: u32,
    },
    /// Answers [`RelayFrame::DirectoryRequest`].
    Directory(DirectoryPage),
    /// Extends an upload. The response is [`RelayFrame::Uploaded`].
    Fragment(Fragment),
    /// Continues an upload of an earlier connection. The response is [`RelayFrame::Uploaded`].
    ResumeUpload {
        /// The envelope.
        manifest: Manifest,
        /// The relay from which this one copies what has been uploaded.
        source: RelayId,
    },
    /// Like [`Self::Publish`], for one envelope whose fragments precede this frame.
    PublishUpload {
        /// Identifies the responses.
        request_id: RequestId,
        /// The envelope.
        manifest: Manifest,
        /// As in [`Self::Publish`].
        is_repair: bool,
    },
    /// Requests a part of an offered envelope. The response is [`RelayFrame::Fragment`].
    RequestFragment {
        /// The envelope.
        manifest: Manifest,
        /// The first byte.
        offset: u32,
        /// The number of bytes.
        length: u32,
    },
    /// A [`Query::Compare`] of a subscribed topic in half the bytes of [`Self::Query`]. A device sends
    /// one per topic and connection, so their length decides the time of a reconnection.
    Compare {
        /// Identifies the response.
        request_id: RequestId,
        /// The subscription.
        handle: Handle,
        /// The relay that answers.
        replica: RelayPrefix,
        /// The highest version of the subscription's checkpoints since its last gap, or 0. If that is
        /// current, the relay does not repeat the checkpoint.
        known_version: u32,
        /// Why the device compares.
        purpose: ComparisonPurpose,
        /// The fingerprint is `None` if the device has no event in the range.
        ranges: Vec<(Range, Option<Fingerprint>)>,
    },
    /// Names events that the device is publishing on another connection. For a few seconds, the relay
    /// announces them instead of delivering them, as it does with those of this connection.
    SkipEvents(Vec<ShortId>),
    /// Asks for the page of the relay's directory that starts at this revocation.
    DirectoryRequest(u32),
    /// Like [`Self::Subscribe`], for all subscriptions of the connection.
    SetMode(SubscriptionMode),
    /// Names the device's other relay, and ends a takeover. See [`RelayFrame::Suspected`].
    SetPartner(Partner),
    /// Measures the round trip. The response is [`RelayFrame::Echo`] with the same number.
    Echo(u32),
    /// Starts, changes or ends the leases of all subscriptions.
    RequestLeases(LeaseRequest),
    /// Asks for a Web Push after any later message of the subscribed topics that this frame does not
    /// follow. The response is [`RelayFrame::PushRegistered`].
    RegisterPush(Box<PushSubscription>),
    /// Precedes [`Self::Hello`] if the credential's issuer is not the operator.
    Delegation(Delegation),
}

/// A frame from a relay to a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayFrame {
    /// The response to [`DeviceFrame::Hello`].
    Welcome,
    /// Announces a newer directory, or answers [`DeviceFrame::DirectoryRequest`].
    Directory(DirectoryPage),
    /// A new event, relative to the previous one delivered on `handle`.
    Deliver {
        /// The subscription.
        handle: Handle,
        /// The event.
        envelope: FrontCoded,
    },
    /// Recent events that the device fetches if it lacks them.
    Announce(Vec<(Handle, Vec<ShortId>)>),
    /// The relay has dropped frames of these subscriptions, so the device compares again.
    Skipped(Vec<Handle>),
    /// One replica has synced every event of a publish, and their dependencies, to disk.
    Receipt {
        /// The publish.
        request_id: RequestId,
        /// The replica's statement.
        receipt: Receipt,
    },
    /// The response to a query.
    Answer {
        /// The query.
        request_id: RequestId,
        /// The relay that answered, or `None` if the query has named it.
        replica: Option<RelayId>,
        /// The events that the answer is known to include.
        coverage: Coverage,
        /// Messages and chunks of lower epochs have expired, so the replica does not need them
        /// again.
        retention_watermark: Epoch,
        /// The result.
        answer: Answer,
    },
    /// The edge or one replica did not perform a request.
    Refused {
        /// The request.
        request_id: RequestId,
        /// The cause.
        refusal: Refusal,
    },
    /// A transient payload from a subscriber.
    Broadcast {
        /// The subscription.
        handle: Handle,
        /// Unauthenticated.
        payload: Bytes,
    },
    /// The connection is alive.
    Heartbeat,
    /// The last frame of a connection.
    Close(Refusal),
    /// The relays to which this one has no link. The list is empty until this frame first
    /// arrives, and short-lived changes may be omitted.
    Unreachable(Vec<RelayId>),
    /// The device's `Hello` has named a newer directory than this relay has. It lacks the
    /// revocations from this index on.
    DirectoryRequest(u32),
    /// Like [`Self::Heartbeat`], and the next one follows after the idle interval.
    Idle,
    /// Replicas store other events than those that the subscription has named. The device compares
    /// with each version that is new to it.
    DigestChanged {
        /// The subscription.
        handle: Handle,
        /// All sets of replicas that agree, by ascending version.
        versions: Vec<ReplicaVersion>,
    },
    /// How much of an upload the relay has.
    Uploaded {
        /// The envelope.
        manifest: Manifest,
        /// The length of the prefix.
        length: u32,
    },
    /// Replaces [`Self::Deliver`] for a long envelope, which takes no part in front coding.
    OfferEvent {
        /// The subscription.
        handle: Handle,
        /// The envelope.
        manifest: Manifest,
    },
    /// Replaces [`Self::Answer`] for a page of one envelope that far exceeds the query's `max_bytes`.
    OfferAnswer {
        /// The envelope.
        manifest: Manifest,
        /// The encoding of the answer, with an empty page.
        frame: Bytes,
    },
    /// A part of an offered envelope. It is empty if the relay has withdrawn the offer.
    Fragment(Fragment),
    /// The relay's clock in wrapping milliseconds since any origin. It follows [`Self::Welcome`] and
    /// precedes the responses to uploads, so the device can tell which direction has delayed them.
    /// It also follows every few kilobytes of live frames.
    Clock(u32),
    /// The relays that have just fallen silent, which include the device's [`Partner`]. If that is its
    /// edge, the relay may **take over**: it delivers the recent events of every subscription, and new
    /// ones until [`DeviceFrame::SetMode`] or [`DeviceFrame::SetPartner`].
    Suspected(Vec<RelayPrefix>),
    /// The response to [`DeviceFrame::Echo`].
    Echo(u32),
    /// The most subscriptions of this connection, which is closed if it has more. It follows
    /// [`Self::Welcome`].
    SubscriptionLimit(u32),
    /// Precedes a [`Self::Lease`] if anything has changed.
    LeaseTerms(LeaseTerms),
    /// It shows that the connection is alive, and leaves the heartbeat interval as it is.
    Lease(Lease),
    /// Whether the relay has saved the subscription of [`DeviceFrame::RegisterPush`].
    PushRegistered(Result<(), Refusal>),
    /// The relay has more requests than it can serve, so the device's are slow or wait for their turn.
    /// Repeating them or dialing further relays would only add to that.
    Overloaded {
        /// For how long this holds, unless it is repeated.
        duration_ms: u32,
    },
}

/// Replicas that store the same events of a topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaVersion {
    /// Constant for as long as they store exactly the events that the subscription names.
    pub version: u32,
    /// The replicas.
    pub replicas: Vec<RelayPrefix>,
}

/// The standby of a device as its edge sees it, or the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partner {
    /// The relay.
    pub relay: RelayPrefix,
    /// Whether it delivers the device's events.
    pub is_edge: bool,
}

/// What a subscription receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubscriptionMode {
    /// [`RelayFrame::Deliver`] for every new event that is not bulk, and broadcasts.
    Deliver,
    /// [`RelayFrame::Announce`] for the same events, at most every two seconds, and broadcasts.
    Audit,
}

/// One topic of [`DeviceFrame::Subscribe`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// Stands for the topic in frames from the relay.
    pub handle: Handle,
    /// The topic.
    pub topic: Topic,
    /// Selects the wraps of delivered key events.
    pub wrap_hint: WrapHint,
}

/// Why a device sends a [`DeviceFrame::Compare`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ComparisonPurpose {
    /// The device may lack events.
    CatchUp,
    /// A draft waits for the answer, so the query overtakes the others.
    Draft,
    /// The subscription has caught up, and the device only asks whether the replica is complete now.
    /// It has had every checkpoint since, so the relay repeats none.
    Repetition,
}

/// Selects the relay that answers a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replica {
    /// The edge chooses, and prefers a complete primary replica.
    Any,
    /// The edge chooses any replica but this one, so that its answer can be cross-checked.
    Except(RelayId),
    /// This relay, as positions in an arrival order require.
    Exactly(RelayId),
}

/// The reason why a relay did not perform a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The replica lacks events that the published ones depend on.
    #[error("relay lacks {} dependencies of the event", .0.len())]
    MissingDependencies(Vec<EventId>),
    /// A queue or rate quota is exhausted.
    #[error("relay is overloaded; retry after {retry_after_ms} ms")]
    Overloaded {
        /// The delay before a retry.
        retry_after_ms: u32,
    },
    /// The disk or the storage quota is full.
    #[error("relay storage is full; retry after {retry_after_ms} ms")]
    Full {
        /// The delay before a retry.
        retry_after_ms: u32,
    },
    /// The edge cannot reach a suitable replica, or is shutting down.
    #[error("no replica of the topic is reachable; retry after {retry_after_ms} ms")]
    Unavailable {
        /// The delay before a retry.
        retry_after_ms: u32,
    },
    /// The credential is invalid or revoked.
    #[error("relay credential is invalid or revoked")]
    Unauthorized,
    /// The request is malformed; repeating it cannot succeed.
    #[error("relay refused an invalid request: {0:?}")]
    Invalid(String),
    /// The replica that lacks these events of a repair is full, and two others store them. Further
    /// copies would only fill fallback replicas, so the device publishes the rest without them.
    #[error("relay storage is full; {} events of the repair are stored already", .0.len())]
    AlreadyStored(Vec<EventId>),
}
