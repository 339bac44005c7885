//! The readers' queue. Requesters take turns, and none occupies every reader, so long reads delay
//! only those of the same requester.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::{Condvar, Mutex};

use crate::message::ReadJob;
use crate::shares::Requester;

/// Readers mostly wait for the disk, so their number does not depend on the cores.
pub(super) const READER_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct ReadQueue {
    state: Mutex<State>,
    has_job: Condvar,
}

#[derive(Default)]
struct State {
    /// No queue is empty.
    jobs: BTreeMap<Option<Requester>, VecDeque<ReadJob>>,
    /// The keys of `jobs`, in the order of their turns.
    turns: VecDeque<Option<Requester>>,
    /// The requester of each running job.
    running: Vec<Option<Requester>>,
    is_closed: bool,
}

impl State {
    fn start_job(&mut self) -> Option<ReadJob> {
        let may_start = |requester: &Option<Requester>| {
            self.running.iter().filter(|other| *other == requester).count() < READER_COUNT - 1
        };
        let requester = self.turns.remove(self.turns.iter().position(may_start)?)?;
        let jobs = self.jobs.get_mut(&requester)?;
        let job = jobs.pop_front();
        if jobs.is_empty() {
            self.jobs.remove(&requester);
        } else {
            self.turns.push_back(requester);
        }
        self.running.push(requester);
        job
    }
}

impl ReadQueue {
    pub fn send(&self, job: ReadJob) {
        let (mut state, requester) = (self.state.lock(), job.get_requester());
        if !state.jobs.contains_key(&requester) {
            state.turns.push_back(requester);
        }
        state.jobs.entry(requester).or_default().push_back(job);
        self.has_job.notify_one();
    }

    /// Waits for a job and passes it to `run`. Returns `None` once the queue is closed.
    pub fn run_next<T>(&self, run: impl FnOnce(ReadJob) -> T) -> Option<T> {
        let mut state = self.state.lock();
        let job = loop {
            if state.is_closed {
                return None;
            }
            match state.start_job() {
                Some(job) => break job,
                None => self.has_job.wait(&mut state),
            }
        };
        drop(state);
        let requester = job.get_requester();
        let result = run(job);
        let mut state = self.state.lock();
        if let Some(index) = state.running.iter().position(|other| *other == requester) {
            state.running.swap_remove(index);
        }
        if !state.turns.is_empty() {
            self.has_job.notify_one();
        }
        Some(result)
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_job.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::Topic;
    use hoska_wire::signature::PublicKey;

    use super::*;
    use crate::message::{Peer, PeerRequest};
    use crate::protocol::{PullPriority, PullRequest};

    #[test]
    fn requester_with_many_long_reads_leaves_a_reader_to_the_others() {
        let queue = ReadQueue::default();
        let send_job = |seed| {
            let peer = Peer { id: PublicKey([seed; 32]), link: None };
            let request = PeerRequest { peer, request_id: 0, topic: Topic([0; 32]) };
            queue.send(ReadJob::Pull(
                request,
                PullRequest::Events(Vec::new()),
                PullPriority::Scan,
                0,
            ));
        };
        let start_job = || queue.state.lock().start_job().and_then(|job| job.get_requester());
        (0..100).for_each(|_| send_job(1));
        assert_eq!(std::iter::from_fn(start_job).count(), READER_COUNT - 1);
        send_job(2);
        assert_eq!(start_job(), Some((&PublicKey([2; 32])).into()));
    }
}
