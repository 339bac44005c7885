//! The output of one link: responses, then events, then backlog.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::endpoint::{MAX_SHORT_ANSWER_LENGTH, Time, Traffic, is_backlog};
use crate::protocol::{LeaseFrame, PeerFrame, PeerRequestId, PullPriority, ReplicationFrame};

/// A link with more or older unsent answers takes no more. They would arrive after their queries
/// have timed out, and waste the bandwidth that the retries need.
pub(crate) const MAX_BACKLOG_LENGTH: usize = 2 << 20;
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// An answer that is still unsent is replaced by a refusal, before the edge's query times out.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(2500);
/// A link whose events wait this long is slower than what is sent over it.
const STANDING_QUEUE_AGE: Duration = Duration::from_millis(200);
/// With a standing queue of this length or age, a link takes no publishes of any class.
const MAX_LIVE_LENGTH: usize = 1 << 20;
const MAX_LIVE_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct LinkOutput {
    /// The short frames, which pass the events.
    responses: Vec<u8>,
    /// One of them should not wait for the uplink.
    has_expedited_response: bool,
    /// Indexed by [`Traffic`].
    queues: [FrameQueue; 2],
}

#[derive(Default)]
struct FrameQueue {
    frames: VecDeque<QueuedFrame>,
    length: usize,
    /// The part of `length` that answers queries.
    answer_length: usize,
}

struct QueuedFrame {
    encoding: Bytes,
    /// The query that the frame answers, if any.
    request_id: Option<PeerRequestId>,
    /// The first tick since it was queued.
    queued_at: Option<Time>,
}

impl FrameQueue {
    fn push_frame(&mut self, encoding: Bytes, request_id: Option<PeerRequestId>) {
        self.length += encoding.len();
        self.answer_length += request_id.map_or(0, |_| encoding.len());
        self.frames.push_back(QueuedFrame { encoding, request_id, queued_at: None });
    }

    fn get_age(&self, now: Time) -> Duration {
        now - self.frames.front().and_then(|frame| frame.queued_at).unwrap_or(now)
    }
}

impl LinkOutput {
    pub fn get_length(&self) -> usize {
        self.responses.len() + self.queues.iter().map(|queue| queue.length).sum::<usize>()
    }

    pub fn has_frames(&self, traffic: Traffic) -> bool {
        self.queues[traffic as usize].length > 0
            || (traffic == Traffic::Live && !self.responses.is_empty())
    }

    /// Returns true if an event would wait in a standing queue.
    pub fn is_behind(&self, now: Time) -> bool {
        self.queues[Traffic::Live as usize].get_age(now) > STANDING_QUEUE_AGE
    }

    /// Returns true if a publish would probably time out in the queue.
    pub fn is_full(&self, now: Time) -> bool {
        let live = &self.queues[Traffic::Live as usize];
        self.is_behind(now) && (live.length > MAX_LIVE_LENGTH || live.get_age(now) > MAX_LIVE_AGE)
    }

    pub fn get_backlog_length(&self) -> usize {
        self.queues[Traffic::Backlog as usize].length
    }

    /// Returns the length of the backlog that is no answer to a query.
    pub fn get_replication_length(&self) -> usize {
        self.get_backlog_length() - self.queues[Traffic::Backlog as usize].answer_length
    }

    pub fn get_backlog_age(&self, now: Time) -> Duration {
        self.queues[Traffic::Backlog as usize].get_age(now)
    }

    pub fn is_backlog_full(&self, now: Time) -> bool {
        let backlog = &self.queues[Traffic::Backlog as usize];
        backlog.length > MAX_BACKLOG_LENGTH || backlog.get_age(now) > MAX_BACKLOG_AGE
    }

    pub fn push_frame(&mut self, frame: &PeerFrame, encoding: &Bytes) {
        let (traffic, request_id) = match frame {
            PeerFrame::Answer { request_id, result: Ok(result) }
                if is_backlog(&result.answer, encoding.len()) =>
            {
                (Traffic::Backlog, Some(*request_id))
            }
            PeerFrame::Replication(ReplicationFrame::Pulled {
                priority: PullPriority::Awaited,
                ..
            }) if encoding.len() <= MAX_SHORT_ANSWER_LENGTH => (Traffic::Live, None),
            PeerFrame::Replication(_) => (Traffic::Backlog, None),
            PeerFrame::Publish { .. }
            | PeerFrame::Push { .. }
            | PeerFrame::Announce(_)
            | PeerFrame::Resend { .. }
            | PeerFrame::Digest { .. }
            | PeerFrame::Upload { .. }
            | PeerFrame::Broadcast { .. }
            | PeerFrame::PushBroadcast { .. } => (Traffic::Live, None),
            _ => {
                self.has_expedited_response |= matches!(
                    frame,
                    PeerFrame::Directory { .. }
                        | PeerFrame::DirectoryRequest(_)
                        | PeerFrame::Heartbeat
                        | PeerFrame::Probe(_)
                        | PeerFrame::ProbeResponse(_)
                        | PeerFrame::Alarm(_)
                        | PeerFrame::CopyReport(_)
                        | PeerFrame::CopyReportReceived
                        | PeerFrame::RequestWatermark(_)
                        | PeerFrame::Watermark(_)
                        | PeerFrame::Lease(LeaseFrame::Watermark(_))
                );
                return self.responses.extend_from_slice(encoding);
            }
        };
        self.queues[traffic as usize].push_frame(encoding.clone(), request_id);
    }

    pub fn take_expedited_responses(&mut self, buffer: &mut Vec<u8>) {
        if self.has_expedited_response {
            self.take_responses(buffer);
        }
    }

    fn take_responses(&mut self, buffer: &mut Vec<u8>) {
        self.has_expedited_response = false;
        buffer.extend_from_slice(&std::mem::take(&mut self.responses));
    }

    /// Appends whole frames of `traffic` to `buffer` until they reach `max_length`. Live frames
    /// follow all responses.
    pub fn take_frames(&mut self, traffic: Traffic, buffer: &mut Vec<u8>, max_length: usize) {
        if traffic == Traffic::Live {
            self.take_responses(buffer);
        }
        let end = buffer.len() + max_length;
        let queue = &mut self.queues[traffic as usize];
        while let Some(frame) = queue.frames.pop_front_if(|_| buffer.len() < end) {
            queue.length -= frame.encoding.len();
            queue.answer_length -= frame.request_id.map_or(0, |_| frame.encoding.len());
            buffer.extend_from_slice(&frame.encoding);
        }
    }

    /// Records the time for new frames. Removes the answers that have waited for
    /// [`ANSWER_TIMEOUT`], and returns their requests.
    pub fn advance_time(&mut self, now: Time) -> Vec<PeerRequestId> {
        for queue in &mut self.queues {
            let new_frames = queue.frames.iter_mut().rev().take_while(|it| it.queued_at.is_none());
            new_frames.for_each(|frame| frame.queued_at = Some(now));
        }
        let (backlog, mut request_ids) = (&mut self.queues[Traffic::Backlog as usize], Vec::new());
        backlog.frames.retain(|frame| {
            let is_expired = frame.queued_at.is_some_and(|time| now >= time + ANSWER_TIMEOUT);
            let Some(request_id) = frame.request_id.filter(|_| is_expired) else { return true };
            request_ids.push(request_id);
            backlog.length -= frame.encoding.len();
            backlog.answer_length -= frame.encoding.len();
            false
        });
        request_ids
    }
}
