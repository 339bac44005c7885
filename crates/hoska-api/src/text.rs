//! Interprets typed text for clients that cannot call [`hoska_device::text`] themselves.

use axum::Json;
use hoska_device::model::Location;
use hoska_device::text;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::blocking::run_blocking;
use super::extract::{JsonBody, deserialize_list};
use crate::Error;

/// What a user has typed or pasted.
#[derive(Deserialize, ToSchema)]
pub(super) struct TypedText {
    /// The unchanged text.
    pub text: String,
}

/// A search among names.
#[derive(Deserialize, ToSchema)]
struct NameSearch {
    /// A part of a name.
    query: String,
    /// Up to 10,000 names.
    #[serde(deserialize_with = "deserialize_list")]
    names: Vec<String>,
}

/// The result of a search among names.
#[derive(Serialize, ToSchema)]
struct NameMatches {
    /// The indices of the matching names, in ascending order.
    indices: Vec<usize>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(parse_location)).routes(routes!(match_names))
}

/// Parses coordinates in any common notation.
#[utoipa::path(
    post,
    path = "/v1/locations/parse",
    request_body = TypedText,
    responses((status = OK, body = Location))
)]
async fn parse_location(JsonBody(request): JsonBody<TypedText>) -> Result<Json<Location>, Error> {
    Ok(Json(text::parse_location(&request.text)?))
}

/// Finds the names that contain a query, whatever their letter case and accents.
#[utoipa::path(
    post,
    path = "/v1/names/match",
    request_body = NameSearch,
    responses((status = OK, body = NameMatches))
)]
async fn match_names(JsonBody(search): JsonBody<NameSearch>) -> Result<Json<NameMatches>, Error> {
    let indices = run_blocking(move || text::match_names(&search.query, &search.names)).await??;
    Ok(Json(NameMatches { indices }))
}
