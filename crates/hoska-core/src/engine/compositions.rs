//! The calls for messages that the user has entered and not sent yet.

use hoska_base::Error;
use hoska_base::model::{
    Composition, CompositionAddress, CompositionFields, CompositionFile, CompositionSend, GroupId,
    OperationId,
};
use hoska_input::NewFile;

use crate::arguments::check_length;
use crate::engine::Engine;
use crate::messages::compositions;
use crate::messages::compositions::MAX_EXCLUDED_USER_COUNT;
use crate::messages::drafts::{check_file, check_message};

const CLIENT_KEY_CONTEXT: &str = "hoska 2027-01 client key";

impl Engine {
    /// Returns a secret key with which a client can encrypt input that the device has not stored yet.
    /// It is the same at every start, and protects nothing else.
    pub fn get_client_key(&self) -> [u8; 32] {
        blake3::derive_key(CLIENT_KEY_CONTEXT, self.memory.profile.get_secrets().seed())
    }

    /// Lists a group's compositions that are not empty, oldest first.
    pub fn list_compositions(&mut self, group_id: GroupId) -> Result<Vec<Composition>, Error> {
        self.transact(|transaction| compositions::list_compositions(transaction, group_id))
    }

    /// Returns a composition, which is empty by default.
    pub fn get_composition(
        &mut self,
        address: impl Into<CompositionAddress>,
    ) -> Result<Composition, Error> {
        self.transact(|transaction| compositions::get_composition(transaction, address))
    }

    /// Replaces everything in a composition except its files.
    pub fn set_composition(
        &mut self,
        address: impl Into<CompositionAddress>,
        fields: &CompositionFields,
    ) -> Result<Composition, Error> {
        self.update_composition(address, fields, None)
    }

    /// Like [`Self::set_composition`], but it fails with [`Error::CompositionChanged`] unless the
    /// stored composition has `expected_version`, or has `fields` already.
    ///
    /// Without `expected_version`, a user who was added during an edit stays excluded until `fields`
    /// has listed that user once, because the caller may not have seen the addition.
    pub fn update_composition(
        &mut self,
        address: impl Into<CompositionAddress>,
        fields: &CompositionFields,
        expected_version: Option<&str>,
    ) -> Result<Composition, Error> {
        check_message(&fields.text, fields.location)?;
        let excluded_count = fields.excluded_user_ids.as_ref().map_or(0, Vec::len);
        check_length("excluded_user_ids", excluded_count, MAX_EXCLUDED_USER_COUNT)?;
        self.memory.changes.has_user_activity = true;
        self.transact(|transaction| {
            compositions::update_composition(transaction, address, fields, expected_version)
        })
    }

    /// Copies a composition with its files to `copy_id` in the same group, and returns the copy. If
    /// that one is not empty, it stays as it is, so the call can be repeated.
    pub fn copy_composition(
        &mut self,
        source: impl Into<CompositionAddress>,
        copy_id: String,
    ) -> Result<Composition, Error> {
        self.transact(|transaction| compositions::copy_composition(transaction, source, copy_id))
    }

    /// Appends a file to a composition. A photo or video loses its metadata, as in
    /// [`NewFile::strip_metadata`], unless `keep_metadata` is set.
    pub fn add_composition_file(
        &mut self,
        address: impl Into<CompositionAddress>,
        file: NewFile,
        keep_metadata: bool,
    ) -> Result<CompositionFile, Error> {
        let file = if keep_metadata { file } else { file.strip_metadata()? };
        check_file(&file)?;
        self.transact(|transaction| compositions::add_composition_file(transaction, address, file))
    }

    /// Returns a file of a composition.
    pub fn read_composition_file(
        &mut self,
        address: impl Into<CompositionAddress>,
        file_id: &str,
    ) -> Result<NewFile, Error> {
        self.transact(|transaction| {
            compositions::read_composition_file(transaction, address, file_id)
        })
    }

    /// Removes a file from a composition.
    pub fn remove_composition_file(
        &mut self,
        address: impl Into<CompositionAddress>,
        file_id: &str,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            compositions::remove_composition_file(transaction, address, file_id)
        })
    }

    /// Sends `request`, clears the composition's fields and removes the sent files, all atomically.
    ///
    /// The location is one message and each file is another. The first message has the text and the
    /// urgency. A repeated `idempotency_key` returns the same operations and changes nothing.
    pub fn send_composition(
        &mut self,
        address: impl Into<CompositionAddress>,
        request: CompositionSend,
    ) -> Result<Vec<OperationId>, Error> {
        let address = address.into();
        self.transact_with_retry(|transaction| {
            compositions::send_composition(transaction, address.clone(), &request)
        })
    }

    /// Like [`Self::move_operation`], to the oldest composition of `group_id`, which defaults to the
    /// send's own group.
    pub fn edit_operation(
        &mut self,
        operation_id: OperationId,
        group_id: Option<GroupId>,
    ) -> Result<Composition, Error> {
        self.move_operation(operation_id, group_id, None)
    }

    /// Cancels a queued or failed send and moves its content to a composition, atomically. It fails
    /// with [`Error::CompositionInUse`] unless that one is empty. In another conversation, the parent
    /// is dropped.
    pub fn move_operation(
        &mut self,
        operation_id: OperationId,
        group_id: Option<GroupId>,
        composition_id: Option<String>,
    ) -> Result<Composition, Error> {
        self.transact(|transaction| {
            compositions::move_operation(transaction, operation_id, group_id, composition_id)
        })
    }
}
