//! Copies the events of one topic that a peer has.
//!
//! A pull narrows from a range of buckets to the buckets that differ, to their IDs, to the missing
//! events. It has one request outstanding, and continues after each page is committed.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::time::Duration;

use hoska_wire::frame::{EnvelopeBatch, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::{Envelope, EventId, Fingerprint, RelayId, Topic};

use super::ingest::{Batch, Origin};
use super::{Holder, Result};
use crate::endpoint::Time;
use crate::message::{Peer, parse_publish};
use crate::protocol::{Lane, Listing, OfferItem, PeerFrame, PullRequest, PullResponse};
use crate::reader::list_page;
use crate::store::Bucket;

const PULL_TIMEOUT: Duration = Duration::from_secs(10);
/// Further dependencies are not requested; anti-entropy or the publishing device supplies them.
const MAX_PULL_COUNT: usize = 1024;
const MAX_REQUESTED_IDS: usize = 1024;
/// A pull pushes this many events, and then has subscribers compare instead. Edges discard recent
/// events as duplicates, but the events of a scan may be too old for that.
const MAX_PUSHED_RECENT_EVENTS: usize = 4096;
const MAX_PUSHED_SCANNED_EVENTS: usize = 64;

/// Also the ID of each of the pull's requests.
pub(super) type PullId = u64;

#[derive(Default)]
pub(super) struct Pulls {
    active: BTreeMap<PullId, Pull>,
    /// The topics whose control events this relay is copying as a stand-in.
    copied_topics: BTreeSet<Topic>,
    next_id: PullId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Offer {
        lane: Lane,
        is_whole_topic: bool,
    },
    /// Missing dependencies, or replacements for damaged records.
    Events,
    /// What a stand-in needs before it can save anything.
    ControlHistory,
}

/// What a pull has left to do. It takes the first field that is not empty.
#[derive(Default)]
pub(super) struct Work {
    ids: VecDeque<EventId>,
    listing: Option<Listing>,
    buckets: VecDeque<(Bucket, Fingerprint)>,
    bucket_range: Option<[Bucket; 2]>,
}

impl Work {
    /// Pulls what `item` describes.
    pub fn for_offer(item: &OfferItem) -> Self {
        match item.bucket {
            Some(bucket) => {
                let listing = Listing { first: bucket, skip: item.skip, last: bucket };
                Self { listing: Some(listing), ..Self::default() }
            }
            None => Self { bucket_range: Some([Bucket::FIRST, Bucket::LAST]), ..Self::default() },
        }
    }
}

struct Pull {
    peer: Peer,
    topic: Topic,
    purpose: Purpose,
    work: Work,
    /// When the outstanding request times out. `None` while a page waits to be committed.
    deadline: Option<Time>,
    event_count: usize,
    /// Subscribers must compare when the pull ends.
    has_unpushed_events: bool,
    has_failed: bool,
}

impl Holder {
    /// Asks the relays that are likely to have the `missing` dependencies of `batch`.
    pub(super) fn request_dependencies(
        &mut self,
        batch: &Batch,
        missing: &[EventId],
        now: Time,
    ) -> Result<()> {
        let topic = batch.topic;
        let peers = match batch.origin {
            Origin::Pull(id) => {
                self.pulls.active.get(&id).map(|pull| pull.peer).into_iter().collect()
            }
            Origin::Publish { .. } => self.get_linked_homes(&topic),
        };
        let needs_history = matches!(batch.origin, Origin::Publish { .. })
            && !self.topology.is_home(&self.context.id, get_partition(&topic));
        // By ID, a chain of keys would take one round trip for each.
        if needs_history
            && self.pulls.active.len() < MAX_PULL_COUNT
            && let Some(&peer) = peers.first()
            && self.pulls.copied_topics.insert(topic)
        {
            let bucket_range = Some([Bucket::FIRST, Bucket::LAST_CONTROL]);
            let work = Work { bucket_range, ..Work::default() };
            self.start_pull(peer, topic, Purpose::ControlHistory, work, now)?;
        }
        self.request_events(&peers, topic, missing, now)
    }

    pub(super) fn request_events(
        &mut self,
        peers: &[Peer],
        topic: Topic,
        ids: &[EventId],
        now: Time,
    ) -> Result<()> {
        for &peer in peers.iter().take(MAX_PULL_COUNT.saturating_sub(self.pulls.active.len())) {
            let work = Work { ids: ids.iter().copied().collect(), ..Work::default() };
            self.start_pull(peer, topic, Purpose::Events, work, now)?;
        }
        Ok(())
    }

    pub(super) fn start_pull(
        &mut self,
        peer: Peer,
        topic: Topic,
        purpose: Purpose,
        work: Work,
        now: Time,
    ) -> Result<()> {
        let pull = Pull {
            peer,
            topic,
            purpose,
            work,
            deadline: None,
            event_count: 0,
            has_unpushed_events: false,
            has_failed: false,
        };
        self.pulls.next_id += 1;
        self.pulls.active.insert(self.pulls.next_id, pull);
        self.continue_pull(self.pulls.next_id, now)
    }

    /// Sends the next request of a pull, or finishes it.
    pub(super) fn continue_pull(&mut self, request_id: PullId, now: Time) -> Result<()> {
        let Some(pull) = self.pulls.active.get_mut(&request_id) else { return Ok(()) };
        // Consecutive buckets that differ share one listing.
        let needs_listing = pull.work.ids.is_empty() && pull.work.listing.is_none();
        while needs_listing && let Some((bucket, fingerprint)) = pull.work.buckets.pop_front() {
            let digest = self.writer.store().get_digest(pull.topic, Some(bucket))?;
            if digest.to_fingerprint() != fingerprint {
                pull.work
                    .listing
                    .get_or_insert(Listing { first: bucket, skip: 0, last: bucket })
                    .last = bucket;
            } else if pull.work.listing.is_some() {
                break;
            }
        }
        let request = if !pull.work.ids.is_empty() {
            PullRequest::Events(pull.work.ids.iter().take(MAX_REQUESTED_IDS).copied().collect())
        } else if let Some(listing) = pull.work.listing {
            PullRequest::Ids(listing)
        } else if let Some(range) = pull.work.bucket_range {
            PullRequest::Buckets(range)
        } else {
            return self.finish_pull(request_id, now);
        };
        pull.deadline = Some(now + PULL_TIMEOUT);
        let (peer, topic) = (pull.peer, pull.topic);
        self.send(peer, PeerFrame::Pull { request_id, topic, request });
        Ok(())
    }

    pub(super) fn handle_pulled(
        &mut self,
        peer: Peer,
        id: PullId,
        result: std::result::Result<PullResponse, Refusal>,
        now: Time,
    ) -> Result<()> {
        let is_expected = |pull: &&mut Pull| pull.peer == peer && pull.deadline.is_some();
        let Some(pull) = self.pulls.active.get_mut(&id).filter(is_expected) else { return Ok(()) };
        pull.deadline = None;
        match (result, pull.work.listing, pull.work.bucket_range) {
            (Ok(PullResponse::Events { envelopes, searched_count }), ..) => {
                return self.ingest_page(id, &envelopes, searched_count as usize, now);
            }
            (Ok(PullResponse::Ids { ids, next }), Some(listing), _) => {
                pull.work.listing = next.filter(|next| *next > listing);
                // Most of the peer's page is in the same page here, and a scan beats lookups.
                let (known, _) = list_page(self.writer.store(), pull.topic, listing)?;
                let known: HashSet<EventId> = known.into_iter().collect();
                for id in ids.into_iter().filter(|id| !known.contains(id)) {
                    if self.writer.find_bucket(&pull.topic, id)?.is_none() {
                        pull.work.ids.push_back(id);
                    }
                }
                // An event that is only staged may still be lost, so this waits for a commit.
                self.ingest.wait_for_commit(Origin::Pull(id));
                return Ok(());
            }
            (Ok(PullResponse::Buckets { buckets, next }), None, Some([first, last])) => {
                pull.work.bucket_range = next.filter(|next| *next > first).map(|next| [next, last]);
                pull.work.buckets = buckets.into();
            }
            _ => return self.fail_pull(id, now),
        }
        self.continue_pull(id, now)
    }

    fn ingest_page(
        &mut self,
        id: PullId,
        page: &EnvelopeBatch,
        searched_count: usize,
        now: Time,
    ) -> Result<()> {
        let Some(pull) = self.pulls.active.get_mut(&id) else { return Ok(()) };
        let requested: HashSet<EventId> =
            pull.work.ids.drain(..searched_count.max(1).min(pull.work.ids.len())).collect();
        let parsed = parse_publish(&page.expand().unwrap_or_default());
        let (_, mut envelopes) =
            parsed.ok().filter(|page| page.0 == pull.topic).unwrap_or((pull.topic, Vec::new()));
        envelopes.retain(|envelope: &Envelope| requested.contains(&envelope.id()));
        pull.has_failed |= envelopes.len() < requested.len();
        pull.event_count += envelopes.len();
        // Edges resync anyway when a relay that is catching up becomes complete.
        let is_silent = match pull.purpose {
            Purpose::Offer { lane: Lane::Scan(_), .. } => {
                self.progress.is_catching_up(get_partition(&pull.topic))
            }
            purpose => purpose == Purpose::ControlHistory,
        };
        let max_pushed_count = match pull.purpose {
            Purpose::Offer { lane: Lane::Scan(_), .. } => MAX_PUSHED_SCANNED_EVENTS,
            _ => MAX_PUSHED_RECENT_EVENTS,
        };
        let is_pushed = !is_silent && pull.event_count <= max_pushed_count;
        pull.has_unpushed_events |= !is_silent && !is_pushed;
        let (topic, origin) = (pull.topic, Origin::Pull(id));
        self.ingest(Batch { topic, envelopes: envelopes.into(), origin, is_pushed }, now)
    }

    pub(super) fn fail_pull(&mut self, id: PullId, now: Time) -> Result<()> {
        if let Some(pull) = self.pulls.active.get_mut(&id) {
            pull.has_failed = true;
        }
        self.finish_pull(id, now)
    }

    fn finish_pull(&mut self, id: PullId, now: Time) -> Result<()> {
        let Some(pull) = self.pulls.active.remove(&id) else { return Ok(()) };
        if pull.has_unpushed_events {
            self.changed_topics.push(pull.topic);
        }
        if pull.purpose == Purpose::ControlHistory {
            self.pulls.copied_topics.remove(&pull.topic);
        }
        let Purpose::Offer { lane, is_whole_topic } = pull.purpose else { return Ok(()) };
        if is_whole_topic && !pull.has_failed {
            self.progress.note_pulled(pull.peer.id, pull.topic);
        }
        self.finish_offered_pull(pull.peer, lane, pull.has_failed.then_some(pull.topic), now)
    }

    pub(super) fn expire_pulls(&mut self, now: Time) -> Result<()> {
        self.fail_pulls(|pull| pull.deadline.is_some_and(|deadline| deadline <= now), now)
    }

    pub(super) fn cancel_pulls(&mut self, id: RelayId, now: Time) -> Result<()> {
        self.fail_pulls(|pull| pull.peer.id == id, now)
    }

    fn fail_pulls(&mut self, is_selected: impl Fn(&Pull) -> bool, now: Time) -> Result<()> {
        let selected = self.pulls.active.iter().filter(|(_, pull)| is_selected(pull));
        let ids: Vec<PullId> = selected.map(|(id, _)| *id).collect();
        ids.into_iter().try_for_each(|id| self.fail_pull(id, now))
    }
}
