//! The routes of [`hoska_api`] and the web client, behind the access checks of a loopback socket.

mod access;
mod link_codes;

use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state};
pub use hoska_api::*;
use hoska_device::Device;

pub(crate) use self::access::has_token;
pub(crate) use self::link_codes::create_link_code;

/// Builds the API and the web client of `device`. Every `/v1` route requires `token`.
pub fn build_router(device: Device, token: &str) -> Router {
    build_routes()
        .route_layer(from_fn_with_state(Arc::from(token), access::require_token))
        .merge(crate::web::build_routes().method_not_allowed_fallback(reject_method))
        .merge(link_codes::build_routes(token).method_not_allowed_fallback(reject_method))
        .fallback(reject_path)
        .layer(from_fn(access::require_local_origin))
        .with_state(device)
}
