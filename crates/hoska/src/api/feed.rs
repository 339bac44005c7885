//! The durable feed, as pages and as server-sent events.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Response, Sse};
use futures_util::{Stream, TryStreamExt, stream};
use hoska_device::Device;
use hoska_device::model::{FeedEntry, Sequence};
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

/// Consecutive entries of the feed.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// The entries, by ascending sequence. Empty at the end.
    pub entries: Vec<FeedEntry>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct FeedPosition {
    /// Only entries with a greater sequence are returned.
    #[serde(default)]
    after: u64,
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
    Query(FeedPosition { after }): Query<FeedPosition>,
    limit: Limit,
    headers: HeaderMap,
) -> Result<Response, Error> {
    if accepts_event_stream(&headers) {
        // A reconnecting `EventSource` repeats its original URL, so the header takes precedence.
        let after = parse_last_event_id(&headers)?.unwrap_or(after);
        let events = follow_feed(device, after).map_err(axum::Error::new).and_then(async |entry| {
            Event::default().id(entry.sequence.to_string()).json_data(entry)
        });
        return Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response());
    }
    let entries =
        device.call(move |engine| engine.read_feed(after, limit.get_page_length())).await?;
    Ok(Json(FeedPage { entries }).into_response())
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
) -> impl Stream<Item = Result<FeedEntry, hoska_device::Error>> {
    let receiver = device.watch_feed();
    let pages = stream::try_unfold((device, receiver, after), async |state| {
        let (device, mut receiver, after) = state;
        let Ok(newest) = receiver.wait_for(|&newest| newest > after).await.map(|it| *it) else {
            return Ok::<_, hoska_device::Error>(None);
        };
        let entries =
            device.call(move |engine| engine.read_feed(after, STREAM_PAGE_LENGTH)).await?;
        let after = entries.last().map_or(newest, |entry| entry.sequence);
        Ok(Some((stream::iter(entries.into_iter().map(Ok)), (device, receiver, after))))
    });
    pages.try_flatten()
}
