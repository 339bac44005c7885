//! Serves the pulls of each peer as fast as its link takes their pages.
//!
//! A refusal would end a pull, and a retry would repeat its work. So requests wait here instead.

use std::collections::VecDeque;

use super::Router;
use super::link_output::MAX_BACKLOG_LENGTH;
use crate::cost::get_pull_cost;
use crate::endpoint::Time;
use crate::message::{Message, Peer, PeerRequest, ReadJob};
use crate::protocol::{PeerFrame, PullRequest, ReplicationFrame};
use crate::refusal::OVERLOADED;

/// Above the number of pulls that a relay runs with one peer.
const MAX_QUEUED_PULLS: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct PullQueue {
    /// The requests of scans are in the second queue.
    queues: [VecDeque<(PeerRequest, PullRequest)>; 2],
    /// The cost of the requests that the readers have.
    pub read_cost: usize,
}

impl Router {
    pub(super) fn serve_pull(
        &mut self,
        request @ PeerRequest { peer, request_id, .. }: PeerRequest,
        pull: PullRequest,
        is_scan: bool,
        now: Time,
    ) {
        let queue = &mut self.serving.pulls.entry(peer).or_default().queues[usize::from(is_scan)];
        if queue.len() < MAX_QUEUED_PULLS && pull.is_within_limits() {
            queue.push_back((request, pull));
            self.advance_pulls(peer, now);
        } else {
            let frame = ReplicationFrame::Pulled { request_id, result: Err(OVERLOADED) };
            self.send_frame(peer, PeerFrame::Replication(frame));
        }
    }

    pub(super) fn advance_all_pulls(&mut self, now: Time) {
        for peer in Vec::from_iter(self.serving.pulls.keys().copied()) {
            self.advance_pulls(peer, now);
        }
    }

    /// Starts the reads for which the link to `peer` has room.
    pub(super) fn advance_pulls(&mut self, peer: Peer, now: Time) {
        let backlog_length = self.get_backlog_length(peer);
        while !self.is_congested(peer, now)
            && self.serving.reads.can_admit((&peer.id).into())
            && let Some(pulls) = self.serving.pulls.get_mut(&peer)
            && backlog_length + pulls.read_cost < MAX_BACKLOG_LENGTH
            && let Some((request, pull)) = pulls.queues.iter_mut().find_map(VecDeque::pop_front)
        {
            let cost = get_pull_cost(&pull);
            pulls.read_cost += cost;
            self.serving.reads.add((&peer.id).into(), cost);
            self.messages.push(Message::Reader(ReadJob::Pull(request, pull)));
        }
    }
}
