//! The routes of [`hoska_api`] and the web client, behind the access checks of a loopback socket.

mod access;
mod link_codes;
mod locked;

use std::sync::Arc;

use axum::Router;
use axum::middleware::{from_fn, from_fn_with_state};
pub use hoska_api::*;
use hoska_device::Device;

pub(crate) use self::access::has_token;
pub(crate) use self::link_codes::create_link_code;
pub use self::locked::LockedDevice;

/// Builds the API and the web client of `device`. Every `/v1` route requires `token`.
pub fn build_router(device: Device, token: &str) -> Router {
    let routes = build_routes()
        .route_layer(from_fn_with_state(Arc::from(token), access::require_token))
        .fallback(reject_path);
    add_web_client(routes.with_state(device), token)
}

/// Like [`build_router`], for a device that waits for its passphrase.
pub fn build_locked_router(device: LockedDevice, token: &str) -> Router {
    let routes =
        device.into_routes().layer(from_fn_with_state(Arc::from(token), access::require_token));
    add_web_client(routes, token)
}

fn add_web_client(routes: Router, token: &str) -> Router {
    routes
        .merge(crate::web::build_routes().method_not_allowed_fallback(reject_method))
        .merge(link_codes::build_routes(token).method_not_allowed_fallback(reject_method))
        .layer(from_fn(access::require_local_origin))
}
