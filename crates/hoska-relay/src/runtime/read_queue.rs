//! The readers' queue. Requesters take turns, and none occupies every reader, so long reads delay
//! only those of the same requester.
//!
//! Drafts, replication and all other queries each get a third of the turns while they need them. A
//! fleet's comparisons thus delay neither a seal nor the copy that would make them unnecessary.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::{Condvar, Mutex};

use crate::message::ReadJob;
use crate::shares::Requester;

/// Readers mostly wait for the disk, so their number does not depend on the cores.
pub(super) const READER_COUNT: usize = 4;
const LANE_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct ReadQueue {
    state: Mutex<State>,
    has_job: Condvar,
}

#[derive(Default)]
struct State {
    /// Indexed by [`get_lane_index`].
    lanes: [Lane; LANE_COUNT],
    next_lane_index: usize,
    /// The requester of each running job.
    running: Vec<Option<Requester>>,
    is_closed: bool,
}

#[derive(Default)]
struct Lane {
    /// No queue is empty.
    jobs: BTreeMap<Option<Requester>, VecDeque<ReadJob>>,
    /// The keys of `jobs`, in the order of their turns.
    turns: VecDeque<Option<Requester>>,
}

fn get_lane_index(job: &ReadJob) -> usize {
    match job {
        ReadJob::Query { is_for_draft: true, .. } => 0,
        ReadJob::Pull(..) => 1,
        ReadJob::Query { .. } | ReadJob::Scrub(_) => 2,
    }
}

impl Lane {
    fn take_job(&mut self, running: &[Option<Requester>]) -> Option<ReadJob> {
        let may_start = |requester: &Option<Requester>| {
            running.iter().filter(|other| *other == requester).count() < READER_COUNT - 1
        };
        let requester = self.turns.remove(self.turns.iter().position(may_start)?)?;
        let jobs = self.jobs.get_mut(&requester)?;
        let job = jobs.pop_front();
        if jobs.is_empty() {
            self.jobs.remove(&requester);
        } else {
            self.turns.push_back(requester);
        }
        job
    }
}

impl State {
    fn start_job(&mut self) -> Option<ReadJob> {
        let mut indices = (0..LANE_COUNT).map(|it| (self.next_lane_index + it) % LANE_COUNT);
        let job = indices.find_map(|index| self.lanes[index].take_job(&self.running))?;
        self.next_lane_index = get_lane_index(&job) + 1;
        self.running.push(job.get_requester());
        Some(job)
    }
}

impl ReadQueue {
    pub fn send(&self, job: ReadJob) {
        let (mut state, requester) = (self.state.lock(), job.get_requester());
        let lane = &mut state.lanes[get_lane_index(&job)];
        if !lane.jobs.contains_key(&requester) {
            lane.turns.push_back(requester);
        }
        lane.jobs.entry(requester).or_default().push_back(job);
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
        if state.lanes.iter().any(|lane| !lane.turns.is_empty()) {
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
    use hoska_wire::coverage::Coverage;
    use hoska_wire::query::Query;
    use hoska_wire::signature::PublicKey;
    use hoska_wire::{Topic, WrapHint};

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

    #[test]
    fn draft_and_pull_pass_the_comparisons_of_a_fleet() {
        let queue = ReadQueue::default();
        let peer = Peer { id: PublicKey([0; 32]), link: None };
        let request = PeerRequest { peer, request_id: 0, topic: Topic([0; 32]) };
        let build_query = |seed, is_for_draft| ReadJob::Query {
            request,
            requester: (&PublicKey([seed; 32])).into(),
            wrap_hint: WrapHint([0; 4]),
            query: Query::Compare(Vec::new()),
            coverage: Coverage::default(),
            is_for_draft,
        };
        (1..=200).for_each(|seed| queue.send(build_query(seed, false)));
        queue.send(ReadJob::Pull(request, PullRequest::Events(Vec::new()), PullPriority::Scan, 0));
        queue.send(build_query(200, true));
        let jobs = [(); 3].map(|()| queue.run_next(|job| job).unwrap());
        assert!(jobs.iter().any(|job| matches!(job, ReadJob::Query { is_for_draft: true, .. })));
        assert!(jobs.iter().any(|job| matches!(job, ReadJob::Pull(..))));
        assert!(jobs.iter().any(|job| matches!(job, ReadJob::Query { is_for_draft: false, .. })));
    }
}
