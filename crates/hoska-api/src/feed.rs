//! The durable feed, as pages and as server-sent events.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::sse::Event;
use axum::response::{IntoResponse, Response, Sse};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use hoska_device::model::{Change, EventKind, FeedEntry, Message, Sequence};
use hoska_device::{Device, Engine, executor};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{Limit, Query};
use crate::Error;

/// The media type of server-sent events.
pub const EVENT_STREAM_TYPE: &str = "text/event-stream";

/// Bounds what a stream buffers for a slow reader, and how long it occupies the writer thread.
const STREAM_PAGE_LENGTH: usize = 512;
/// A page ends early at this much text, which bounds its memory.
const MAX_PAGE_TEXT_LENGTH: usize = 4 << 20;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// Consecutive entries of the feed.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// The entries, by ascending sequence. Empty at the end.
    pub entries: Vec<FeedItem>,
}

/// An entry of the feed.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FeedItem {
    /// What happened.
    #[serde(flatten)]
    pub entry: FeedEntry,
    /// With `messages=true`, the content of an applied message that is not a duplicate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<Message>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct FeedPosition {
    /// Only entries with a greater sequence are returned.
    #[serde(default)]
    after: u64,
    /// Adds the content to the entry of each applied message.
    #[serde(default)]
    messages: bool,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(read_feed))
}

/// Reads the feed. With `Accept: text/event-stream`, follows it without end.
#[utoipa::path(
    get,
    path = "/v1/feed",
    params(
        FeedPosition,
        Limit,
        ("Last-Event-ID" = Option<u64>, Header, description = "Overrides `after` in a stream")
    ),
    responses((status = OK, content((FeedPage = "application/json"), (String = "text/event-stream"))))
)]
async fn read_feed(
    State(device): State<Device>,
    Query(FeedPosition { after, messages }): Query<FeedPosition>,
    limit: Limit,
    headers: HeaderMap,
) -> Result<Response, Error> {
    if accepts_event_stream(&headers) {
        // A reconnecting `EventSource` repeats its original URL, so the header takes precedence.
        let after = parse_last_event_id(&headers)?.unwrap_or(after);
        device.call(move |engine| engine.check_sequence(after)).await?;
        let events =
            follow_feed(device, after, messages).map_err(axum::Error::new).and_then(async |item| {
                // `Event::json_data` takes three times as long, because it scans each token for line ends.
                let json = serde_json::to_string(&item).map_err(axum::Error::new)?;
                Ok::<_, axum::Error>(
                    Event::default().id(item.entry.sequence.to_string()).data(json),
                )
            });
        return Ok(Sse::new(insert_keep_alives(events)).into_response());
    }
    let entries = device
        .call(move |engine| read_items(engine, after, limit.get_page_length(), messages))
        .await?;
    Ok(Json(FeedPage { entries }).into_response())
}

fn read_items(
    engine: &mut Engine,
    after: Sequence,
    limit: usize,
    includes_messages: bool,
) -> Result<Vec<FeedItem>, hoska_device::Error> {
    let entries = engine.read_feed(after, limit)?;
    let find_message_id = |entry: &FeedEntry| {
        let is_message = (entry.change, entry.kind) == (Change::Applied, EventKind::Message);
        let group_id =
            entry.group_id.filter(|_| includes_messages && is_message && !entry.is_duplicate);
        group_id.map(|group_id| (group_id, entry.event_id))
    };
    let ids = Vec::from_iter(entries.iter().filter_map(find_message_id));
    // A `flagged` entry follows the repair of a damaged message, which may never happen.
    let mut messages = engine.find_messages(&ids, MAX_PAGE_TEXT_LENGTH)?.into_iter();
    let items = entries.into_iter().map_while(|entry| {
        let message = if find_message_id(&entry).is_some() { messages.next()? } else { None };
        Some(FeedItem { entry, message })
    });
    Ok(items.collect())
}

/// Adds a comment to an idle stream. axum's own `KeepAlive` needs tokio's timers.
fn insert_keep_alives<E>(
    events: impl Stream<Item = Result<Event, E>>,
) -> impl Stream<Item = Result<Event, E>> {
    stream::unfold(Box::pin(events), |mut events| async move {
        let event = executor::timeout(KEEP_ALIVE_INTERVAL, events.next()).await;
        Some((event.unwrap_or(Some(Ok(Event::DEFAULT_KEEP_ALIVE)))?, events))
    })
}

fn accepts_event_stream(headers: &HeaderMap) -> bool {
    let mut values = headers.get_all(header::ACCEPT).iter().filter_map(|value| value.to_str().ok());
    values.any(|value| value.contains(EVENT_STREAM_TYPE))
}

fn parse_last_event_id(headers: &HeaderMap) -> Result<Option<Sequence>, Error> {
    let Some(value) = headers.get("last-event-id") else { return Ok(None) };
    let sequence = value.to_str().ok().and_then(|text| text.parse().ok());
    let message = || format!("Last-Event-ID is {value:?}; expected a feed sequence");
    sequence.map(Some).ok_or_else(|| Error::invalid_argument(message()))
}

/// Yields every entry after `after`, until the device shuts down. Entries always come from the
/// store and notifications only wake the stream, so a slow reader cannot miss one.
fn follow_feed(
    device: Device,
    after: Sequence,
    includes_messages: bool,
) -> impl Stream<Item = Result<FeedItem, hoska_device::Error>> {
    let receiver = device.watch_feed();
    let pages = stream::try_unfold((device, receiver, after), move |state| async move {
        let (device, mut receiver, after) = state;
        let Ok(newest) = receiver.wait_for(|&newest| newest > after).await.map(|it| *it) else {
            return Ok::<_, hoska_device::Error>(None);
        };
        let entries = device
            .call(move |engine| read_items(engine, after, STREAM_PAGE_LENGTH, includes_messages))
            .await?;
        let after = entries.last().map_or(newest, |item| item.entry.sequence);
        Ok(Some((stream::iter(entries.into_iter().map(Ok)), (device, receiver, after))))
    });
    pages.try_flatten()
}
