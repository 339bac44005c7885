//! The stored values of `operations.state`.

use const_format::formatcp;

use hoska_base::model::OperationState;

/// A queued draft that another copy of this store may have sent or cancelled.
pub const RESTORED: i8 = -1;
pub const QUEUED: i8 = 0;
pub const SEALED: i8 = 1;
pub const FAILED: i8 = 2;
pub const SAVED: i8 = 3;

/// The condition of the partial index `unsaved_operations`, which a query must repeat to use it.
pub const IS_UNSAVED: &str = formatcp!("state < {SAVED}");
pub const IS_QUEUED: &str = formatcp!("{IS_UNSAVED} AND state = {QUEUED}");
pub const IS_RESTORED: &str = formatcp!("{IS_UNSAVED} AND state = {RESTORED}");

pub fn decode_state(state: i8) -> OperationState {
    match state {
        RESTORED | QUEUED => OperationState::Queued,
        SEALED => OperationState::Sealed,
        FAILED => OperationState::Failed,
        _ => OperationState::Saved,
    }
}
