//! Carries messages between the components' threads, in batches.

use std::sync::Arc;
use std::time::Instant;

use hoska_wire::RelayId;
use parking_lot::MutexGuard;
use tokio::sync::{mpsc, watch};

use super::event_loop::{Command, Mailbox};
use super::mailbox::BlockingMailbox;
use super::read_queue::ReadQueue;
use super::uplink::{Uplink, UplinkWindow};
use crate::endpoint::{Time, Traffic};
use crate::message::{Message, ReplicaInput, RouterInput, ShardInput};
use crate::topology::Topology;

/// The receiving end of every component, and the state that their threads share.
pub(super) struct Mailboxes {
    pub started_at: Instant,
    pub uplink: Uplink,
    pub router: Mailbox<RouterInput>,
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
}

impl Dispatcher {
    pub fn new(mailboxes: &Arc<Mailboxes>) -> Self {
        let shards = mailboxes.shards.iter().map(|_| Vec::new()).collect();
        let (router, replica) = Default::default();
        Self { mailboxes: mailboxes.clone(), router, shards, replica }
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
        let mailboxes = &self.mailboxes;
        for message in messages.drain(..) {
            match message {
                Message::Router(input) => self.router.push(Command::Input(input)),
                Message::Shard(index, input) => self.shards[index].push(Command::Input(input)),
                Message::Replica(input) => self.replica.push(input),
                Message::Reader(job) => mailboxes.readers.send(job),
                Message::Topology(topology) => drop(mailboxes.topology.send_replace(topology)),
                // The router repeats a dial that is dropped here.
                Message::Dial(id) => drop(mailboxes.dials.try_send(id)),
            }
        }
        mailboxes.replica.send(self.replica.drain(..));
        mailboxes.router.send_batch(&mut self.router, true);
        for (mailbox, commands) in mailboxes.shards.iter().zip(&mut self.shards) {
            let is_deferrable = |command: &Command<ShardInput>| matches!(command, Command::Input(input) if input.is_deferrable());
            let is_urgent = !commands.iter().all(is_deferrable);
            mailbox.send_batch(commands, is_urgent);
        }
    }
}
