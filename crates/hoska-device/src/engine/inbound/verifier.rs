//! Decrypts and verifies messages on other threads while the writer works on the store.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock, mpsc};

use foldhash::HashSet;
use hoska_gate::Candidate;
use hoska_group::{Message, MessageBatch, Rejection};
use hoska_wire::{Envelope, EventId};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::engine::store::keyring::ReadKey;

/// Batch verification costs less per signature up to about this size.
const CHUNK_LENGTH: usize = 512;
/// One writer cannot keep more threads busy.
const MAX_THREAD_COUNT: usize = 4;

/// Started by the first full chunk, so a device with only live traffic has no such threads.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let builder = ThreadPoolBuilder::new()
        .num_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name(|index| format!("hoska-verify-{index}"));
    (core_count > 1).then(|| builder.build().ok()).flatten()
});

pub struct Unverified {
    pub candidate: Candidate,
    pub envelope: Envelope,
    pub key: Arc<ReadKey>,
}

pub type Verdicts = Vec<(Unverified, Result<Message, Rejection>)>;

/// A queue of messages whose verdicts are returned in the order of submission.
#[derive(Default)]
pub struct Verifier {
    running: VecDeque<mpsc::Receiver<Verdicts>>,
    waiting: Vec<Unverified>,
    ids: HashSet<EventId>,
}

impl Verifier {
    pub fn is_empty(&self) -> bool {
        self.running.is_empty() && self.waiting.is_empty()
    }

    pub fn contains(&self, id: EventId) -> bool {
        self.ids.contains(&id)
    }

    pub fn push(&mut self, message: Unverified) {
        self.ids.insert(message.envelope.id());
        self.waiting.push(message);
        if self.waiting.len() == CHUNK_LENGTH {
            self.start_chunk();
        }
    }

    /// Returns the verdicts of the oldest messages, or `None` if the queue is empty.
    pub fn take_verdicts(&mut self) -> Option<Verdicts> {
        if !self.running.is_empty() && !self.waiting.is_empty() {
            self.start_chunk();
        }
        let verdicts = match self.running.pop_front() {
            Some(receiver) => receiver.recv().expect("a panic in the pool aborts the process"),
            None if self.waiting.is_empty() => return None,
            None => verify_chunk(std::mem::take(&mut self.waiting)),
        };
        for (message, _) in &verdicts {
            self.ids.remove(&message.envelope.id());
        }
        Some(verdicts)
    }

    fn start_chunk(&mut self) {
        let chunk = std::mem::take(&mut self.waiting);
        let (sender, receiver) = mpsc::sync_channel(1);
        // The receiver is gone only if the transaction has failed.
        let job = move || drop(sender.send(verify_chunk(chunk)));
        match &*POOL {
            Some(pool) => pool.spawn_fifo(job),
            None => job(),
        }
        self.running.push_back(receiver);
    }
}

fn verify_chunk(chunk: Vec<Unverified>) -> Verdicts {
    let mut batch = MessageBatch::default();
    for Unverified { envelope, key, .. } in &chunk {
        batch.push(&key.view, &key.content_key, envelope);
    }
    chunk.into_iter().zip(batch.verify()).collect()
}
