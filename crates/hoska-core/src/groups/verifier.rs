//! Decrypts and verifies messages on other threads while the writer works on the store.
//!
//! Messages wait in short chunks. A thread verifies several of them as one batch while the queue is
//! long, which costs less per signature, and one while it is short, which lets all threads end together.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};

use hoska_base::thread_pool::LazyPool;
use hoska_gate::Candidate;
use hoska_group::{Message, MessageBatch, Rejection};
use hoska_wire::Envelope;

use crate::events::records::parse_intact;
use crate::groups::keyring::ReadKey;

const CHUNK_LENGTH: usize = 128;
/// A longer batch on the pool would keep the writer waiting for its first verdict.
const MAX_POOL_BATCH_CHUNK_COUNT: usize = 4;
/// The cost per signature hardly falls beyond this many chunks.
const MAX_BATCH_CHUNK_COUNT: usize = 16;

pub struct Unverified {
    pub candidate: Candidate,
    pub envelope: Envelope,
    pub key: Arc<ReadKey>,
    /// False if the envelope is from the store, and nothing has compared it with its ID since.
    pub is_id_checked: bool,
}

/// `None` if the stored envelope does not match its ID.
pub type Verdict = Option<Result<Message, Rejection>>;

/// Messages, and the verdict of each.
pub type Verdicts = (Vec<Unverified>, Vec<Verdict>);

type Chunk = (Vec<Unverified>, mpsc::SyncSender<Verdicts>);

/// A queue of messages whose verdicts are returned in the order of submission.
pub struct Verifier {
    pool: LazyPool,
    /// `None` until a chunk is full, which live messages never are.
    queue: Option<Arc<ChunkQueue>>,
    /// One for each submitted chunk whose verdicts have not been taken.
    receivers: VecDeque<mpsc::Receiver<Verdicts>>,
    waiting: Vec<Unverified>,
}

/// The chunks that no thread has taken, oldest first.
#[derive(Default)]
struct ChunkQueue(Mutex<VecDeque<Chunk>>);

impl ChunkQueue {
    fn lock_chunks(&self) -> MutexGuard<'_, VecDeque<Chunk>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Verifies the oldest chunks as one batch, and returns false if there are none. `select_count` maps the
    /// length of the queue to their number.
    fn verify_oldest(&self, select_count: impl FnOnce(usize) -> usize) -> bool {
        let chunks = {
            let mut chunks = self.lock_chunks();
            let count = select_count(chunks.len()).min(chunks.len());
            Vec::from_iter(chunks.drain(..count))
        };
        if chunks.is_empty() {
            return false;
        }
        let mut verdicts = verify_batch(chunks.iter().flat_map(|(chunk, _)| chunk)).into_iter();
        for (chunk, sender) in chunks {
            let verdicts = verdicts.by_ref().take(chunk.len()).collect();
            // The receiver is gone only if the transaction has failed.
            let _ = sender.send((chunk, verdicts));
        }
        true
    }
}

impl Verifier {
    pub fn new(pool: LazyPool) -> Self {
        Self { pool, queue: None, receivers: VecDeque::new(), waiting: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.receivers.is_empty() && self.waiting.is_empty()
    }

    pub fn push(&mut self, message: Unverified) {
        self.waiting.push(message);
        if self.waiting.len() == CHUNK_LENGTH {
            self.submit_chunk();
            self.waiting.reserve_exact(CHUNK_LENGTH);
        }
    }

    /// Returns the verdicts of the oldest messages, or `None` if the queue is empty. The caller
    /// verifies later messages instead of waiting.
    pub fn take_verdicts(&mut self) -> Option<Verdicts> {
        if !self.waiting.is_empty() {
            if self.receivers.is_empty() {
                let verdicts = verify_batch(self.waiting.iter());
                return Some((std::mem::take(&mut self.waiting), verdicts));
            }
            self.submit_chunk();
        }
        let (receiver, queue) = (self.receivers.pop_front()?, self.queue.as_ref()?);
        let chunk_count = self.pool.get().map_or(MAX_BATCH_CHUNK_COUNT, |_| 1);
        loop {
            if let Ok(verdicts) = receiver.try_recv() {
                return Some(verdicts);
            } else if !queue.verify_oldest(|_| chunk_count) {
                return Some(receiver.recv().expect("a panic in the pool aborts the process"));
            }
        }
    }

    /// Frees `verdicts` on the pool if it has allocated them, because that takes its allocator's locks.
    pub fn free_verdicts(&self, verdicts: Vec<Verdict>) {
        if let Some(pool) = self.queue.as_ref().and_then(|_| self.pool.get()) {
            pool.spawn_fifo(move || drop(verdicts));
        }
    }

    fn submit_chunk(&mut self) {
        let (sender, receiver) = mpsc::sync_channel(1);
        let queue = self.queue.get_or_insert_default().clone();
        queue.lock_chunks().push_back((std::mem::take(&mut self.waiting), sender));
        self.receivers.push_back(receiver);
        let Some(pool) = self.pool.get() else { return };
        let thread_count = pool.current_num_threads() + 1;
        let select_count =
            move |length: usize| (length / thread_count).clamp(1, MAX_POOL_BATCH_CHUNK_COUNT);
        pool.spawn_fifo(move || _ = queue.verify_oldest(select_count));
    }
}

fn verify_batch<'a>(messages: impl Iterator<Item = &'a Unverified>) -> Vec<Verdict> {
    let mut batch = MessageBatch::default();
    let are_intact =
        Vec::from_iter(messages.map(|Unverified { envelope, key, is_id_checked, .. }| {
            batch.push(&key.view, &key.content_key, envelope);
            *is_id_checked || parse_intact(envelope.id(), envelope.bytes().clone()).is_some()
        }));
    let verdicts = are_intact.into_iter().zip(batch.verify());
    verdicts.map(|(is_intact, verdict)| is_intact.then_some(verdict)).collect()
}
