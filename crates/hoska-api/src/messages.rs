//! Sending and reading messages.

use axum::Json;
use axum::extract::State;
use hoska_device::model::{
    EventId, GroupId, Message, MessagePage, MessageQuery, NewMessage, OperationId, Recipient,
};
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Limit, MAX_BATCH_BODY_SIZE, Path, Query};
use crate::Error;

/// A message that is durable on the device.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SentMessage {
    /// Tracks the message until it is saved.
    pub operation_id: OperationId,
    /// Why the group's messages do not go out even with a connection. They stay queued.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

/// Messages to send in one transaction.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct MessageBatch {
    /// Up to 10,000 messages.
    #[serde(deserialize_with = "super::extract::deserialize_list")]
    pub messages: Vec<NewMessage>,
}

/// Messages that are durable on the device.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SentBatch {
    /// One operation per message, in the order of the request.
    pub operation_ids: Vec<OperationId>,
    /// Why the group's messages do not go out even with a connection. They stay queued.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

/// The users to whom a message was addressed.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Receipts {
    /// The other members when the message was sealed, by ascending ID.
    pub recipients: Vec<Recipient>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_messages, send_message))
        .routes(routes!(send_batch))
        .routes(routes!(get_message))
        .routes(routes!(list_recipients))
}

/// Sends a message.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/messages",
    params(("group_id" = GroupId, Path)),
    request_body = NewMessage,
    responses((status = OK, body = SentMessage))
)]
async fn send_message(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(message): JsonBody<NewMessage>,
) -> Result<Json<SentMessage>, Error> {
    let send = move |engine: &mut Engine| engine.send_messages(group_id, vec![message]);
    let (operation_ids, warning) = run_send(&device, group_id, send).await?;
    Ok(Json(SentMessage { operation_id: operation_ids[0], warning }))
}

/// Sends all of the messages or none.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/messages/batch",
    params(("group_id" = GroupId, Path)),
    request_body = MessageBatch,
    responses((status = OK, body = SentBatch))
)]
async fn send_batch(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(batch): JsonBody<MessageBatch, MAX_BATCH_BODY_SIZE>,
) -> Result<Json<SentBatch>, Error> {
    let send = move |engine: &mut Engine| engine.send_messages(group_id, batch.messages);
    let (operation_ids, warning) = run_send(&device, group_id, send).await?;
    Ok(Json(SentBatch { operation_ids, warning }))
}

/// Runs `send`, and returns its result with the response's `warning`.
pub(super) async fn run_send<T: Send + 'static>(
    device: &Device,
    group_id: GroupId,
    send: impl FnOnce(&mut Engine) -> Result<T, hoska_device::Error> + Send + 'static,
) -> Result<(T, Option<String>), Error> {
    let operation = move |engine: &mut Engine| {
        // Nothing may fail once the message is stored.
        let warning = engine.find_send_warning(group_id)?;
        Ok((send(engine)?, warning))
    };
    Ok(device.call(operation).await?)
}

/// Lists messages in display order. Paging can skip a late arrival; the feed cannot.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/messages",
    params(("group_id" = GroupId, Path), MessageQuery, Limit),
    responses((status = OK, body = MessagePage))
)]
async fn list_messages(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(mut query): Query<MessageQuery>,
    limit: Limit,
) -> Result<Json<MessagePage>, Error> {
    query.cursor.take_if(|cursor| cursor.is_empty());
    let page =
        device.call(move |engine| engine.query_messages(group_id, &query, limit.get_page_length()));
    Ok(Json(page.await?))
}

/// Returns one message.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/messages/{event_id}",
    params(("group_id" = GroupId, Path), ("event_id" = EventId, Path)),
    responses((status = OK, body = Message))
)]
async fn get_message(
    State(device): State<Device>,
    Path((group_id, event_id)): Path<(GroupId, EventId)>,
) -> Result<Json<Message>, Error> {
    Ok(Json(device.call(move |engine| engine.get_message(group_id, event_id)).await?))
}

/// Lists who has an urgent or direct message that this device sent, and who does not have it yet.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/messages/{event_id}/receipts",
    params(("group_id" = GroupId, Path), ("event_id" = EventId, Path)),
    responses((status = OK, body = Receipts))
)]
async fn list_recipients(
    State(device): State<Device>,
    Path((group_id, event_id)): Path<(GroupId, EventId)>,
) -> Result<Json<Receipts>, Error> {
    let recipients = device.call(move |engine| engine.list_recipients(group_id, event_id)).await?;
    Ok(Json(Receipts { recipients }))
}
