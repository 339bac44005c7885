//! The TLS connections of a device.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, BytesMut};
use hoska_net::tls;
use hoska_wire::RelayEntry;
use hoska_wire::signature::SigningKey;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::connector::{ConnectFuture, Connector, Stream};
use super::progress::ProgressStream;
use hoska_sync::ConnectionId;
use hoska_sync::lan::LAN_PROTOCOL;

/// The most bytes read from one connection between two commits. The rest stays in the socket, which
/// applies backpressure to the sender.
const READ_BUDGET: usize = 2 << 20;

/// The windows keep the output far below this, unless the other side sends and does not read.
const MAX_OUTPUT_LENGTH: usize = 16 << 20;

pub(super) type SecureStream = TlsStream<ProgressStream>;
type Handshake = Pin<Box<dyn Future<Output = io::Result<SecureStream>> + Send>>;

struct OpenSocket {
    stream: SecureStream,
    /// What the socket has not accepted yet.
    output: BytesMut,
}

impl OpenSocket {
    fn flush_output(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while !self.output.is_empty() {
            match Pin::new(&mut self.stream).poll_write(context, &self.output)? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(length) => self.output.advance(length),
                Poll::Pending => return Ok(()),
            }
        }
        self.output = BytesMut::new();
        match Pin::new(&mut self.stream).poll_flush(context) {
            Poll::Ready(result) => result,
            Poll::Pending => Ok(()),
        }
    }

    /// Passes the available input to `consume`, and returns whether [`READ_BUDGET`] left some.
    fn read_input(
        &mut self,
        context: &mut Context<'_>,
        mut consume: impl FnMut(&[u8]),
    ) -> io::Result<bool> {
        let mut total_length = 0;
        while total_length < READ_BUDGET {
            let Poll::Ready(bytes) = Pin::new(&mut self.stream).poll_fill_buf(context)? else {
                if self.stream.get_mut().0.take_progress() && total_length == 0 {
                    consume(&[]);
                }
                return Ok(false);
            };
            if bytes.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let length = bytes.len();
            consume(bytes);
            Pin::new(&mut self.stream).consume(length);
            total_length += length;
        }
        Ok(true)
    }
}

enum Socket {
    /// With the target's address.
    Dialing(ConnectFuture, TlsConnector, String),
    Connecting(Handshake),
    Open(Box<OpenSocket>),
    /// A write failed during a step of the client, which learns of it at the next poll.
    Failed(io::Error),
}

/// What has happened on a connection.
pub(super) enum SocketEvent<'a> {
    Connected(&'a SecureStream),
    /// Empty if the connection was accepted, or only part of a TLS record has arrived.
    Bytes(&'a [u8]),
    Closed(io::Error),
}

/// The sockets of one state machine. They share the writer's waker.
pub(super) struct Sockets {
    connector: Arc<dyn Connector>,
    credential_key: SigningKey,
    sockets: BTreeMap<ConnectionId, Socket>,
    waker: Waker,
}

impl Sockets {
    pub fn new(connector: Arc<dyn Connector>, credential_key: SigningKey) -> Self {
        Self { connector, credential_key, sockets: BTreeMap::new(), waker: Waker::noop().clone() }
    }

    /// Advances every socket, and returns whether more input is available.
    pub fn poll_sockets(
        &mut self,
        context: &mut Context<'_>,
        mut handle_event: impl FnMut(ConnectionId, SocketEvent<'_>),
    ) -> bool {
        self.waker.clone_from(context.waker());
        let mut has_more_input = false;
        self.sockets.retain(|&connection, socket| {
            poll_socket(context, socket, |event| handle_event(connection, event))
                .map(|has_more| has_more_input |= has_more)
                .map_err(|error| handle_event(connection, SocketEvent::Closed(error)))
                .is_ok()
        });
        has_more_input
    }

    /// Starts the server's side of a handshake.
    pub fn accept(
        &mut self,
        connection: ConnectionId,
        acceptor: &TlsAcceptor,
        stream: Box<dyn Stream>,
    ) {
        let handshake = acceptor.accept(ProgressStream::new(stream));
        self.insert_socket(
            connection,
            Socket::Connecting(Box::pin(async { Ok(handshake.await?.into()) })),
        );
    }

    pub fn connect(&mut self, connection: ConnectionId, target: &(impl Target + ?Sized)) {
        let connector = TlsConnector::from(target.build_config(&self.credential_key));
        let dial = target.dial(&*self.connector);
        self.insert_socket(
            connection,
            Socket::Dialing(dial, connector, target.address().to_owned()),
        );
    }

    pub fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        let Some(Socket::Open(open)) = self.sockets.get_mut(&connection) else { return };
        let result = if open.output.len() > MAX_OUTPUT_LENGTH {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            open.output.extend_from_slice(bytes);
            open.flush_output(&mut Context::from_waker(&self.waker))
        };
        if let Err(error) = result {
            self.insert_socket(connection, Socket::Failed(error));
        }
    }

    pub fn close(&mut self, connection: ConnectionId) {
        self.sockets.remove(&connection);
    }

    fn insert_socket(&mut self, connection: ConnectionId, socket: Socket) {
        self.sockets.insert(connection, socket);
        self.waker.wake_by_ref();
    }
}

fn poll_socket(
    context: &mut Context<'_>,
    socket: &mut Socket,
    mut handle_event: impl FnMut(SocketEvent<'_>),
) -> io::Result<bool> {
    if let Socket::Dialing(dial, connector, address) = socket
        && let Poll::Ready(stream) = dial.as_mut().poll(context)?
    {
        let stream = ProgressStream::new_corked(stream);
        let handshake = connector.connect(tls::get_server_name(), stream);
        #[cfg_attr(target_family = "wasm", expect(unused_variables))]
        let address = std::mem::take(address);
        *socket = Socket::Connecting(Box::pin(async move {
            let stream = handshake.await?;
            #[cfg(not(target_family = "wasm"))]
            hoska_net::routes::record_handshake(&address);
            Ok(stream.into())
        }));
        handle_event(SocketEvent::Bytes(&[]));
    }
    if let Socket::Connecting(handshake) = socket
        && let Poll::Ready(stream) = handshake.as_mut().poll(context)?
    {
        handle_event(SocketEvent::Connected(&stream));
        *socket = Socket::Open(Box::new(OpenSocket { stream, output: BytesMut::new() }));
        // The client's next step writes its first frames, and the poll after it sends them.
        context.waker().wake_by_ref();
        return Ok(false);
    }
    match socket {
        Socket::Dialing(..) | Socket::Connecting(_) => Ok(false),
        Socket::Failed(error) => Err(error.kind().into()),
        Socket::Open(open) => {
            open.stream.get_mut().0.uncork();
            let has_more_input =
                open.read_input(context, |bytes| handle_event(SocketEvent::Bytes(bytes)))?;
            open.flush_output(context)?;
            Ok(has_more_input)
        }
    }
}

/// Something that a device can connect to.
pub(super) trait Target {
    fn address(&self) -> &str;

    fn dial(&self, connector: &dyn Connector) -> ConnectFuture {
        connector.connect(self.address())
    }

    fn build_config(&self, credential_key: &SigningKey) -> Arc<ClientConfig>;
}

impl Target for RelayEntry {
    fn address(&self) -> &str {
        &self.address
    }

    fn dial(&self, connector: &dyn Connector) -> ConnectFuture {
        connector.connect_to_relay(self)
    }

    fn build_config(&self, credential_key: &SigningKey) -> Arc<ClientConfig> {
        tls::build_client_config(credential_key, self.id)
    }
}

/// The address of another device, whose key is checked after the handshake.
impl Target for str {
    fn address(&self) -> &str {
        self
    }

    fn build_config(&self, credential_key: &SigningKey) -> Arc<ClientConfig> {
        tls::build_unpinned_client_config(LAN_PROTOCOL, credential_key)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use tokio::io::DuplexStream;

    use super::*;

    struct DuplexConnector(Mutex<Option<DuplexStream>>);

    impl Connector for DuplexConnector {
        fn connect(&self, _: &str) -> ConnectFuture {
            let stream: Box<dyn Stream> = Box::new(self.0.lock().unwrap().take().unwrap());
            Box::pin(async { Ok(stream) })
        }
    }

    fn poll_events(sockets: &mut Sockets) -> Vec<String> {
        let mut events = Vec::new();
        sockets.poll_sockets(&mut Context::from_waker(Waker::noop()), |_, event| {
            events.push(match event {
                SocketEvent::Connected(_) => "connected".to_owned(),
                SocketEvent::Bytes(bytes) => String::from_utf8_lossy(bytes).into_owned(),
                SocketEvent::Closed(error) => error.to_string(),
            });
        });
        events
    }

    #[test]
    fn handshake_ends_with_the_first_frames_and_a_whole_record_reports_no_partial_one() {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let (key, connection) = (SigningKey::from_seed(&[1; 32]), ConnectionId(0));
        let connector = Arc::new(DuplexConnector(Mutex::new(Some(client_stream))));
        let [mut client, mut server] =
            [(); 2].map(|()| Sockets::new(connector.clone(), key.clone()));
        let acceptor = TlsAcceptor::from(tls::build_server_config(&key, &[LAN_PROTOCOL]));
        server.accept(connection, &acceptor, Box::new(server_stream));
        client.connect(connection, "peer");
        assert_eq!(poll_events(&mut client), [""]);
        assert!(poll_events(&mut server).is_empty());
        assert_eq!(poll_events(&mut client), ["connected"]);

        client.send(connection, b"hello");
        assert!(poll_events(&mut server).is_empty());
        poll_events(&mut client);
        assert_eq!(poll_events(&mut server), ["connected"]);
        assert_eq!(poll_events(&mut server), ["hello"]);
    }
}
