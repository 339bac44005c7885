//! What a driver passes to a [`DeviceCore`], and what it gets back.

use std::collections::VecDeque;
use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_sync::lan::PeerIdentity;
use hoska_sync::{ConnectionId, Precondition, Transport, WaitCallback};
use hoska_wire::RelayEntry;

#[cfg(doc)]
use super::DeviceCore;
use crate::engine::Engine;

/// Passes the result of a call to its caller.
pub type Reply = Box<dyn FnOnce()>;

/// An operation on the engine. It must not show or send what it reads, which only its reply may do.
pub type Call<'a> = Box<dyn FnOnce(&mut Engine) -> Option<Reply> + Send + 'a>;

/// The settings of a [`DeviceCore`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CoreOptions {
    /// Determines the jitter of the relay protocol.
    pub seed: u64,
    /// Enables the LAN protocol, and determines its jitter.
    pub lan_seed: Option<u64>,
    /// Makes no connections to relays.
    pub is_offline: bool,
    /// Checks an idle edge less often.
    pub is_low_power: bool,
    /// Bounds the pending work of one iteration.
    pub work_budget: WorkBudget,
}

/// Pending work yields to the network at the first of these limits. The default limits only the time.
#[derive(Clone, Copy, Debug)]
pub struct WorkBudget {
    /// By the platform's monotonic clock.
    pub duration: Duration,
    /// Transactions.
    pub batch_count: u64,
    /// Feed entries, including those of the calls before it.
    pub entry_count: u64,
}

impl Default for WorkBudget {
    fn default() -> Self {
        Self { duration: super::MIN_BUDGET, batch_count: u64::MAX, entry_count: u64::MAX }
    }
}

/// A request of the application.
pub enum Command<'a> {
    /// Runs at once. Its reply becomes an [`Output::Reply`] when what it has read and written is durable.
    Call(Call<'a>),
    /// Calls back when the precondition holds, or at its timeout.
    Wait(Precondition, WaitCallback),
    /// Changes [`CoreOptions::is_offline`].
    SetOffline(bool),
    /// Changes [`CoreOptions::is_low_power`].
    SetLowPower(bool),
    /// Asks the edge and the standby for Web Push.
    RegisterPush(Box<hoska_wire::push::PushSubscription>),
}

/// The other end of a connection. Each kind numbers its connections separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remote {
    /// A relay.
    Relay,
    /// Another device, on a LAN.
    Peer,
}

/// What has happened on the network.
pub enum Input<'a> {
    /// The relay of an [`Output::ConnectRelay`] has proven its ID.
    RelayConnected(ConnectionId),
    /// The handshake of an [`Output::ConnectPeer`] or of [`DeviceCore::accept_peer`] has completed.
    PeerConnected(ConnectionId, PeerIdentity),
    /// The next bytes of a connection. They are empty if it has made progress below TLS.
    Bytes(Remote, ConnectionId, &'a [u8]),
    /// A connection or an attempt has failed, for this reason.
    Closed(Remote, ConnectionId, &'a str),
    /// A device to stay connected to is at this `host:port`.
    PeerAddressAdded(&'a str),
    /// That address is no longer to be dialed.
    PeerAddressRemoved(&'a str),
}

/// What the driver must do before it polls again.
pub enum Output {
    /// Pass what has arrived on these connections, because their timeouts are checked next. A driver
    /// that passes input as it arrives ignores this.
    ReadInput(Remote),
    /// Start to connect with the key of the device's credential.
    ConnectRelay(ConnectionId, RelayEntry),
    /// Likewise, to the device at this `host:port`.
    ConnectPeer(ConnectionId, String),
    /// Send bytes on an established connection.
    Send(Remote, ConnectionId, Vec<u8>),
    /// Abandon a connection or an attempt, which may already have failed.
    Close(Remote, ConnectionId),
    /// The calls and the pending work are durable.
    Committed {
        /// Why pending work has failed. A later iteration repeats it.
        work_error: Option<Error>,
    },
    /// The last durable feed entry is now this one.
    FeedSequence(Sequence),
    /// Call it.
    Reply(Reply),
}

/// Turns the actions of the sync protocols into outputs.
pub(super) struct OutputQueue<'a>(pub &'a mut VecDeque<Output>);

impl Transport<RelayEntry> for OutputQueue<'_> {
    fn connect(&mut self, connection: ConnectionId, relay: &RelayEntry) {
        self.0.push_back(Output::ConnectRelay(connection, relay.clone()));
    }

    fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        self.0.push_back(Output::Send(Remote::Relay, connection, bytes.to_vec()));
    }

    fn close(&mut self, connection: ConnectionId) {
        self.0.push_back(Output::Close(Remote::Relay, connection));
    }
}

impl Transport<str> for OutputQueue<'_> {
    fn connect(&mut self, connection: ConnectionId, address: &str) {
        self.0.push_back(Output::ConnectPeer(connection, address.to_owned()));
    }

    fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        self.0.push_back(Output::Send(Remote::Peer, connection, bytes.to_vec()));
    }

    fn close(&mut self, connection: ConnectionId) {
        self.0.push_back(Output::Close(Remote::Peer, connection));
    }
}
