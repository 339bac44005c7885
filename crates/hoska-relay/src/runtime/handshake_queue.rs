//! Starts the handshakes of devices in order of arrival, a limited number at a time.
//!
//! A storm then finishes its first handshakes first, and those that devices abandon while they wait
//! cost no cryptography. Closing them instead would make the devices dial again at once.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

const PERMITS_PER_THREAD: usize = 256;
/// A slower handshake continues without its permit, so that slow peers cannot block the queue.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) struct HandshakeQueue(Semaphore);

pub(super) struct Permit<'a>(Option<SemaphorePermit<'a>>);

impl HandshakeQueue {
    pub fn new(thread_count: usize) -> Self {
        Self(Semaphore::new(PERMITS_PER_THREAD * thread_count))
    }

    pub async fn acquire_permit(&self) -> Permit<'_> {
        Permit(self.0.acquire().await.ok())
    }
}

impl Permit<'_> {
    /// Bypasses the queue.
    pub const EXEMPT: Self = Self(None);

    pub async fn run_handshake<F: Future>(self, handshake: F) -> F::Output {
        let mut handshake = pin!(handshake);
        if let Ok(output) = timeout(PERMIT_TIMEOUT, &mut handshake).await {
            return output;
        }
        drop(self.0);
        handshake.await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_handshakes_delay_a_later_one_and_do_not_block_it() {
        let (queue, start) = (Arc::new(HandshakeQueue::new(1)), Instant::now());
        for queue in vec![queue.clone(); 2 * PERMITS_PER_THREAD] {
            tokio::spawn(async move {
                queue.acquire_permit().await.run_handshake(std::future::pending::<()>()).await
            });
        }
        tokio::time::sleep(PERMIT_TIMEOUT / 2).await;
        queue.acquire_permit().await;
        assert_eq!(start.elapsed(), 2 * PERMIT_TIMEOUT);
    }
}
