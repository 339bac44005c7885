//! Edits and retractions.

use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Record)]
struct Correction {
    event_id: EventId,
    sequence: Sequence,
    user_id: UserId,
    name: String,
    sent_at_ms: u64,
    operation_id: Option<OperationId>,
}

#[uniffi::remote(Record)]
struct QueuedCorrection {
    target_event_id: EventId,
    is_retraction: bool,
}

#[uniffi::export]
impl Device {
    /// Replaces the text of one of the user's messages.
    async fn edit_message(
        &self,
        group_id: GroupId,
        event_id: EventId,
        text: String,
    ) -> Result<OperationId, HoskaError> {
        self.call(move |engine| engine.edit_message(group_id, event_id, text)).await
    }

    /// Removes the text, location and file of a message. It needs the author or an admin.
    async fn retract_message(
        &self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<OperationId, HoskaError> {
        self.call(move |engine| engine.retract_message(group_id, event_id)).await
    }
}
