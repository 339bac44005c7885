//! What a message carries.

use hoska_wire::{EventId, codec};
use serde::{Deserialize, Serialize};

use super::Correction;

const TEXT: u32 = 0;
const LOCATION: u32 = 1;
const ATTACHMENT: u32 = 2;
const CHUNK: u32 = 3;
const CORRECTION: u32 = 4;

/// The typed payload of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// Plain text.
    Text(String),
    /// A position on the earth.
    Location(Location),
    /// The manifest of a file.
    Attachment(Attachment),
    /// Part of a file, in an event of class `Bulk`.
    Chunk(Vec<u8>),
    /// An edit or retraction.
    Correction(Correction),
    /// A placeholder for a type that this version does not know, or a payload that it cannot
    /// decode. Rejecting the latter would let old and new versions reach different verdicts.
    Unknown {
        /// The type number, below 2^30.
        content_type: u32,
        /// The encoded payload.
        payload: Vec<u8>,
    },
}

/// A WGS 84 position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Degrees north, times 10^7.
    pub latitude_e7: i32,
    /// Degrees east, times 10^7.
    pub longitude_e7: i32,
    /// The radius of uncertainty.
    pub accuracy_meters: Option<u32>,
    /// A description, which may be empty.
    pub label: String,
}

/// A file whose bytes are in separate events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The file name that the author chose. It is not a safe path.
    pub name: String,
    /// The media type that the author claims.
    pub media_type: String,
    /// The total length of the chunks in bytes.
    pub size: u64,
    /// The `Bulk` events, in file order.
    pub chunks: Vec<EventId>,
    /// Text that accompanies the file, which may be empty.
    pub caption: String,
}

impl Content {
    /// Returns false for a placeholder and for a correction, which never count as unread.
    pub fn is_shown(&self) -> bool {
        !matches!(self, Self::Unknown { .. } | Self::Correction(_))
    }

    pub(super) fn get_type(&self) -> u32 {
        match self {
            Self::Text(_) => TEXT,
            Self::Location(_) => LOCATION,
            Self::Attachment(_) => ATTACHMENT,
            Self::Chunk(_) => CHUNK,
            Self::Correction(_) => CORRECTION,
            Self::Unknown { content_type, .. } => *content_type,
        }
    }

    /// Appends the payload, which extends to the end of the body and so needs no length.
    pub(super) fn encode_into(&self, body: &mut Vec<u8>) {
        match self {
            Self::Text(text) => body.extend_from_slice(text.as_bytes()),
            Self::Location(location) => codec::encode_into(location, body),
            Self::Attachment(attachment) => codec::encode_into(attachment, body),
            Self::Correction(correction) => codec::encode_into(correction, body),
            Self::Chunk(payload) | Self::Unknown { payload, .. } => body.extend_from_slice(payload),
        }
    }

    pub(super) fn decode(content_type: u32, payload: &[u8]) -> Self {
        let content = match content_type {
            TEXT => str::from_utf8(payload).ok().map(|text| Self::Text(text.to_owned())),
            LOCATION => codec::decode(payload).ok().map(Self::Location),
            ATTACHMENT => codec::decode(payload).ok().map(Self::Attachment),
            CHUNK => Some(Self::Chunk(payload.to_vec())),
            CORRECTION => codec::decode(payload).ok().map(Self::Correction),
            _ => None,
        };
        content.unwrap_or_else(|| Self::Unknown { content_type, payload: payload.to_vec() })
    }
}
