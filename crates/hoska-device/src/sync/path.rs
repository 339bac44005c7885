//! The relays that a request passes through.

use hoska_wire::RelayId;

use super::ConnectionId;

/// A connection and the holder that its relay asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Path {
    pub connection: ConnectionId,
    /// The relay at the other end of `connection`.
    pub relay: RelayId,
    pub holder: RelayId,
}

impl Path {
    pub fn contains(self, relay: RelayId) -> bool {
        self.relay == relay || self.holder == relay
    }

    /// Returns whether no relay is on both paths, so that one faulty relay affects at most one.
    pub fn is_disjoint(self, other: Self) -> bool {
        !self.contains(other.relay) && !self.contains(other.holder)
    }
}
