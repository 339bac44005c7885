//! Runs the parsers that would delay every other request of the single-threaded runtime.

use hoska_device::executor;
use tokio::sync::Semaphore;

use crate::Error;

/// Concurrent requests must not multiply the working memory of a parser.
static PERMITS: Semaphore = Semaphore::const_new(1);

/// Runs a parser whose time is linear in its input.
pub(super) async fn run_blocking<T: Send + 'static>(
    parse: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    run_with_permit(&PERMITS, parse).await
}

pub(super) async fn run_with_permit<T: Send + 'static>(
    permits: &'static Semaphore,
    parse: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    // The task owns the permit, because it continues after its client has disconnected.
    let permit = permits.acquire().await;
    let task = executor::run_blocking(move || {
        let _permit = permit;
        parse()
    });
    Ok(task.await?)
}
