//! The HTTP endpoints for health checks and metrics.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::http::{StatusCode, header};
use axum::routing::get;
use prometheus_client::metrics::gauge::Gauge;
use tokio::net::TcpListener;

use super::ServeError;
use super::http_listener::BoundedListener;
use super::watchdog::Watchdog;
use crate::context::Context;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Metrics are unauthenticated, so their socket has only the family that the operator has named.
pub(super) async fn bind_listener(address: SocketAddr) -> Result<TcpListener, ServeError> {
    TcpListener::bind(address).await.map_err(|source| ServeError::Listen { address, source })
}

pub(super) async fn serve_http(
    listener: TcpListener,
    context: Arc<Context>,
    watchdog: Arc<Watchdog>,
) {
    let (mut registry, blocked_threads) =
        (context.metrics.build_registry(), Gauge::<i64>::default());
    let help = "Threads that have not finished a step for ten seconds";
    registry.register("blocked_threads", help, blocked_threads.clone());
    let (registry, metrics_watchdog) = (Arc::new(registry), watchdog.clone());
    let get_metrics = async move || {
        blocked_threads.set(metrics_watchdog.count_blocked_threads(Instant::now()) as i64);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .map(|()| ([(header::CONTENT_TYPE, OPENMETRICS_TYPE)], text))
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    };
    let get_readiness = async move || {
        let status = watchdog.get_status(&context);
        let code = if status.is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        (code, axum::Json(status))
    };
    // `get` covers HEAD too. OPTIONS is the default method of HAProxy's checks.
    let routes = axum::Router::new()
        .route("/metrics", get(get_metrics))
        .route("/health", get("ok\n").options("ok\n"))
        .route("/ready", get(get_readiness.clone()).options(get_readiness));
    if let Err(error) = axum::serve(BoundedListener::new(listener), routes).await {
        tracing::error!(%error, "metrics server failed");
    }
}
