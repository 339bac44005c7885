//! The sockets of direct synchronization between devices.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hoska_net::tls;
use hoska_wire::signature::SigningKey;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use super::connector::Connector;
use super::discovery::Discovery;
use super::sockets::{SecureStream, SocketEvent, Sockets};
use super::{LanOptions, StartError};
use hoska_core::{DeviceCore, Input, Remote};
use hoska_sync::lan::{LAN_PROTOCOL, PeerIdentity};

/// Labels the TLS exporter (RFC 8446, section 7.5) from which topic tags derive.
const BINDING_LABEL: &[u8] = b"EXPORTER-hoska v1 lan binding";
/// The delay after a failed `accept`, such as when no file descriptor is left.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Lan {
    pub listen_address: Option<SocketAddr>,
    pub sockets: Sockets,
    listener: Option<(TcpListener, TlsAcceptor)>,
    pub accept_retry_time: Option<Instant>,
    discovery: Option<Discovery>,
}

impl Lan {
    /// Call it inside the writer's runtime. Returns `None` if `options` enable nothing.
    pub fn start(
        options: &LanOptions,
        connector: Arc<dyn Connector>,
        key: SigningKey,
    ) -> Result<Option<Self>, StartError> {
        let any_address = options.discover.then_some((Ipv4Addr::UNSPECIFIED, 0).into());
        let requested_address = options.listen_address.or(any_address);
        if requested_address.is_none() && options.peer_addresses.is_empty() {
            return Ok(None);
        }
        let listen = |address| {
            let listener = std::net::TcpListener::bind(address)?;
            listener.set_nonblocking(true)?;
            let acceptor = TlsAcceptor::from(tls::build_server_config(&key, &[LAN_PROTOCOL]));
            io::Result::Ok((TcpListener::from_std(listener)?, acceptor))
        };
        let listener = requested_address
            .map(|address| listen(address).map_err(|source| StartError::Listen { address, source }))
            .transpose()?;
        let listen_address = listener.as_ref().and_then(|(listener, _)| listener.local_addr().ok());
        let discovery =
            listen_address.filter(|_| options.discover).map(Discovery::start).transpose();
        let discovery = discovery.map_err(|error| StartError::Discovery(error.to_string()))?;
        let sockets = Sockets::new(connector, key);
        Ok(Some(Self { listen_address, sockets, listener, accept_retry_time: None, discovery }))
    }

    /// Passes a bounded amount of input to `core`, and returns whether more is available.
    pub fn read_input(&mut self, context: &mut Context<'_>, core: &mut DeviceCore) -> bool {
        self.accept_connections(context, core);
        if let Some(discovery) = &mut self.discovery {
            discovery.poll_events(context, core);
        }
        self.sockets.poll_sockets(context, |id, event| match event {
            // Without an identity the connection is never used, and times out.
            SocketEvent::Connected(stream) => {
                if let Some(identity) = get_identity(stream) {
                    core.handle_input(Input::PeerConnected(id, identity));
                }
            }
            SocketEvent::Bytes(bytes) => core.handle_input(Input::Bytes(Remote::Peer, id, bytes)),
            SocketEvent::Closed(error) => {
                core.handle_input(Input::Closed(Remote::Peer, id, &error.to_string()))
            }
        })
    }

    fn accept_connections(&mut self, context: &mut Context<'_>, core: &mut DeviceCore) {
        let now = Instant::now();
        self.accept_retry_time = self.accept_retry_time.filter(|time| *time > now);
        while let Some((listener, acceptor)) = &self.listener
            && self.accept_retry_time.is_none()
            && let Poll::Ready(result) = listener.poll_accept(context)
        {
            match result.and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream)) {
                Ok(stream) => {
                    if let Some(connection) = core.accept_peer() {
                        self.sockets.accept(connection, acceptor, Box::new(stream));
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a LAN connection");
                    self.accept_retry_time = Some(now + ACCEPT_RETRY_DELAY);
                }
            }
        }
    }
}

fn get_identity(stream: &SecureStream) -> Option<PeerIdentity> {
    let binding = match stream {
        SecureStream::Client(it) => {
            it.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None)
        }
        SecureStream::Server(it) => {
            it.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None)
        }
    };
    Some(PeerIdentity { key: tls::get_peer_key(stream.get_ref().1)?, binding: binding.ok()? })
}
