//! Serves a directory of the app's files.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, ensure};
use axum::Router;
use axum::http::{Uri, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use tower_http::services::ServeDir;

pub fn serve(directory: &Path, address: SocketAddr) -> anyhow::Result<()> {
    ensure!(directory.join("index.html").is_file(), "{} has no index.html", directory.display());
    let files = ServeDir::new(directory).precompressed_br().precompressed_gzip();
    let router = Router::new().fallback_service(files).layer(map_response(add_headers));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        println!("http://{}/", listener.local_addr()?);
        Ok(axum::serve(listener, router).await?)
    })
}

/// The page has the rest of its security policy itself, so that it applies on any server.
async fn add_headers(uri: Uri, mut response: Response) -> impl IntoResponse {
    let is_immutable = uri.path().matches('/').count() > 1 && response.status().is_success();
    if !is_immutable {
        // Its resolution of a second could hide an update.
        response.headers_mut().remove(header::LAST_MODIFIED);
    }
    let cache_control = if is_immutable { "max-age=31536000, immutable" } else { "no-cache" };
    let headers = [
        (header::CACHE_CONTROL, cache_control),
        (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, response)
}
