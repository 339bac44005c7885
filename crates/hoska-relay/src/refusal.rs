//! The refusals that a device should retry, with their delays.

use hoska_wire::frame::Refusal;

/// A queue is full.
pub(crate) const OVERLOADED: Refusal = Refusal::Overloaded { retry_after_ms: 250 };
/// Too few replicas are reachable.
pub(crate) const UNAVAILABLE: Refusal = Refusal::Unavailable { retry_after_ms: 1000 };
/// The store has no space.
pub(crate) const FULL: Refusal = Refusal::Full { retry_after_ms: 2000 };
