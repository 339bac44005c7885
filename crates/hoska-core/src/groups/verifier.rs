//! Decrypts and verifies messages on other threads while the writer works on the store.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError, mpsc};

use hoska_base::thread_pool::LazyPool;
use hoska_gate::Candidate;
use hoska_group::{Message, MessageBatch, Rejection};
use hoska_wire::Envelope;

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

/// Messages, and the verdict of each.
pub type Verdicts = (Vec<Unverified>, Vec<Result<Message, Rejection>>);

/// A queue of messages whose verdicts are returned in the order of submission.
pub struct Verifier {
    pool: LazyPool,
    jobs: VecDeque<(Arc<Job>, mpsc::Receiver<Verdicts>)>,
    waiting: Vec<Unverified>,
}

/// A chunk, which the first thread to take it verifies.
struct Job(Mutex<Option<(Vec<Unverified>, mpsc::SyncSender<Verdicts>)>>);

impl Job {
    /// Does nothing if a thread has taken the chunk.
    fn run_once(&self) {
        let work = self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        let Some((chunk, sender)) = work else { return };
        // The receiver is gone only if the transaction has failed.
        let _ = sender.send(verify_chunk(chunk));
    }
}

impl Verifier {
    pub fn new(pool: LazyPool) -> Self {
        Self { pool, jobs: VecDeque::new(), waiting: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.waiting.is_empty()
    }

    pub fn push(&mut self, message: Unverified) {
        self.waiting.push(message);
        if self.waiting.len() >= self.compute_chunk_length() {
            self.submit_chunk();
            self.waiting.reserve_exact(self.compute_chunk_length());
        }
    }

    /// Returns the verdicts of the oldest messages, or `None` if the queue is empty.
    pub fn take_verdicts(&mut self) -> Option<Verdicts> {
        if !self.waiting.is_empty() {
            if self.jobs.is_empty() {
                return Some(verify_chunk(std::mem::take(&mut self.waiting)));
            }
            self.submit_chunk();
        }
        let (oldest, receiver) = self.jobs.pop_front()?;
        if self.pool.get().is_none_or(|pool| pool.current_num_threads() < SUFFICIENT_THREAD_COUNT) {
            for job in [&oldest].into_iter().chain(self.jobs.iter().map(|(job, _)| job)) {
                job.run_once();
                if let Ok(verdicts) = receiver.try_recv() {
                    return Some(verdicts);
                }
            }
        }
        Some(receiver.recv().expect("a panic in the pool aborts the process"))
    }

    fn compute_chunk_length(&self) -> usize {
        // Without a pool, short chunks only cost more.
        if !self.jobs.is_empty() && self.pool.get().is_none() {
            return MAX_CHUNK_LENGTH;
        }
        MAX_CHUNK_LENGTH.min((self.jobs.len() + 2) * CHUNK_LENGTH_STEP)
    }

    fn submit_chunk(&mut self) {
        let (sender, receiver) = mpsc::sync_channel(1);
        let job = Arc::new(Job(Mutex::new(Some((std::mem::take(&mut self.waiting), sender)))));
        self.jobs.push_back((job.clone(), receiver));
        if let Some(pool) = self.pool.get() {
            pool.spawn_fifo(move || job.run_once());
        }
    }
}

fn verify_chunk(chunk: Vec<Unverified>) -> Verdicts {
    let mut batch = MessageBatch::default();
    for Unverified { envelope, key, .. } in &chunk {
        batch.push(&key.view, &key.content_key, envelope);
    }
    (chunk, batch.verify())
}
