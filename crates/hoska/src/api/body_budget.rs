//! Bounds the memory of all request bodies together.

use axum::body::HttpBody;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::Semaphore;

use super::MAX_BATCH_BODY_SIZE;

/// The longest message fits, so it never waits for an upload.
const MAX_UNCOUNTED_SIZE: u64 = 256 << 10;
const BUDGET: u64 = MAX_BATCH_BODY_SIZE as u64;

/// One permit for each byte.
static PERMITS: Semaphore = Semaphore::const_new(BUDGET as usize);

/// Delays a request until the bodies in progress leave room for its own.
pub(super) async fn reserve_body_memory(request: Request, next: Next) -> Response {
    let size = request.body().size_hint().upper().unwrap_or(BUDGET);
    // An import is never buffered, and a body above the budget is refused without being read.
    if size <= MAX_UNCOUNTED_SIZE || size > BUDGET || request.uri().path() == "/v1/import" {
        return next.run(request).await;
    }
    let _permits = PERMITS.acquire_many(size as u32).await;
    next.run(request).await
}
