//! The stream below TLS, which records whether bytes have arrived and can join writes.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connector::Stream;

/// Notices bytes before TLS has a whole record, which takes a second on a slow link.
pub(super) struct ProgressStream {
    inner: Box<dyn Stream>,
    has_progress: bool,
    /// Whether writes collect in `output` once bytes have arrived.
    is_corked: bool,
    output: Vec<u8>,
}

impl ProgressStream {
    pub fn new(inner: Box<dyn Stream>) -> Self {
        Self { inner, has_progress: false, is_corked: false, output: Vec::new() }
    }

    /// Holds back a client's last flight of the handshake until [`Self::uncork`], so that the first
    /// requests share its packet. After a lost SYN, TCP would send them a round trip later.
    pub fn new_corked(inner: Box<dyn Stream>) -> Self {
        Self { is_corked: true, ..Self::new(inner) }
    }

    /// Lets the next flush send what has been held back.
    pub fn uncork(&mut self) {
        self.is_corked = false;
    }

    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.is_corked && !self.output.is_empty() {
            match ready!(Pin::new(&mut self.inner).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.output = self.output.split_off(length),
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Returns whether bytes have arrived since the last call.
    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }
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
        if self.is_corked && (self.has_progress || !self.output.is_empty()) {
            self.output.extend_from_slice(bytes);
            return Poll::Ready(Ok(bytes.len()));
        }
        ready!(self.poll_output(context))?;
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_output(context))?;
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
