//! A minimal device that records what a relay sends. It can also follow topics, by comparing and
//! reading whenever it subscribes or is told to resync.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Bytes, BytesMut};
use hoska_wire::frame::{
    DeviceFrame, Handle, Holder, Refusal, RelayFrame, RequestId, Subscription, SubscriptionMode,
};
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::{Class, Digest, Envelope, Epoch, EventId, RelayId, ShortId, Topic, codec};

use crate::support::{WRAP_HINT, list_ids};

/// Everything that came back for one request.
#[derive(Debug, Default)]
pub struct Outcome {
    pub published_ids: Vec<EventId>,
    pub receipts: BTreeSet<RelayId>,
    pub refusal: Option<Refusal>,
    /// The holder, whether it was complete, and its answer.
    pub answer: Option<(RelayId, bool, Answer)>,
    pub horizon: Epoch,
}

#[derive(Default)]
pub struct Device {
    pub output: Vec<u8>,
    pub is_reading_paused: bool,
    pub outcomes: Vec<Outcome>,
    pub delivered: Vec<Envelope>,
    /// The events that were delivered or read.
    pub known_ids: BTreeSet<EventId>,
    pub announced: Vec<ShortId>,
    pub broadcasts: Vec<Bytes>,
    pub unreachable_relays: Vec<RelayId>,
    pub resync_count: usize,
    pub heartbeat_count: usize,
    pub directory_count: usize,
    pub received_length: usize,
    pub close_reason: Option<Refusal>,
    input: BytesMut,
    /// The topic of each handle, and its previous envelope.
    subscriptions: Vec<(Topic, Bytes)>,
    followed_topics: BTreeSet<Topic>,
    /// The topic of each query that following has made and that has no answer.
    follow_requests: BTreeMap<RequestId, Topic>,
    stale_topics: BTreeSet<Topic>,
}

pub fn span_class(class: Class) -> Range {
    Range { class, first: 0, last: Epoch::MAX }
}

impl Device {
    pub fn send(&mut self, frame: &DeviceFrame) {
        codec::write_frame(frame, &mut self.output);
    }

    pub fn subscribe(&mut self, topic: Topic, mode: SubscriptionMode) {
        let handle = self.subscriptions.len() as Handle;
        self.subscriptions.push((topic, Bytes::new()));
        let subscriptions = vec![Subscription { handle, topic, wrap_hint: WRAP_HINT }];
        self.send(&DeviceFrame::Subscribe { mode, subscriptions });
    }

    pub fn follow(&mut self, topic: Topic) {
        self.subscribe(topic, SubscriptionMode::Deliver);
        self.followed_topics.insert(topic);
        self.stale_topics.insert(topic);
    }

    /// Returns the index of the outcome.
    pub fn publish(&mut self, envelopes: &[Envelope]) -> usize {
        let index = self.publish_bytes(envelopes.iter().map(|envelope| envelope.bytes().clone()));
        self.outcomes[index].published_ids = list_ids(envelopes);
        index
    }

    pub fn publish_bytes(&mut self, envelopes: impl IntoIterator<Item = Bytes>) -> usize {
        let (request_id, envelopes) = (self.add_outcome(), envelopes.into_iter().collect());
        self.send(&DeviceFrame::Publish { request_id, envelopes });
        request_id as usize
    }

    pub fn query(&mut self, topic: Topic, holder: Holder, query: Query) -> usize {
        let request_id = self.add_outcome();
        self.send(&DeviceFrame::Query { request_id, topic, wrap_hint: WRAP_HINT, holder, query });
        request_id as usize
    }

    pub fn get_delivered_ids(&self) -> Vec<EventId> {
        list_ids(&self.delivered)
    }

    fn add_outcome(&mut self) -> RequestId {
        self.outcomes.push(Outcome::default());
        self.outcomes.len() as RequestId - 1
    }

    pub fn compare_stale_topics(&mut self) {
        for topic in std::mem::take(&mut self.stale_topics) {
            let ranges = vec![(span_class(Class::Control), Digest::default().to_fingerprint())];
            let index = self.query(topic, Holder::Any, Query::Compare(ranges));
            self.follow_requests.insert(index as RequestId, topic);
        }
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        self.received_length += bytes.len();
        self.input.extend_from_slice(bytes);
        while let Some(payload) = codec::split_frame(&mut self.input).unwrap() {
            self.handle_frame(codec::decode(&payload).unwrap());
        }
    }

    fn handle_frame(&mut self, frame: RelayFrame) {
        match frame {
            RelayFrame::Welcome => {}
            RelayFrame::Unreachable(relays) => self.unreachable_relays = relays,
            RelayFrame::DirectoryRequest => {}
            RelayFrame::Directory(_) => self.directory_count += 1,
            RelayFrame::Deliver { handle, envelope } => {
                let (topic, previous) = &mut self.subscriptions[handle as usize];
                *previous = envelope.expand(previous).unwrap();
                let envelope = Envelope::parse(previous.clone()).unwrap();
                assert_eq!(envelope.topic(), *topic);
                self.known_ids.insert(envelope.id());
                self.delivered.push(envelope);
            }
            RelayFrame::Announce(lists) => {
                self.announced.extend(lists.into_iter().flat_map(|list| list.1))
            }
            RelayFrame::Resync(handles) => {
                self.resync_count += 1;
                let topics = handles.iter().map(|handle| self.subscriptions[*handle as usize].0);
                self.stale_topics
                    .extend(topics.filter(|topic| self.followed_topics.contains(topic)));
            }
            RelayFrame::Receipt { request_id, receipt } => {
                let outcome = &mut self.outcomes[request_id as usize];
                assert_eq!(receipt.verify(&outcome.published_ids), Ok(()));
                outcome.receipts.insert(receipt.relay);
            }
            RelayFrame::Answer { request_id, holder, is_complete, horizon, answer } => {
                if let Some(topic) = self.follow_requests.remove(&request_id) {
                    self.continue_following(topic, holder, &answer);
                }
                let outcome = &mut self.outcomes[request_id as usize];
                assert!(outcome.answer.is_none() && outcome.refusal.is_none());
                outcome.horizon = horizon;
                outcome.answer = Some((holder, is_complete, answer));
            }
            RelayFrame::Refused { request_id, refusal, .. } => {
                self.stale_topics.extend(self.follow_requests.remove(&request_id));
                assert_eq!(self.outcomes[request_id as usize].refusal.replace(refusal), None);
            }
            RelayFrame::Broadcast { payload, .. } => self.broadcasts.push(payload),
            RelayFrame::Heartbeat => self.heartbeat_count += 1,
            RelayFrame::Close(refusal) => self.close_reason = Some(refusal),
        }
    }

    /// Reads everything from the holder that answered the comparison. A topic fits in one page.
    fn continue_following(&mut self, topic: Topic, holder: RelayId, answer: &Answer) {
        if let Answer::Read { envelopes, next } = answer {
            assert_eq!(*next, None);
            let envelopes = envelopes.expand().unwrap().into_iter();
            return self
                .known_ids
                .extend(envelopes.map(|bytes| Envelope::parse(bytes).unwrap().id()));
        }
        for class in [Class::Control, Class::Urgent, Class::Message] {
            let query = Query::Read { range: span_class(class), skip: 0, max_bytes: u32::MAX };
            let index = self.query(topic, Holder::Exactly(holder), query);
            self.follow_requests.insert(index as RequestId, topic);
        }
    }
}
