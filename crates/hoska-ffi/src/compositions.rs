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
    #[uniffi(default)]
    composition_id: String,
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

/// Without a `composition_id`, each method uses the group's oldest composition.
#[uniffi::export]
impl Device {
    /// Lists a group's unsent messages, oldest first.
    async fn list_compositions(&self, group_id: GroupId) -> Result<Vec<Composition>, HoskaError> {
        self.call(move |engine| engine.list_compositions(group_id)).await
    }

    /// Returns an unsent message.
    #[uniffi::method(default(composition_id = None))]
    async fn get_composition(
        &self,
        group_id: GroupId,
        composition_id: Option<String>,
    ) -> Result<Composition, HoskaError> {
        let address = CompositionAddress { group_id, composition_id };
        self.call(move |engine| engine.get_composition(address)).await
    }

    /// Replaces an unsent message, except its files.
    /// With `expected_version`, it is a `Conflict` if another client has changed it.
    #[uniffi::method(default(expected_version = None, composition_id = None))]
    async fn set_composition(
        &self,
        group_id: GroupId,
        fields: CompositionFields,
        expected_version: Option<String>,
        composition_id: Option<String>,
    ) -> Result<Composition, HoskaError> {
        let address = CompositionAddress { group_id, composition_id };
        self.call(move |engine| {
            engine.update_composition(address, &fields, expected_version.as_deref())
        })
        .await
    }

    /// Appends a file of up to 16 MiB. A photo or video loses its metadata unless `keep_metadata` is set.
    #[uniffi::method(default(keep_metadata = false, composition_id = None))]
    async fn add_composition_file(
        &self,
        group_id: GroupId,
        name: String,
        media_type: String,
        content: Vec<u8>,
        keep_metadata: bool,
        composition_id: Option<String>,
    ) -> Result<CompositionFile, HoskaError> {
        let address = CompositionAddress { group_id, composition_id };
        let file = NewFile { name, media_type, bytes: content.into() };
        self.call(move |engine| engine.add_composition_file(address, file, keep_metadata)).await
    }

    /// Returns a file of a composition.
    #[uniffi::method(default(composition_id = None))]
    async fn read_composition_file(
        &self,
        group_id: GroupId,
        file_id: String,
        composition_id: Option<String>,
    ) -> Result<Vec<u8>, HoskaError> {
        let address = CompositionAddress { group_id, composition_id };
        let file = self.call(move |engine| engine.read_composition_file(address, &file_id));
        Ok(file.await?.bytes.into())
    }

    /// Removes a file from a composition.
    #[uniffi::method(default(composition_id = None))]
    async fn remove_composition_file(
        &self,
        group_id: GroupId,
        file_id: String,
        composition_id: Option<String>,
    ) -> Result<(), HoskaError> {
        let address = CompositionAddress { group_id, composition_id };
        self.call(move |engine| engine.remove_composition_file(address, &file_id)).await
    }

    /// Sends `request`, clears the composition's fields and removes the sent files, all atomically.
    #[uniffi::method(default(composition_id = None))]
    async fn send_composition(
        &self,
        group_id: GroupId,
        request: CompositionSend,
        composition_id: Option<String>,
    ) -> Result<Vec<OperationId>, HoskaError> {
        let address = CompositionAddress { group_id, composition_id };
        self.call(move |engine| engine.send_composition(address, request)).await
    }

    /// Cancels a queued or failed send, and moves its content to a composition of its own group or of
    /// `group_id`. It is a `Conflict` unless that composition is empty.
    #[uniffi::method(default(group_id = None, composition_id = None))]
    async fn edit_operation(
        &self,
        operation_id: OperationId,
        group_id: Option<GroupId>,
        composition_id: Option<String>,
    ) -> Result<Composition, HoskaError> {
        self.call(move |engine| engine.move_operation(operation_id, group_id, composition_id)).await
    }
}
