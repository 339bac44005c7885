//! Accepts and dials connections. Handshakes run on tokio, so that a storm of them does not delay
//! the threads that serve established connections.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::tls::{self, DEVICE_PROTOCOL};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::ServeError;
use super::dispatch::Mailboxes;
use super::event_loop::Command;
use super::stream::TlsStream;
use crate::admin::{self, ADMIN_PROTOCOL};
use crate::message::Context;
use crate::protocol::PEER_PROTOCOL;

/// Long enough for a 2G link that loses packets.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Further connections wait in the listen queue.
const MAX_HANDSHAKES: usize = 8192;
const LISTEN_QUEUE_LENGTH: u32 = 16_384;
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) fn listen(address: SocketAddr) -> Result<TcpListener, ServeError> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_QUEUE_LENGTH)
    };
    bind().map_err(|source| ServeError::Listen { address, source })
}

#[derive(Clone)]
pub(super) struct Connector {
    pub context: Arc<Context>,
    pub mailboxes: Arc<Mailboxes>,
}

impl Connector {
    pub async fn accept_connections(self, listener: TcpListener, socket_limit: usize) {
        let protocols = [DEVICE_PROTOCOL, PEER_PROTOCOL, ADMIN_PROTOCOL];
        let acceptor = TlsAcceptor::from(tls::build_server_config(&self.context.key, &protocols));
        let (mut handshakes, device_count) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
        loop {
            let connection_count = self.context.metrics.device_connections.get() as usize;
            let max_handshakes =
                socket_limit.saturating_sub(connection_count).clamp(1, MAX_HANDSHAKES);
            let accepted = tokio::select! {
                Some(_) = handshakes.join_next() => continue,
                accepted = listener.accept(), if handshakes.len() < max_handshakes => accepted,
            };
            match accepted {
                Ok((socket, _)) => {
                    let handshake =
                        self.clone().accept(acceptor.clone(), socket, device_count.clone());
                    handshakes.spawn(async {
                        if let Ok(Err(error)) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
                            tracing::debug!(%error, "handshake failed");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn accept(
        self,
        acceptor: TlsAcceptor,
        socket: TcpStream,
        device_count: Arc<AtomicUsize>,
    ) -> io::Result<()> {
        let stream = acceptor.accept(socket).await?;
        let protocol = stream.get_ref().1.alpn_protocol();
        if protocol == Some(ADMIN_PROTOCOL) {
            return self.serve_operator(stream).await;
        }
        let is_relay = protocol == Some(PEER_PROTOCOL);
        let (socket, session) = stream.into_inner();
        let stream = TlsStream::new(socket, session)?;
        if is_relay {
            self.mailboxes.router.send(Command::Adopt(stream));
        } else {
            let index = device_count.fetch_add(1, Ordering::Relaxed) % self.mailboxes.shards.len();
            self.mailboxes.shards[index].send(Command::Adopt(stream));
        }
        Ok(())
    }

    /// Dials the relays that the router asks for, each at most once at a time.
    pub async fn dial_relays(self, mut requests: mpsc::Receiver<RelayId>) {
        let (mut dials, mut dialed) = (JoinSet::new(), BTreeSet::new());
        loop {
            tokio::select! {
                Some(Ok(id)) = dials.join_next() => drop(dialed.remove(&id)),
                Some(id) = requests.recv() => if dialed.insert(id) {
                    let dial = timeout(DIAL_TIMEOUT, self.clone().dial(id));
                    dials.spawn(async move {
                        if let Ok(Err(error)) = dial.await {
                            tracing::debug!(relay = %id, %error, "cannot connect");
                        }
                        id
                    });
                },
                else => return,
            }
        }
    }

    async fn dial(self, id: RelayId) -> io::Result<()> {
        let topology = self.mailboxes.topology.borrow().clone();
        let relay = topology.directory().find_relay(&id).ok_or(ErrorKind::NotFound)?;
        let (socket, session) =
            admin::connect(relay, PEER_PROTOCOL, &self.context.key).await?.into_inner();
        self.mailboxes.router.send(Command::Adopt(TlsStream::new(socket, session)?));
        Ok(())
    }
}
