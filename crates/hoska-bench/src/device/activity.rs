//! Notes when a device's connections open and close, and when data reaches them.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

use crate::clock::{Micros, get_time};
use crate::record::{Arrival, Entry};

/// A shorter read has no whole message. It is a heartbeat, an announcement or a receipt.
const MIN_MESSAGE_READ_LENGTH: usize = 160;
const MAX_ARRIVAL_COUNT: usize = 4096;

/// What the connections of one device have done since it was last recorded.
#[derive(Clone, Default)]
pub struct Activity(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    arrivals: VecDeque<Arrival>,
    connection_entries: Vec<Entry>,
}

/// Counts as an open connection until it is dropped.
pub struct OpenConnection(Activity);

/// Reads from a socket, and notes when the kernel had received the data.
pub struct TimestampingReader {
    socket: OwnedReadHalf,
    relay: Option<u16>,
    connection: OpenConnection,
}

impl Activity {
    pub fn open_connection(&self) -> OpenConnection {
        self.lock().connection_entries.push(Entry::Connected { time: get_time() });
        OpenConnection(self.clone())
    }

    pub fn take_connection_entries(&self) -> Vec<Entry> {
        std::mem::take(&mut self.lock().connection_entries)
    }

    /// Returns the last read before `commit_time` that can have had a message, and forgets earlier
    /// ones. Reads are encrypted, so all messages of a commit are attributed to that one.
    pub fn find_arrival(&self, commit_time: Micros) -> Option<Arrival> {
        let arrivals = &mut self.lock().arrivals;
        let last_index =
            arrivals.partition_point(|it| it.read_time <= commit_time).checked_sub(1)?;
        arrivals.drain(..last_index);
        arrivals.front().copied()
    }

    fn add_arrival(&self, arrival: Arrival) {
        let arrivals = &mut self.lock().arrivals;
        if arrivals.len() == MAX_ARRIVAL_COUNT {
            arrivals.pop_front();
        }
        arrivals.push_back(arrival);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for OpenConnection {
    fn drop(&mut self) {
        self.0.lock().connection_entries.push(Entry::Disconnected { time: get_time() });
    }
}

impl TimestampingReader {
    pub fn new(socket: OwnedReadHalf, relay: Option<u16>, activity: &Activity) -> io::Result<Self> {
        setsockopt(socket.as_ref(), sockopt::ReceiveTimestampns, &true)?;
        Ok(Self { socket, relay, connection: activity.open_connection() })
    }

    fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], [0; 64]);
        let descriptor = self.socket.as_ref().as_raw_fd();
        let message =
            recvmsg::<()>(descriptor, &mut buffers, Some(&mut control), MsgFlags::empty())?;
        if message.bytes >= MIN_MESSAGE_READ_LENGTH {
            let age = message.cmsgs()?.find_map(|control| match control {
                ControlMessageOwned::ScmTimestampns(timestamp) => compute_age(timestamp),
                _ => None,
            });
            let read_time = get_time();
            let socket_time = read_time - age.map_or(0, |age| age.as_micros() as Micros);
            self.connection.0.add_arrival(Arrival { relay: self.relay, socket_time, read_time });
        }
        Ok(message.bytes)
    }
}

fn compute_age(timestamp: TimeSpec) -> Option<Duration> {
    (UNIX_EPOCH + Duration::from(timestamp)).elapsed().ok()
}

impl AsyncRead for TimestampingReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.socket.as_ref();
        loop {
            ready!(socket.poll_read_ready(context))?;
            let (buffer, mut length) = (output.initialize_unfilled(), None);
            let result = socket.try_io(Interest::READABLE, || {
                // A short read has emptied the socket. `WouldBlock` saves the call that shows it.
                let is_short = *length.insert(self.receive(buffer)?) < buffer.len();
                if is_short { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            match (length, result) {
                (Some(length), _) => {
                    output.advance(length);
                    return Poll::Ready(Ok(()));
                }
                (None, Err(error)) if error.kind() != io::ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(error));
                }
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn commit_is_attributed_to_the_last_long_read_before_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut relay, activity) = (listener.accept().await.unwrap().0, Activity::default());
        let (socket, _writer) = socket.into_split();
        let mut reader = TimestampingReader::new(socket, Some(7), &activity).unwrap();
        let mut times = vec![get_time()];
        for length in [400, 20, 400] {
            tokio::time::sleep(Duration::from_millis(1)).await;
            relay.write_all(&vec![0; length]).await.unwrap();
            reader.read_exact(&mut vec![0; length]).await.unwrap();
            times.push(get_time());
        }
        drop(relay);
        assert_eq!(reader.read(&mut [0; 8]).await.unwrap(), 0);

        assert!(activity.find_arrival(times[0]).is_none());
        let arrival = activity.find_arrival(times[2]).unwrap();
        assert!(arrival.socket_time <= arrival.read_time && arrival.read_time <= times[1]);
        assert!(activity.find_arrival(times[3]).unwrap().read_time > times[2]);
        drop(reader);
        let entries = activity.take_connection_entries();
        assert!(matches!(entries[..], [Entry::Connected { .. }, Entry::Disconnected { .. }]));
    }
}
