//! The results of exports and imports.

use serde::{Deserialize, Serialize};

/// The outcome of an import. Each input is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ImportCounts {
    /// New events, now durable.
    pub accepted: u64,
    /// Events that the device already had.
    pub duplicate: u64,
    /// Inputs that are not an envelope with the stated ID.
    pub invalid: u64,
}
