//! Decrypts and verifies messages on other threads while the writer works on the store.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use hoska_base::thread_pool::LazyPool;
use hoska_gate::Candidate;
use hoska_group::{Message, MessageBatch, Rejection};
use hoska_wire::{Envelope, EventId};
use parking_lot::Mutex;

use crate::groups::keyring::ReadKey;

/// Batch verification costs less per signature up to about this size.
const MAX_CHUNK_LENGTH: usize = 512;
/// Chunks start at twice this length and grow by it, so that the writer gets its first verdicts early.
const CHUNK_LENGTH_STEP: usize = 64;
/// This many threads verify as fast as the writer applies, so its help would only delay the commit.
const SUFFICIENT_THREAD_COUNT: usize = 3;

pub struct Unverified {
    pub candidate: Candidate,
    pub envelope: Envelope,
    pub key: Arc<ReadKey>,
}

type Verdict = Result<Message, Rejection>;

/// Messages, and the verdict of each.
pub type Verdicts = (Vec<Unverified>, Vec<Verdict>);

/// Messages that the first thread to lock them verifies.
struct Chunk {
    inputs: Vec<(Envelope, Arc<ReadKey>)>,
    /// Empty until then.
    verdicts: Vec<Option<Verdict>>,
}

type SharedChunk = Arc<Mutex<Chunk>>;

impl Chunk {
    fn submit(inputs: Vec<(Envelope, Arc<ReadKey>)>, pool: LazyPool) -> SharedChunk {
        let chunk = Arc::new(Mutex::new(Self { inputs, verdicts: Vec::new() }));
        if let Some(pool) = pool.get() {
            // It is gone if its transaction has failed, or has not needed it.
            let chunk = Arc::downgrade(&chunk);
            pool.spawn_fifo(move || chunk.upgrade().iter().for_each(Self::try_verify));
        }
        chunk
    }

    /// Does nothing if another thread has the chunk.
    fn try_verify(chunk: &SharedChunk) {
        if let Some(mut chunk) = chunk.try_lock() {
            chunk.verify_once();
        }
    }

    fn verify_once(&mut self) {
        if !self.inputs.is_empty() {
            let inputs = std::mem::take(&mut self.inputs);
            let verdicts = verify_messages(inputs.iter().map(|(envelope, key)| (envelope, &**key)));
            self.verdicts = verdicts.into_iter().map(Some).collect();
        }
    }
}

/// Verifies downloaded messages before their transaction, while the writer reads further ones. A
/// verdict depends only on the event and its key, which the ID determines.
#[derive(Default)]
pub struct ReadAhead {
    chunks: Vec<SharedChunk>,
    /// The index of each message's chunk, and its index there.
    indices: HashMap<EventId, (usize, usize)>,
    /// How many of the envelopes that wait for the next commit the caller has considered.
    pub scanned_count: usize,
}

impl ReadAhead {
    /// Starts to verify each envelope under its key.
    pub fn submit(&mut self, mut inputs: Vec<(Envelope, Arc<ReadKey>)>, pool: LazyPool) {
        while !inputs.is_empty() {
            let length = inputs.len().div_ceil(inputs.len().div_ceil(MAX_CHUNK_LENGTH));
            let chunk = Vec::from_iter(inputs.drain(..length));
            for (index, (envelope, _)) in chunk.iter().enumerate() {
                self.indices.insert(envelope.id(), (self.chunks.len(), index));
            }
            self.chunks.push(Chunk::submit(chunk, pool));
        }
    }
}

/// Consecutive messages of the queue, each with its index in `chunk`.
struct Run {
    chunk: SharedChunk,
    messages: Vec<Unverified>,
    indices: Vec<usize>,
}

/// A queue of messages whose verdicts are returned in the order of submission.
pub struct Verifier {
    pool: LazyPool,
    /// What [`Self::push`] need not verify again.
    pub read_ahead: ReadAhead,
    runs: VecDeque<Run>,
    waiting: Vec<Unverified>,
}

impl Verifier {
    pub fn new(pool: LazyPool) -> Self {
        Self { pool, read_ahead: ReadAhead::default(), runs: VecDeque::new(), waiting: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.waiting.is_empty()
    }

    pub fn push(&mut self, message: Unverified) {
        let Some((chunk_index, index)) = self.read_ahead.indices.remove(&message.envelope.id())
        else {
            self.waiting.push(message);
            if self.waiting.len() >= self.compute_chunk_length() {
                self.submit_chunk();
                self.waiting.reserve_exact(self.compute_chunk_length());
            }
            return;
        };
        self.submit_chunk();
        let chunk = &self.read_ahead.chunks[chunk_index];
        match self.runs.back_mut().filter(|run| Arc::ptr_eq(&run.chunk, chunk)) {
            Some(run) => {
                run.messages.push(message);
                run.indices.push(index);
            }
            None => {
                let (messages, indices) = (vec![message], vec![index]);
                self.runs.push_back(Run { chunk: chunk.clone(), messages, indices });
            }
        }
    }

    /// Returns the verdicts of the oldest messages, or `None` if the queue is empty.
    pub fn take_verdicts(&mut self) -> Option<Verdicts> {
        if self.runs.is_empty() && !self.waiting.is_empty() {
            let messages = std::mem::take(&mut self.waiting);
            let verdicts = verify_messages(messages.iter().map(|it| (&it.envelope, &*it.key)));
            return Some((messages, verdicts));
        }
        self.submit_chunk();
        let Run { chunk, messages, indices } = self.runs.pop_front()?;
        if self.pool.get().is_some_and(|pool| pool.current_num_threads() < SUFFICIENT_THREAD_COUNT)
        {
            let later_runs = self.runs.iter().take_while(|_| chunk.is_locked());
            later_runs.for_each(|run| Chunk::try_verify(&run.chunk));
        }
        let mut chunk = chunk.lock();
        chunk.verify_once();
        let take_verdict = |index: usize| chunk.verdicts[index].take().expect("it has one run");
        Some((messages, indices.into_iter().map(take_verdict).collect()))
    }

    fn compute_chunk_length(&self) -> usize {
        // Without a pool, short chunks only cost more.
        if !self.runs.is_empty() && self.pool.get().is_none() {
            return MAX_CHUNK_LENGTH;
        }
        MAX_CHUNK_LENGTH.min((self.runs.len() + 2) * CHUNK_LENGTH_STEP)
    }

    fn submit_chunk(&mut self) {
        if !self.waiting.is_empty() {
            let messages = std::mem::take(&mut self.waiting);
            let inputs = messages.iter().map(|it| (it.envelope.clone(), it.key.clone()));
            let chunk = Chunk::submit(inputs.collect(), self.pool);
            self.runs.push_back(Run { chunk, indices: (0..messages.len()).collect(), messages });
        }
    }
}

fn verify_messages<'a>(inputs: impl Iterator<Item = (&'a Envelope, &'a ReadKey)>) -> Vec<Verdict> {
    let mut batch = MessageBatch::default();
    inputs.for_each(|(envelope, key)| batch.push(&key.view, &key.content_key, envelope));
    batch.verify()
}
