//! Bounds the memory of all request bodies together.

use axum::body::HttpBody;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::Semaphore;

use super::MAX_BATCH_BODY_SIZE;
use super::extract::BodyReader;
use crate::Error;

/// The longest message fits, so it never waits for an upload.
const MAX_UNCOUNTED_SIZE: u64 = 256 << 10;
const BUDGET: u64 = MAX_BATCH_BODY_SIZE as u64;

/// One permit for each byte.
static PERMITS: Semaphore = Semaphore::const_new(BUDGET as usize);

/// Delays a request until the bodies in progress leave room for its own.
pub(super) async fn reserve_body_memory(request: Request, next: Next) -> Result<Response, Error> {
    // An import is never buffered.
    if request.uri().path() == "/v1/import" {
        return Ok(next.run(request).await);
    }
    let (parts, mut body) = request.into_parts();
    if body.size_hint().upper().is_none() {
        body = BodyReader::new(body).measure_start(MAX_UNCOUNTED_SIZE as usize).await?;
    }
    let size = body.size_hint().upper().unwrap_or(BUDGET);
    // A body above the budget is refused without being read.
    let _permits = match size > MAX_UNCOUNTED_SIZE && size <= BUDGET {
        true => PERMITS.acquire_many(size as u32).await.ok(),
        false => None,
    };
    Ok(next.run(Request::from_parts(parts, body)).await)
}
