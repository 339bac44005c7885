//! The stored values of `operations.state`.

use const_format::formatcp;

use crate::model::OperationState;

pub const QUEUED: u8 = 0;
pub const SEALED: u8 = 1;
pub const FAILED: u8 = 2;
pub const SAVED: u8 = 3;

/// The condition of the partial index `unsaved_operations`, which a query must repeat to use it.
pub const IS_UNSAVED: &str = formatcp!("state < {SAVED}");
pub const IS_QUEUED: &str = formatcp!("{IS_UNSAVED} AND state = {QUEUED}");

pub fn decode_state(state: u8) -> OperationState {
    match state {
        QUEUED => OperationState::Queued,
        SEALED => OperationState::Sealed,
        FAILED => OperationState::Failed,
        _ => OperationState::Saved,
    }
}
