//! The transient broadcasts with which a device asks a group's members for keys or lost events.

use hoska_wire::EventId;
use hoska_wire::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

use crate::identity::Author;

/// The most IDs in one request. That many fit in a broadcast.
pub const MAX_REQUESTED_IDS: usize = 240;

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RequestKind {
    /// The keys of key events, through [`crate::Group::share_keys`].
    Keys,
    /// Events that no relay has, which a holder uploads again.
    LostEvents,
}

/// A request to the members of a group. See [`crate::Group::is_responder`].
///
/// It is not authenticated, because a forged one reveals nothing: keys are sealed to the live
/// device that it names, and events are ciphertext. Holders limit the rate of their answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// What to do with `ids`.
    pub kind: RequestKind,
    /// The device that asks.
    pub requester: Author,
    /// Starts at 0 and selects the devices that answer.
    pub attempt: u32,
    /// At most [`MAX_REQUESTED_IDS`] events.
    pub ids: Vec<EventId>,
    /// Empty, or the result of [`crate::Group::seal_introduction`].
    pub introduction: Vec<u8>,
}

impl Request {
    /// Encodes the payload of a broadcast.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Decodes the payload of a broadcast.
    pub fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        let request: Self = codec::decode(payload)?;
        let is_within_limit = request.ids.len() <= MAX_REQUESTED_IDS;
        is_within_limit.then_some(request).ok_or(DecodeError::Malformed { type_name: "Request" })
    }
}
