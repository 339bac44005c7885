//! The device's side of the sync protocol, without I/O. `docs/sync.md` specifies the protocol.
//!
//! The caller reports what happens to connections with the `handle_` methods of [`Client`], and
//! calls [`Client::step`] after that, after any other use of the store, and at
//! [`Client::get_deadline`]. Time and randomness are arguments, so a seed reproduces a run.

mod arrivals;
mod background;
mod backoff;
pub mod binding;
mod client;
mod confirmations;
mod connectivity;
mod dialer;
mod downloads;
mod estimator;
mod evidence;
mod freshness;
mod history;
mod lag;
pub mod lan;
mod leases;
mod link;
mod links;
mod lookups;
mod path;
mod publisher;
mod ranked_directory;
mod rate;
mod reconciler;
mod session;
pub mod store;
mod streams;
mod subscription_limit;
mod subscriptions;
mod waits;
mod work_table;

// Unit tests share the store of the integration tests, which names this crate.
#[cfg(test)]
extern crate self as hoska_sync;
#[cfg(test)]
#[expect(dead_code)]
#[path = "../tests/sync_client/store.rs"]
mod memory_store;

use std::time::Duration;

use hoska_wire::RelayEntry;

pub use self::client::{Client, StepPhase};
pub use self::connectivity::Connectivity;
pub use self::waits::{Precondition, WaitCallback};

/// Monotonic time since an arbitrary origin.
pub type Time = Duration;

/// The delay before an operation is repeated that the store has failed.
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Identifies a connection of one [`Client`]. IDs are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Authenticated, reliable byte streams. No method blocks or reports failure directly.
pub trait Transport<Target: ?Sized = RelayEntry> {
    /// Starts to connect to `target` with the key of this device's credential. A relay must prove
    /// its ID.
    /// [`Client::handle_connected`] or [`Client::handle_closed`] reports the result.
    fn connect(&mut self, connection: ConnectionId, target: &Target);

    /// Sends `bytes` on an established connection. The client bounds what is unanswered.
    fn send(&mut self, connection: ConnectionId, bytes: &[u8]);

    /// Abandons a connection or an attempt, which may already have failed.
    fn close(&mut self, connection: ConnectionId);
}
