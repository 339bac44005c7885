//! Blocking waits for a condition that can only be polled.

use std::fmt::Display;
use std::thread;
use std::time::{Duration, Instant};

use crate::{Error, ErrorCode};

/// Calls `poll` with backoff until it returns a value or an error, or until `timeout` has passed.
/// `description` completes the sentence "timed out waiting until".
pub fn wait_until<T>(
    description: impl Display,
    timeout: Duration,
    mut poll: impl FnMut() -> Result<Option<T>, Error>,
) -> Result<T, Error> {
    let start = Instant::now();
    loop {
        if let Some(value) = poll()? {
            return Ok(value);
        }
        if start.elapsed() >= timeout {
            let message = format!("timed out after {timeout:?} waiting until {description}");
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        thread::sleep(
            (start.elapsed() / 8).clamp(Duration::from_millis(1), Duration::from_millis(50)),
        );
    }
}
