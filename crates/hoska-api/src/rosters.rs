//! Shows who is on a roster or in pasted text, before anybody is added.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use hoska_device::model::{GroupId, InviteeList};
use hoska_device::{Device, text};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::Routes;
use super::blocking::run_blocking;
use super::extract::{BodyReader, JsonBody, Query};
use super::text::TypedText;
use crate::Error;

/// The group to which people are to be added.
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TargetGroup {
    /// Absent for a new group.
    pub group_id: Option<GroupId>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(parse_roster)).routes(routes!(parse_contacts))
}

/// Lists the people in a CSV file of up to 4 MiB. It changes nothing.
#[utoipa::path(
    post,
    path = "/v1/rosters/parse",
    params(TargetGroup),
    request_body(content = String, content_type = "text/csv"),
    responses((status = OK, body = InviteeList))
)]
async fn parse_roster(
    State(device): State<Device>,
    Query(TargetGroup { group_id }): Query<TargetGroup>,
    body: Body,
) -> Result<Json<InviteeList>, Error> {
    let bytes = BodyReader::new(body).read_to_end(text::MAX_ROSTER_SIZE).await?;
    let list = run_blocking(move || text::parse_roster(&bytes)).await??;
    Ok(Json(device.call(move |engine| engine.review_contacts(group_id, list)).await?))
}

/// Lists the people whose contacts are in pasted text. It changes nothing.
#[utoipa::path(
    post,
    path = "/v1/contacts/parse",
    params(TargetGroup),
    request_body = TypedText,
    responses((status = OK, body = InviteeList))
)]
async fn parse_contacts(
    State(device): State<Device>,
    Query(TargetGroup { group_id }): Query<TargetGroup>,
    JsonBody(request): JsonBody<TypedText>,
) -> Result<Json<InviteeList>, Error> {
    let list = run_blocking(move || text::parse_contacts(&request.text)).await??;
    Ok(Json(device.call(move |engine| engine.review_contacts(group_id, list)).await?))
}
