//! Name lookups that outlive the connection attempt that started them.
//!
//! An attempt is abandoned after a few seconds, and one silent name server takes five. So an attempt
//! uses the previous answer if there is one, and refreshes it for the next attempt.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};

use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

pub(crate) const MAX_HOST_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

static HOSTS: LazyLock<Mutex<LruCache<String, Arc<Host>>>> =
    LazyLock::new(|| Mutex::new(LruCache::sparse(MAX_HOST_COUNT)));

#[derive(Default)]
struct Host {
    /// The latest answer. A failed lookup does not replace it.
    addresses: Mutex<Option<Vec<SocketAddr>>>,
    /// Held during a lookup, so that slow ones do not accumulate.
    lookup_lock: Arc<AsyncMutex<()>>,
}

impl Host {
    /// Returns the latest answer, or waits for the first. `look_up` may block.
    async fn resolve(
        self: Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let guard = match self.lookup_lock.clone().try_lock_owned() {
            Ok(guard) => guard,
            Err(_) => match self.get_addresses() {
                Some(addresses) => return Ok(addresses),
                None => self.lookup_lock.clone().lock_owned().await,
            },
        };
        let previous = self.get_addresses();
        let lookup = tokio::task::spawn_blocking(move || {
            let result = look_up().inspect(|found| *self.addresses.lock() = Some(found.clone()));
            drop(guard);
            result
        });
        match previous {
            Some(addresses) => Ok(addresses),
            None => lookup.await?,
        }
    }

    fn get_addresses(&self) -> Option<Vec<SocketAddr>> {
        self.addresses.lock().clone()
    }
}

/// Returns the socket addresses of `address`, which has the form `host:port`.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let address = address.to_owned();
    let host = HOSTS.lock().get_or_insert(address.clone(), Arc::default).clone();
    host.resolve(move || address.to_socket_addrs().map(Iterator::collect)).await
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, Sender};

    use futures_util::FutureExt;

    use super::*;

    type Answer = io::Result<Vec<SocketAddr>>;

    /// Polls an attempt once and abandons it. Its lookup ends when the sender supplies the answer.
    fn start_attempt(host: &Arc<Host>) -> (Option<Vec<SocketAddr>>, Sender<Answer>) {
        let (sender, receiver) = mpsc::channel();
        let attempt = host.clone().resolve(move || receiver.recv().map_err(io::Error::other)?);
        (attempt.now_or_never().map(Result::unwrap), sender)
    }

    async fn finish_lookup(host: &Host, sender: Sender<Answer>, answer: Answer) {
        sender.send(answer).unwrap();
        drop(host.lookup_lock.lock().await);
    }

    #[tokio::test]
    async fn answer_to_an_abandoned_attempt_serves_later_ones_until_it_is_replaced() {
        let [old, new] = [1, 2].map(|port| vec![SocketAddr::from(([127, 0, 0, 1], port))]);
        let host = Arc::default();
        let (addresses, sender) = start_attempt(&host);
        assert_eq!(addresses, None);
        finish_lookup(&host, sender, Ok(old.clone())).await;

        for answer in [Err(io::ErrorKind::TimedOut.into()), Ok(new.clone())] {
            let (addresses, sender) = start_attempt(&host);
            assert_eq!(addresses.as_ref(), Some(&old));
            let (addresses, unused_sender) = start_attempt(&host);
            assert_eq!(addresses.as_ref(), Some(&old));
            assert!(unused_sender.send(Ok(Vec::new())).is_err(), "expected one lookup at a time");
            finish_lookup(&host, sender, answer).await;
        }
        assert_eq!(start_attempt(&host).0, Some(new));
    }
}
