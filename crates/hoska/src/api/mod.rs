//! The HTTP API of a device, with one module per resource. `docs/api.md` describes it.

mod access;
pub mod administration;
mod blocking;
mod body_budget;
pub mod compositions;
pub mod devices;
pub mod events;
mod extract;
pub mod feed;
pub mod files;
pub mod groups;
mod link_codes;
pub mod messages;
mod openapi;
pub mod operations;
mod qr_codes;
pub mod read_markers;
mod response;
pub mod rosters;
pub mod sealing;
pub mod storage;
mod text;
pub mod transfer;
pub mod urgent;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, Uri};
use axum::middleware::{from_fn, from_fn_with_state};
use hoska_device::Device;
use utoipa_axum::router::OpenApiRouter;

pub(crate) use self::access::has_token;
pub use self::extract::{MAX_BATCH_BODY_SIZE, MAX_BODY_SIZE};
pub(crate) use self::link_codes::create_link_code;
pub use self::openapi::build_openapi_document;
use crate::{Error, ErrorCode};

/// Routes together with their OpenAPI descriptions.
type Routes = OpenApiRouter<Device>;

/// Builds the API and the web client of `device`. Every `/v1` route requires `token`.
pub fn build_router(device: Device, token: &str) -> Router {
    Router::from(collect_routes())
        .method_not_allowed_fallback(reject_method)
        .route_layer(from_fn(body_budget::reserve_body_memory))
        .route_layer(from_fn_with_state(Arc::from(token), access::require_token))
        .merge(crate::web::build_routes().method_not_allowed_fallback(reject_method))
        .merge(link_codes::build_routes(token).method_not_allowed_fallback(reject_method))
        .fallback(reject_path)
        .layer(from_fn(access::require_local_origin))
        .with_state(device)
}

fn collect_routes() -> Routes {
    Routes::new()
        .merge(devices::build_routes())
        .merge(groups::build_routes())
        .merge(administration::build_routes())
        .merge(sealing::build_routes())
        .merge(messages::build_routes())
        .merge(files::build_routes())
        .merge(read_markers::build_routes())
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

async fn reject_path(uri: Uri) -> Error {
    Error::new(ErrorCode::NotFound, format_args!("route {} does not exist", uri.path()))
}

async fn reject_method(method: Method, uri: Uri) -> Error {
    Error::new(ErrorCode::MethodNotAllowed, format_args!("{} does not allow {method}", uri.path()))
}
