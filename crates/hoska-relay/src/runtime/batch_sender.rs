//! Sends the encrypted output of many sockets with one system call, where the kernel has io_uring.
//!
//! Whatever this does not send stays in its stream, whose own flush then sends it or meets the error.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};

use io_uring::{IoUring, opcode, types};

use super::stream::TlsStream;

/// The most sends of one system call.
pub(super) const MAX_SEND_COUNT: usize = 32;

pub(super) struct BatchSender {
    ring: IoUring,
    buffer: Vec<u8>,
    sends: Vec<(RawFd, Range<usize>)>,
}

impl BatchSender {
    /// Only the calling thread may use the result.
    pub fn new() -> io::Result<Self> {
        let mut builder = IoUring::builder();
        builder.setup_single_issuer().setup_defer_taskrun().setup_submit_all();
        Ok(Self { ring: builder.build(MAX_SEND_COUNT as u32)?, buffer: vec![], sends: vec![] })
    }

    /// Adds the output of `stream`, which must stay open and unchanged until [`Self::submit`].
    pub fn add_stream(&mut self, stream: &mut TlsStream) {
        let start = self.buffer.len();
        stream.copy_records(&mut self.buffer);
        self.sends.push((stream.socket.as_raw_fd(), start..self.buffer.len()));
    }

    /// Sends without waiting for any socket. Calls `record_send` with the index of each stream and
    /// the number of bytes that its socket has accepted.
    #[allow(unsafe_code)]
    pub fn submit(&mut self, mut record_send: impl FnMut(usize, usize)) -> io::Result<()> {
        let mut pending_count = self.sends.len();
        for (index, (descriptor, range)) in self.sends.drain(..).enumerate() {
            let bytes = &self.buffer[range];
            let entry =
                opcode::Send::new(types::Fd(descriptor), bytes.as_ptr(), bytes.len() as u32)
                    .flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL);
            // SAFETY: `buffer` is unchanged until every entry has completed, or is leaked.
            unsafe { self.ring.submission().push(&entry.build().user_data(index as u64)) }
                .map_err(io::Error::other)?;
        }
        while pending_count > 0 {
            if let Err(error) = self.ring.submit_and_wait(pending_count)
                && error.kind() != ErrorKind::Interrupted
            {
                std::mem::forget(std::mem::take(&mut self.buffer));
                return Err(error);
            }
            for completion in self.ring.completion() {
                pending_count -= 1;
                record_send(completion.user_data() as usize, completion.result().max(0) as usize);
            }
        }
        self.buffer.clear();
        Ok(())
    }
}
