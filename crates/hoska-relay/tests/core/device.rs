//! A minimal device that records what a relay sends. It can also follow topics, by comparing and
//! reading whenever it subscribes or is told to.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Bytes, BytesMut};
use hoska_wire::coverage::{Completeness, Coverage};
use hoska_wire::directory_transfer::{Assembly, DirectoryAssembler};
use hoska_wire::fragment::{Fragment, MAX_FRAGMENT_LENGTH, Manifest};
use hoska_wire::frame::{
    ComparisonPurpose, DeviceFrame, FrontCoded, Handle, Refusal, RelayFrame, Replica,
    ReplicaVersion, RequestId, Subscription, SubscriptionMode, to_relay_prefix,
};
use hoska_wire::lease::{Lease, LeaseRequest};
use hoska_wire::placement::Partition;
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::{
    Class, Digest, Directory, Envelope, Epoch, EventId, Fingerprint, RelayId, ShortId, Topic, codec,
};

use crate::cluster::{OPERATOR_SEED, derive_key};
use crate::support::{WRAP_HINT, list_ids};

/// Everything that came back for one request.
#[derive(Debug, Default)]
pub struct Outcome {
    pub published_ids: Vec<EventId>,
    pub receipts: BTreeSet<RelayId>,
    /// The directory version of each receipt that counts toward a write quorum.
    pub quorum_receipts: BTreeMap<RelayId, u64>,
    pub refusal: Option<Refusal>,
    pub answer: Option<Answer>,
    /// The other fields of the answer's frame.
    pub replica: Option<RelayId>,
    pub is_complete: bool,
    pub coverage: Coverage,
    pub retention_watermark: Epoch,
}

#[derive(Default)]
pub struct Device {
    pub output: Vec<u8>,
    pub is_reading_paused: bool,
    /// Whether publishes are sent as repairs.
    pub is_repairing: bool,
    pub outcomes: Vec<Outcome>,
    pub delivered: Vec<Envelope>,
    /// The events that were delivered or read.
    pub known_ids: BTreeSet<EventId>,
    pub announced: Vec<ShortId>,
    pub broadcasts: Vec<Bytes>,
    pub unreachable_relays: Vec<RelayId>,
    /// The writes of the relay to this connection.
    pub write_count: usize,
    /// The frames that have asked for a comparison.
    pub resync_count: usize,
    pub heartbeat_count: usize,
    pub overload_notice_count: usize,
    pub directory: Directory,
    pub directory_count: usize,
    pub received_length: usize,
    pub close_reason: Option<Refusal>,
    /// The replicas of each version that a checkpoint has named.
    pub versions: BTreeMap<(Topic, u32), Vec<RelayId>>,
    pub uploaded_length: Option<u32>,
    /// Each with what it states for the first subscription, unless any partition is excluded.
    pub leases: Vec<(Lease, Option<Fingerprint>)>,
    fingerprints: BTreeMap<Handle, Option<Fingerprint>>,
    excluded_partitions: Vec<Partition>,
    /// The frame that each offer replaces, and as much of its envelope as has arrived.
    offers: BTreeMap<Manifest, (RelayFrame, Vec<u8>)>,
    /// The published events, whose announcements count as their deliveries.
    own_events: BTreeMap<ShortId, Envelope>,
    assembler: DirectoryAssembler,
    input: BytesMut,
    /// The topic of each handle, and its previous envelope.
    subscriptions: Vec<(Topic, Bytes)>,
    followed_topics: BTreeSet<Topic>,
    /// The topic of each query that following has made and that has no answer.
    follow_requests: BTreeMap<RequestId, Topic>,
    stale_topics: BTreeSet<Topic>,
}

pub fn build_full_range(class: Class) -> Range {
    Range { class, first: 0, last: Epoch::MAX }
}

pub fn build_read(class: Class) -> Query {
    Query::Read { range: build_full_range(class), skip: 0, end: None, max_bytes: u32::MAX }
}

pub fn build_comparison(messages: &[Envelope]) -> Query {
    let fingerprint = list_ids(messages).into_iter().sum::<Digest>().to_fingerprint();
    Query::Compare(vec![(build_full_range(Class::Message), fingerprint)])
}

impl Outcome {
    pub fn is_saved(&self) -> bool {
        self.receipts.len() >= 2
    }

    pub fn is_overloaded(&self) -> bool {
        matches!(self.refusal, Some(Refusal::Overloaded { .. }))
    }
}

impl Device {
    pub fn send_frame(&mut self, frame: &DeviceFrame) {
        codec::write_frame(frame, &mut self.output);
    }

    pub fn subscribe_to_topic(&mut self, topic: Topic, mode: SubscriptionMode) {
        let handle = self.subscriptions.len() as Handle;
        self.subscriptions.push((topic, Bytes::new()));
        let subscriptions = vec![Subscription { handle, topic, wrap_hint: WRAP_HINT }];
        self.send_frame(&DeviceFrame::Subscribe { mode, subscriptions });
    }

    pub fn request_leases(&mut self, number: u32, directory_version: u64, renewal_age_ms: u32) {
        let request =
            LeaseRequest { number, directory_version, renewal_age_ms, follows_gap: false };
        self.send_frame(&DeviceFrame::RequestLeases(request));
    }

    pub fn follow_topic(&mut self, topic: Topic) {
        self.subscribe_to_topic(topic, SubscriptionMode::Deliver);
        self.followed_topics.insert(topic);
        self.stale_topics.insert(topic);
    }

    /// Returns the index of the outcome.
    pub fn send_publish(&mut self, envelopes: &[Envelope]) -> usize {
        let index =
            self.send_raw_publish(envelopes.iter().map(|envelope| envelope.bytes().clone()));
        self.outcomes[index].published_ids = list_ids(envelopes);
        self.own_events
            .extend(envelopes.iter().map(|event| (event.id().to_short(), event.clone())));
        index
    }

    pub fn send_raw_publish(&mut self, envelopes: impl IntoIterator<Item = Bytes>) -> usize {
        let (request_id, envelopes) = (self.add_outcome(), envelopes.into_iter().collect());
        self.send_frame(&DeviceFrame::Publish {
            request_id,
            envelopes,
            is_repair: self.is_repairing,
        });
        request_id as usize
    }

    pub fn send_publish_upload(&mut self, envelope: &Envelope) -> usize {
        let (request_id, manifest) = (self.add_outcome(), Manifest::compute(envelope.bytes()));
        self.outcomes[request_id as usize].published_ids = vec![envelope.id()];
        self.send_frame(&DeviceFrame::PublishUpload { request_id, manifest, is_repair: false });
        request_id as usize
    }

    pub fn send_query(&mut self, topic: Topic, replica: Replica, query: Query) -> usize {
        let request_id = self.add_outcome();
        if let Replica::Exactly(id) = replica {
            self.outcomes[request_id as usize].replica = Some(id);
        }
        self.send_frame(&DeviceFrame::Query {
            request_id,
            topic,
            wrap_hint: WRAP_HINT,
            replica,
            query,
        });
        request_id as usize
    }

    /// Compares the control events of the first subscription.
    pub fn send_comparison(&mut self, replica: RelayId, purpose: ComparisonPurpose) -> usize {
        let (request_id, ranges) =
            (self.add_outcome(), vec![(build_full_range(Class::Control), None)]);
        self.outcomes[request_id as usize].replica = Some(replica);
        let replica = to_relay_prefix(&replica);
        self.send_frame(&DeviceFrame::Compare {
            request_id,
            handle: 0,
            replica,
            known_version: 0,
            purpose,
            ranges,
        });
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
            self.compare_topic(topic, Replica::Any);
        }
    }

    fn compare_topic(&mut self, topic: Topic, replica: Replica) {
        let ranges = vec![(build_full_range(Class::Control), Digest::default().to_fingerprint())];
        let index = self.send_query(topic, replica, Query::Compare(ranges));
        self.follow_requests.insert(index as RequestId, topic);
    }

    pub fn receive_bytes(&mut self, bytes: &[u8]) {
        self.received_length += bytes.len();
        self.write_count += usize::from(!bytes.is_empty());
        self.input.extend_from_slice(bytes);
        while let Some(payload) = codec::split_frame(&mut self.input).unwrap() {
            self.handle_frame(codec::decode(&payload).unwrap());
        }
    }

    fn handle_frame(&mut self, frame: RelayFrame) {
        match frame {
            RelayFrame::Welcome
            | RelayFrame::DirectoryRequest(_)
            | RelayFrame::Clock(_)
            | RelayFrame::SubscriptionLimit(_)
            | RelayFrame::Suspected(_)
            | RelayFrame::PushRegistered(_)
            | RelayFrame::Echo(_) => {}
            RelayFrame::LeaseTerms(terms) => {
                self.fingerprints.retain(|_, _| !terms.is_initial);
                self.fingerprints.extend(terms.fingerprints);
                self.excluded_partitions = terms.excluded_partitions;
            }
            RelayFrame::Lease(lease) => {
                let fingerprint = self.fingerprints.get(&0).copied().flatten();
                self.leases
                    .push((lease, fingerprint.filter(|_| self.excluded_partitions.is_empty())));
            }
            RelayFrame::Unreachable(relays) => self.unreachable_relays = relays,
            RelayFrame::Directory(page) => {
                let key = derive_key(OPERATOR_SEED);
                let own = self.directory.clone().sign(&key);
                match self.assembler.add_page(page, &own, &key.public_key()) {
                    Assembly::Complete(signed) => {
                        self.directory = signed.verify(&key.public_key()).unwrap().clone();
                        self.directory_count += 1;
                    }
                    Assembly::Request(index) => {
                        self.send_frame(&DeviceFrame::DirectoryRequest(index))
                    }
                    result => assert_eq!(result, Assembly::Pending),
                }
            }
            RelayFrame::Deliver { handle, envelope } => {
                let (topic, previous) = &mut self.subscriptions[handle as usize];
                *previous = envelope.expand(previous).unwrap();
                let envelope = Envelope::parse(previous.clone()).unwrap();
                assert_eq!(envelope.topic(), *topic);
                self.record_delivery(envelope);
            }
            RelayFrame::Announce(lists) => {
                for id in lists.into_iter().flat_map(|(_, ids)| ids) {
                    self.announced.push(id);
                    let own_event = self.own_events.get(&id).cloned();
                    own_event.into_iter().for_each(|event| self.record_delivery(event));
                }
            }
            RelayFrame::Skipped(handles) => {
                self.resync_count += 1;
                let topics = handles.iter().map(|handle| self.subscriptions[*handle as usize].0);
                self.stale_topics
                    .extend(topics.filter(|topic| self.followed_topics.contains(topic)));
            }
            RelayFrame::Receipt { request_id, receipt } => {
                let outcome = &mut self.outcomes[request_id as usize];
                assert_eq!(receipt.verify(&outcome.published_ids), Ok(()));
                outcome.receipts.insert(receipt.relay);
                outcome
                    .quorum_receipts
                    .extend(receipt.directory_version.map(|version| (receipt.relay, version)));
            }
            RelayFrame::Answer { request_id, replica, coverage, retention_watermark, answer } => {
                let replica = replica.xor(self.outcomes[request_id as usize].replica).unwrap();
                if let Some(topic) = self.follow_requests.remove(&request_id) {
                    self.continue_following(topic, replica, &answer);
                }
                let outcome = &mut self.outcomes[request_id as usize];
                assert!(outcome.answer.is_none() && outcome.refusal.is_none());
                *outcome = Outcome {
                    answer: Some(answer),
                    replica: Some(replica),
                    is_complete: coverage.completeness == Completeness::Complete,
                    coverage,
                    retention_watermark,
                    ..Outcome::default()
                };
            }
            RelayFrame::Refused { request_id, refusal, .. } => {
                self.stale_topics.extend(self.follow_requests.remove(&request_id));
                assert_eq!(self.outcomes[request_id as usize].refusal.replace(refusal), None);
            }
            RelayFrame::Broadcast { payload, .. } => self.broadcasts.push(payload),
            RelayFrame::Heartbeat | RelayFrame::Idle => self.heartbeat_count += 1,
            RelayFrame::Overloaded { .. } => self.overload_notice_count += 1,
            RelayFrame::Close(refusal) => self.close_reason = Some(refusal),
            RelayFrame::DigestChanged { handle, versions } => {
                let topic = self.subscriptions[handle as usize].0;
                for ReplicaVersion { version, replicas } in versions {
                    let ids = replicas
                        .iter()
                        .map(|prefix| self.directory.resolve_prefix(prefix).unwrap());
                    let replicas = Vec::from_iter(ids);
                    let replica = replicas.first().map(|replica| Replica::Exactly(*replica));
                    if self.versions.insert((topic, version), replicas).is_none() {
                        self.resync_count += 1;
                        let replica = replica.filter(|_| self.followed_topics.contains(&topic));
                        replica.into_iter().for_each(|replica| self.compare_topic(topic, replica));
                    }
                }
            }
            RelayFrame::Uploaded { length, .. } => self.uploaded_length = Some(length),
            RelayFrame::OfferEvent { handle, manifest } => {
                let envelope = FrontCoded::compress(&[], &Bytes::new());
                self.request_offer(manifest, RelayFrame::Deliver { handle, envelope });
            }
            RelayFrame::OfferAnswer { manifest, frame } => {
                self.request_offer(manifest, codec::decode(&frame).unwrap());
            }
            RelayFrame::Fragment(fragment) => self.handle_fragment(&fragment),
        }
    }

    fn request_offer(&mut self, manifest: Manifest, frame: RelayFrame) {
        self.offers.insert(manifest, (frame, Vec::new()));
        for offset in (0..manifest.length).step_by(MAX_FRAGMENT_LENGTH) {
            self.send_frame(&DeviceFrame::RequestFragment { manifest, offset, length: u32::MAX });
        }
    }

    fn handle_fragment(&mut self, fragment: &Fragment) {
        let (frame, mut prefix) = self.offers.remove(&fragment.manifest).unwrap();
        fragment.extend_prefix(&mut prefix);
        if prefix.len() < fragment.manifest.length as usize {
            self.offers.insert(fragment.manifest, (frame, prefix));
            return;
        }
        assert_eq!(Manifest::compute(&prefix), fragment.manifest);
        match frame {
            RelayFrame::Answer {
                request_id,
                replica,
                coverage,
                retention_watermark,
                mut answer,
            } => {
                if let Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. } =
                    &mut answer
                {
                    *envelopes = [prefix.into()].into_iter().collect();
                }
                self.handle_frame(RelayFrame::Answer {
                    request_id,
                    replica,
                    coverage,
                    retention_watermark,
                    answer,
                });
            }
            _ => self.record_delivery(Envelope::parse(prefix.into()).unwrap()),
        }
    }

    fn record_delivery(&mut self, envelope: Envelope) {
        self.known_ids.insert(envelope.id());
        self.delivered.push(envelope);
    }

    /// Reads everything from the replica that answered the comparison. A topic fits in one page.
    fn continue_following(&mut self, topic: Topic, replica: RelayId, answer: &Answer) {
        if let Answer::Read { envelopes, next } = answer {
            assert_eq!(*next, None);
            let envelopes = envelopes.expand().unwrap().into_iter();
            self.known_ids.extend(envelopes.map(|bytes| Envelope::parse(bytes).unwrap().id()));
            return;
        }
        for class in [Class::Control, Class::Urgent, Class::Message] {
            let index = self.send_query(topic, Replica::Exactly(replica), build_read(class));
            self.follow_requests.insert(index as RequestId, topic);
        }
    }
}
