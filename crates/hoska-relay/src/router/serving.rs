//! The replica's side of the links: bounds the work that peers request, and pushes new events.
//!
//! The subscriptions are here and not with the store. A query is handed to a reader after the
//! subscription that precedes it, so an event is either committed before the read or pushed.

use std::collections::{BTreeMap, HashMap};

use hoska_wire::frame::{EnvelopeBatch, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::query::{Answer, MAX_PAGE_BYTES, Query};
use hoska_wire::{Class, Digest, Envelope, Topic, WrapHint};

use super::Router;
use super::admission::{Admission, REPLICA_CAPACITY};
use super::pull_queue::PullQueue;
use crate::cost::{get_publish_cost, get_query_cost};
use crate::endpoint::Time;
use crate::message::{Message, Peer, PeerRequest, ReadJob, ReplicaInput};
use crate::protocol::{PeerFrame, ReplicationFrame};
use crate::refusal::OVERLOADED;
use crate::shares::{Requester, Shares};

/// The most memory that the answers of queued reads may need.
const MAX_READ_COST: usize = 64 << 20;

#[derive(Debug, Default)]
pub(super) struct Serving {
    topics: HashMap<Topic, ServedTopic>,
    admission: Admission<REPLICA_CAPACITY>,
    pub reads: Shares<MAX_READ_COST>,
    pub pulls: BTreeMap<Peer, PullQueue>,
}

#[derive(Debug, Default)]
struct ServedTopic {
    edges: Vec<Peer>,
    /// `None` until the replica has read it.
    digest: Option<Digest>,
    /// What commits have changed, apart from their pushes, since the edges were last told.
    unreported: Digest,
}

impl Serving {
    pub fn unsubscribe(&mut self, edge: Peer, topics: Vec<Topic>) {
        for topic in topics {
            if self.topics.get_mut(&topic).is_some_and(|it| !remove_edge(&mut it.edges, edge)) {
                self.topics.remove(&topic);
            }
        }
    }

    pub fn remove_edge(&mut self, edge: Peer) {
        self.topics.retain(|_, served| remove_edge(&mut served.edges, edge));
        self.pulls.remove(&edge);
    }

    pub fn release_publish(&mut self, topic: &Topic, cost: usize) {
        self.admission.release(topic, cost);
    }

    pub fn is_idle(&self) -> bool {
        self.admission.is_empty()
    }
}

/// Returns true if other edges remain.
fn remove_edge(edges: &mut Vec<Peer>, edge: Peer) -> bool {
    edges.retain(|other| *other != edge);
    !edges.is_empty()
}

impl Router {
    pub(super) fn serve_subscriptions(&mut self, edge: Peer, topics: Vec<Topic>) {
        let mut new_topics = Vec::new();
        for topic in topics {
            let served = self.serving.topics.entry(topic).or_insert_with(|| {
                new_topics.push(topic);
                ServedTopic::default()
            });
            if !served.edges.contains(&edge) {
                served.edges.reserve_exact(1);
                served.edges.push(edge);
            }
            if let Some(digest) = served.digest {
                self.send_frame(edge, PeerFrame::Digest { topic, digest });
            }
        }
        if !new_topics.is_empty() {
            self.send_to_replica(ReplicaInput::ReadDigests(new_topics));
        }
    }

    pub(super) fn push_digest(&mut self, topic: Topic, digest: Digest) {
        let Some(served) = self.serving.topics.get_mut(&topic) else { return };
        let (unreported, mut initial) = (std::mem::take(&mut served.unreported), digest);
        // A device may have compared before this change, so the edges must see it as one.
        if served.digest.replace(digest).is_none() && unreported != Digest::default() {
            initial -= unreported;
            self.send_to_subscribers(&topic, PeerFrame::Digest { topic, digest: initial });
        }
        self.send_to_subscribers(&topic, PeerFrame::Digest { topic, digest });
    }

    /// Pushes the events of a commit, and the digests that do not follow from them.
    pub(super) fn push_commit(
        &mut self,
        pushes: &[Envelope],
        mut changes: BTreeMap<Topic, Digest>,
    ) {
        self.push_events(pushes);
        for envelope in pushes {
            changes.entry(envelope.topic()).or_default();
            if let Some(served) = self.serving.topics.get_mut(&envelope.topic()) {
                served.unreported -= envelope.id();
            }
        }
        for (topic, change) in changes {
            let Some(served) = self.serving.topics.get_mut(&topic) else { continue };
            served.unreported += change;
            served.digest.iter_mut().for_each(|digest| *digest += change);
            if let Some(digest) = served.digest.filter(|_| served.unreported != Digest::default()) {
                self.push_digest(topic, digest);
            }
        }
    }

    pub(super) fn serve_publish(
        &mut self,
        request @ PeerRequest { peer, request_id, topic }: PeerRequest,
        class: Class,
        envelopes: &EnvelopeBatch,
        has_fallback_replica: bool,
        is_repair: bool,
    ) {
        let refusal = match envelopes.expand() {
            Ok(envelopes) => {
                if self.serving.admission.try_admit(topic, class, get_publish_cost(&envelopes)) {
                    let publish = ReplicaInput::Publish {
                        request,
                        envelopes,
                        has_fallback_replica,
                        is_repair,
                    };
                    return self.send_to_replica(publish);
                }
                OVERLOADED
            }
            Err(error) => Refusal::Invalid(error.to_string()),
        };
        self.send_frame(peer, PeerFrame::Published { request_id, result: Err(refusal) });
    }

    pub(super) fn serve_query(
        &mut self,
        request @ PeerRequest { peer, request_id, topic }: PeerRequest,
        requester: Requester,
        wrap_hint: WrapHint,
        query: Query,
        now: Time,
    ) {
        // Most comparisons have short answers, which do not wait for the backlog.
        let has_capacity = matches!(query, Query::Compare(_)) || !self.is_congested(peer, now);
        if has_capacity && self.serving.reads.can_admit(requester) {
            self.serving.reads.add(requester, get_query_cost(&query));
            // After a pause of the process, a query can precede the tick that notices silent links.
            if now >= self.next_tick {
                self.update_completeness(now);
            }
            let is_complete = self.completeness.verified.contains(get_partition(&topic));
            let job = ReadJob::Query { request, requester, wrap_hint, query, is_complete };
            self.messages.push(Message::Reader(job));
        } else {
            self.send_frame(peer, PeerFrame::Answer { request_id, result: Err(OVERLOADED) });
        }
    }

    /// Sends the result of a read. A burst of queries can fill the link after they were admitted.
    pub(super) fn finish_read(&mut self, peer: Peer, mut frame: PeerFrame, cost: usize, now: Time) {
        if let PeerFrame::Answer { result, .. } = &mut frame
            && !result.as_ref().is_ok_and(|it| matches!(it.answer, Answer::Compare(_)))
            && self.is_congested(peer, now)
        {
            *result = Err(OVERLOADED);
        }
        match frame {
            PeerFrame::Replication(ReplicationFrame::Pulled { .. }) => {
                self.finish_pull_read(peer, frame, cost)
            }
            _ => self.send_frame(peer, frame),
        }
        self.advance_pulls(peer, now);
    }

    pub(super) fn send_to_subscribers(&mut self, topic: &Topic, frame: PeerFrame) {
        if let Some(served) = self.serving.topics.get(topic) {
            self.send_to_all(served.edges.clone(), frame);
        }
    }

    fn push_events(&mut self, envelopes: &[Envelope]) {
        for run in envelopes.chunk_by(|left, right| left.topic() == right.topic()) {
            let topic = run[0].topic();
            let (mut events, mut length) = (Vec::new(), 0);
            for (index, envelope) in run.iter().enumerate() {
                events.push((envelope.id(), envelope.bytes().clone()));
                length += envelope.bytes().len();
                if length >= MAX_PAGE_BYTES as usize || index + 1 == run.len() {
                    let events = std::mem::take(&mut events);
                    self.send_to_subscribers(&topic, PeerFrame::Push { topic, events });
                    length = 0;
                }
            }
        }
    }
}
