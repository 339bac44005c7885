//! The output of one device connection: responses, urgent messages, live frames, short answers, and then backlog.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::fragment::Manifest;
use hoska_wire::frame::{FrontCoded, Handle, RelayFrame, ReplicaVersion, RequestId};
use hoska_wire::{ShortId, codec};

use crate::endpoint::{Time, is_backlog};

/// A reader is slow if its live frames exceed this length for [`SLOW_READER_TIMEOUT`].
const SLOW_READER_LENGTH: usize = 64 << 10;
const SLOW_READER_TIMEOUT: Duration = Duration::from_secs(3);
/// A reader is slow as soon as its live frames exceed this length.
const MAX_LIVE_LENGTH: usize = 8 << 20;
/// The clock follows this many bytes of live frames, so that the device can measure their queue.
const CLOCK_INTERVAL_LENGTH: u32 = 4 << 10;
/// An urgent message overtakes the live frames if they exceed this length.
const MAX_URGENT_WAIT_LENGTH: usize = 4 << 10;
/// The capacity that an empty live queue keeps.
const RETAINED_CAPACITY: usize = 64;

/// A frame that is encoded once for all subscribers, who differ only in their handle.
#[derive(Clone, Debug)]
pub(super) struct SharedFrame(
    /// The index of the handle in the encoding, the number of bytes that front coding has elided,
    /// those bytes, and then the encoding with the handle 0.
    Arc<[u8]>,
);

impl SharedFrame {
    pub fn encode_delivery(previous: &[u8], encoding: &Bytes) -> Self {
        let envelope = FrontCoded::compress(previous, encoding);
        let prefix = &encoding[..envelope.shared_length.into()];
        Self::encode_with_prefix(1, prefix, &RelayFrame::Deliver { handle: 0, envelope })
    }

    pub fn encode_offer(manifest: Manifest) -> Self {
        Self::encode(1, &RelayFrame::OfferEvent { handle: 0, manifest })
    }

    pub fn encode_checkpoint(versions: Vec<ReplicaVersion>) -> Self {
        Self::encode(1, &RelayFrame::DigestChanged { handle: 0, versions })
    }

    pub fn encode_broadcast(payload: Bytes) -> Self {
        Self::encode(1, &RelayFrame::Broadcast { handle: 0, payload })
    }

    pub fn encode_announcement(ids: Vec<ShortId>) -> Self {
        Self::encode(2, &RelayFrame::Announce(vec![(0, ids)]))
    }

    fn encode(handle_index: u8, frame: &RelayFrame) -> Self {
        Self::encode_with_prefix(handle_index, &[], frame)
    }

    fn encode_with_prefix(handle_index: u8, prefix: &[u8], frame: &RelayFrame) -> Self {
        let mut bytes = Vec::with_capacity(512);
        bytes.extend([handle_index, prefix.len() as u8]);
        bytes.extend_from_slice(prefix);
        codec::encode_into(frame, &mut bytes);
        Self(bytes.into())
    }

    /// Returns the elided bytes and the encoding.
    fn split_prefix(&self) -> (&[u8], &[u8]) {
        self.0[2..].split_at(self.0[1].into())
    }

    fn get_length(&self) -> usize {
        1 + self.split_prefix().1.len()
    }

    /// Returns the same delivery without front coding, or `None` for any other frame.
    fn expand_delivery(&self) -> Option<Self> {
        let (prefix, encoding) = self.split_prefix();
        let RelayFrame::Deliver { envelope, .. } = codec::decode(encoding).ok()? else {
            return None;
        };
        Some(Self::encode_delivery(&[], &envelope.expand(prefix).ok()?))
    }

    /// Appends what [`codec::write_frame`] would for the frame with `handle`.
    fn write(&self, mut handle: Handle, buffer: &mut Vec<u8>) {
        let (before, after) = self.split_prefix().1.split_at(usize::from(self.0[0]));
        let handle_length = (handle | 1).ilog2() as usize / 7 + 1;
        let length = (before.len() + handle_length + after.len() - 1) as u32;
        buffer.extend_from_slice(&length.to_be_bytes()[1..]);
        buffer.extend_from_slice(before);
        while handle >= 0x80 {
            buffer.push(handle as u8 | 0x80);
            handle >>= 7;
        }
        buffer.push(handle as u8);
        buffer.extend_from_slice(&after[1..]);
    }
}

/// Changes whenever a device may have missed the predecessor of a front-coded envelope.
pub(super) type Generation = u32;

#[derive(Debug, Default)]
pub(super) struct Outbox {
    live: VecDeque<(Handle, SharedFrame)>,
    /// Deliveries without front coding, which precede `live`.
    urgent: VecDeque<(Handle, SharedFrame)>,
    /// The subscriptions whose next delivery in `live` is not coded against the last written one.
    overtaken_handles: BTreeSet<Handle>,
    /// That of `live` and `urgent`.
    live_length: usize,
    live_since: Time,
    /// The bytes of live frames that have been written since their last clock.
    untimed_length: u32,
    generation: Generation,
    /// The subscriptions whose frames were dropped. Until they are reported, all others are too.
    skipped_handles: BTreeSet<Handle>,
    responses: Vec<u8>,
    has_expedited_response: bool,
    short_answers: Vec<u8>,
    /// Each with its query. A fragment has none.
    long_answers: VecDeque<(Option<RequestId>, Vec<u8>)>,
    answers_length: usize,
}

impl Outbox {
    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn restart_front_coding(&mut self) {
        self.generation = self.generation.wrapping_add(1);
    }

    pub fn live_length(&self) -> usize {
        self.live_length
    }

    pub fn responses_length(&self) -> usize {
        self.responses.len()
    }

    pub fn answers_length(&self) -> usize {
        self.answers_length
    }

    /// The number of subscriptions that the next write tells to compare again.
    pub fn skipped_count(&self) -> usize {
        self.skipped_handles.len()
    }

    /// Returns true if the device would take a delay of the responses for a failure of the relay.
    pub fn has_expedited_response(&self) -> bool {
        self.has_expedited_response
    }

    pub fn has_backlog(&self) -> bool {
        !self.long_answers.is_empty()
    }

    /// Returns true if nothing but backlog is queued.
    pub fn is_empty(&self) -> bool {
        self.live_length == 0
            && self.skipped_handles.is_empty()
            && self.responses.is_empty()
            && self.short_answers.is_empty()
    }

    /// Discards everything but the responses.
    pub fn discard_events(&mut self) {
        *self = Self { responses: std::mem::take(&mut self.responses), ..Self::default() };
    }

    pub fn push_response(&mut self, frame: &RelayFrame) {
        self.has_expedited_response |= matches!(
            frame,
            RelayFrame::Welcome
                | RelayFrame::Heartbeat
                | RelayFrame::Idle
                | RelayFrame::Echo(_)
                | RelayFrame::Suspected(_)
                | RelayFrame::Uploaded { .. }
                | RelayFrame::Receipt { .. }
                | RelayFrame::Close(_)
        );
        codec::write_frame(frame, &mut self.responses);
    }

    /// Like [`Self::push_response`], and starts a write of responses to uploads with the clock.
    pub fn push_timed_response(&mut self, frame: &RelayFrame, now: Time) {
        if self.responses.is_empty()
            && matches!(frame, RelayFrame::Receipt { .. } | RelayFrame::Uploaded { .. })
        {
            self.push_response(&RelayFrame::Clock(now.as_millis() as u32));
        }
        self.push_response(frame);
    }

    /// Queues an answer, an offer of one or a fragment, and returns the length that it occupies.
    pub fn push_answer(&mut self, frame: &RelayFrame) -> usize {
        let mut bytes = Vec::new();
        codec::write_frame(frame, &mut bytes);
        let length = bytes.len();
        self.answers_length += length;
        match frame {
            RelayFrame::Answer { request_id, answer, .. } if is_backlog(answer, length) => {
                self.long_answers.push_back((Some(*request_id), bytes));
            }
            RelayFrame::Fragment(_) => self.long_answers.push_back((None, bytes)),
            _ => self.short_answers.append(&mut bytes),
        }
        length
    }

    /// Drops the live frames of a slow reader, so that they cannot delay its answers for long.
    pub fn discard_stale_live(&mut self, now: Time) {
        if self.live_length > SLOW_READER_LENGTH
            && (self.live_length > MAX_LIVE_LENGTH || now > self.live_since + SLOW_READER_TIMEOUT)
        {
            for queue in [&mut self.live, &mut self.urgent] {
                self.skipped_handles.extend(std::mem::take(queue).iter().map(|entry| entry.0));
            }
            self.live_length = 0;
        }
    }

    pub fn push_live(&mut self, handle: Handle, frame: &SharedFrame, now: Time) {
        self.push_frame(handle, frame, false, now);
    }

    /// Returns true if an urgent message should overtake the queued frames.
    pub fn is_behind(&self) -> bool {
        self.live_length > MAX_URGENT_WAIT_LENGTH
    }

    /// With `is_overtaking`, neither `frame` nor the next delivery of `handle` may be front-coded.
    pub fn push_frame(
        &mut self,
        handle: Handle,
        frame: &SharedFrame,
        is_overtaking: bool,
        now: Time,
    ) {
        self.discard_stale_live(now);
        if self.live_length == 0 {
            self.live_since = now;
        }
        if self.skipped_handles.is_empty() {
            self.live_length += frame.get_length();
            let queue = if is_overtaking { &mut self.urgent } else { &mut self.live };
            queue.push_back((handle, frame.clone()));
        } else {
            self.skipped_handles.insert(handle);
        }
    }

    /// Drops the live frames of `handles`.
    pub fn discard_live(&mut self, handles: &BTreeSet<Handle>) {
        self.live.retain(|(handle, _)| !handles.contains(handle));
        self.urgent.retain(|(handle, _)| !handles.contains(handle));
        let frames = self.live.iter().chain(&self.urgent);
        self.live_length = frames.map(|(_, frame)| frame.get_length()).sum();
    }

    /// Drops the long answers. Returns their requests and their total length.
    pub fn discard_backlog(&mut self) -> (Vec<RequestId>, usize) {
        let (mut request_ids, mut length) = (Vec::new(), 0);
        self.long_answers.retain(|(request_id, answer)| {
            request_ids.extend(*request_id);
            length += request_id.map_or(0, |_| answer.len());
            request_id.is_none()
        });
        self.answers_length -= length;
        (request_ids, length)
    }

    pub fn take_responses(&mut self, buffer: &mut Vec<u8>) {
        if !self.skipped_handles.is_empty() {
            let handles = std::mem::take(&mut self.skipped_handles).into_iter().collect();
            self.push_response(&RelayFrame::Skipped(handles));
            self.restart_front_coding();
        }
        buffer.extend_from_slice(&std::mem::take(&mut self.responses));
        self.has_expedited_response = false;
    }

    /// Appends the responses, live frames until they reach `max_length`, and the short answers.
    pub fn take_live(&mut self, buffer: &mut Vec<u8>, max_length: usize, now: Time) {
        self.take_responses(buffer);
        let end = buffer.len() + max_length;
        while buffer.len() < end
            && let Some((handle, frame)) = self.pop_live()
        {
            frame.write(handle, buffer);
            self.untimed_length += frame.get_length() as u32;
            if self.untimed_length >= CLOCK_INTERVAL_LENGTH {
                self.untimed_length = 0;
                codec::write_frame(&RelayFrame::Clock(now.as_millis() as u32), buffer);
            }
        }
        if self.live_length == 0 {
            self.live.shrink_to(RETAINED_CAPACITY);
            self.urgent.shrink_to_fit();
            self.overtaken_handles.clear();
        }
        self.answers_length -= self.short_answers.len();
        buffer.extend_from_slice(&std::mem::take(&mut self.short_answers));
    }

    fn pop_live(&mut self) -> Option<(Handle, SharedFrame)> {
        let is_overtaking = !self.urgent.is_empty();
        let (handle, frame) = self.urgent.pop_front().or_else(|| self.live.pop_front())?;
        self.live_length -= frame.get_length();
        if is_overtaking {
            self.overtaken_handles.insert(handle);
        } else if self.overtaken_handles.contains(&handle)
            && let Some(expanded) = frame.expand_delivery()
        {
            self.overtaken_handles.remove(&handle);
            return Some((handle, expanded));
        }
        Some((handle, frame))
    }

    /// Appends long answers to `buffer` until they reach `max_length`, and returns their number.
    pub fn take_backlog(&mut self, buffer: &mut Vec<u8>, max_length: usize) -> usize {
        let (end, answer_count) = (buffer.len() + max_length, self.long_answers.len());
        while buffer.len() < end
            && let Some((request_id, answer)) = self.long_answers.pop_front()
        {
            self.answers_length -= answer.len();
            buffer.extend_from_slice(&answer);
            // Fragments in one TLS record would arrive together, and the link would idle in between.
            if request_id.is_none() {
                break;
            }
        }
        answer_count - self.long_answers.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_frames_equal_the_encoding_of_the_wire_types() {
        let (payload, ids) = (Bytes::from(vec![7; 300]), vec![ShortId([9; 12]); 3]);
        let envelope = FrontCoded { shared_length: 71, suffix: payload.clone() };
        for handle in [0, 1, 127, 128, 16_383, 16_384, Handle::MAX] {
            let (mut actual, mut expected) = (Vec::new(), Vec::new());
            SharedFrame::encode_delivery(&[7; 71], &vec![7; 371].into()).write(handle, &mut actual);
            SharedFrame::encode_broadcast(payload.clone()).write(handle, &mut actual);
            SharedFrame::encode_announcement(ids.clone()).write(handle, &mut actual);
            for frame in [
                RelayFrame::Deliver { handle, envelope: envelope.clone() },
                RelayFrame::Broadcast { handle, payload: payload.clone() },
                RelayFrame::Announce(vec![(handle, ids.clone())]),
            ] {
                codec::write_frame(&frame, &mut expected);
            }
            assert_eq!(actual, expected, "handle {handle}");
        }
    }
}
