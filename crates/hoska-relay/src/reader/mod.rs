//! Answers queries and pulls from the store. Any number of readers run beside the replica.

mod page;

use std::collections::BTreeSet;

use hoska_wire::coverage::{Coverage, ReplicaMask};
use hoska_wire::query::{Answer, Difference, MAX_LISTED_IDS, Query, Range};
use hoska_wire::{Class, Digest, Epoch, EventId, Fingerprint, Topic, WrapHint, reconcile};

use self::page::Page;
use crate::cost::{get_pull_cost, get_query_cost};
use crate::message::{Message, PeerRequest, ReadJob, ReplicaInput, RouterInput};
use crate::protocol::{PeerFrame, PullRequest, PullResponse, ReplicaAnswer, ReplicationFrame};
use crate::storage::Result;
use crate::store::{Bucket, Store};

const MAX_LISTED_BUCKETS: usize = 512;

/// Performs `job` and appends its results to `messages`.
pub(crate) fn run_job(store: &Store, job: ReadJob, messages: &mut Vec<Message>) -> Result<()> {
    let damaged_events = match job {
        ReadJob::Query { request, requester, wrap_hint, query, mut coverage, .. } => {
            let PeerRequest { peer, request_id, topic } = request;
            let mut reader = Reader::new(store, topic);
            let answer = reader.answer_query(&query, wrap_hint)?;
            if !reader.damaged_events.is_empty() {
                coverage = Coverage::default();
            } else if store.damaged.contains_control(topic) {
                coverage.replicas = ReplicaMask::default();
            }
            // Read after the answer, so that it covers whatever was deleted before that.
            let retention_watermark = store.get_retention_watermark(&topic)?;
            let result = Ok(ReplicaAnswer { coverage, retention_watermark, answer });
            let (frame, cost) = (PeerFrame::Answer { request_id, result }, get_query_cost(&query));
            messages.push(Message::Router(RouterInput::ReadDone { peer, frame, requester, cost }));
            reader.damaged_events
        }
        ReadJob::Pull(PeerRequest { peer, request_id, topic }, pull, priority, max_bytes) => {
            let mut reader = Reader::new(store, topic);
            let result = Ok(reader.answer_pull(&pull, max_bytes)?);
            let frame =
                PeerFrame::Replication(ReplicationFrame::Pulled { request_id, priority, result });
            let (requester, cost) = ((&peer.id).into(), get_pull_cost(&pull));
            messages.push(Message::Router(RouterInput::ReadDone { peer, frame, requester, cost }));
            reader.damaged_events
        }
        ReadJob::Scrub(damaged_events) => {
            let intact_events = store.find_intact_events(damaged_events)?;
            let step = store.scrub_events()?;
            let input = ReplicaInput::Scrubbed { next_cursor: step.next_cursor, intact_events };
            messages.push(Message::Replica(input));
            step.damaged_events
        }
    };
    if !damaged_events.is_empty() {
        messages.push(Message::Replica(ReplicaInput::Damaged(damaged_events)));
    }
    Ok(())
}

/// Answers one request about one topic.
struct Reader<'a> {
    store: &'a Store,
    topic: Topic,
    /// The events that were left out because their records fail their checksums.
    damaged_events: Vec<(Topic, EventId)>,
}

impl<'a> Reader<'a> {
    fn new(store: &'a Store, topic: Topic) -> Self {
        Self { store, topic, damaged_events: Vec::new() }
    }

    fn answer_query(&mut self, query: &Query, wrap_hint: WrapHint) -> Result<Answer> {
        Ok(match *query {
            Query::Compare(ref ranges) => Answer::Compare(self.compare_ranges(ranges)?),
            Query::Read { range, skip, end, max_bytes } => {
                let mut page = Page::new(Some(wrap_hint), max_bytes);
                let next = self.read_range(&mut page, range, skip, end)?;
                Answer::Read { envelopes: page.into_batch(), next }
            }
            Query::List { class, epoch, skip } => {
                let bucket = Bucket { class, epoch };
                let ids = self.list_ids(bucket, skip, MAX_LISTED_IDS)?;
                let skipped = self.sum_prefix(bucket, skip)?.to_fingerprint();
                Answer::List { skipped, ids: ids.iter().map(EventId::to_short).collect() }
            }
            Query::ListExpired { first } => {
                Answer::ListExpired(self.store.list_expired(&self.topic, first)?)
            }
            Query::ListTombstones(range) => {
                Answer::ListTombstones(self.store.list_tombstones(&self.topic, range)?)
            }
            Query::Fetch { ref ids, ancestor_count, max_bytes } => {
                let mut page = Page::new(Some(wrap_hint), max_bytes);
                let searched_count = self.fetch_events(&mut page, ids)?;
                if let Some(id) = ids.last().filter(|_| searched_count as usize == ids.len()) {
                    self.fetch_ancestors(&mut page, *id, ancestor_count)?;
                }
                Answer::Fetch { envelopes: page.into_batch(), searched_count }
            }
        })
    }

    fn answer_pull(&mut self, request: &PullRequest, max_bytes: u32) -> Result<PullResponse> {
        Ok(match *request {
            PullRequest::Buckets(bounds) => {
                let digests =
                    self.store.list_buckets(&self.topic, bounds, MAX_LISTED_BUCKETS + 1)?;
                let next = digests.get(MAX_LISTED_BUCKETS).map(|&(bucket, _)| bucket);
                let page = digests.into_iter().take(MAX_LISTED_BUCKETS);
                let buckets = page.map(|(bucket, digest)| (bucket, digest.to_fingerprint()));
                PullResponse::Buckets { buckets: buckets.collect(), next }
            }
            PullRequest::Ids(listing, retention_watermark) => {
                PullResponse::Ids(self.store.list_page(self.topic, listing, retention_watermark)?)
            }
            PullRequest::ExpiredEpochs(first) => {
                PullResponse::ExpiredEpochs(self.store.list_expired(&self.topic, first)?)
            }
            PullRequest::Tombstones(range) => {
                PullResponse::Tombstones(self.store.list_tombstones(&self.topic, range)?)
            }
            PullRequest::Events(ref ids) => {
                let mut page = Page::new(None, max_bytes);
                let ids = Vec::from_iter(ids.iter().map(EventId::to_short));
                let searched_count = self.fetch_events(&mut page, &ids)?;
                PullResponse::Events { envelopes: page.into_batch(), searched_count }
            }
        })
    }

    fn compare_ranges(&self, ranges: &[(Range, Fingerprint)]) -> Result<Vec<Difference>> {
        // One scan of the index serves all ranges of a class.
        let mut digests: [Vec<(Epoch, Digest)>; Class::ALL.len()] = Default::default();
        for class in Class::ALL {
            let ranges = ranges.iter().map(|(range, _)| range).filter(|range| range.class == class);
            if let Some(first) = ranges.clone().map(|range| range.first).min()
                && let Some(last) = ranges.map(|range| range.last).max()
            {
                digests[class as usize] = self.list_digests(Range { class, first, last })?;
            }
        }
        let mut scanned_buckets = BTreeSet::new();
        let compare_range = |&(range @ Range { class, .. }, fingerprint): &(Range, Fingerprint)| {
            // Overlapping ranges would multiply the work. Without the prefix they count as diverged.
            let sum_prefix = |epoch, count| match scanned_buckets.insert(Bucket { class, epoch }) {
                true => self.sum_prefix(Bucket { class, epoch }, count),
                false => Ok(Digest::default()),
            };
            reconcile::compare_range(range, fingerprint, &digests[class as usize], sum_prefix)
        };
        ranges.iter().map(compare_range).collect()
    }

    fn list_digests(&self, Range { class, first, last }: Range) -> Result<Vec<(Epoch, Digest)>> {
        let bounds = [first, last].map(|epoch| Bucket { class, epoch });
        let mut digests = self.store.list_buckets(&self.topic, bounds, usize::MAX)?;
        self.store.damaged.mask_digests(self.topic, &mut digests);
        Ok(digests.into_iter().map(|(bucket, digest)| (bucket.epoch, digest)).collect())
    }

    fn list_ids(&self, bucket: Bucket, skip: u64, limit: usize) -> Result<Vec<EventId>> {
        let mut ids = self.store.list_ids(self.topic, bucket, skip, limit)?;
        self.store.damaged.mask_ids(self.topic, &mut ids);
        Ok(ids)
    }

    /// Scans the shorter side of `count`, so a device that lacks a few events of a long epoch costs
    /// only those.
    fn sum_prefix(&self, bucket @ Bucket { class, epoch }: Bucket, count: u64) -> Result<Digest> {
        let digests = self.list_digests(Range { class, first: epoch, last: epoch })?;
        let mut digest = reconcile::sum_digests(&digests);
        if count <= digest.count / 2 {
            return self.sum_positions(bucket, 0..count);
        }
        digest -= self.sum_positions(bucket, count..digest.count)?;
        Ok(digest)
    }

    fn sum_positions(&self, bucket: Bucket, positions: std::ops::Range<u64>) -> Result<Digest> {
        let sum_page = |skip: u64| {
            let limit = (positions.end - skip).min(MAX_LISTED_IDS as u64) as usize;
            Ok(self.list_ids(bucket, skip, limit)?.into_iter().sum::<Digest>())
        };
        positions.clone().step_by(MAX_LISTED_IDS).map(sum_page).sum()
    }
}

#[cfg(test)]
mod tests;
