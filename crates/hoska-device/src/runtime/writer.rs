//! The writer thread: interleaves calls, arrivals and cascade batches on one [`Engine`].

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, watch};
use tokio::time::Sleep;

use super::clock::Clock;
use super::delayed_replies::DelayedReplies;
use super::lan::Lan;
use super::sockets::{SocketEvent, Sockets};
use super::{Device, DeviceOptions, StartError};
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_core::{Committed, Engine, GroupCommitter};
use hoska_sync::store::SyncStore;
use hoska_sync::{Client, Connectivity, Precondition, WaitCallback};

/// The number of calls that may wait for the writer before further callers are suspended.
const COMMAND_QUEUE_LENGTH: usize = 256;

/// Queued calls, and then pending work, may run this long before the sockets get their turn.
const MIN_BUDGET: Duration = Duration::from_millis(20);

/// Every kind of work is meant to be bounded far below this.
const SLOW_ITERATION: Duration = Duration::from_secs(1);

/// Passes the result of a call to its caller.
pub(super) type Reply = Box<dyn FnOnce()>;

pub(super) enum Command {
    Call(Box<dyn FnOnce(&mut Engine) -> Reply + Send>),
    Wait(Precondition, WaitCallback),
    SetLowPower(bool),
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
    engine: Engine,
    client: Client,
    sockets: Sockets,
    lan: Option<Lan>,
    clock: Clock,
    committer: GroupCommitter,
    delayed_replies: DelayedReplies,
    /// What the last iteration spent outside calls. Calls get as much, so a backlog or a slow disk
    /// cannot starve them.
    call_budget: Duration,
    commands: mpsc::Receiver<Command>,
    connectivity: watch::Sender<Connectivity>,
    /// Dropped after `engine`, so that a closed channel implies an unlocked store.
    feed_sequence: watch::Sender<Sequence>,
}

impl Writer {
    /// Starts the thread and waits until it has created its runtime and its listener.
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
                    // The budgets of this module replace tokio's, which would truncate batches.
                    let run = tokio::task::coop::unconstrained(writer.run());
                    if let Err(error) = runtime.block_on(run) {
                        tracing::error!(%error, "the device has stopped, because a commit failed");
                    }
                }
                Err(error) => drop(result_sender.send(Err(error))),
            }
        };
        let builder = std::thread::Builder::new().name("hoska-writer".to_owned());
        builder.spawn(run_thread).map_err(StartError::Thread)?;
        result_receiver.recv().map_err(|error| StartError::Thread(io::Error::other(error)))?
    }

    fn new(mut engine: Engine, options: DeviceOptions) -> Result<(Self, Device), StartError> {
        engine.enable_monotonic_clock();
        let DeviceOptions { offline, low_power, connector, lan } = options;
        let key = engine.get_network().credential.key.clone();
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let mut client = Client::new(&engine, rand::random());
        client.set_offline(offline);
        client.set_low_power(low_power);
        engine.set_relays_unreachable(offline);
        let writer = Self {
            client,
            sockets: Sockets::new(connector.clone(), key.clone()),
            lan: Lan::start(lan, connector, key)?,
            clock: Clock::new(),
            committer: GroupCommitter::default(),
            delayed_replies: DelayedReplies::default(),
            call_budget: Duration::ZERO,
            commands,
            connectivity: watch::Sender::default(),
            feed_sequence: watch::Sender::new(engine.get_feed_sequence()),
            engine,
        };
        writer.publish_connectivity();
        let device = Device {
            commands: command_sender,
            feed_sequence: writer.feed_sequence.subscribe(),
            connectivity: writer.connectivity.subscribe(),
        };
        Ok((writer, device))
    }

    /// Each iteration does a bounded amount of each kind of work. Everything that arrives meanwhile
    /// stays in the queue or the sockets until the next one, which commits it together.
    async fn run(mut self) -> Result<(), Error> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let context = &mut Context::from_waker(&waker);
        let mut command = Poll::Pending;
        loop {
            if self.clock.has_been_suspended() {
                self.client.handle_suspension(&mut self.engine);
            }
            let start = Instant::now();
            let (mut queue_state, mut call_time) = (QueueState::Drained, Duration::ZERO);
            if command.is_pending() {
                command = self.commands.poll_recv(context);
            }
            if command.is_ready() || self.committer.is_work_due(&self.engine, self.clock.get_time())
            {
                (queue_state, call_time) = self.commit_local_work(context, command)?;
                if queue_state == QueueState::Stopped {
                    return Ok(());
                }
                // Lets the runtime notice what has arrived, before any timeout is checked.
                tokio::task::yield_now().await;
            }
            let is_busy = self.step_network(context, timer.as_mut());
            self.engine.check_fsync_status()?;

            let total_time = start.elapsed();
            self.call_budget = total_time.saturating_sub(call_time);
            self.client.record_busy_time(total_time);
            if total_time >= SLOW_ITERATION {
                tracing::warn!(
                    ?total_time,
                    ?call_time,
                    "the writer was blocked, which delays deliveries"
                );
            }
            command = if is_busy || queue_state == QueueState::Interrupted {
                tokio::task::yield_now().await;
                Poll::Pending
            } else {
                wait_for_wake_up(&mut self.commands).await
            };
        }
    }

    /// Commits the queued calls and the pending work. Also returns the time that the calls took.
    fn commit_local_work(
        &mut self,
        context: &mut Context<'_>,
        mut command: Poll<Option<Command>>,
    ) -> Result<(QueueState, Duration), Error> {
        let (start, now, mut replies) = (Instant::now(), self.clock.get_time(), Vec::new());
        let run_calls = |engine: &mut Engine| {
            let queue_state = loop {
                match command {
                    Poll::Ready(Some(Command::Call(call))) => {
                        engine.take_outdated_topics();
                        replies.push((call(engine), engine.take_outdated_topics()));
                    }
                    Poll::Ready(Some(Command::Wait(precondition, callback))) => {
                        self.client.start_wait(precondition, callback, now);
                    }
                    Poll::Ready(Some(Command::SetLowPower(is_low_power))) => {
                        self.client.set_low_power(is_low_power);
                        self.connectivity.send_modify(|it| it.is_low_power = is_low_power);
                    }
                    Poll::Ready(_) => break QueueState::Stopped,
                    Poll::Pending => break QueueState::Drained,
                }
                if start.elapsed() >= self.call_budget.max(MIN_BUDGET) {
                    break QueueState::Interrupted;
                }
                command = self.commands.poll_recv(context);
            };
            (queue_state, start.elapsed())
        };
        let mut work_start = None;
        let has_budget =
            |_: &Engine| work_start.get_or_insert_with(Instant::now).elapsed() < MIN_BUDGET;
        let Committed { value, work_error } =
            self.committer.commit(&mut self.engine, now, run_calls, has_budget)?;
        if let Some(error) = work_error {
            tracing::warn!(%error, "pending work failed and will be retried");
        }
        self.publish_feed_sequence();
        self.delayed_replies.send_due_replies(&self.engine, now);
        for (reply, topics) in replies {
            self.delayed_replies.add_reply(&self.engine, reply, topics, now);
        }
        Ok(value)
    }

    /// Serves the peers and the relays, and sets `timer`. Returns whether more work is due at once.
    fn step_network(&mut self, context: &mut Context<'_>, mut timer: Pin<&mut Sleep>) -> bool {
        self.clock.start_step();
        let mut is_busy = false;
        if let Some(lan) = &mut self.lan {
            is_busy |= lan.poll_step(context, &mut self.engine, self.clock.get_time());
            for (topic, ids) in lan.peers.take_peer_requests() {
                if self.engine.has_space_for_others() {
                    self.client.fetch_for_peer(topic, ids, self.clock.get_time());
                }
            }
        }
        let previous_sequence = self.engine.get_feed_sequence();
        is_busy |= self.poll_relays(context);
        for (topic, ids) in self.client.take_member_requests() {
            if let Some(lan) = &mut self.lan
                && self.engine.has_space_for_others()
            {
                is_busy |= lan.peers.fetch_for_member(&mut self.engine, topic, ids);
            }
        }
        // Peers learn of new events in their own step.
        is_busy |= self.lan.is_some() && self.engine.get_feed_sequence() != previous_sequence;
        self.publish_feed_sequence();
        self.publish_connectivity();

        self.delayed_replies.send_due_replies(&self.engine, self.clock.get_time());

        let lan_deadline = self.lan.as_ref().and_then(Lan::get_deadline);
        let work_time = self.committer.get_work_time(&self.engine);
        let deadlines = [
            self.client.get_deadline(),
            lan_deadline,
            work_time,
            self.delayed_replies.get_deadline(),
        ];
        let deadline = deadlines.into_iter().flatten().min();
        // The timer rounds up to the next millisecond.
        is_busy |= deadline.is_some_and(|deadline| deadline <= self.clock.get_time());
        if let Some(deadline) = self.clock.finish_step(deadline) {
            // `reset` to a later time would leave the old wake-up in place, one per heartbeat.
            timer.set(tokio::time::sleep_until(deadline.into()));
            is_busy |= timer.poll(context).is_ready();
        }
        is_busy
    }

    /// Steps the client, and returns whether more input is available.
    fn poll_relays(&mut self, context: &mut Context<'_>) -> bool {
        let (client, now) = (&mut self.client, self.clock.get_time());
        let has_more_input = self.sockets.poll_sockets(context, |connection, event| match event {
            SocketEvent::Connected(_) => client.handle_connected(connection, now),
            SocketEvent::Bytes(bytes) => client.handle_bytes(connection, bytes, now),
            SocketEvent::Closed(error) => client.handle_closed(connection, &error.to_string(), now),
        });
        client.step(&mut self.engine, &mut self.sockets, self.clock.get_time());
        has_more_input
    }

    fn publish_connectivity(&self) {
        let mut connectivity = self.client.get_connectivity();
        if let Some(lan) = &self.lan {
            connectivity.lan_address = lan.listen_address.map(|address| address.to_string());
            connectivity.lan_peer_count = lan.peers.count_peers();
        }
        connectivity.last_error = connectivity.last_error.map(hoska_input::text::describe_error);
        self.connectivity.send_replace(connectivity);
    }

    fn publish_feed_sequence(&self) {
        let sequence = self.engine.get_feed_sequence();
        self.feed_sequence.send_if_modified(|old| std::mem::replace(old, sequence) != sequence);
    }
}

/// Suspends the task until anything that holds its waker uses it. Returns a queued command at once.
///
/// The queue is polled here, because an earlier registration may be gone: a sender can take the
/// waker after its command has been served, and a yield absorbs that wake-up.
async fn wait_for_wake_up(commands: &mut mpsc::Receiver<Command>) -> Poll<Option<Command>> {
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
        assert!(sender.try_send(Command::SetLowPower(true)).is_ok());
        assert!(commands.try_recv().is_ok());
        assert_eq!(counter.0.load(Ordering::Relaxed), 1);

        assert!(pin!(wait_for_wake_up(&mut commands)).poll(context).is_pending());
        assert!(sender.try_send(Command::Stop).is_ok());
        assert_eq!(counter.0.load(Ordering::Relaxed), 2);
        let command = pin!(wait_for_wake_up(&mut commands)).poll(context);
        assert!(matches!(command, Poll::Ready(Poll::Ready(Some(Command::Stop)))));
    }
}
