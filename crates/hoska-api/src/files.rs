//! Sending and downloading attachments.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hoska_device::model::{
    AttachmentContent, EventId, GroupId, MAX_ATTACHMENT_SIZE, MAX_TEXT_LENGTH, NewFile, NewMessage,
};
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{BodyReader, Path, Query};
use super::messages::{SentMessage, run_send};
use crate::Error;

/// The media type of a file that has no other, and of every download.
pub const BINARY_TYPE: &str = "application/octet-stream";

/// Describes the file in the body of a request, and the message that carries it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FileParameters {
    /// The file name.
    pub name: String,
    /// The default is `application/octet-stream`.
    pub media_type: Option<String>,
    /// The caption.
    #[serde(default)]
    pub text: String,
    /// The message that this one replies to.
    pub parent: Option<EventId>,
    /// A repeated key returns the first operation and sends nothing.
    pub idempotency_key: Option<String>,
    /// Whether the message is urgent. The file's bytes never are.
    #[serde(default)]
    pub urgent: bool,
    /// Whether a photo or video keeps its location and other metadata.
    #[serde(default)]
    pub keep_metadata: bool,
}

/// Puts the caption into the body, because a URI is too short for the longest one.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct CaptionSize {
    /// The body starts with this many bytes of UTF-8, which are appended to `text`.
    #[serde(default)]
    text_size: usize,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DownloadOptions {
    /// Requests no missing chunks.
    #[serde(default)]
    only_stored: bool,
    /// Requests none if the user has deleted the file. Set it for a download that nobody asked for.
    #[serde(default)]
    skip_deleted: bool,
}

/// An attachment that is being fetched.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DownloadProgress {
    /// The chunks that have arrived.
    pub received_count: usize,
    /// All chunks.
    pub chunk_count: usize,
    /// Whether this request has started or continued the download.
    #[serde(default)]
    pub is_requested: bool,
}

/// The bytes of a file.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct FileBytes(pub Vec<u8>);

impl IntoResponse for FileBytes {
    /// The sender chooses the bytes and their media type. These headers keep a browser from running
    /// them as a page of this origin, which could read the token.
    fn into_response(self) -> Response {
        let headers = [
            (header::CONTENT_TYPE, BINARY_TYPE),
            (header::CONTENT_DISPOSITION, "attachment"),
            (header::CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox"),
        ];
        (headers, self.0).into_response()
    }
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(send_file)).routes(routes!(read_attachment))
}

/// Sends the request body, up to 16 MiB, as an attachment.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/files",
    params(("group_id" = GroupId, Path), FileParameters, CaptionSize),
    request_body(content = inline(FileBytes), content_type = "application/octet-stream"),
    responses((status = OK, body = SentMessage))
)]
async fn send_file(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(parameters): Query<FileParameters>,
    Query(CaptionSize { text_size }): Query<CaptionSize>,
    body: Body,
) -> Result<Json<SentMessage>, Error> {
    let max_size = MAX_ATTACHMENT_SIZE + text_size.min(MAX_TEXT_LENGTH);
    let body = Bytes::from(BodyReader::new(body).read_to_end(max_size).await?);
    let caption = body.get(..text_size).and_then(|bytes| str::from_utf8(bytes).ok());
    let caption = caption.ok_or_else(|| {
        Error::invalid_argument(format!("body does not start with {text_size} bytes of UTF-8"))
    })?;
    let FileParameters { name, media_type, text, parent, idempotency_key, urgent, keep_metadata } =
        parameters;
    let (text, bytes) = (text + caption, body.slice(text_size..));
    let media_type = media_type.unwrap_or_else(|| BINARY_TYPE.to_owned());
    let file = NewFile { name, media_type, bytes };
    let message = NewMessage { text, parent, idempotency_key, urgent, location: None };
    let send = if keep_metadata { Engine::send_original_file } else { Engine::send_file };
    let (operation_id, warning) =
        run_send(&device, group_id, move |engine| send(engine, group_id, message, file)).await?;
    Ok(Json(SentMessage { operation_id, warning }))
}

/// Returns a message's file. If chunks are missing, requests them and returns the progress.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/messages/{event_id}/attachment",
    params(("group_id" = GroupId, Path), ("event_id" = EventId, Path), DownloadOptions),
    responses(
        (status = OK, body = inline(FileBytes), content_type = "application/octet-stream"),
        (status = ACCEPTED, body = DownloadProgress)
    )
)]
async fn read_attachment(
    State(device): State<Device>,
    Path((group_id, event_id)): Path<(GroupId, EventId)>,
    Query(DownloadOptions { only_stored, skip_deleted }): Query<DownloadOptions>,
) -> Result<Response, Error> {
    let read = move |engine: &mut Engine| {
        if only_stored || (skip_deleted && engine.is_attachment_deleted(group_id, event_id)?) {
            return Ok((engine.read_stored_attachment(group_id, event_id)?, false));
        }
        Ok((engine.read_attachment(group_id, event_id)?, true))
    };
    let (content, is_requested) = device.call(read).await?;
    Ok(match content {
        AttachmentContent::Complete(bytes) => FileBytes(bytes).into_response(),
        AttachmentContent::Partial { received_count, chunk_count } => {
            let progress = DownloadProgress { received_count, chunk_count, is_requested };
            (StatusCode::ACCEPTED, Json(progress)).into_response()
        }
    })
}
