//! The states of received events.

use axum::Json;
use axum::extract::State;
use hoska_device::model::{EventId, EventState, Missing, PendingExclusion, Status};
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{Limit, Path};
use crate::Error;

/// What held events wait for.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct MissingList {
    /// The root causes.
    pub missing: Vec<Missing>,
}

/// The exclusions that are not binding yet.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PendingExclusionList {
    /// Oldest first.
    pub exclusions: Vec<PendingExclusion>,
}

/// The expired events that the device did not merely carry.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ExpiredEvents {
    /// Their number.
    pub count: u64,
}

/// A received event.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct EventStatus {
    /// The event.
    pub event_id: EventId,
    /// Its one current state.
    pub state: EventState,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_status))
        .routes(routes!(list_pending_exclusions))
        .routes(routes!(list_missing))
        .routes(routes!(count_own_expired))
        .routes(routes!(get_event_state))
}

/// Counts events by state, and outstanding work.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
async fn get_status(State(device): State<Device>) -> Result<Json<Status>, Error> {
    Ok(Json(device.call(Engine::get_status).await?))
}

/// Lists this device's removals, revocations and resets that too few relays have confirmed.
#[utoipa::path(get, path = "/v1/pending-exclusions", responses((status = OK, body = PendingExclusionList)))]
async fn list_pending_exclusions(
    State(device): State<Device>,
) -> Result<Json<PendingExclusionList>, Error> {
    let exclusions = device.call(Engine::list_pending_exclusions).await?;
    Ok(Json(PendingExclusionList { exclusions }))
}

/// Lists the events and keys that held events wait for.
#[utoipa::path(get, path = "/v1/held", params(Limit), responses((status = OK, body = MissingList)))]
async fn list_missing(
    State(device): State<Device>,
    limit: Limit,
) -> Result<Json<MissingList>, Error> {
    let missing = device.call(move |engine| engine.list_missing(limit.get_list_length())).await?;
    Ok(Json(MissingList { missing }))
}

/// Counts the expired events of the groups that the device is in.
#[utoipa::path(get, path = "/v1/held/expired", responses((status = OK, body = ExpiredEvents)))]
async fn count_own_expired(State(device): State<Device>) -> Result<Json<ExpiredEvents>, Error> {
    Ok(Json(ExpiredEvents { count: device.call(Engine::count_own_expired).await? }))
}

/// Returns the state of a received event.
#[utoipa::path(
    get,
    path = "/v1/events/{event_id}",
    params(("event_id" = EventId, Path)),
    responses((status = OK, body = EventStatus))
)]
async fn get_event_state(
    State(device): State<Device>,
    Path(event_id): Path<EventId>,
) -> Result<Json<EventStatus>, Error> {
    let state = device.call(move |engine| engine.get_event_state(event_id)).await?;
    Ok(Json(EventStatus { event_id, state }))
}
