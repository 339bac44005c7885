//! The users whom the operator has off-boarded.

use axum::Json;
use axum::extract::State;
use hoska_device::model::Offboarding;
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use crate::Error;

/// The off-boarded users that a device has found in its groups.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct OffboardingList {
    /// One for each user and group.
    pub offboardings: Vec<Offboarding>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_offboardings))
}

/// Lists the groups that have or had a user whom the operator has off-boarded.
#[utoipa::path(get, path = "/v1/offboardings", responses((status = OK, body = OffboardingList)))]
async fn list_offboardings(State(device): State<Device>) -> Result<Json<OffboardingList>, Error> {
    Ok(Json(OffboardingList { offboardings: device.call(Engine::list_offboardings).await? }))
}
