//! The writer thread: drives a [`DeviceCore`] with a command queue, sockets and a timer.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::{mpsc, watch};

use super::lan::Lan;
use super::sockets::{SocketEvent, Sockets};
use super::{Device, DeviceOptions, StartError};
use crate::executor::{self, Instant, Sleep};
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_core::{Command, CoreOptions, DeviceCore, Engine, Input, Output, Remote};
use hoska_sync::Connectivity;
use hoska_sync::store::SyncStore;

/// The number of calls that may wait for the writer before further callers are suspended.
const COMMAND_QUEUE_LENGTH: usize = 256;

pub(super) enum Request {
    Command(Command<'static>),
    Stop,
}

/// The state of the command queue after the writer has served it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum QueueState {
    /// The next command wakes the writer.
    Drained,
    /// The time for calls has run out.
    Interrupted,
    Stopped,
}

pub(super) struct Writer {
    core: DeviceCore,
    sockets: Sockets,
    lan: Option<Lan>,
    commands: mpsc::Receiver<Request>,
    connectivity: watch::Sender<Connectivity>,
    /// Dropped after `core`, so that a closed channel implies an unlocked store.
    feed_sequence: watch::Sender<Sequence>,
}

impl Writer {
    /// Starts the thread and waits until it has created its runtime and its listener.
    #[cfg(not(target_family = "wasm"))]
    pub fn spawn(engine: Engine, options: DeviceOptions) -> Result<Device, StartError> {
        let (result_sender, result_receiver) = std::sync::mpsc::sync_channel(1);
        let run_thread = move || {
            // The runtime is built on this thread, because it may not be dropped inside another.
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let started = runtime.map_err(StartError::Thread).and_then(|runtime| {
                let (writer, device) = runtime.block_on(async { Self::new(engine, options) })?;
                Ok((runtime, writer, device))
            });
            match started {
                Ok((runtime, writer, device)) => {
                    drop(result_sender.send(Ok(device)));
                    // The budgets of the core replace tokio's, which would truncate batches.
                    runtime.block_on(tokio::task::coop::unconstrained(writer.run()));
                }
                Err(error) => drop(result_sender.send(Err(error))),
            }
        };
        let builder = std::thread::Builder::new().name("hoska-writer".to_owned());
        builder.spawn(run_thread).map_err(StartError::Thread)?;
        result_receiver.recv().map_err(|error| StartError::Thread(std::io::Error::other(error)))?
    }

    /// Starts a task of the worker's event loop.
    #[cfg(target_family = "wasm")]
    pub fn spawn(engine: Engine, options: DeviceOptions) -> Result<Device, StartError> {
        let (writer, device) = Self::new(engine, options)?;
        wasm_bindgen_futures::spawn_local(writer.run());
        Ok(device)
    }

    fn new(engine: Engine, options: DeviceOptions) -> Result<(Self, Device), StartError> {
        let DeviceOptions { offline, low_power, connector, lan: lan_options } = options;
        let key = engine.get_network().credential.key.clone();
        let lan = Lan::start(&lan_options, connector.clone(), key.clone())?;
        let feed_sequence = watch::Sender::new(engine.get_feed_sequence());
        let options = CoreOptions {
            seed: rand::random(),
            lan_seed: lan.is_some().then(rand::random),
            is_offline: offline,
            is_low_power: low_power,
            ..CoreOptions::default()
        };
        let mut core = DeviceCore::new(engine, options);
        for address in &lan_options.peer_addresses {
            core.handle_input(Input::PeerAddressAdded(address));
        }
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let (sockets, connectivity) = (Sockets::new(connector, key), watch::Sender::default());
        let writer = Self { core, sockets, lan, commands, connectivity, feed_sequence };
        writer.publish_connectivity();
        let device = Device {
            commands: command_sender,
            feed_sequence: writer.feed_sequence.subscribe(),
            connectivity: writer.connectivity.subscribe(),
        };
        Ok((writer, device))
    }

    async fn run(mut self) {
        if let Err(error) = self.run_loop().await {
            tracing::error!(%error, "the device has stopped, because a commit failed");
        }
    }

    async fn run_loop(&mut self) -> Result<(), Error> {
        let mut timer = pin!(executor::sleep(Duration::ZERO));
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let context = &mut Context::from_waker(&waker);
        let mut request = Poll::Pending;
        loop {
            let queue_state = self.serve_commands(context, request);
            if queue_state == QueueState::Stopped {
                return self.serve_outputs(context).await.map(drop);
            }
            self.core.handle_timeout();
            let has_more_input = self.serve_outputs(context).await?;
            self.publish_connectivity();
            let is_due = self.set_timer(context, timer.as_mut());
            request = if has_more_input || is_due || queue_state == QueueState::Interrupted {
                executor::yield_now().await;
                Poll::Pending
            } else {
                wait_for_wake_up(&mut self.commands).await
            };
        }
    }

    /// Passes `request` and the queued commands to the core.
    fn serve_commands(
        &mut self,
        context: &mut Context<'_>,
        mut request: Poll<Option<Request>>,
    ) -> QueueState {
        if request.is_pending() {
            request = self.commands.poll_recv(context);
        }
        loop {
            let command = match request {
                Poll::Ready(Some(Request::Command(command))) => command,
                Poll::Ready(_) => return QueueState::Stopped,
                Poll::Pending => return QueueState::Drained,
            };
            if let Command::SetLowPower(is_low_power) = command {
                self.connectivity.send_modify(|it| it.is_low_power = is_low_power);
            }
            self.core.handle_command(command);
            if !self.core.has_call_budget() {
                return QueueState::Interrupted;
            }
            request = self.commands.poll_recv(context);
        }
    }

    /// Acts on the outputs of one iteration, and returns whether the sockets have more input.
    async fn serve_outputs(&mut self, context: &mut Context<'_>) -> Result<bool, Error> {
        let (mut has_committed, mut has_more_input) = (false, false);
        while let Some(output) = self.core.poll_output()? {
            let lan_sockets = self.lan.as_mut().map(|lan| &mut lan.sockets);
            match (output, lan_sockets) {
                (Output::ReadInput(remote), _) => {
                    // The runtime notices what has arrived during a commit only at a yield.
                    if std::mem::take(&mut has_committed) {
                        executor::yield_now().await;
                    }
                    has_more_input |= self.read_input(context, remote);
                }
                (Output::Committed { work_error }, _) => {
                    has_committed = true;
                    if let Some(error) = work_error {
                        tracing::warn!(%error, "pending work failed and will be retried");
                    }
                }
                (Output::FeedSequence(sequence), _) => {
                    _ = self.feed_sequence.send_replace(sequence)
                }
                (Output::Reply(reply), _) => reply(),
                (Output::ConnectRelay(id, relay), _) => self.sockets.connect(id, &relay),
                (Output::Send(Remote::Relay, id, bytes), _) => self.sockets.send(id, &bytes),
                (Output::Close(Remote::Relay, id), _) => self.sockets.close(id),
                (_, None) => {}
                (Output::ConnectPeer(id, address), Some(sockets)) => sockets.connect(id, &*address),
                (Output::Send(Remote::Peer, id, bytes), Some(sockets)) => sockets.send(id, &bytes),
                (Output::Close(Remote::Peer, id), Some(sockets)) => sockets.close(id),
            }
        }
        Ok(has_more_input)
    }

    /// Returns whether more input is available.
    fn read_input(&mut self, context: &mut Context<'_>, remote: Remote) -> bool {
        let core = &mut self.core;
        if remote == Remote::Peer {
            return self.lan.as_mut().is_some_and(|lan| lan.read_input(context, core));
        }
        self.sockets.poll_sockets(context, |id, event| match event {
            SocketEvent::Connected(_) => core.handle_input(Input::RelayConnected(id)),
            SocketEvent::Bytes(bytes) => core.handle_input(Input::Bytes(remote, id, bytes)),
            SocketEvent::Closed(error) => {
                core.handle_input(Input::Closed(remote, id, &error.to_string()))
            }
        })
    }

    /// Returns whether the next iteration is due at once.
    fn set_timer(&self, context: &mut Context<'_>, mut timer: Pin<&mut Sleep>) -> bool {
        let timeout = self.core.get_timeout();
        let accept_retry_time = self.lan.as_ref().and_then(|lan| lan.accept_retry_time);
        let deadlines = [timeout.map(|timeout| Instant::now() + timeout), accept_retry_time];
        let Some(deadline) = deadlines.into_iter().flatten().min() else { return false };
        // `reset` to a later time would leave the old wake-up in place, one per heartbeat.
        timer.set(executor::sleep_until(deadline));
        // The timer rounds up to the next millisecond.
        timer.poll(context).is_ready() || timeout == Some(Duration::ZERO)
    }

    fn publish_connectivity(&self) {
        let mut connectivity = self.core.get_connectivity();
        let lan_address = self.lan.as_ref().and_then(|lan| lan.listen_address);
        connectivity.lan_address = lan_address.map(|address| address.to_string());
        connectivity.last_error = connectivity.last_error.map(hoska_input::text::describe_error);
        self.connectivity.send_replace(connectivity);
    }
}

/// Suspends the task until anything that holds its waker uses it. Returns a queued command at once.
///
/// The queue is polled here, because an earlier registration may be gone: a sender can take the
/// waker after its command has been served, and a yield absorbs that wake-up.
async fn wait_for_wake_up(commands: &mut mpsc::Receiver<Request>) -> Poll<Option<Request>> {
    let mut has_waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(Poll::Pending);
        }
        commands.poll_recv(context).map(Poll::Ready)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::task::{Wake, Waker};

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    #[test]
    fn command_wakes_a_writer_whose_earlier_registration_was_consumed() {
        let counter = Arc::new(WakeCounter::default());
        let waker = Waker::from(counter.clone());
        let context = &mut Context::from_waker(&waker);
        let (sender, mut commands) = mpsc::channel(1);
        // The state that a preempted sender leaves: an empty queue without a waker.
        assert!(commands.poll_recv(context).is_pending());
        assert!(sender.try_send(Request::Command(Command::SetLowPower(true))).is_ok());
        assert!(commands.try_recv().is_ok());
        assert_eq!(counter.0.load(Ordering::Relaxed), 1);

        assert!(pin!(wait_for_wake_up(&mut commands)).poll(context).is_pending());
        assert!(sender.try_send(Request::Stop).is_ok());
        assert_eq!(counter.0.load(Ordering::Relaxed), 2);
        let command = pin!(wait_for_wake_up(&mut commands)).poll(context);
        assert!(matches!(command, Poll::Ready(Poll::Ready(Some(Request::Stop)))));
    }
}
