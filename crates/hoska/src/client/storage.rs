//! Measuring and freeing storage.

use hoska_device::model::{Deletion, StorageUsage};

use super::Client;
use super::transport::parse_response;
use crate::Error;
use crate::api::storage::FreedSpace;

impl Client {
    /// Measures the parts of the store.
    pub fn measure_storage(&self) -> Result<StorageUsage, Error> {
        self.0.without_read_timeout().get("/v1/storage")
    }

    /// Deletes content from the device, and returns the bytes by which its store has shrunk.
    pub fn delete_content(&self, deletion: Deletion, is_forced: bool) -> Result<u64, Error> {
        let path = match deletion {
            Deletion::File { group_id, event_id } => {
                format!("groups/{group_id}/messages/{event_id}/attachment")
            }
            Deletion::Files { group_id } => format!("groups/{group_id}/files"),
            Deletion::Conversation { group_id } => format!("groups/{group_id}"),
            Deletion::Carried => "storage/carried".to_owned(),
        };
        let response =
            self.0.without_read_timeout().delete(&format!("/v1/{path}?force={is_forced}"))?;
        Ok(parse_response::<FreedSpace>(response)?.freed_size)
    }
}
