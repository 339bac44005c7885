//! Reads rosters for clients that cannot call [`crate::roster`] themselves.

use axum::Json;
use axum::body::Body;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::BodyReader;
use crate::roster::MAX_ROSTER_SIZE;
use crate::{Error, ErrorCode};

/// The people on a roster.
#[derive(Serialize, ToSchema)]
struct ContactList {
    /// Each distinct contact.
    contacts: Vec<String>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(parse_roster))
}

/// Extracts the contacts from a CSV file of up to 4 MiB. It changes nothing.
#[utoipa::path(
    post,
    path = "/v1/rosters/parse",
    request_body(content = String, content_type = "text/csv"),
    responses((status = OK, body = ContactList))
)]
async fn parse_roster(body: Body) -> Result<Json<ContactList>, Error> {
    let bytes = BodyReader::new(body).read_to_end(MAX_ROSTER_SIZE).await?;
    // Parsing verifies the signatures of every contact, which would delay other requests.
    let parsing = tokio::task::spawn_blocking(move || crate::roster::parse_roster(&bytes)).await;
    let contacts = parsing.map_err(|error| Error::new(ErrorCode::Internal, error))?;
    Ok(Json(ContactList { contacts: contacts.map_err(Error::invalid_argument)? }))
}
