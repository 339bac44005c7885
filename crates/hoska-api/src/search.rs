//! Searches of messages.

use axum::Json;
use axum::extract::State;
use hoska_device::Device;
use hoska_device::model::{SearchPage, SearchQuery};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Limit};
use crate::Error;

const DEFAULT_HIT_COUNT: usize = 50;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(search_messages))
}

/// Finds messages by their words, by default 50 at a time. The words are in the body, because
/// browsers and proxies record URLs.
#[utoipa::path(
    post,
    path = "/v1/search",
    params(Limit),
    request_body = SearchQuery,
    responses((status = OK, body = SearchPage))
)]
async fn search_messages(
    State(device): State<Device>,
    limit: Limit,
    JsonBody(query): JsonBody<SearchQuery>,
) -> Result<Json<SearchPage>, Error> {
    Ok(Json(device.search_messages(query, limit.get_length_or(DEFAULT_HIT_COUNT)).await?))
}
