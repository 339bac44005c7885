//! The stored values of `gate_conditions.state`.

/// Missing, and requested.
pub(crate) const ROOT: u8 = 0;
/// Its event is itself held, so there is nothing to request.
pub(crate) const HELD: u8 = 1;
/// Its waiters are queued for release.
pub(crate) const SATISFIED: u8 = 2;
/// No longer requested, because all its waiters have expired.
pub(crate) const ABANDONED: u8 = 3;
/// A condition kind whose waiters have all expired. It is still requested, because nothing else
/// supplies it.
pub(crate) const DORMANT: u8 = 4;
