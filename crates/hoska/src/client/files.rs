//! Attachments.

use std::io::Read;

use hoska_device::model::{AttachmentContent, EventId, GroupId, OperationId};
use ureq::http::{Method, StatusCode, header};

use super::Client;
use super::transport::{describe_invalid_response, parse_response};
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
            let DownloadProgress { received_count, chunk_count } = parse_response(response)?;
            return Ok(AttachmentContent::Partial { received_count, chunk_count });
        }
        let mut bytes = Vec::new();
        let mut reader = response.into_body().into_reader();
        reader.read_to_end(&mut bytes).map_err(describe_invalid_response)?;
        Ok(AttachmentContent::Complete(bytes))
    }
}
