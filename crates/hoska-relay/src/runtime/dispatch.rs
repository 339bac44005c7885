//! Carries messages between the components' threads, in batches.

use std::sync::{Arc, Weak};
use std::time::Instant;

use hoska_wire::RelayId;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{mpsc, watch};

use super::event_loop::{Command, EventLoop, Mailbox};
use super::mailbox::BlockingMailbox;
use super::merger_queue::MergerQueue;
use super::read_queue::ReadQueue;
use super::uplink::{Uplink, UplinkWindow};
use crate::edge::Shard;
use crate::endpoint::{Time, Traffic};
use crate::message::{Message, ReplicaInput, RouterInput, ShardInput};
use crate::topology::Topology;

/// A longer batch is worth a wake-up.
const MAX_INLINE_INPUT_COUNT: usize = 16;

/// The receiving end of every component, and the state that their threads share.
pub(super) struct Mailboxes {
    pub started_at: Instant,
    pub uplink: Uplink,
    pub router: Mailbox<RouterInput>,
    pub mergers: Vec<MergerQueue>,
    pub shards: Vec<Mailbox<ShardInput>>,
    pub replica: BlockingMailbox<ReplicaInput>,
    pub readers: ReadQueue,
    pub topology: watch::Sender<Arc<Topology>>,
    pub dials: mpsc::Sender<RelayId>,
}

/// One thread's sender. It sorts messages by destination, to lock and wake each once per batch.
pub(super) struct Dispatcher {
    mailboxes: Arc<Mailboxes>,
    router: Vec<Command<RouterInput>>,
    shards: Vec<Vec<Command<ShardInput>>>,
    replica: Vec<ReplicaInput>,
    /// The shards whose steps this thread may run, by index. Each belongs to its own thread.
    pub shard_loops: Vec<Weak<Mutex<EventLoop<Shard>>>>,
    pub has_spare_capacity: bool,
    /// The waiting shards that have input for [`Self::run_shard_steps`].
    due_shards: Vec<usize>,
}

impl Dispatcher {
    pub fn new(mailboxes: &Arc<Mailboxes>) -> Self {
        let shards = mailboxes.shards.iter().map(|_| Vec::new()).collect();
        let (router, replica, shard_loops, has_spare_capacity, due_shards) = Default::default();
        let mailboxes = mailboxes.clone();
        Self { mailboxes, router, shards, replica, shard_loops, has_spare_capacity, due_shards }
    }

    pub fn mailboxes(&self) -> &Mailboxes {
        &self.mailboxes
    }

    pub fn lock_window(&self, traffic: Traffic) -> MutexGuard<'_, UplinkWindow> {
        self.mailboxes.uplink.lock_window(traffic)
    }

    pub fn get_time(&self) -> Time {
        self.mailboxes.started_at.elapsed()
    }

    pub fn dispatch(&mut self, messages: &mut Vec<Message>) {
        if messages.is_empty() {
            return;
        }
        for message in messages.drain(..) {
            let mailboxes = &self.mailboxes;
            match message {
                Message::Router(input) => self.router.push(Command::Input(input)),
                Message::Merger(index, batch) => {
                    if mailboxes.mergers[index].send(batch, self.has_spare_capacity) {
                        self.run_merger(index);
                    }
                }
                Message::Shard(index, input) => self.shards[index].push(Command::Input(input)),
                Message::Replica(input) => self.replica.push(input),
                Message::Reader(job) => mailboxes.readers.send(job),
                Message::Topology(topology) => drop(mailboxes.topology.send_replace(topology)),
                // The router repeats a dial that is dropped here.
                Message::Dial(id) => drop(mailboxes.dials.try_send(id)),
            }
        }
        let mailboxes = &self.mailboxes;
        mailboxes.replica.send(self.replica.drain(..));
        mailboxes.router.send_batch(&mut self.router, true);
        for (index, commands) in self.shards.iter_mut().enumerate() {
            let are_all = |predicate: fn(&ShardInput) -> bool| {
                commands.iter().all(|it| matches!(it, Command::Input(input) if predicate(input)))
            };
            let is_urgent = !are_all(ShardInput::is_deferrable);
            let can_run_step = self.has_spare_capacity
                && index < self.shard_loops.len()
                && commands.len() <= MAX_INLINE_INPUT_COUNT
                && are_all(ShardInput::is_cheap);
            let mailbox = &mailboxes.shards[index];
            if !can_run_step {
                self.due_shards
                    .extract_if(.., |it| *it == index && !commands.is_empty())
                    .for_each(|_| mailbox.wake_receiver());
                mailbox.send_batch(commands, is_urgent);
            } else if mailbox.queue_batch(commands, is_urgent) {
                self.due_shards.push(index);
            }
        }
    }

    pub fn run_merger(&mut self, index: usize) {
        self.mailboxes.clone().mergers[index].run_batches(|messages| self.dispatch(messages));
    }

    /// Does the work of the waiting shards that [`Self::dispatch`] has not woken. A wake-up costs more
    /// than the few writes that an event causes at each edge of a large network.
    pub fn run_shard_steps(&mut self) {
        for index in self.due_shards.drain(..) {
            let shard = self.shard_loops[index].upgrade();
            let shard = shard.as_ref().and_then(|shard| shard.try_lock());
            if !shard.is_some_and(|mut shard| shard.run_inline_step()) {
                self.mailboxes.shards[index].wake_receiver();
            }
        }
    }
}
