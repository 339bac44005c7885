//! A non-blocking TLS stream whose handshake is complete.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};

use hoska_net::websocket::{Tunnel, TunnelStream};
use hoska_wire::signature::PublicKey;
use mio::net::TcpStream;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::instances::LinkToken;

/// Ends a connection whose peer acknowledges nothing, and so frees the output that waits for it.
#[cfg(target_os = "linux")]
const STALL_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

pub(super) struct TlsStream {
    pub socket: TcpStream,
    pub peer_key: PublicKey,
    /// Set if the peer is a relay.
    pub link_token: Option<LinkToken>,
    session: Box<rustls::Connection>,
    /// Set if the session is inside a WebSocket.
    tunnel: Option<Box<Tunnel>>,
    max_unsent_length: usize,
}

impl TlsStream {
    /// Takes a connection over from tokio.
    pub fn new(
        TunnelStream { socket, tunnel }: TunnelStream,
        session: impl Into<rustls::Connection>,
    ) -> io::Result<Self> {
        let mut session = Box::new(session.into());
        let peer_key = hoska_net::tls::get_peer_key(&session).ok_or(ErrorKind::PermissionDenied)?;
        // The caller writes only while nothing is pending, which bounds the buffer.
        session.set_buffer_limit(None);
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
        let socket = TcpStream::from_std(socket.into_std()?);
        Ok(Self {
            socket,
            peer_key,
            link_token: None,
            session,
            tunnel,
            max_unsent_length: usize::MAX,
        })
    }

    pub fn is_tunneled(&self) -> bool {
        self.tunnel.is_some()
    }

    /// Makes the socket full while the kernel has `max_length` bytes that it has not sent.
    pub fn limit_unsent_bytes(&mut self, max_length: usize) -> io::Result<()> {
        if std::mem::replace(&mut self.max_unsent_length, max_length) != max_length {
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(&self.socket).set_tcp_notsent_lowat(max_length as u32)?;
        }
        Ok(())
    }

    /// Passes the plaintext of one read of the socket to `consume`. Returns false once the socket
    /// has no more data. The end of the stream is an error.
    pub fn read(&mut self, scratch: &mut [u8], mut consume: impl FnMut(&[u8])) -> io::Result<bool> {
        // The handshake may have left plaintext behind.
        self.drain_plaintext(&mut consume)?;
        self.drain_tunnel(&mut consume)?;
        let length = match io::Read::read(&mut self.socket, scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(true),
            Err(error) => return Err(error),
        };
        match &mut self.tunnel {
            Some(tunnel) => tunnel.receive_input(&scratch[..length])?,
            None => self.read_records(&scratch[..length], &mut consume)?,
        }
        self.drain_tunnel(&mut consume)?;
        // A short read has emptied a stream socket (see epoll(7)), which saves a system call.
        Ok(length == scratch.len())
    }

    fn drain_tunnel(&mut self, consume: &mut impl FnMut(&[u8])) -> io::Result<()> {
        let Some(tunnel) = &mut self.tunnel else { return Ok(()) };
        let (records, is_closed) = (tunnel.take_payload(), tunnel.is_closed());
        self.read_records(&records, consume)?;
        if is_closed { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    fn read_records(
        &mut self,
        mut records: &[u8],
        consume: &mut impl FnMut(&[u8]),
    ) -> io::Result<()> {
        while !records.is_empty() {
            self.session.read_tls(&mut records)?;
            self.drain_plaintext(consume)?;
        }
        Ok(())
    }

    fn drain_plaintext(&mut self, consume: &mut impl FnMut(&[u8])) -> io::Result<()> {
        self.session.process_new_packets().map_err(io::Error::other)?;
        let mut reader = self.session.reader();
        loop {
            let length = match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(plaintext) => {
                    consume(plaintext);
                    plaintext.len()
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            reader.consume(length);
        }
    }

    /// Encrypts `plaintext`, to be sent by [`Self::flush`].
    pub fn write(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.session.writer().write_all(plaintext)
    }

    /// Sends what has been written, and returns false if the socket is full.
    pub fn flush(&mut self) -> io::Result<bool> {
        loop {
            match self.send_records() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result.map(|()| true),
            }
        }
    }

    fn send_records(&mut self) -> io::Result<()> {
        let mut socket = RecordWriter(&self.socket);
        while self.session.wants_write() {
            match &mut self.tunnel {
                Some(tunnel) => self.session.write_tls(tunnel)?,
                None => self.session.write_tls(&mut socket)?,
            };
        }
        self.tunnel.as_mut().map_or(Ok(()), |tunnel| tunnel.send_output(&mut socket))
    }

    /// If this returns false, the socket gets an event when it has room, as after a refused write.
    pub fn is_writable(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::OUT)];
        poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
    }

    /// Sends as much of the end of the stream as the socket accepts.
    pub fn finish(mut self) {
        self.session.send_close_notify();
        let _ = self.flush();
        if let Some(tunnel) = &mut self.tunnel {
            let _ = tunnel.write_close().and_then(|()| self.flush());
        }
    }
}

/// Sends a single record with `send`. rustls always calls `writev`, which passes through the file
/// system layer of the kernel first.
struct RecordWriter<'a>(&'a TcpStream);

impl Write for RecordWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [record] => self.0.write(record),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
