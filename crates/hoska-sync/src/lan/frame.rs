//! The frames between two devices. Both sides send all of them.

use bytes::Bytes;
use hoska_wire::credential::Delegation;
use hoska_wire::frame::RequestId;
use hoska_wire::query::{Answer, Query};
use hoska_wire::signature::Signature;
use hoska_wire::{ShortId, Topic};
use serde::{Deserialize, Serialize};

/// Proves that the sender knows a topic, without revealing it to a receiver that does not.
pub(super) type TopicTag = [u8; 16];

#[derive(Serialize, Deserialize)]
pub(super) enum PeerFrame {
    /// The first frame. Nothing else is sent until the other side's has been verified.
    Hello {
        credential_signature: Signature,
        delegation: Delegation,
    },
    /// The sender's inbox and groups. It replaces the previous list.
    Topics {
        inbox: Topic,
        tags: Vec<TopicTag>,
    },
    Query {
        request_id: RequestId,
        topic: Topic,
        query: Query,
    },
    /// `None` if the topic is not shared.
    Answer {
        request_id: RequestId,
        answer: Option<Answer>,
    },
    /// The sender has new events, so the receiver compares again.
    Changed,
    Heartbeat,
    Missing(MissingEvents),
    /// Changes of the inboxes that the sender reaches, each with the number of devices in between, or
    /// `None` if it no longer does.
    Routes(Vec<(Topic, Option<u8>)>),
    Packet(Packet),
}

/// What a device sends to the owner of another inbox through the devices in between.
#[derive(Serialize, Deserialize)]
pub(super) struct Packet {
    pub source: Topic,
    pub destination: Topic,
    /// How many devices have forwarded it.
    pub hop_count: u8,
    pub payload: Payload,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Payload {
    Notices {
        number: u64,
        envelopes: Vec<Bytes>,
    },
    /// The source has committed the notices with this `number`.
    Receipt {
        number: u64,
    },
}

/// Events that the sender lacks. The receiver fetches them from its other peers, so that the
/// sender's next fetch finds them.
#[derive(Serialize, Deserialize)]
pub(super) struct MissingEvents {
    pub topic: Topic,
    pub ids: Vec<ShortId>,
    /// How many devices have forwarded the request.
    pub hop_count: u8,
}

/// A tag is valid on one connection and in one direction, so it can be neither relayed nor echoed.
pub(super) fn compute_tag(binding: &[u8; 32], is_from_dialer: bool, topic: Topic) -> TopicTag {
    let mut hasher = blake3::Hasher::new_keyed(binding);
    let hash = hasher.update(&[is_from_dialer.into()]).update(&topic.0).finalize();
    std::array::from_fn(|index| hash.as_bytes()[index])
}
