//! The writer thread: interleaves calls, arrivals and cascade batches on one [`Engine`].

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, watch};
use tokio::time::Sleep;

use super::DeviceOptions;
use super::clock::Clock;
use super::sockets::Sockets;
use crate::Engine;
use crate::model::Sequence;
use crate::replica::Replica;
use crate::sync::{Client, Connectivity, Time};

/// After this much time in calls, the sockets and the cascade get their turn.
const CALL_BUDGET: Duration = Duration::from_millis(2);

/// The delay before pending work is repeated after a store error, such as a full disk.
const WORK_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) enum Command {
    Call(Box<dyn FnOnce(&mut Engine) + Send>),
    Stop,
}

/// Why an iteration is not followed by a wait.
enum Progress {
    /// Work remains. The sockets are polled first, so that it cannot starve them.
    Busy,
    Stopped,
}

pub(super) struct Writer {
    engine: Engine,
    client: Client,
    sockets: Sockets,
    clock: Clock,
    work_retry_time: Time,
    commands: mpsc::Receiver<Command>,
    connectivity: watch::Sender<Connectivity>,
    /// Dropped after `engine`, so that a closed channel implies an unlocked store.
    feed_sequence: watch::Sender<Sequence>,
}

impl Writer {
    pub fn new(engine: Engine, options: DeviceOptions, commands: mpsc::Receiver<Command>) -> Self {
        let mut client = Client::new(&engine, rand::random());
        client.set_offline(options.offline);
        Self {
            client,
            sockets: Sockets::new(options.connector, engine.get_network().credential.key.clone()),
            clock: Clock::new(),
            work_retry_time: Time::ZERO,
            commands,
            connectivity: watch::Sender::default(),
            feed_sequence: watch::Sender::new(engine.get_feed_sequence()),
            engine,
        }
    }

    pub fn subscribe(&self) -> (watch::Receiver<Sequence>, watch::Receiver<Connectivity>) {
        (self.feed_sequence.subscribe(), self.connectivity.subscribe())
    }

    pub fn spawn(self) -> io::Result<()> {
        // The runtime is built on its own thread, because it may not be dropped inside another.
        let (result_sender, result_receiver) = std::sync::mpsc::sync_channel(1);
        std::thread::Builder::new().name("hoska-writer".to_owned()).spawn(move || {
            match tokio::runtime::Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = result_sender.send(Ok(()));
                    // The budgets of this module replace tokio's, which would truncate batches.
                    runtime.block_on(tokio::task::coop::unconstrained(self.run()));
                }
                Err(error) => drop(result_sender.send(Err(error))),
            }
        })?;
        result_receiver.recv().map_err(io::Error::other)?
    }

    async fn run(mut self) {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        while let Progress::Busy =
            poll_fn(|context| self.poll_iteration(context, timer.as_mut())).await
        {
            tokio::task::yield_now().await;
        }
    }

    /// Does one bounded amount of each kind of work. Everything that arrives during a commit stays
    /// in the sockets until the next iteration, which commits it together.
    fn poll_iteration(
        &mut self,
        context: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
    ) -> Poll<Progress> {
        if self.clock.start_iteration() {
            self.client.handle_suspension(&mut self.engine);
        }
        let mut is_busy = match self.poll_commands(context) {
            Poll::Ready(Progress::Stopped) => return Poll::Ready(Progress::Stopped),
            Poll::Ready(Progress::Busy) => true,
            Poll::Pending => false,
        };
        is_busy |= self.sockets.poll_sockets(context, &mut self.client, self.clock.get_time());
        self.client.step(&mut self.engine, &mut self.sockets, self.clock.get_time());
        self.publish_feed_sequence();
        self.connectivity.send_replace(self.client.get_connectivity());
        is_busy |= self.run_pending_work();

        let retry_time = self.engine.has_pending_work().then_some(self.work_retry_time);
        let deadline = self.client.get_deadline().into_iter().chain(retry_time).min();
        if let Some(deadline) = self.clock.finish_iteration(deadline) {
            timer.as_mut().reset(deadline.into());
            is_busy |= timer.poll(context).is_ready();
        }
        if is_busy { Poll::Ready(Progress::Busy) } else { Poll::Pending }
    }

    fn poll_commands(&mut self, context: &mut Context<'_>) -> Poll<Progress> {
        let start = Instant::now();
        while let Some(Command::Call(call)) = std::task::ready!(self.commands.poll_recv(context)) {
            call(&mut self.engine);
            self.publish_feed_sequence();
            if start.elapsed() >= CALL_BUDGET {
                return Poll::Ready(Progress::Busy);
            }
        }
        Poll::Ready(Progress::Stopped)
    }

    /// Commits one batch of pending work, and returns whether it did.
    fn run_pending_work(&mut self) -> bool {
        if !self.engine.has_pending_work() || self.clock.get_time() < self.work_retry_time {
            return false;
        }
        if let Err(error) = self.engine.run_pending_work() {
            tracing::warn!(%error, "pending work failed and will be retried");
            self.work_retry_time = self.clock.get_time() + WORK_RETRY_DELAY;
            return false;
        }
        self.publish_feed_sequence();
        true
    }

    fn publish_feed_sequence(&self) {
        let sequence = self.engine.get_feed_sequence();
        self.feed_sequence.send_if_modified(|old| std::mem::replace(old, sequence) != sequence);
    }
}
