//! A device's TLS connections, for a driver of a sync client that has no engine.

use std::sync::Arc;
use std::task::Context;

use hoska_sync::{Client, ConnectionId, Time, Transport};
use hoska_wire::RelayEntry;
use hoska_wire::signature::SigningKey;

use super::connector::Connector;
use super::sockets::{SocketEvent, Sockets};

/// The [`Transport`] of one [`Client`].
pub struct RelaySockets(Sockets);

impl RelaySockets {
    /// Creates a transport that authenticates with `credential_key`.
    pub fn new(connector: Arc<dyn Connector>, credential_key: SigningKey) -> Self {
        Self(Sockets::new(connector, credential_key))
    }

    /// Reports to `client` what has happened on the connections, and returns whether anything has.
    /// Further input wakes `context`.
    pub fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        client: &mut Client,
        now: Time,
    ) -> bool {
        let mut has_input = false;
        let has_more_input = self.0.poll_sockets(context, |id, event| {
            has_input = true;
            match event {
                SocketEvent::Connected(_) => client.handle_connected(id, now),
                SocketEvent::Bytes(bytes) => client.handle_bytes(id, bytes, now),
                SocketEvent::Closed(error) => client.handle_closed(id, &error.to_string(), now),
            }
        });
        if has_more_input {
            context.waker().wake_by_ref();
        }
        has_input
    }
}

impl Transport for RelaySockets {
    fn connect(&mut self, connection: ConnectionId, relay: &RelayEntry) {
        self.0.connect(connection, relay);
    }

    fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        self.0.send(connection, bytes);
    }

    fn close(&mut self, connection: ConnectionId) {
        self.0.close(connection);
    }
}
