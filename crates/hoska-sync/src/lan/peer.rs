//! One established connection to another device.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::BytesMut;
use hoska_wire::credential::MAX_PROOF_LENGTH;
use hoska_wire::frame::{ComparisonPurpose, Refusal, RequestId};
use hoska_wire::query::{MAX_LISTED_IDS, Query};
use hoska_wire::signature::PublicKey;
use hoska_wire::{Class, Directory, Envelope, Network, RelayEntry, Topic, WrapHint, codec};
use rand::rngs::StdRng;

use super::frame::{MissingEvents, Packet, PeerFrame, TopicTag, compute_tag};
use super::requests::Requests;
use super::responder::answer_query;
use super::routes::MAX_ROUTE_COUNT;
use super::{MAX_HOP_COUNT, PeerIdentity};
use crate::arrivals::RefusedDownloads;
use crate::evidence::Evidence;
use crate::freshness::read_min_start_time;
use crate::path::{Path, Route};
use crate::reconciler::{QuerySink, Reconciler, Report, Response};
use crate::store::{PeerStore, SyncTime, TopicInterest, TopicMode};
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// The most unanswered queries of either side.
const MAX_QUERIES: usize = 16;
/// Each answer can take a page of reads, so calls and commits get a turn after this many.
const ANSWERS_PER_STEP: usize = 4;
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
/// Coalesces the comparisons that a stream of new events causes.
const CHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// How long drafts wait for a peer that supplies nothing, if another has answered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Separates the downloads of messages that a full store refuses.
const STORAGE_FULL_DELAY: Duration = Duration::from_secs(5);
/// The packets of one peer per [`HEARTBEAT_INTERVAL`]. More could fill a slower peer's connection.
const MAX_PACKET_BYTES: usize = 4 << 20;
/// Each peer has a reconciler of its own, with this one connection.
const CONNECTION: ConnectionId = ConnectionId(0);

/// Why a connection to a peer ends.
#[derive(Debug, thiserror::Error)]
pub(super) enum PeerError {
    #[error(transparent)]
    Malformed(#[from] codec::DecodeError),
    #[error("credential is invalid, revoked or of another network")]
    Unauthorized,
    #[error("peer has sent a second Hello")]
    RepeatedHello,
    #[error("too many queries are unanswered; the limit is {MAX_QUERIES}")]
    TooManyQueries,
    /// The next connection downloads again what was not committed.
    #[error(transparent)]
    Store(#[from] Error),
}

#[derive(Default)]
struct Output {
    bytes: Vec<u8>,
    next_request_id: RequestId,
}

impl QuerySink for Output {
    fn send_query(
        &mut self,
        _: Path,
        topic: Topic,
        _: WrapHint,
        query: Query,
        _: ComparisonPurpose,
    ) -> RequestId {
        let request_id = self.next_request_id;
        self.next_request_id = request_id.wrapping_add(1);
        codec::write_frame(&PeerFrame::Query { request_id, topic, query }, &mut self.bytes);
        request_id
    }
}

pub(super) struct Peer {
    pub is_authorized: bool,
    /// The revocation of any of them ends its credential.
    revocation_ids: Vec<PublicKey>,
    /// The last version of the directory that does not revoke the peer.
    checked_version: Option<u64>,
    /// The start of the latest round of each topic's control events.
    pub synced_topics: BTreeMap<Topic, SyncTime>,
    /// The topics whose next round drafts wait for, and until when.
    answer_deadlines: BTreeMap<Topic, Time>,
    /// Whether the topics of either side have changed since they were matched.
    pub has_new_topics: bool,
    pub has_new_events: bool,
    /// What the last step has begun to fetch from the peer.
    pub own_requests: Vec<MissingEvents>,
    /// What the peer has reported as missing in the last step, and this device lacks too.
    pub peer_requests: Vec<MissingEvents>,
    /// The inboxes that the peer reaches, each with the number of devices in between.
    pub routes: BTreeMap<Topic, u8>,
    pub has_new_routes: bool,
    /// What the peer has sent to other inboxes or passed on in the last step.
    pub packets: Vec<Packet>,
    packet_bytes: usize,
    identity: PeerIdentity,
    is_dialer: bool,
    /// Whether the peer has reported new events since the last pass over the topics began.
    has_peer_changed: bool,
    /// Whether it has since the last heartbeat. It can rebuild the wraps of a key that it has opened.
    may_have_new_wraps: bool,
    input: BytesMut,
    output: Output,
    own_tags: Option<Vec<TopicTag>>,
    pub their_inbox: Option<Topic>,
    their_tags: BTreeSet<TopicTag>,
    /// The groups of both sides, and this device's inbox.
    downloaded: Vec<TopicInterest>,
    queries: VecDeque<(RequestId, Topic, Query)>,
    arrivals: Vec<Envelope>,
    reconciler: Reconciler,
    requests: Requests,
    refused_downloads: RefusedDownloads,
    next_heartbeat_time: Time,
    next_change_time: Time,
}

impl Peer {
    pub fn new(identity: PeerIdentity, is_dialer: bool, network: &Network, rng: StdRng) -> Self {
        let mut output = Output::default();
        let credential_signature = network.credential.signature;
        let delegation = network.credential.delegation.clone().unwrap_or_default();
        codec::write_frame(
            &PeerFrame::Hello { credential_signature, delegation },
            &mut output.bytes,
        );
        // To the reconciler, a peer is a network with one relay.
        let (id, address, zone) = (identity.key, String::new(), String::new());
        let relays =
            vec![RelayEntry { id, address, zone, is_draining: false, websocket_url: None }];
        let mut reconciler =
            Reconciler::new(Directory { relays, ..Directory::default() }, MAX_QUERIES, rng);
        let route = Route {
            suspected_relays: Vec::new(),
            is_avoided: false,
            connection: CONNECTION,
            relay: id,
            unreachable_relays: Vec::new(),
            is_responsive: true,
            fragment_time: Time::ZERO,
            is_backed_up: false,
            round_trip: Duration::ZERO,
            receive_rate: 0.0,
        };
        reconciler.finds_surplus = false;
        reconciler.set_routes(&[route], Duration::ZERO, Time::ZERO);
        Self {
            is_authorized: false,
            revocation_ids: Vec::new(),
            checked_version: None,
            synced_topics: BTreeMap::new(),
            answer_deadlines: BTreeMap::new(),
            has_new_topics: true,
            has_new_events: false,
            own_requests: Vec::new(),
            peer_requests: Vec::new(),
            routes: BTreeMap::new(),
            has_new_routes: false,
            packets: Vec::new(),
            packet_bytes: 0,
            identity,
            is_dialer,
            has_peer_changed: false,
            may_have_new_wraps: false,
            input: BytesMut::new(),
            output,
            own_tags: None,
            their_inbox: None,
            their_tags: BTreeSet::new(),
            downloaded: Vec::new(),
            queries: VecDeque::new(),
            arrivals: Vec::new(),
            reconciler,
            requests: Requests::default(),
            refused_downloads: RefusedDownloads::default(),
            next_heartbeat_time: Time::ZERO,
            next_change_time: Time::ZERO,
        }
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    pub fn get_deadline(&self) -> Time {
        let change_time = self.has_new_events.then_some(self.next_change_time);
        let has_work = !self.queries.is_empty() || !self.output.bytes.is_empty();
        let answer_time = has_work.then_some(Time::ZERO);
        let times = [
            change_time,
            answer_time,
            self.reconciler.get_deadline(),
            self.requests.get_deadline(),
            self.refused_downloads.get_deadline(),
        ];
        times.into_iter().flatten().fold(self.next_heartbeat_time, Time::min)
    }

    /// Handles the input and returns the output.
    pub fn step(
        &mut self,
        store: &mut impl PeerStore,
        interests: &[TopicInterest],
        now: Time,
    ) -> Result<Vec<u8>, PeerError> {
        if self.is_authorized {
            self.check_revocations(store.get_network())?;
        }
        while let Some(payload) = codec::split_frame(&mut self.input)? {
            let frame = codec::decode(&payload)?;
            if let PeerFrame::Packet(_) = frame {
                self.packet_bytes = self.packet_bytes.saturating_add(payload.len());
            }
            self.handle_frame(frame, store.get_network(), now)?;
        }
        if !self.is_authorized {
            if self.input.len() > MAX_PROOF_LENGTH {
                return Err(PeerError::Unauthorized);
            }
            (self.next_heartbeat_time, self.has_new_events) = (now + HEARTBEAT_INTERVAL, false);
            return Ok(std::mem::take(&mut self.output.bytes));
        }
        let inbox = store.get_inbox();
        if std::mem::take(&mut self.has_new_topics) {
            self.match_topics(inbox, interests);
        }
        for _ in 0..ANSWERS_PER_STEP {
            let Some((request_id, topic, query)) = self.queries.pop_front() else { break };
            let is_shared = self.shares_topic(topic);
            let is_served = topic != inbox && (is_shared || self.their_inbox == Some(topic));
            let answer = if is_served { answer_query(store, topic, query)? } else { None };
            self.send(&PeerFrame::Answer { request_id, answer });
        }
        for mut request in std::mem::take(&mut self.peer_requests) {
            if self.shares_topic(request.topic) && request.topic != inbox {
                request.ids = store.filter_unknown(request.ids)?;
                self.peer_requests.extend((!request.ids.is_empty()).then_some(request));
            }
        }
        self.download(store, now)?;
        if self.has_new_events && now >= self.next_change_time {
            (self.has_new_events, self.next_change_time) = (false, now + CHANGE_INTERVAL);
            self.send(&PeerFrame::Changed);
        }
        if now >= self.next_heartbeat_time {
            (self.next_heartbeat_time, self.packet_bytes) = (now + HEARTBEAT_INTERVAL, 0);
            self.send(&PeerFrame::Heartbeat);
            if std::mem::take(&mut self.may_have_new_wraps) {
                self.reconciler.repeat_wrap_requests(store)?;
            }
        }
        Ok(std::mem::take(&mut self.output.bytes))
    }

    /// Checks the peer's credential once against each version of the directory.
    fn check_revocations(&mut self, network: &Network) -> Result<(), PeerError> {
        let version = Some(network.directory.get_version());
        let is_admitted = |directory: &Directory| !directory.revokes_any(&self.revocation_ids);
        if self.checked_version != version && !network.verify_directory().is_ok_and(is_admitted) {
            return Err(PeerError::Unauthorized);
        }
        self.checked_version = version;
        Ok(())
    }

    fn handle_frame(
        &mut self,
        frame: PeerFrame,
        network: &Network,
        now: Time,
    ) -> Result<(), PeerError> {
        match frame {
            // Each one costs two signature checks on the writer's thread.
            PeerFrame::Hello { .. } if self.is_authorized => return Err(PeerError::RepeatedHello),
            PeerFrame::Hello { credential_signature, delegation } => {
                let authorization = delegation
                    .verify(&network.operator_key, &self.identity.key, &credential_signature)
                    .ok()
                    .filter(|authorization| authorization.restriction.is_none());
                self.revocation_ids = authorization.ok_or(PeerError::Unauthorized)?.revocation_ids;
                self.checked_version = None;
                self.check_revocations(network)?;
                self.is_authorized = true;
            }
            _ if !self.is_authorized => return Err(PeerError::Unauthorized),
            PeerFrame::Topics { inbox, tags } => {
                self.has_new_routes |= self.their_inbox != Some(inbox);
                (self.their_inbox, self.their_tags) = (Some(inbox), tags.into_iter().collect());
                self.has_new_topics = true;
            }
            // The requester forgets its queries of a topic that it stops sharing, hence the slack.
            PeerFrame::Query { .. } if self.queries.len() >= 4 * MAX_QUERIES => {
                return Err(PeerError::TooManyQueries);
            }
            PeerFrame::Query { request_id, topic, query } => {
                self.queries.push_back((request_id, topic, query));
            }
            PeerFrame::Answer { request_id, answer: Some(answer) } => {
                let response =
                    Response { evidence: Evidence::FULL, retention_watermark: 0, answer };
                self.reconciler.handle_answer(
                    (CONNECTION, request_id),
                    response,
                    &mut self.arrivals,
                    now,
                );
            }
            PeerFrame::Answer { request_id, answer: None } => {
                let refusal = Refusal::Unavailable { retry_after_ms: 0 };
                self.reconciler.handle_refusal((CONNECTION, request_id), &refusal, now);
            }
            PeerFrame::Changed => (self.has_peer_changed, self.may_have_new_wraps) = (true, true),
            // The peer repeats its requests, so a surplus can be dropped.
            PeerFrame::Missing(mut request) if self.peer_requests.len() < MAX_QUERIES => {
                request.ids.truncate(MAX_LISTED_IDS);
                self.peer_requests.push(request);
            }
            PeerFrame::Routes(changes) => {
                self.has_new_routes = true;
                for (inbox, count) in changes {
                    self.routes.remove(&inbox);
                    let count = count.filter(|count| *count < MAX_HOP_COUNT);
                    if let Some(count) = count.filter(|_| self.routes.len() < MAX_ROUTE_COUNT) {
                        self.routes.insert(inbox, count);
                    }
                }
            }
            // The source repeats what gets no receipt.
            PeerFrame::Packet(packet) if self.packet_bytes <= MAX_PACKET_BYTES => {
                self.packets.push(packet);
            }
            PeerFrame::Heartbeat | PeerFrame::Missing(_) | PeerFrame::Packet(_) => {}
        }
        Ok(())
    }

    /// Announces this device's topics, and downloads those that the peer has announced too.
    fn match_topics(&mut self, inbox: Topic, interests: &[TopicInterest]) {
        let PeerIdentity { binding, .. } = self.identity;
        let groups = interests.iter().filter(|interest| interest.topic != inbox);
        let tags: Vec<_> =
            groups.map(|group| compute_tag(&binding, self.is_dialer, group.topic)).collect();
        if self.own_tags.replace(tags.clone()).as_ref() != Some(&tags) {
            self.send(&PeerFrame::Topics { inbox, tags });
        }
        let is_downloaded = |interest: &&TopicInterest| {
            let tag = compute_tag(&binding, !self.is_dialer, interest.topic);
            interest.topic == inbox || self.their_tags.contains(&tag)
        };
        let downloaded: Vec<_> = interests.iter().filter(is_downloaded).cloned().collect();
        for TopicInterest { topic, .. } in &self.downloaded {
            if downloaded.iter().all(|interest| interest.topic != *topic) {
                self.reconciler.remove_topic(*topic);
                self.synced_topics.remove(topic);
            }
        }
        for interest in downloaded.iter().filter(|interest| !self.downloaded.contains(interest)) {
            self.reconciler.set_interest(interest);
        }
        self.downloaded = downloaded;
    }

    fn download(&mut self, store: &mut impl PeerStore, now: Time) -> Result<(), Error> {
        if !self.arrivals.is_empty() {
            self.reconciler.check_pages(store, now)?;
            let arrivals = std::mem::take(&mut self.arrivals);
            let refusal = self.refused_downloads.commit_essential(
                store,
                &mut self.reconciler,
                arrivals,
                PeerStore::receive_from_peer,
                now,
            )?;
            if refusal.is_some() {
                self.reconciler.suspend_messages(now + STORAGE_FULL_DELAY);
                self.requests.suspend(now + STORAGE_FULL_DELAY);
            } else {
                self.requests.expedite(now);
            }
        }
        self.refused_downloads.advance(store, &mut self.reconciler, now);
        self.own_requests = self.requests.advance(
            store,
            &mut self.reconciler,
            &mut self.refused_downloads,
            &self.downloaded,
            now,
        )?;
        let reports = self.reconciler.advance(store, &mut self.output, |_| None, now)?;
        // Each pass starts at the first topic, so an earlier start would never reach the last ones.
        if !self.reconciler.has_due_rounds(now) && std::mem::take(&mut self.has_peer_changed) {
            for TopicInterest { topic, .. } in &self.downloaded {
                self.reconciler.compare_topic(*topic, CONNECTION);
            }
        }
        for report in reports {
            if let Report::Finished { topic, class: Class::Control, quorum_time, .. } = report
                && self.downloaded.iter().any(|interest| interest.topic == topic)
            {
                self.synced_topics.extend(quorum_time.map(|time| (topic, time)));
            }
        }
        self.refresh_awaited_topics(store, now);
        Ok(())
    }

    /// Compares the groups with drafts again, and the inbox, once their rounds are old.
    fn refresh_awaited_topics(&mut self, store: &mut impl PeerStore, now: Time) {
        let min_time = read_min_start_time(store);
        let (inbox, groups) = (store.get_inbox(), store.get_groups_with_drafts());
        let subscribed = self.downloaded.iter().filter(|it| it.mode == TopicMode::Subscribed);
        let mut topics = Vec::from_iter(subscribed.map(|interest| interest.topic));
        topics.retain(|topic| groups.contains(topic));
        // Sealing needs the inbox from every peer, also from one that is not in the group.
        topics.extend((!groups.is_empty()).then_some(inbox));
        topics.retain(|topic| self.synced_topics.get(topic).is_none_or(|time| *time < min_time));
        let old_deadlines = std::mem::take(&mut self.answer_deadlines);
        for topic in topics {
            self.reconciler.discard_control_rounds(topic, min_time);
            let is_downloading = self.reconciler.is_downloading(topic, Class::Control);
            let deadline = old_deadlines.get(&topic).copied().filter(|_| !is_downloading);
            self.answer_deadlines.insert(topic, deadline.unwrap_or(now + ANSWER_TIMEOUT));
        }
    }

    /// Iterates over the shared topics, each with its latest round, unless the next one is overdue.
    pub fn iter_sync_times(&self, now: Time) -> impl Iterator<Item = (Topic, Option<SyncTime>)> {
        let topics = self.downloaded.iter().map(|interest| interest.topic);
        topics
            .filter(move |topic| self.answer_deadlines.get(topic).is_none_or(|time| now < *time))
            .map(|topic| (topic, self.synced_topics.get(&topic).copied()))
    }

    pub fn shares_topic(&self, topic: Topic) -> bool {
        self.downloaded.iter().any(|interest| interest.topic == topic)
    }

    /// Fetches the events of another peer's `request`.
    pub fn fetch_events(&mut self, request: &MissingEvents) {
        if let Some(interest) = self.downloaded.iter().find(|it| it.topic == request.topic) {
            let mut ids = request.ids.clone();
            ids.retain(|id| self.refused_downloads.admit_request(*id));
            self.reconciler.fetch_missing(request.topic, interest.wrap_hint, ids, 0);
        }
    }

    pub fn send(&mut self, frame: &PeerFrame) {
        codec::write_frame(frame, &mut self.output.bytes);
    }
}
