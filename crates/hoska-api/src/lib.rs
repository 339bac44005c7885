//! The HTTP API of a device, with one module per resource. `docs/api.md` describes it.
//!
//! `hoska device` serves these routes on a socket, and the app calls them in a browser's worker. They
//! therefore use [`hoska_device::executor`] for tasks and timers.

pub mod administration;
pub mod attention;
mod blocking;
mod body_budget;
pub mod compositions;
pub mod corrections;
pub mod devices;
pub mod enrollment;
mod error;
pub mod events;
mod extract;
pub mod feed;
pub mod files;
pub mod groups;
pub mod messages;
pub mod offboardings;
mod openapi;
pub mod operations;
pub mod push;
mod qr_codes;
pub mod read_markers;
pub mod record;
#[cfg(feature = "relay-errors")]
mod relay_errors;
mod response;
pub mod rosters;
pub mod sealing;
mod search;
pub mod storage;
pub mod store_lock;
mod text;
pub mod transfer;
pub mod urgent;

use axum::Router;
use axum::http::{Method, Uri};
use axum::middleware::from_fn;
use hoska_device::Device;
use utoipa_axum::router::OpenApiRouter;

pub use self::error::{Error, ErrorBody, ErrorCode};
pub use self::extract::{JsonBody, MAX_BATCH_BODY_SIZE, MAX_BODY_SIZE};
pub use self::openapi::build_openapi_document;
pub use self::qr_codes::build_scanner_route;

/// Routes together with their OpenAPI descriptions.
type Routes = OpenApiRouter<Device>;

/// Builds every `/v1` route, without access checks.
pub fn build_routes() -> Router<Device> {
    Router::from(collect_routes())
        .method_not_allowed_fallback(reject_method)
        .route_layer(from_fn(body_budget::reserve_body_memory))
}

fn collect_routes() -> Routes {
    Routes::new()
        .merge(devices::build_routes())
        .merge(enrollment::build_routes())
        .merge(offboardings::build_routes())
        .merge(store_lock::build_routes())
        .merge(groups::build_routes())
        .merge(administration::build_routes())
        .merge(sealing::build_routes())
        .merge(messages::build_routes())
        .merge(corrections::build_routes())
        .merge(search::build_routes())
        .merge(record::build_routes())
        .merge(attention::build_routes())
        .merge(files::build_routes())
        .merge(read_markers::build_routes())
        .merge(push::build_routes())
        .merge(urgent::build_routes())
        .merge(compositions::build_routes())
        .merge(operations::build_routes())
        .merge(feed::build_routes())
        .merge(events::build_routes())
        .merge(storage::build_routes())
        .merge(transfer::build_routes())
        .merge(rosters::build_routes())
        .merge(text::build_routes())
        .merge(qr_codes::build_routes())
        .merge(openapi::build_routes())
}

/// The fallback for a path without a route.
pub async fn reject_path(uri: Uri) -> Error {
    Error::new(ErrorCode::NotFound, format_args!("route {} does not exist", uri.path()))
}

/// The fallback for a method that a route does not have.
pub async fn reject_method(method: Method, uri: Uri) -> Error {
    Error::new(ErrorCode::MethodNotAllowed, format_args!("{} does not allow {method}", uri.path()))
}
