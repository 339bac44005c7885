//! Input that the user has not sent yet.

use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Record)]
struct CompositionFields {
    #[uniffi(default)]
    text: String,
    #[uniffi(default)]
    parent: Option<EventId>,
    #[uniffi(default)]
    urgent: bool,
    #[uniffi(default)]
    location: Option<Location>,
    #[uniffi(default)]
    excluded_user_ids: Option<Vec<UserId>>,
}

#[uniffi::remote(Record)]
struct CompositionFile {
    file_id: String,
    attachment: Attachment,
}

#[uniffi::remote(Record)]
struct Composition {
    fields: CompositionFields,
    files: Vec<CompositionFile>,
    #[uniffi(default)]
    version: String,
}

#[uniffi::remote(Record)]
struct CompositionSend {
    fields: CompositionFields,
    #[uniffi(default)]
    file_ids: Vec<String>,
    #[uniffi(default)]
    idempotency_key: Option<String>,
    #[uniffi(default)]
    group_id: Option<GroupId>,
    #[uniffi(default)]
    expected_version: Option<String>,
}

#[uniffi::export]
impl Device {
    /// Returns a group's unsent input.
    async fn get_composition(&self, group_id: GroupId) -> Result<Composition, HoskaError> {
        self.call(move |engine| engine.get_composition(group_id)).await
    }

    /// Replaces a group's unsent input, except its files.
    /// With `expected_version`, it is a `Conflict` if another client has changed it.
    #[uniffi::method(default(expected_version = None))]
    async fn set_composition(
        &self,
        group_id: GroupId,
        fields: CompositionFields,
        expected_version: Option<String>,
    ) -> Result<Composition, HoskaError> {
        self.call(move |engine| {
            engine.update_composition(group_id, &fields, expected_version.as_deref())
        })
        .await
    }

    /// Appends a file of up to 16 MiB. A photo or video loses its metadata unless `keep_metadata` is set.
    #[uniffi::method(default(keep_metadata = false))]
    async fn add_composition_file(
        &self,
        group_id: GroupId,
        name: String,
        media_type: String,
        content: Vec<u8>,
        keep_metadata: bool,
    ) -> Result<CompositionFile, HoskaError> {
        let file = NewFile { name, media_type, bytes: content.into() };
        self.call(move |engine| engine.add_composition_file(group_id, file, keep_metadata)).await
    }

    /// Returns a file of a composition.
    async fn read_composition_file(
        &self,
        group_id: GroupId,
        file_id: String,
    ) -> Result<Vec<u8>, HoskaError> {
        let file = self.call(move |engine| engine.read_composition_file(group_id, &file_id));
        Ok(file.await?.bytes.into())
    }

    /// Removes a file from a composition.
    async fn remove_composition_file(
        &self,
        group_id: GroupId,
        file_id: String,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.remove_composition_file(group_id, &file_id)).await
    }

    /// Sends `request`, clears the composition's fields and removes the sent files, all atomically.
    async fn send_composition(
        &self,
        group_id: GroupId,
        request: CompositionSend,
    ) -> Result<Vec<OperationId>, HoskaError> {
        self.call(move |engine| engine.send_composition(group_id, request)).await
    }

    /// Cancels a queued or failed send, and appends its content to the composition of its own group
    /// or of `group_id`.
    #[uniffi::method(default(group_id = None))]
    async fn edit_operation(
        &self,
        operation_id: OperationId,
        group_id: Option<GroupId>,
    ) -> Result<Composition, HoskaError> {
        self.call(move |engine| engine.edit_operation(operation_id, group_id)).await
    }
}
