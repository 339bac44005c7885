//! The changes of a group, and its readable log.

use hoska_device::model::*;
use hoska_device::record::LogExporter;
use tokio::sync::Mutex;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Record)]
struct NamedUser {
    user_id: UserId,
    name: String,
}

#[uniffi::remote(Enum)]
enum GroupAction {
    Create,
    Add,
    Promote,
    Demote,
    Remove,
    Rename,
    Close,
    Leave,
}

#[uniffi::remote(Record)]
struct GroupChange {
    event_id: EventId,
    epoch: u32,
    action: GroupAction,
    actor: NamedUser,
    users: Vec<NamedUser>,
    name: Option<String>,
    is_void: bool,
}

#[uniffi::remote(Enum)]
enum LogFormat {
    Html,
    Csv,
}

/// The log of a conversation that is being written.
#[derive(uniffi::Object)]
pub struct LogExport(Mutex<LogExporter>);

#[uniffi::export]
impl LogExport {
    /// Returns the next part of the file, or nothing at its end.
    async fn read_chunk(&self) -> Result<Option<String>, HoskaError> {
        Ok(self.0.lock().await.read_chunk().await?)
    }
}

#[uniffi::export]
impl Device {
    /// Lists who has added, removed, promoted or renamed, in display order.
    async fn list_changes(&self, group_id: GroupId) -> Result<Vec<GroupChange>, HoskaError> {
        Ok(self.0.list_changes(group_id).await?)
    }

    /// Starts the readable log of a group's messages and changes.
    #[uniffi::method(default(utc_offset_minutes = 0))]
    async fn start_log_export(
        &self,
        group_id: GroupId,
        format: LogFormat,
        utc_offset_minutes: i32,
    ) -> Result<LogExport, HoskaError> {
        let options = LogOptions { format, utc_offset_minutes };
        Ok(LogExport(Mutex::new(LogExporter::start(self.0.clone(), group_id, options).await?)))
    }
}
