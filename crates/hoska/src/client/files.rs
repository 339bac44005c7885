//! Attachments.

use hoska_device::model::{AttachmentContent, EventId, GroupId, OperationId};
use ureq::http::{Method, StatusCode, header};

use super::Client;
use super::transport::{parse_response, read_body};
use crate::Error;
use crate::api::files::{BINARY_TYPE, DownloadProgress, FileParameters};
use crate::api::messages::SentMessage;

impl Client {
    /// Sends `bytes` as an attachment.
    pub fn send_file(
        &self,
        group_id: GroupId,
        parameters: &FileParameters,
        bytes: &[u8],
    ) -> Result<OperationId, Error> {
        let mut parameters = parameters.clone();
        let text = std::mem::take(&mut parameters.text);
        let query = serde_urlencoded::to_string(parameters).map_err(Error::invalid_argument)?;
        let path = format!("/v1/groups/{group_id}/files?{query}&text_size={}", text.len());
        let body = [text.as_bytes(), bytes].concat();
        let request = self.0.build_request(Method::POST, &path);
        let response =
            self.0.send_request(request.header(header::CONTENT_TYPE, BINARY_TYPE), body)?;
        Ok(parse_response::<SentMessage>(response)?.operation_id)
    }

    /// Returns a message's file. If chunks are missing, the device requests them instead.
    pub fn read_attachment(
        &self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<AttachmentContent, Error> {
        let path = format!("/v1/groups/{group_id}/messages/{event_id}/attachment");
        let response = self.0.send_request(self.0.build_request(Method::GET, &path), ())?;
        if response.status() == StatusCode::ACCEPTED {
            let DownloadProgress { received_count, chunk_count, .. } = parse_response(response)?;
            return Ok(AttachmentContent::Partial { received_count, chunk_count });
        }
        read_body(response).map(AttachmentContent::Complete)
    }

    /// Returns the file of a queued or failed send.
    pub fn read_operation_file(&self, operation_id: OperationId) -> Result<Vec<u8>, Error> {
        self.0.get_bytes(&format!("/v1/operations/{operation_id}/attachment"))
    }
}
