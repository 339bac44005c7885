//! The layers between a socket and the stream that it carries, without I/O.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};

use tungstenite::protocol::Role;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::frames::{Decoder, encode_frame};

/// WebSocket frames, inside TLS or not. Writes are buffered without a limit, so write only after
/// [`Self::send_output`] has succeeded.
#[derive(Default)]
pub struct Tunnel {
    session: Option<Box<rustls::Connection>>,
    /// `None` until the HTTP upgrade.
    decoder: Option<Decoder>,
    /// What has arrived and has not been taken.
    pub(super) payload: Vec<u8>,
    /// The frames that the socket has not accepted, if there is no `session`.
    output: Vec<u8>,
    is_session_closed: bool,
}

impl Tunnel {
    pub(super) fn with_session(mut session: rustls::Connection) -> io::Result<Self> {
        session.set_buffer_limit(None);
        let mut tunnel = Self { session: Some(Box::new(session)), ..Self::default() };
        // The handshake may have left plaintext behind.
        tunnel.receive_input(&[])?;
        Ok(tunnel)
    }

    /// Treats the payload that has not been taken, and everything after it, as frames.
    pub(super) fn start_framing(&mut self, role: Role) -> io::Result<()> {
        let input = self.take_payload();
        self.decoder.insert(Decoder::new(role)).decode(&input, &mut self.payload)
    }

    /// Decodes bytes from the socket, for [`Self::take_payload`].
    pub fn receive_input(&mut self, mut input: &[u8]) -> io::Result<()> {
        let mut decode = |bytes: &[u8]| match &mut self.decoder {
            Some(decoder) => decoder.decode(bytes, &mut self.payload),
            None => self.payload.write_all(bytes),
        };
        let Some(session) = &mut self.session else { return decode(input) };
        loop {
            let state = session.process_new_packets().map_err(io::Error::other)?;
            let mut reader = session.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let length = plaintext.len();
                decode(plaintext)?;
                reader.consume(length);
            }
            self.is_session_closed = state.peer_has_closed();
            if input.is_empty() || self.is_session_closed {
                return Ok(());
            }
            session.read_tls(&mut input)?;
        }
    }

    /// Returns the bytes of the carried stream that have arrived since the last call.
    pub fn take_payload(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.payload)
    }

    /// Returns whether the peer has ended the stream. Payload may remain.
    pub fn is_closed(&self) -> bool {
        self.is_session_closed || self.decoder.as_ref().is_some_and(|decoder| decoder.is_closed)
    }

    /// Sends what has been written, or fails with the error of `socket`, such as `WouldBlock`.
    pub fn send_output(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while let Some(session) = self.session.as_mut().filter(|it| it.wants_write()) {
            if session.write_tls(socket)? == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
        while !self.output.is_empty() {
            match socket.write(&self.output)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                length => self.output = self.output.split_off(length),
            }
        }
        Ok(())
    }

    /// Writes the end of the stream.
    pub fn write_close(&mut self) -> io::Result<()> {
        self.write_frame(OpCode::Control(Control::Close), &[])?;
        self.session.iter_mut().for_each(|session| session.send_close_notify());
        Ok(())
    }

    fn write_frame(&mut self, opcode: OpCode, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let length = match &self.decoder {
            Some(decoder) => encode_frame(decoder.role(), opcode, parts, &mut self.output)?,
            None => self.output.write_vectored(parts)?,
        };
        if let Some(session) = &mut self.session {
            session.writer().write_all(&std::mem::take(&mut self.output))?;
        }
        Ok(length)
    }
}

impl Write for Tunnel {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    /// A pong waits for this call, which heartbeats make soon, so that pings cannot fill the buffer.
    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        if let Some(payload) = self.decoder.as_mut().and_then(|it| it.ping_payload.take()) {
            self.write_frame(OpCode::Control(Control::Pong), &[IoSlice::new(&payload)])?;
        }
        self.write_frame(OpCode::Data(Data::Binary), parts)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
