//! Unsent input.

use hoska_device::model::*;
use ureq::http::Method;

use super::Client;
use super::transport::parse_response;
use crate::Error;
use crate::api::compositions::{EditDestination, FileDescription};
use crate::api::messages::SentBatch;

impl Client {
    /// Returns a group's unsent input.
    pub fn get_composition(&self, group_id: GroupId) -> Result<Composition, Error> {
        self.0.get(&format!("/v1/groups/{group_id}/composition"))
    }

    /// Replaces a group's unsent input, except its files.
    pub fn set_composition(
        &self,
        group_id: GroupId,
        fields: &CompositionFields,
    ) -> Result<Composition, Error> {
        let path = format!("/v1/groups/{group_id}/composition");
        parse_response(self.0.send_json(Method::PUT, &path, fields)?)
    }

    /// Appends a file to a composition.
    pub fn add_composition_file(
        &self,
        group_id: GroupId,
        description: &FileDescription,
        bytes: &[u8],
    ) -> Result<CompositionFile, Error> {
        let query = serde_urlencoded::to_string(description).map_err(Error::invalid_argument)?;
        let path = format!("/v1/groups/{group_id}/composition/files?{query}");
        parse_response(self.0.send_request(self.0.build_request(Method::POST, &path), bytes)?)
    }

    /// Returns a file of a composition.
    pub fn read_composition_file(
        &self,
        group_id: GroupId,
        file_id: &str,
    ) -> Result<Vec<u8>, Error> {
        self.0.get_bytes(&format!("/v1/groups/{group_id}/composition/files/{file_id}"))
    }

    /// Removes a file from a composition.
    pub fn remove_composition_file(&self, group_id: GroupId, file_id: &str) -> Result<(), Error> {
        self.0.delete(&format!("/v1/groups/{group_id}/composition/files/{file_id}")).map(drop)
    }

    /// Sends `request`, clears the composition's fields and removes the sent files.
    pub fn send_composition(
        &self,
        group_id: GroupId,
        request: &CompositionSend,
    ) -> Result<Vec<OperationId>, Error> {
        let path = format!("/v1/groups/{group_id}/composition/send");
        Ok(self.0.post::<SentBatch>(&path, request)?.operation_ids)
    }

    /// Cancels a queued or failed send, and moves its content to the composition of its own group
    /// or of `group_id`, which must be empty.
    pub fn edit_operation(
        &self,
        operation_id: OperationId,
        group_id: Option<GroupId>,
    ) -> Result<Composition, Error> {
        self.move_operation(operation_id, &EditDestination { group_id, composition_id: None })
    }

    /// Like [`Self::edit_operation`], to any empty composition.
    pub fn move_operation(
        &self,
        operation_id: OperationId,
        destination: &EditDestination,
    ) -> Result<Composition, Error> {
        self.0.post(&format!("/v1/operations/{operation_id}/edit"), destination)
    }
}
