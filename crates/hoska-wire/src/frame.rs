//! The frames between a device and a relay. [`crate::codec`] delimits and encodes them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::directory::{RelayId, SignedDirectory};
use crate::envelope::{Envelope, Epoch};
use crate::id::{EventId, ShortId, Topic, WrapHint};
use crate::query::{Answer, Query};
use crate::signature::{InvalidSignature, Signature, SigningKey};

/// The version of these frames.
pub const PROTOCOL_VERSION: u32 = 1;
/// The most leading bytes that an envelope shares with its predecessor.
pub const MAX_SHARED_LENGTH: usize = 127;
/// The most envelopes in one [`EnvelopeBatch`].
pub const MAX_BATCH_LENGTH: usize = 4096;
/// The largest payload of a broadcast.
pub const MAX_BROADCAST_LENGTH: usize = 8 << 10;

const RECEIPT_CONTEXT: &str = "hoska v1 storage receipt";

/// Matches a response to its request on one connection. The device chooses it.
pub type RequestId = u32;
/// Abbreviates a subscribed topic on one connection. The device chooses it.
pub type Handle = u32;

/// A frame from a device to its relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeviceFrame {
    /// The first frame. Further frames may follow without waiting for [`RelayFrame::Welcome`].
    Hello {
        /// [`PROTOCOL_VERSION`].
        protocol_version: u32,
        /// The operator's signature of the TLS client key.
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
    /// Stores events of one topic, dependencies first. Each holder that is asked answers with a
    /// [`RelayFrame::Receipt`] for all of them or with [`RelayFrame::Refused`].
    Publish {
        /// Identifies the responses.
        request_id: RequestId,
        /// The events. Key events carry all their wraps, unless the device cannot recompute them.
        envelopes: EnvelopeBatch,
    },
    /// Queries one holder of a topic.
    Query {
        /// Identifies the response.
        request_id: RequestId,
        /// The topic.
        topic: Topic,
        /// Selects the wraps in the answer.
        wrap_hint: WrapHint,
        /// The relay that answers.
        holder: Holder,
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
    /// Asks for a heartbeat now, and whenever the relay has sent nothing for `interval_ms`.
    Heartbeat {
        /// The longest silence.
        interval_ms: u32,
    },
    /// Answers [`RelayFrame::DirectoryRequest`].
    Directory(SignedDirectory),
}

/// A frame from a relay to a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayFrame {
    /// The response to [`DeviceFrame::Hello`].
    Welcome,
    /// A newer directory.
    Directory(SignedDirectory),
    /// A new event, relative to the previous one delivered on `handle`.
    Deliver {
        /// The subscription.
        handle: Handle,
        /// The event.
        envelope: FrontCoded,
    },
    /// Recent events that the device fetches if it lacks them.
    Announce(Vec<(Handle, Vec<ShortId>)>),
    /// The relay may have skipped events of these subscriptions, so the device compares again.
    Resync(Vec<Handle>),
    /// One holder has synced every event of a publish, and their dependencies, to disk.
    Receipt {
        /// The publish.
        request_id: RequestId,
        /// The holder's statement.
        receipt: Receipt,
    },
    /// The response to a query.
    Answer {
        /// The query.
        request_id: RequestId,
        /// The relay that answered.
        holder: RelayId,
        /// False if the holder is a stand-in or is catching up, so that it may lack saved events.
        is_complete: bool,
        /// Messages and chunks of lower epochs have expired, so the holder does not need them again.
        horizon: Epoch,
        /// The result.
        answer: Answer,
    },
    /// The edge or one holder did not perform a request.
    Refused {
        /// The request.
        request_id: RequestId,
        /// The relay that refused.
        relay: RelayId,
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
    /// The relays to which this one has no link. It is sent after [`RelayFrame::Welcome`] unless
    /// empty, and after each change.
    Unreachable(Vec<RelayId>),
    /// The device's `Hello` has named a newer directory than this relay has.
    DirectoryRequest,
}

/// What a subscription receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubscriptionMode {
    /// [`RelayFrame::Deliver`] for every new event that is not bulk, and broadcasts.
    Deliver,
    /// [`RelayFrame::Announce`] for the same events, about every two seconds, and broadcasts.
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

/// Selects the relay that answers a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    /// The edge chooses, and prefers a complete home.
    Any,
    /// The edge chooses any holder but this one, for a second opinion.
    Except(RelayId),
    /// This relay, as positions in an arrival order require.
    Exactly(RelayId),
}

/// The reason why a relay did not perform a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The holder lacks events that the published ones depend on.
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
    /// The edge cannot reach a suitable holder, or is shutting down.
    #[error("no holder of the topic is reachable; retry after {retry_after_ms} ms")]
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
}

/// A relay's signed statement that it stores a list of events durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The relay.
    pub relay: RelayId,
    /// Covers the event IDs in the order of the publish.
    pub signature: Signature,
}

impl Receipt {
    /// Lists the events of a publish that its receipts cover: all but key events that lack wraps.
    pub fn list_covered_ids(envelopes: &[Envelope]) -> Vec<EventId> {
        envelopes.iter().filter(|envelope| envelope.is_complete()).map(Envelope::id).collect()
    }

    /// Signs a receipt. Call it only after the events have been synced to disk.
    pub fn sign(relay_key: &SigningKey, ids: &[EventId]) -> Self {
        let signature = relay_key.sign(RECEIPT_CONTEXT, &[&concatenate_ids(ids)]);
        Self { relay: relay_key.public_key(), signature }
    }

    /// Checks that `self.relay` signed exactly `ids`.
    pub fn verify(&self, ids: &[EventId]) -> Result<(), InvalidSignature> {
        self.relay.verify(RECEIPT_CONTEXT, &[&concatenate_ids(ids)], &self.signature)
    }
}

fn concatenate_ids(ids: &[EventId]) -> Vec<u8> {
    ids.iter().flat_map(|id| id.0).collect()
}

/// An envelope without the leading bytes that it shares with its predecessor. For messages under
/// one key, that elides the whole header up to the nonce.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontCoded {
    /// The number of elided bytes, at most [`MAX_SHARED_LENGTH`].
    pub shared_length: u8,
    /// The remaining bytes.
    pub suffix: Bytes,
}

/// Front-coded data that cannot be expanded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrontCodingError {
    /// `shared_length` exceeds the predecessor or [`MAX_SHARED_LENGTH`].
    #[error("shared_length {0} exceeds the previous envelope or the limit")]
    SharedLength(u8),
    /// The batch exceeds [`MAX_BATCH_LENGTH`].
    #[error("batch of {0} envelopes exceeds the limit of {MAX_BATCH_LENGTH}")]
    BatchLength(usize),
}

impl FrontCoded {
    /// Encodes `envelope` relative to `previous`, which is empty for the first of a sequence.
    pub fn compress(previous: &[u8], envelope: &Bytes) -> Self {
        let pairs = previous.iter().zip(envelope).take(MAX_SHARED_LENGTH);
        let shared_length = pairs.take_while(|(left, right)| left == right).count();
        Self { shared_length: shared_length as u8, suffix: envelope.slice(shared_length..) }
    }

    /// Restores the envelope. Only the first [`MAX_SHARED_LENGTH`] bytes of `previous` are used.
    pub fn expand(&self, previous: &[u8]) -> Result<Bytes, FrontCodingError> {
        let shared = previous
            .get(..self.shared_length.into())
            .filter(|shared| shared.len() <= MAX_SHARED_LENGTH)
            .ok_or(FrontCodingError::SharedLength(self.shared_length))?;
        Ok([shared, &self.suffix].concat().into())
    }
}

/// A sequence of envelopes, each front-coded relative to the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnvelopeBatch(Vec<FrontCoded>);

impl EnvelopeBatch {
    /// Restores the envelopes' encodings.
    pub fn expand(&self) -> Result<Vec<Bytes>, FrontCodingError> {
        if self.0.len() > MAX_BATCH_LENGTH {
            return Err(FrontCodingError::BatchLength(self.0.len()));
        }
        let mut envelopes: Vec<Bytes> = Vec::with_capacity(self.0.len());
        for envelope in &self.0 {
            envelopes.push(envelope.expand(envelopes.last().map_or(&[], |bytes| bytes))?);
        }
        Ok(envelopes)
    }
}

impl FromIterator<Bytes> for EnvelopeBatch {
    fn from_iter<I: IntoIterator<Item = Bytes>>(envelopes: I) -> Self {
        let mut previous = Bytes::new();
        let compress = |envelope: Bytes| {
            let coded = FrontCoded::compress(&previous, &envelope);
            previous = envelope;
            coded
        };
        Self(envelopes.into_iter().map(compress).collect())
    }
}
