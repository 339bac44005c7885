//! Serves the pulls of each peer as fast as its link takes their pages.
//!
//! A refusal would end a pull, and a retry would repeat its work. So requests wait here instead.
//!
//! Nothing passes a page that is being written, and answers queue behind pages. So a scan has a window
//! that follows the rate of its link.

use std::collections::VecDeque;
use std::time::Duration;

use hoska_wire::query::MAX_PAGE_BYTES;

use super::ReplicaServer;
use crate::cost::get_pull_cost;
use crate::endpoint::Time;
use crate::message::{Peer, PeerRequest, ReadJob};
use crate::peers::MAX_BACKLOG_LENGTH;
use crate::protocol::{PeerFrame, PullPriority, PullRequest, ReplicationFrame};
use crate::refusal::OVERLOADED;
use crate::workers::Io;

/// Above the number of pulls that a relay runs with one peer.
const MAX_QUEUED_PULLS: usize = 1024;
const MIN_SCAN_PAGE_BYTES: u32 = 32 << 10;
/// The unsent pages of a scan.
const SCAN_WINDOW_PAGE_COUNT: usize = 4;
/// The pages of a scan shrink while output waits longer than this, and grow while none waits.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct PullQueue {
    /// Indexed by [`PullPriority`].
    queues: [VecDeque<(PeerRequest, PullRequest)>; 3],
    /// The cost of the requests that the readers have.
    read_cost: usize,
    /// How many times the pages of a scan have doubled from [`MIN_SCAN_PAGE_BYTES`].
    page_exponent: u32,
    /// Whether a scan has requested events since the last tick.
    has_scan_page: bool,
}

impl PullQueue {
    fn get_scan_page_bytes(&self) -> u32 {
        MIN_SCAN_PAGE_BYTES << self.page_exponent
    }

    fn adapt_scan_pages(&mut self, write_delay: Duration) {
        let has_scan_page = std::mem::take(&mut self.has_scan_page);
        if write_delay > MAX_WRITE_DELAY {
            self.page_exponent = self.page_exponent.saturating_sub(1);
        } else if has_scan_page && write_delay.is_zero() {
            self.page_exponent += u32::from(self.get_scan_page_bytes() < MAX_PAGE_BYTES);
        }
    }
}

impl ReplicaServer {
    pub fn serve_pull(
        &mut self,
        io: &mut Io,
        request @ PeerRequest { peer, request_id, .. }: PeerRequest,
        pull: PullRequest,
        priority: PullPriority,
        now: Time,
    ) {
        self.context.metrics.served_pulls.inc();
        let queue = &mut self.pulls.entry(peer).or_default().queues[priority as usize];
        if queue.len() < MAX_QUEUED_PULLS && pull.is_within_limits() {
            queue.push_back((request, pull));
            self.advance_pulls(io, peer, now);
        } else {
            let frame = ReplicationFrame::Pulled { request_id, priority, result: Err(OVERLOADED) };
            io.peers.send_frame(peer, PeerFrame::Replication(frame));
        }
    }

    pub(super) fn advance_all_pulls(&mut self, io: &mut Io, now: Time) {
        for peer in Vec::from_iter(self.pulls.keys().copied()) {
            let write_delay = io.peers.get_write_delay(peer, now);
            self.pulls.entry(peer).and_modify(|pulls| pulls.adapt_scan_pages(write_delay));
            self.advance_pulls(io, peer, now);
        }
    }

    /// Starts the reads for which the link to `peer` has room.
    pub(super) fn advance_pulls(&mut self, io: &mut Io, peer: Peer, now: Time) {
        for priority in [PullPriority::Awaited, PullPriority::Normal, PullPriority::Scan] {
            self.start_pull_reads(io, peer, priority, now);
        }
    }

    /// Sends the response `frame` to a pull whose read had `cost`.
    pub(super) fn finish_pull_read(
        &mut self,
        io: &mut Io,
        peer: Peer,
        frame: PeerFrame,
        cost: usize,
    ) {
        let Some(pulls) = self.pulls.get_mut(&peer) else { return };
        pulls.read_cost -= cost;
        io.peers.send_frame(peer, frame);
    }

    fn start_pull_reads(&mut self, io: &mut Io, peer: Peer, priority: PullPriority, now: Time) {
        if priority != PullPriority::Awaited && io.peers.is_congested(peer, now) {
            return;
        }
        let queued_length = io.peers.get_backlog_length(peer);
        let (is_scan, page_length) =
            (matches!(priority, PullPriority::Scan), io.peers.get_replication_length(peer));
        while self.reads.can_admit((&peer.id).into())
            && let Some(pulls) = self.pulls.get_mut(&peer)
            && queued_length + pulls.read_cost < MAX_BACKLOG_LENGTH
            && let max_bytes = if is_scan { pulls.get_scan_page_bytes() } else { MAX_PAGE_BYTES }
            && (!is_scan
                || page_length / max_bytes as usize + pulls.read_cost / (MAX_PAGE_BYTES as usize)
                    < SCAN_WINDOW_PAGE_COUNT)
            && let Some((request, pull)) = pulls.queues[priority as usize].pop_front()
        {
            pulls.has_scan_page |= is_scan && matches!(pull, PullRequest::Events(_));
            let cost = get_pull_cost(&pull);
            pulls.read_cost += cost;
            self.reads.add((&peer.id).into(), cost);
            io.workers.send_to_readers(ReadJob::Pull(request, pull, priority, max_bytes));
        }
    }
}
