//! Decrypts and verifies messages on other threads while the writer works on the store.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError, mpsc};

use hoska_gate::Candidate;
use hoska_group::{Message, MessageBatch, Rejection};
use hoska_wire::Envelope;

use crate::engine::store::keyring::ReadKey;
use crate::thread_pool::POOL;

/// Batch verification costs less per signature up to about this size.
const CHUNK_LENGTH: usize = 512;

pub struct Unverified {
    pub candidate: Candidate,
    pub envelope: Envelope,
    pub key: Arc<ReadKey>,
}

/// Messages, and the verdict of each.
pub type Verdicts = (Vec<Unverified>, Vec<Result<Message, Rejection>>);

/// A queue of messages whose verdicts are returned in the order of submission.
#[derive(Default)]
pub struct Verifier {
    jobs: VecDeque<(Arc<Job>, mpsc::Receiver<Verdicts>)>,
    waiting: Vec<Unverified>,
}

/// A chunk, which the first thread to take it verifies.
struct Job(Mutex<Option<(Vec<Unverified>, mpsc::SyncSender<Verdicts>)>>);

impl Job {
    /// Returns false if another thread has taken the chunk.
    fn try_run(&self) -> bool {
        let work = self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        let Some((chunk, sender)) = work else { return false };
        // The receiver is gone only if the transaction has failed.
        let _ = sender.send(verify_chunk(chunk));
        true
    }
}

impl Verifier {
    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.waiting.is_empty()
    }

    pub fn push(&mut self, message: Unverified) {
        self.waiting.push(message);
        if self.waiting.len() == CHUNK_LENGTH {
            self.submit_chunk();
            self.waiting.reserve_exact(CHUNK_LENGTH);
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
        oldest.try_run();
        loop {
            if let Ok(verdicts) = receiver.try_recv() {
                return Some(verdicts);
            }
            // The writer verifies later chunks instead of waiting.
            if !self.jobs.iter().any(|(job, _)| job.try_run()) {
                return Some(receiver.recv().expect("a panic in the pool aborts the process"));
            }
        }
    }

    fn submit_chunk(&mut self) {
        let (sender, receiver) = mpsc::sync_channel(1);
        let job = Arc::new(Job(Mutex::new(Some((std::mem::take(&mut self.waiting), sender)))));
        self.jobs.push_back((job.clone(), receiver));
        if let Some(pool) = &*POOL {
            pool.spawn_fifo(move || _ = job.try_run());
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
