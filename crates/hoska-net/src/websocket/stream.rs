//! A [`Tunnel`] on an asynchronous socket.

use std::io::{self, ErrorKind, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tungstenite::handshake::machine::TryParse;
use tungstenite::protocol::Role;

use super::Tunnel;

const READ_LENGTH: usize = 16 << 10;
/// The longest HTTP request or response before the upgrade. Browsers add their cookies.
const MAX_HEAD_LENGTH: usize = 16 << 10;

/// A TCP connection, or the stream that is tunneled through one.
pub struct TunnelStream {
    /// The connection.
    pub socket: TcpStream,
    /// `None` if bytes pass unchanged.
    pub tunnel: Option<Box<Tunnel>>,
}

impl TunnelStream {
    /// Passes bytes unchanged.
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, tunnel: None }
    }

    /// Continues inside the TLS session of `stream`, which has no tunnel yet.
    pub fn from_tls(stream: impl Into<TlsStream<Self>>) -> io::Result<Self> {
        let (stream, session) = match stream.into() {
            TlsStream::Client(stream) => {
                let (stream, session) = stream.into_inner();
                (stream, session.into())
            }
            TlsStream::Server(stream) => {
                let (stream, session) = stream.into_inner();
                (stream, session.into())
            }
        };
        Ok(Self { tunnel: Some(Box::new(Tunnel::with_session(session)?)), ..stream })
    }

    /// Reads the head of an HTTP message, and leaves what follows it in the stream.
    pub(crate) async fn read_head<T: TryParse>(&mut self) -> io::Result<T> {
        let mut head = Vec::with_capacity(512);
        while head.len() < MAX_HEAD_LENGTH {
            let previous_length = head.len();
            if self.read_buf(&mut head).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            // Parsing after each byte of a slow sender would take quadratic time.
            let input = &head[previous_length.saturating_sub(3)..];
            if input.windows(4).any(|bytes| bytes == b"\r\n\r\n")
                && let Some((length, message)) = T::try_parse(&head).map_err(io::Error::other)?
            {
                self.tunnel.get_or_insert_default().payload.splice(..0, head.drain(length..));
                return Ok(message);
            }
        }
        Err(io::Error::other(format!("HTTP head is longer than {MAX_HEAD_LENGTH} bytes")))
    }

    pub(super) fn start_framing(&mut self, role: Role) -> io::Result<()> {
        self.tunnel.get_or_insert_default().start_framing(role)
    }
}

impl AsyncRead for TunnelStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, tunnel } = self.get_mut();
        let Some(tunnel) = tunnel else { return Pin::new(socket).poll_read(context, buffer) };
        while tunnel.payload.is_empty() && !tunnel.is_closed() {
            let mut storage = [const { std::mem::MaybeUninit::uninit() }; READ_LENGTH];
            let mut input = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(&mut *socket).poll_read(context, &mut input))?;
            if input.filled().is_empty() {
                break;
            }
            tunnel.receive_input(input.filled())?;
        }
        let length = tunnel.payload.len().min(buffer.remaining());
        buffer.put_slice(&tunnel.payload[..length]);
        tunnel.payload = tunnel.payload.split_off(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TunnelStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let Some(tunnel) = &mut self.tunnel else {
            return Pin::new(&mut self.socket).poll_write_vectored(context, parts);
        };
        let length = tunnel.write_vectored(parts)?;
        _ = self.poll_flush(context)?;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, tunnel } = self.get_mut();
        let result = tunnel.as_mut().map(|it| it.send_output(&mut PollWriter(socket, context)));
        match result.unwrap_or(Ok(())) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
            result => Poll::Ready(result),
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Fails with `WouldBlock` after registering the waker.
struct PollWriter<'a, 'b>(&'a mut TcpStream, &'a mut Context<'b>);

impl Write for PollWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        match Pin::new(&mut *self.0).poll_write_vectored(self.1, parts) {
            Poll::Ready(result) => result,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
