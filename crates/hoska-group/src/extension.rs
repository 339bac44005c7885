//! The container in which control operations, log actions and notices gain new kinds.

use hoska_wire::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Grows whenever a release understands a new kind of extension or content. A device then evaluates
/// again what it has held or ignored.
pub const EXTENSION_LEVEL: u32 = 6;

/// An item that a release can skip without understanding it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {
    /// Whether a release that cannot decode `payload` must hold the event instead of ignoring it.
    pub is_critical: bool,
    /// An encoded enum, whose variant index is the kind.
    pub payload: Vec<u8>,
}

impl Extension {
    pub(crate) fn encode(item: &impl Serialize, is_critical: bool) -> Self {
        Self { is_critical, payload: codec::encode(item) }
    }

    pub(crate) fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        codec::decode(&self.payload).ok()
    }
}
