//! Tokio.

use std::io;
use std::time::Instant;

pub use tokio::task::{JoinHandle as Task, yield_now};
pub use tokio::time::Sleep;

/// Completes at `deadline`, rounded up to a millisecond.
pub fn sleep_until(deadline: Instant) -> Sleep {
    tokio::time::sleep_until(deadline.into())
}

/// Starts a task, which continues if the result is dropped. The result fails if the task panics.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Task<T> {
    tokio::spawn(future)
}

/// Runs `function` on another thread, where the system has threads. It fails if `function` panics.
pub async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    Ok(tokio::task::spawn_blocking(function).await?)
}
