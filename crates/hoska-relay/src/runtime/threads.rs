//! Starts and stops the threads of a relay's components.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hoska_wire::RelayId;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use super::ServeError;
use super::dispatch::{Dispatcher, Mailboxes};
use super::event_loop::{self, Command, EventLoop};
use super::mailbox::BlockingMailbox;
use super::merger_queue::MergerQueue;
use super::read_queue::{READER_COUNT, ReadQueue};
use super::uplink::Uplink;
use super::watchdog::{StepTimer, Watchdog};
use crate::context::Context;
use crate::edge::Shard;
use crate::edge::merger::Merger;
use crate::endpoint::Time;
use crate::reader;
use crate::replication::Replica;
use crate::router::Router;
use crate::store::Store;
use crate::topology::Topology;

/// The most inputs between two runs of the replica's timers.
const REPLICA_BATCH_LENGTH: usize = 4096;

/// A merger's thread runs only under load, and each of its steps wakes the shards.
const MERGER_STEP_INTERVAL: Duration = Duration::from_millis(1);

type Outcomes = JoinSet<Result<(), ServeError>>;

/// The running components. Dropping this stops them without waiting.
pub(super) struct Threads {
    pub mailboxes: Arc<Mailboxes>,
    shards: Outcomes,
    router: Outcomes,
    /// The mergers, the replica and the readers.
    workers: Outcomes,
}

impl Threads {
    pub fn start(
        context: &Arc<Context>,
        topology: &Arc<Topology>,
        (store, replica): (Store, Replica),
        dials: mpsc::Sender<RelayId>,
        watchdog: &Watchdog,
    ) -> Result<Self, ServeError> {
        let router_poll = event_loop::create_poll().map_err(ServeError::Runtime)?;
        let shard_polls = (0..context.shard_count).map(|_| event_loop::create_poll());
        let shard_polls: Vec<_> =
            shard_polls.collect::<Result<_, _>>().map_err(ServeError::Runtime)?;
        let mailboxes = Arc::new(Mailboxes {
            started_at: Instant::now(),
            uplink: Uplink::new(&context.metrics),
            router: router_poll.1.clone(),
            mergers: Vec::from_iter(
                (0..context.get_merger_count())
                    .map(|_| MergerQueue::new(Merger::new(context.clone()))),
            ),
            shards: shard_polls.iter().map(|(_, mailbox)| mailbox.clone()).collect(),
            replica: BlockingMailbox::new(),
            readers: ReadQueue::default(),
            topology: watch::Sender::new(topology.clone()),
            dials,
        });
        let create_dispatcher = || Dispatcher::new(&mailboxes);
        let (shards, router, workers) = Default::default();
        let mut threads = Self { mailboxes: mailboxes.clone(), shards, router, workers };

        let mut router_dispatcher = create_dispatcher();
        for (index, (poll, mailbox)) in shard_polls.into_iter().enumerate() {
            let shard = Shard::new(context.clone(), index, topology.clone(), Time::ZERO);
            let event_loop = EventLoop::new(shard, &poll, mailbox, create_dispatcher())
                .map_err(ServeError::Runtime)?;
            router_dispatcher.shard_loops.push(Arc::downgrade(&event_loop));
            spawn_thread(&mut threads.shards, "relay-shard", watchdog, move |timer| {
                EventLoop::run(&event_loop, poll, timer).map_err(ServeError::Runtime)
            })?;
        }
        let router =
            Router::new(context.clone(), topology.clone(), replica.get_transfer(), Time::ZERO);
        let (poll, mailbox) = router_poll;
        let event_loop = EventLoop::new(router, &poll, mailbox, router_dispatcher)
            .map_err(ServeError::Runtime)?;
        spawn_thread(&mut threads.router, "relay-router", watchdog, move |timer| {
            EventLoop::run(&event_loop, poll, timer).map_err(ServeError::Runtime)
        })?;
        for index in 0..mailboxes.mergers.len() {
            let dispatcher = create_dispatcher();
            spawn_thread(&mut threads.workers, "relay-merger", watchdog, move |timer| {
                run_merger(index, dispatcher, timer);
                Ok(())
            })?;
        }
        let dispatcher = create_dispatcher();
        spawn_thread(&mut threads.workers, "relay-holder", watchdog, |timer| {
            run_replica(replica, dispatcher, timer)
        })?;
        for _ in 0..READER_COUNT {
            let (store, dispatcher) = (store.clone(), create_dispatcher());
            spawn_thread(&mut threads.workers, "relay-reader", watchdog, move |timer| {
                run_reader(&store, dispatcher, timer)
            })?;
        }
        Ok(threads)
    }

    /// Completes when a thread ends without having been asked to.
    pub async fn wait_for_failure(&mut self) -> ServeError {
        let outcome = tokio::select! {
            outcome = self.shards.join_next() => outcome,
            outcome = self.router.join_next() => outcome,
            outcome = self.workers.join_next() => outcome,
        };
        outcome.and_then(Result::ok).and_then(Result::err).unwrap_or(ServeError::Panic)
    }

    /// Stops the components in the order in which requests pass through them, so that what has
    /// been admitted is answered.
    pub async fn stop(mut self) -> Result<(), ServeError> {
        self.mailboxes.shards.iter().for_each(|shard| shard.send(Command::Shutdown));
        let mut outcomes = std::mem::take(&mut self.shards).join_all().await;
        self.mailboxes.router.send(Command::Shutdown);
        outcomes.extend(std::mem::take(&mut self.router).join_all().await);
        let workers = std::mem::take(&mut self.workers);
        drop(self);
        outcomes.into_iter().chain(workers.join_all().await).collect()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.mailboxes.shards.iter().for_each(|shard| shard.send(Command::Shutdown));
        self.mailboxes.router.send(Command::Shutdown);
        self.mailboxes.mergers.iter().for_each(MergerQueue::close);
        self.mailboxes.replica.close();
        self.mailboxes.readers.close();
    }
}

fn spawn_thread(
    outcomes: &mut Outcomes,
    name: &str,
    watchdog: &Watchdog,
    run: impl FnOnce(&StepTimer) -> Result<(), ServeError> + Send + 'static,
) -> Result<(), ServeError> {
    let ((sender, receiver), timer) = (oneshot::channel(), watchdog.register_thread());
    let builder = std::thread::Builder::new().name(name.to_owned());
    let thread_meter = watchdog.thread_meter.clone();
    let run_measured = move || {
        thread_meter.register_current_thread();
        drop(sender.send(run(&timer)));
    };
    builder.spawn(run_measured).map_err(ServeError::Runtime)?;
    outcomes.spawn(async { receiver.await.unwrap_or(Err(ServeError::Panic)) });
    Ok(())
}

fn run_merger(index: usize, mut dispatcher: Dispatcher, timer: &StepTimer) {
    while dispatcher.mailboxes().mergers[index].wait_for_batch() {
        let (start, step) = (Instant::now(), timer.start_step());
        dispatcher.run_merger(index);
        drop(step);
        std::thread::sleep(MERGER_STEP_INTERVAL.saturating_sub(start.elapsed()));
    }
}

/// Whatever arrives during one fsync shares the next, so group commit needs no timer.
fn run_replica(
    mut replica: Replica,
    mut dispatcher: Dispatcher,
    timer: &StepTimer,
) -> Result<(), ServeError> {
    loop {
        dispatcher.dispatch(&mut replica.messages);
        let timeout = replica.get_deadline().saturating_sub(dispatcher.get_time());
        let Some(inputs) = dispatcher.mailboxes().replica.receive(REPLICA_BATCH_LENGTH, timeout)
        else {
            return Ok(replica.close(dispatcher.get_time())?);
        };
        let (now, _step) = (dispatcher.get_time(), timer.start_step());
        for input in inputs {
            replica.handle_input(input, now)?;
            if replica.is_commit_due() {
                replica.commit(now)?;
                dispatcher.dispatch(&mut replica.messages);
            }
        }
        replica.advance(now)?;
        replica.commit(now)?;
    }
}

fn run_reader(
    store: &Store,
    mut dispatcher: Dispatcher,
    timer: &StepTimer,
) -> Result<(), ServeError> {
    let mut messages = Vec::new();
    while let Some(result) = dispatcher.mailboxes().readers.run_next(|job| {
        let _step = timer.start_step();
        reader::run_job(store, job, &mut messages)
    }) {
        result?;
        dispatcher.dispatch(&mut messages);
    }
    Ok(())
}
