//! One established connection to another device.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::BytesMut;
use hoska_wire::frame::{Refusal, RequestId};
use hoska_wire::query::Query;
use hoska_wire::{Class, Credential, Directory, Envelope, Network, Topic, codec};
use rand::rngs::StdRng;

use super::PeerIdentity;
use super::frame::{PeerFrame, TopicTag, compute_tag};
use super::responder::answer_query;
use crate::Error;
use crate::replica::{PeerReplica, TopicInterest};
use crate::sync::Time;
use crate::sync::reconciler::{
    OutgoingQuery, Reconciler, Report, Response, SYNCED_CLASSES, UploadPolicy,
};

/// The most unanswered queries of either side.
const MAX_QUERIES: usize = 16;
/// Each answer can take a page of reads, so calls and commits get a turn after this many.
const ANSWERS_PER_STEP: usize = 4;
/// The longest incomplete frame of a peer that has not shown a credential.
const MAX_HELLO_LENGTH: usize = 256;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
/// Coalesces the comparisons that a stream of new events causes.
const CHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// A nominal value that sizes the catch-up window.
const ROUND_TRIP: Duration = Duration::from_millis(20);

/// Why a connection to a peer ends.
#[derive(Debug, thiserror::Error)]
pub(super) enum PeerError {
    #[error(transparent)]
    Malformed(#[from] codec::DecodeError),
    #[error("credential is invalid, revoked or of another network")]
    Unauthorized,
    #[error("too many queries are unanswered; the limit is {MAX_QUERIES}")]
    TooManyQueries,
    /// The next connection downloads again what was not committed.
    #[error(transparent)]
    Store(#[from] Error),
}

pub(super) struct Peer {
    pub is_authorized: bool,
    /// The topics whose control events have been downloaded from this peer.
    pub synced_topics: BTreeSet<Topic>,
    /// Whether the topics of either side have changed since they were matched.
    pub has_new_topics: bool,
    pub has_new_events: bool,
    identity: PeerIdentity,
    is_dialer: bool,
    input: BytesMut,
    output: Vec<u8>,
    own_tags: Option<Vec<TopicTag>>,
    their_inbox: Option<Topic>,
    their_tags: BTreeSet<TopicTag>,
    /// The groups of both sides, and this device's inbox.
    downloaded: Vec<TopicInterest>,
    queries: VecDeque<(RequestId, Topic, Query)>,
    arrivals: Vec<Envelope>,
    reconciler: Reconciler,
    next_request_id: RequestId,
    next_heartbeat_time: Time,
    next_change_time: Time,
}

impl Peer {
    pub fn new(identity: PeerIdentity, is_dialer: bool, network: &Network, rng: StdRng) -> Self {
        let mut output = Vec::new();
        let credential_signature = network.credential.signature;
        codec::write_frame(&PeerFrame::Hello { credential_signature }, &mut output);
        Self {
            is_authorized: false,
            synced_topics: BTreeSet::new(),
            has_new_topics: true,
            has_new_events: false,
            identity,
            is_dialer,
            input: BytesMut::new(),
            output,
            own_tags: None,
            their_inbox: None,
            their_tags: BTreeSet::new(),
            downloaded: Vec::new(),
            queries: VecDeque::new(),
            arrivals: Vec::new(),
            reconciler: Reconciler::new(MAX_QUERIES, rng),
            next_request_id: 0,
            next_heartbeat_time: Time::ZERO,
            next_change_time: Time::ZERO,
        }
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    pub fn get_deadline(&self) -> Time {
        let change_time = self.has_new_events.then_some(self.next_change_time);
        let answer_time = (!self.queries.is_empty()).then_some(Time::ZERO);
        let times = [change_time, answer_time, self.reconciler.get_deadline()];
        times.into_iter().flatten().fold(self.next_heartbeat_time, Time::min)
    }

    /// Handles the input and returns the output.
    pub fn step(
        &mut self,
        replica: &mut impl PeerReplica,
        interests: &[TopicInterest],
        now: Time,
    ) -> Result<Vec<u8>, PeerError> {
        while let Some(payload) = codec::split_frame(&mut self.input)? {
            self.handle_frame(codec::decode(&payload)?, replica.get_network(), now)?;
        }
        if !self.is_authorized {
            if self.input.len() > MAX_HELLO_LENGTH {
                return Err(PeerError::Unauthorized);
            }
            (self.next_heartbeat_time, self.has_new_events) = (now + HEARTBEAT_INTERVAL, false);
            return Ok(std::mem::take(&mut self.output));
        }
        let inbox = replica.get_inbox();
        if std::mem::take(&mut self.has_new_topics) {
            self.match_topics(inbox, interests, now);
        }
        for _ in 0..ANSWERS_PER_STEP {
            let Some((request_id, topic, query)) = self.queries.pop_front() else { break };
            let is_shared = self.downloaded.iter().any(|interest| interest.topic == topic);
            let is_served = topic != inbox && (is_shared || self.their_inbox == Some(topic));
            let answer = if is_served { answer_query(replica, topic, query)? } else { None };
            self.send(&PeerFrame::Answer { request_id, answer });
        }
        self.download(replica, now)?;
        if self.has_new_events && now >= self.next_change_time {
            (self.has_new_events, self.next_change_time) = (false, now + CHANGE_INTERVAL);
            self.send(&PeerFrame::Changed);
        }
        if now >= self.next_heartbeat_time {
            self.next_heartbeat_time = now + HEARTBEAT_INTERVAL;
            self.send(&PeerFrame::Heartbeat);
        }
        Ok(std::mem::take(&mut self.output))
    }

    fn handle_frame(
        &mut self,
        frame: PeerFrame,
        network: &Network,
        now: Time,
    ) -> Result<(), PeerError> {
        match frame {
            PeerFrame::Hello { credential_signature } => {
                let key = &self.identity.key;
                let is_admitted =
                    |directory: &Directory| !directory.revoked_credentials.contains(key);
                if Credential::verify(&network.operator_key, key, &credential_signature).is_err()
                    || !network.verify_directory().is_ok_and(is_admitted)
                {
                    return Err(PeerError::Unauthorized);
                }
                self.is_authorized = true;
            }
            _ if !self.is_authorized => return Err(PeerError::Unauthorized),
            PeerFrame::Topics { inbox, tags } => {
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
                    Response { holder: self.identity.key, is_complete: true, horizon: 0, answer };
                self.reconciler.handle_answer(
                    request_id,
                    response,
                    ROUND_TRIP,
                    &mut self.arrivals,
                    now,
                );
            }
            PeerFrame::Answer { request_id, answer: None } => {
                let refusal = Refusal::Unavailable { retry_after_ms: 0 };
                self.reconciler.handle_refusal(request_id, &refusal, now);
            }
            PeerFrame::Changed => {
                for TopicInterest { topic, .. } in &self.downloaded {
                    self.reconciler.schedule_rounds(
                        *topic,
                        &SYNCED_CLASSES,
                        UploadPolicy::Never,
                        now,
                    );
                }
            }
            PeerFrame::Heartbeat => {}
        }
        Ok(())
    }

    /// Announces this device's topics, and downloads those that the peer has announced too.
    fn match_topics(&mut self, inbox: Topic, interests: &[TopicInterest], now: Time) {
        let PeerIdentity { binding, .. } = self.identity;
        let groups = interests.iter().filter(|interest| interest.topic != inbox);
        let tags: Vec<_> =
            groups.map(|it| compute_tag(&binding, self.is_dialer, it.topic)).collect();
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
            self.reconciler.schedule_rounds(
                interest.topic,
                &SYNCED_CLASSES,
                UploadPolicy::Never,
                now,
            );
        }
        self.downloaded = downloaded;
    }

    fn download(&mut self, replica: &mut impl PeerReplica, now: Time) -> Result<(), Error> {
        self.reconciler.check_page_progress(replica, now)?;
        if !self.arrivals.is_empty() {
            replica.receive_from_peer(std::mem::take(&mut self.arrivals))?;
        }
        for report in self.reconciler.advance(replica, |_| false, now)? {
            if let Report::Finished { topic, class: Class::Control, has_failed: false, .. } = report
                && self.downloaded.iter().any(|interest| interest.topic == topic)
            {
                self.synced_topics.insert(topic);
            }
        }
        let send = |OutgoingQuery { topic, query, .. }| {
            let request_id = self.next_request_id;
            self.next_request_id = request_id.wrapping_add(1);
            codec::write_frame(&PeerFrame::Query { request_id, topic, query }, &mut self.output);
            request_id
        };
        self.reconciler.dispatch_queries(send, true, now);
        Ok(())
    }

    fn send(&mut self, frame: &PeerFrame) {
        codec::write_frame(frame, &mut self.output);
    }
}
