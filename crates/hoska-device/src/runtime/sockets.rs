//! The TLS connections behind the sync client's [`Transport`].

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, BytesMut};
use hoska_wire::signature::SigningKey;
use hoska_wire::{RelayEntry, tls};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::{TlsConnector, TlsStream};

use super::connector::{Connector, Stream};
use crate::sync::{Client, ConnectionId, Time, Transport};

/// The most bytes read from one connection between two commits. The rest stays in the socket, which
/// applies backpressure to the sender.
const READ_BUDGET: usize = 2 << 20;

type Handshake = Pin<Box<dyn Future<Output = io::Result<TlsStream<ProgressStream>>> + Send>>;

/// Notices bytes before TLS has a whole record, which takes a second on a slow link.
struct ProgressStream {
    inner: Box<dyn Stream>,
    has_progress: bool,
}

impl AsyncRead for ProgressStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let result = Pin::new(&mut self.inner).poll_read(context, buffer);
        self.has_progress |= buffer.filled().len() > previous_length;
        result
    }
}

impl AsyncWrite for ProgressStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

struct OpenSocket {
    stream: TlsStream<ProgressStream>,
    /// What the socket has not accepted yet. The client's windows bound it.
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
                if std::mem::take(&mut self.stream.get_mut().0.has_progress) {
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
    Connecting(Handshake),
    Open(Box<OpenSocket>),
    /// A write failed during a step of the client, which learns of it at the next poll.
    Failed(io::Error),
}

/// All sockets of a device. They share the writer's waker.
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

    /// Advances every socket and reports to `client`. Returns whether more input is available.
    pub fn poll_sockets(
        &mut self,
        context: &mut Context<'_>,
        client: &mut Client,
        now: Time,
    ) -> bool {
        self.waker.clone_from(context.waker());
        let mut has_more_input = false;
        self.sockets.retain(|&connection, socket| {
            let result = poll_socket(context, connection, socket, client, now);
            match &result {
                Ok(has_more) => has_more_input |= has_more,
                Err(error) => client.handle_closed(connection, &error.to_string(), now),
            }
            result.is_ok()
        });
        has_more_input
    }
}

fn poll_socket(
    context: &mut Context<'_>,
    connection: ConnectionId,
    socket: &mut Socket,
    client: &mut Client,
    now: Time,
) -> io::Result<bool> {
    if let Socket::Connecting(handshake) = socket
        && let Poll::Ready(stream) = handshake.as_mut().poll(context)?
    {
        *socket = Socket::Open(Box::new(OpenSocket { stream, output: BytesMut::new() }));
        client.handle_connected(connection, now);
    }
    match socket {
        Socket::Connecting(_) => Ok(false),
        Socket::Failed(error) => Err(error.kind().into()),
        Socket::Open(open) => {
            let consume = |bytes: &[u8]| client.handle_bytes(connection, bytes, now);
            let has_more_input = open.read_input(context, consume)?;
            open.flush_output(context)?;
            Ok(has_more_input)
        }
    }
}

impl Transport for Sockets {
    fn connect(&mut self, connection: ConnectionId, relay: &RelayEntry) {
        let connector =
            TlsConnector::from(tls::build_client_config(&self.credential_key, relay.id));
        let stream = self.connector.connect(&relay.address);
        let handshake = Box::pin(async move {
            let stream = ProgressStream { inner: stream.await?, has_progress: false };
            Ok(connector.connect(tls::get_server_name(), stream).await?.into())
        });
        self.sockets.insert(connection, Socket::Connecting(handshake));
        self.waker.wake_by_ref();
    }

    fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        let Some(Socket::Open(open)) = self.sockets.get_mut(&connection) else { return };
        open.output.extend_from_slice(bytes);
        if let Err(error) = open.flush_output(&mut Context::from_waker(&self.waker)) {
            self.sockets.insert(connection, Socket::Failed(error));
            self.waker.wake_by_ref();
        }
    }

    fn close(&mut self, connection: ConnectionId) {
        self.sockets.remove(&connection);
    }
}
