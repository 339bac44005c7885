//! The part of a link that stays inside the device's process when packets are emulated outside it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Fuse, FusedFuture};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::watch;

use super::activity::{Activity, OpenConnection};
use super::shaping::Direction;

/// Counts the bytes of `source`, and fails once the link has been disconnected.
pub struct GatedReader<R> {
    source: R,
    direction: Arc<Direction>,
    disconnection: Fuse<BoxFuture<'static, ()>>,
    _connection: OpenConnection,
}

impl<R> GatedReader<R> {
    pub fn new(
        source: R,
        direction: Arc<Direction>,
        mut is_up: watch::Receiver<bool>,
        activity: &Activity,
    ) -> Self {
        let disconnection = async move { drop(is_up.wait_for(|&is_up| !is_up).await) };
        Self {
            source,
            direction,
            disconnection: disconnection.boxed().fuse(),
            _connection: activity.open_connection(),
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for GatedReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.disconnection.is_terminated() || self.disconnection.poll_unpin(context).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::NetworkDown.into()));
        }
        let old_length = output.filled().len();
        ready!(Pin::new(&mut self.source).poll_read(context, output))?;
        self.direction.count_bytes(output.filled().len() - old_length);
        Poll::Ready(Ok(()))
    }
}
