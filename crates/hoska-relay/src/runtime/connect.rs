//! Accepts and dials connections. Handshakes have their own threads, so that a storm of them does
//! not delay established connections.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use hoska_net::tcp;
use hoska_net::tls;
use hoska_net::tls::DEVICE_PROTOCOL;
use hoska_net::websocket::TunnelStream;
use hoska_wire::RelayId;
use parking_lot::Mutex;
use rustls::{AlertDescription, ServerConfig};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::dispatch::Mailboxes;
use super::event_loop::Command;
use super::handshake_queue::{HandshakeQueue, Permit};
use super::handshake_table::{HandshakeId, HandshakeTable};
use super::instances::{Instances, is_instance_name};
use super::operator::OperatorRequests;
use super::stream::TlsStream;
use super::watchdog::Watchdog;
use super::websocket::WebSocketState;
use super::{RESERVED_HANDSHAKES, ServeError};
use crate::admin::ADMIN_PROTOCOL;
use crate::context::Context;
use crate::protocol::{PEER_PROTOCOL, PEER_PROTOCOL_PREFIX};
use crate::transport::connect_to_relay;

/// Long enough for the queue of a storm, or for a 2G link that loses packets.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// The most handshakes that wait or run. A further connection replaces one, or is closed at once.
const MAX_HANDSHAKE_COUNT: usize = 16_384;
const LISTEN_QUEUE_LENGTH: i32 = 16_384;
/// For each of a dial's two round trips.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The threads that accept connections.
pub(super) struct HandshakePool(Option<Runtime>);

impl HandshakePool {
    pub fn start(thread_count: usize) -> Result<(Self, Handle), ServeError> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(thread_count).thread_name("relay-handshake").enable_all();
        // Deliveries go first on a busy machine. Only Linux has a priority for each thread.
        #[cfg(target_os = "linux")]
        builder.on_thread_start(|| _ = rustix::process::nice(5));
        let runtime = builder.build().map_err(ServeError::Runtime)?;
        let handle = runtime.handle().clone();
        Ok((Self(Some(runtime)), handle))
    }
}

impl Drop for HandshakePool {
    /// Dropping a runtime blocks, which is not allowed within the caller's.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// Binds a socket that belongs to the threads of `runtime`.
pub(super) fn bind_listener(
    runtime: &Handle,
    address: SocketAddr,
) -> Result<TcpListener, ServeError> {
    let _context = runtime.enter();
    tcp::listen(address, LISTEN_QUEUE_LENGTH)
        .map_err(|source| ServeError::Listen { address, source })
}

/// Rotates `listeners`, so that a flood on one does not starve another.
async fn accept_any(listeners: &mut [TcpListener]) -> io::Result<(TcpStream, SocketAddr)> {
    listeners.rotate_left(1);
    std::future::poll_fn(|context| {
        let mut results = listeners.iter().map(|listener| listener.poll_accept(context));
        results.find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
    .await
}

/// What the handshakes of all listening sockets share.
pub(super) struct ListenerState {
    config: Arc<ServerConfig>,
    queue: HandshakeQueue,
    pub handshakes: Mutex<HandshakeTable>,
    pub websocket: Arc<WebSocketState>,
    device_count: AtomicUsize,
    operator_requests: OperatorRequests,
}

impl ListenerState {
    /// Waits until a handshake may start its cryptography, and fails if the peer closes meanwhile.
    pub async fn wait_for_permit(
        &self,
        socket: &TcpStream,
        id: HandshakeId,
        is_device: bool,
    ) -> io::Result<Permit<'_>> {
        let mut next_byte = [0];
        self.handshakes.lock().set_waiting(id, false);
        let permit = tokio::select! {
            biased;
            Ok(0) | Err(_) = socket.peek(&mut next_byte) => return Err(ErrorKind::UnexpectedEof.into()),
            // Relays and operators do not wait behind a storm of devices.
            permit = async { Permit::EXEMPT }, if !is_device => permit,
            permit = self.queue.acquire_permit() => permit,
        };
        self.handshakes.lock().set_waiting(id, true);
        Ok(permit)
    }
}

#[derive(Clone)]
pub(super) struct Connector {
    pub context: Arc<Context>,
    pub mailboxes: Arc<Mailboxes>,
    pub instances: Arc<Instances>,
    pub watchdog: Arc<Watchdog>,
}

impl Connector {
    pub async fn accept_connections(
        self,
        mut listeners: Vec<TcpListener>,
        websocket: Arc<WebSocketState>,
        socket_limit: usize,
    ) {
        let protocols = [DEVICE_PROTOCOL, PEER_PROTOCOL, &self.instances.own_name, ADMIN_PROTOCOL];
        let state = Arc::new(ListenerState {
            config: tls::build_server_config(&self.context.key, &protocols),
            queue: HandshakeQueue::new(self.context.shard_count),
            handshakes: Mutex::default(),
            websocket,
            device_count: AtomicUsize::new(0),
            operator_requests: OperatorRequests::default(),
        });
        let max_count =
            MAX_HANDSHAKE_COUNT.min(self.context.limits.max_connections + RESERVED_HANDSHAKES);
        let mut tasks = JoinSet::new();
        for id in 0.. {
            let accepted = tokio::select! {
                biased;
                Some(_) = tasks.join_next() => continue,
                accepted = accept_any(&mut listeners) => accepted,
            };
            let connection_count = self.context.metrics.device_connections.get() as usize;
            let max_handshakes =
                (socket_limit.saturating_sub(connection_count)).clamp(1, max_count);
            let (socket, address) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let mut handshakes = state.handshakes.lock();
            if handshakes.len() >= max_handshakes {
                let count = self.context.metrics.shed_connections.inc() + 1;
                if count.is_power_of_two() {
                    tracing::warn!(count, "too many handshakes; closed a connection");
                }
                // An evicted handshake keeps its descriptor until its task has ended.
                if tasks.len() >= max_handshakes + RESERVED_HANDSHAKES
                    || !handshakes.evict_for(address.ip())
                {
                    continue;
                }
            }
            let (connector, state) = (self.clone(), state.clone());
            let task = tasks.spawn(async move {
                let handshake = connector.accept_connection(socket, id, &state);
                if let Ok(Err(error)) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
                    tracing::debug!(%error, "handshake failed");
                }
                state.handshakes.lock().remove(id);
            });
            handshakes.insert(id, address.ip(), task);
        }
    }

    async fn accept_connection(
        self,
        socket: TcpStream,
        id: HandshakeId,
        state: &ListenerState,
    ) -> io::Result<()> {
        let start = state.receive_client_hello(socket, id).await?;
        let is_device = (start.client_hello().alpn())
            .is_none_or(|mut protocols| protocols.any(|protocol| protocol == DEVICE_PROTOCOL));
        let mut protocols = start.client_hello().alpn().into_iter().flatten();
        let is_other_version =
            |name: &&[u8]| name.starts_with(PEER_PROTOCOL_PREFIX) && *name != PEER_PROTOCOL;
        if let Some(name) = protocols.find(is_other_version) {
            self.report_incompatible_link(name.escape_ascii());
        }
        drop(protocols);
        let instance_name = (start.client_hello().alpn())
            .and_then(|mut names| names.find(|name| is_instance_name(name)).map(Vec::from));
        let permit = state.wait_for_permit(&start.io.socket, id, is_device).await?;
        self.context.metrics.handshakes.inc();
        let stream = permit.run_handshake(start.into_stream(state.config.clone())).await?;
        let protocol = stream.get_ref().1.alpn_protocol();
        if protocol == Some(ADMIN_PROTOCOL) {
            return self.serve_operator(stream, &state.operator_requests).await;
        }
        if protocol.is_some_and(is_instance_name) {
            return Ok(());
        }
        let is_relay = protocol == Some(PEER_PROTOCOL);
        let (socket, session) = stream.into_inner();
        let stream = TlsStream::new(socket, session)?;
        if is_relay {
            self.adopt_link(stream, instance_name).await?;
        } else {
            self.context.metrics.websocket_handshakes.inc_by(stream.is_tunneled().into());
            let index =
                state.device_count.fetch_add(1, Ordering::Relaxed) % self.mailboxes.shards.len();
            self.mailboxes.shards[index].send(Command::Adopt(stream));
        }
        Ok(())
    }

    /// The router prefers a relay's newest link, so a connection that would replace one is refused if
    /// another process answers at the directory address. `instance_name` is that of a dialing peer.
    async fn adopt_link(
        &self,
        mut stream: TlsStream,
        instance_name: Option<Vec<u8>>,
    ) -> io::Result<()> {
        let (token, has_link) = self.instances.acquire_token(stream.peer_key);
        let topology = self.mailboxes.topology.borrow().clone();
        if let Some(name) = instance_name.filter(|_| has_link)
            && let Some(relay) = topology.directory().find_relay(&stream.peer_key)
            && let protocols = [&name, ADMIN_PROTOCOL]
            && let Ok(probe) =
                connect_to_relay(relay, &protocols, &self.context.key, DIAL_TIMEOUT).await
            && probe.get_ref().1.alpn_protocol() != Some(&name)
        {
            let count = self.instances.refusal_count.fetch_add(1, Ordering::Relaxed) + 1;
            if count.is_power_of_two() {
                let source = stream.socket.peer_addr()?.ip();
                tracing::warn!(count, relay = %relay.id, listed = relay.address, %source, "refused a second process with a relay's key; stop it");
            }
            return Err(ErrorKind::PermissionDenied.into());
        }
        stream.link_token = Some(token);
        self.mailboxes.router.send(Command::Adopt(stream));
        Ok(())
    }

    fn report_incompatible_link(&self, actual: impl Display) {
        if (self.context.metrics.incompatible_links.inc() + 1).is_power_of_two() {
            let expected = PEER_PROTOCOL.escape_ascii();
            tracing::warn!(%actual, %expected, "refused a relay with another protocol version; upgrade all relays");
        }
    }

    /// Dials the relays that the router asks for, each at most once at a time.
    pub async fn dial_relays(self, mut requests: mpsc::Receiver<RelayId>) {
        let (mut dials, mut dialed) = (JoinSet::new(), BTreeSet::new());
        loop {
            tokio::select! {
                Some(Ok(id)) = dials.join_next() => drop(dialed.remove(&id)),
                Some(id) = requests.recv() => if dialed.insert(id) {
                    let dial = self.clone().dial_relay(id);
                    dials.spawn(async move {
                        if let Err(error) = dial.await {
                            tracing::debug!(relay = %id, %error, "cannot connect");
                        }
                        id
                    });
                },
                else => return,
            }
        }
    }

    async fn dial_relay(self, id: RelayId) -> io::Result<()> {
        let topology = self.mailboxes.topology.borrow().clone();
        let relay = topology.directory().find_relay(&id).ok_or(ErrorKind::NotFound)?;
        let protocols = [PEER_PROTOCOL, &self.instances.own_name];
        let stream = connect_to_relay(relay, &protocols, &self.context.key, DIAL_TIMEOUT).await;
        let cause = stream.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
        if let Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) = cause {
            self.report_incompatible_link(format_args!("another at {}", relay.address));
        }
        let (socket, session) = stream?.into_inner();
        self.adopt_link(TlsStream::new(TunnelStream::new(socket), session)?, None).await
    }
}
