//! Bounds the connections of the HTTP endpoints, which use descriptors that are reserved for the store.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;

use axum::serve::Listener;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

const MAX_CONNECTION_COUNT: usize = 32;
const BUFFER_LENGTH: usize = 16 << 10;

/// Closes the oldest connection for each excess one, so that idle clients block no health check.
pub(super) struct BoundedListener {
    listener: TcpListener,
    /// The tasks that own the sockets, oldest first.
    tasks: VecDeque<JoinHandle<io::Result<(u64, u64)>>>,
}

impl BoundedListener {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, tasks: VecDeque::new() }
    }
}

impl Listener for BoundedListener {
    type Io = DuplexStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (DuplexStream, SocketAddr) {
        let (mut socket, address) = Listener::accept(&mut self.listener).await;
        self.tasks.retain(|task| !task.is_finished());
        if self.tasks.len() == MAX_CONNECTION_COUNT
            && let Some(oldest) = self.tasks.pop_front()
        {
            oldest.abort();
            drop(oldest.await);
        }
        let (server_end, mut socket_end) = duplex(BUFFER_LENGTH);
        let copy = async move { copy_bidirectional(&mut socket, &mut socket_end).await };
        self.tasks.push_back(tokio::spawn(copy));
        (server_end, address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
