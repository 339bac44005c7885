//! Copies the events of one topic that a peer has.
//!
//! A pull has one request outstanding, and continues after each page is committed. It has no
//! timeout, which would discard every page of a slow link: a peer answers each request, and the
//! end of its link ends its pulls.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use hoska_wire::frame::{EnvelopeBatch, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::{Envelope, Epoch, EventId, RelayId, Topic};

use super::Replica;
use super::pull_work::{ExpiryFilter, PullWork};
use super::staging::Staging;
use crate::message::{Peer, RouterInput};
use crate::protocol::{PeerFrame, PullPriority, PullResponse, ReplicationStream, parse_publish};
use crate::storage::Result;
use crate::store::Bucket;

/// The most pulls from one peer apart from those of its offers. Further dependencies are not
/// requested; anti-entropy or the publishing device supplies them.
const MAX_PULL_COUNT: usize = 512;
/// The most bytes of events that one pull keeps while it fetches their dependencies. Of further
/// events it keeps the IDs, and requests them again.
const MAX_DEFERRED_LENGTH: usize = 2 << 20;
const MAX_DEFERRED_COUNT: usize = 65_536;
/// A pull of recent events pushes this many. Those of a scan may be too old for edges to discard as
/// duplicates, so it pushes none. Checkpoints cover the rest.
const MAX_PUSHED_EVENTS: usize = 4096;

/// Also the ID of each of the pull's requests.
type PullId = u64;

#[derive(Default)]
pub(super) struct Pulls {
    active: BTreeMap<PullId, Pull>,
    /// The pulls that continue after the next commit.
    uncommitted: Vec<PullId>,
    /// The number of active pulls from each peer, without those of its offers.
    counts: BTreeMap<RelayId, usize>,
    /// The active pulls of which a peer and topic has at most one.
    exclusive: BTreeSet<(RelayId, Topic, Purpose)>,
    next_id: PullId,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Offer(ReplicationStream),
    /// What a publish waits for.
    Dependencies,
    /// Replacements for records that are damaged or lack wraps.
    Repair,
    /// What a fallback replica needs before it can save anything.
    ControlHistory,
    /// What the quorum reads of a topic wait for, up to this serial number.
    QuorumRead(u64),
}

/// How a pull has gone, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outcome {
    Complete,
    /// The peer could not supply some events or their dependencies.
    Partial,
    /// The pull stopped early, so a retry would get more.
    Interrupted,
}

struct Pull {
    peer: Peer,
    topic: Topic,
    purpose: Purpose,
    work: PullWork,
    expiry_filter: ExpiryFilter,
    /// Events by a dependency that is in another bucket. They do not hold up the other events.
    /// An envelope is `None` beyond [`MAX_DEFERRED_LENGTH`].
    deferred: BTreeMap<EventId, BTreeMap<EventId, (Epoch, Option<Envelope>)>>,
    deferred_length: usize,
    deferred_count: usize,
    /// False while the pull waits for a commit.
    has_request: bool,
    /// How many more events are pushed to subscribers.
    push_quota: usize,
    outcome: Outcome,
}

impl Pull {
    fn defer_event(&mut self, envelope: Envelope, dependency: EventId) {
        if self.deferred_count == MAX_DEFERRED_COUNT {
            self.outcome = Outcome::Interrupted;
            return;
        }
        let waiting = self.deferred.entry(dependency).or_insert_with(|| {
            self.work.ids.push_front(dependency);
            BTreeMap::new()
        });
        waiting.entry(envelope.id()).or_insert_with(|| {
            let epoch = envelope.header().epoch;
            let kept = (self.deferred_length < MAX_DEFERRED_LENGTH).then_some(envelope);
            self.deferred_length += kept.as_ref().map_or(0, |envelope| envelope.bytes().len());
            self.deferred_count += 1;
            (epoch, kept)
        });
    }

    fn release_deferred(&mut self, dependency: EventId, queue: &mut VecDeque<Envelope>) {
        let waiting = self.deferred.remove(&dependency).unwrap_or_default();
        self.deferred_count -= waiting.len();
        for (id, (_, envelope)) in waiting {
            if let Some(envelope) = envelope {
                self.deferred_length -= envelope.bytes().len();
                queue.push_back(envelope);
            } else {
                self.work.ids.push_front(id);
            }
        }
    }

    fn get_final_outcome(&self, retention_watermark: Epoch) -> Outcome {
        // A peer that has rebuilt its index lists expired replies whose parents no relay has.
        let mut deferred = self.deferred.values().flat_map(BTreeMap::values);
        let is_partial = deferred.any(|(epoch, _)| *epoch >= retention_watermark);
        self.outcome.max(if is_partial { Outcome::Partial } else { Outcome::Complete })
    }

    /// Returns the valid, requested events of a page.
    fn parse_page(&mut self, page: &EnvelopeBatch, searched_count: usize) -> VecDeque<Envelope> {
        let searched_count = searched_count.max(1).min(self.work.ids.len());
        if matches!(
            self.purpose,
            Purpose::Offer(ReplicationStream::Scan | ReplicationStream::Missed)
        ) {
            let is_page_full = searched_count < self.work.ids.len();
            self.work.max_id_count = is_page_full.then_some(2 * searched_count);
        }
        let mut requested: HashSet<EventId> = self.work.ids.drain(..searched_count).collect();
        let envelopes = match parse_publish(&page.expand().unwrap_or_default()) {
            Ok((topic, envelopes)) if topic == self.topic => envelopes,
            _ => Vec::new(),
        };
        let envelopes =
            envelopes.into_iter().filter(|event| requested.remove(&event.id())).collect();
        // The events that wait for a dependency decide the outcome at the end.
        if requested.iter().any(|id| !self.deferred.contains_key(id)) {
            self.outcome = self.outcome.max(Outcome::Partial);
        }
        envelopes
    }
}

impl Replica {
    /// Asks each of `peers` for events.
    pub(super) fn pull_events(
        &mut self,
        peers: Vec<Peer>,
        topic: Topic,
        ids: &[EventId],
        purpose: Purpose,
    ) -> Result<()> {
        peers.into_iter().try_for_each(|peer| {
            self.try_start_pull(peer, topic, purpose, PullWork::for_events(ids)).map(drop)
        })
    }

    /// Copies all control events from a replica. By ID, a chain of keys takes a round trip
    /// for each.
    pub(super) fn pull_control_history(&mut self, topic: Topic) -> Result<()> {
        let Some(&peer) = self.list_linked_replicas(&topic).first() else { return Ok(()) };
        let work = PullWork::for_buckets(Bucket::LAST_CONTROL);
        self.try_start_pull(peer, topic, Purpose::ControlHistory, work).map(drop)
    }

    /// Copies the control events that `peer` stores now, and tells the router when that has ended.
    pub(super) fn pull_for_quorum_reads(
        &mut self,
        peer: Peer,
        topic: Topic,
        serial: u64,
    ) -> Result<()> {
        let work = PullWork::for_buckets(Bucket::LAST_CONTROL);
        // The end of a link has interrupted its pulls already, so nothing would end this one.
        let is_linked = self.peers.get(&peer.id).is_some_and(|offers| offers.peer() == peer);
        if !is_linked || !self.try_start_pull(peer, topic, Purpose::QuorumRead(serial), work)? {
            self.send_to_router(RouterInput::ControlPulled {
                peer,
                topic,
                serial,
                is_complete: false,
            });
        }
        Ok(())
    }

    /// Starts a pull unless `peer` has too many, or one that does the same work. Returns whether it has.
    fn try_start_pull(
        &mut self,
        peer: Peer,
        topic: Topic,
        purpose: Purpose,
        work: PullWork,
    ) -> Result<bool> {
        let count = self.pulls.counts.entry(peer.id).or_default();
        if *count == MAX_PULL_COUNT
            || (purpose != Purpose::Dependencies
                && !self.pulls.exclusive.insert((peer.id, topic, purpose)))
        {
            return Ok(false);
        }
        *count += 1;
        self.start_pull(peer, topic, purpose, work).map(|()| true)
    }

    pub(super) fn start_pull(
        &mut self,
        peer: Peer,
        topic: Topic,
        purpose: Purpose,
        work: PullWork,
    ) -> Result<()> {
        let is_primary = self.topology.is_primary(&self.context.id, get_partition(&topic));
        let push_quota = match purpose {
            // A fallback replica starts empty, so the dependencies that it lacks are history to
            // subscribers.
            Purpose::Dependencies | Purpose::Repair if !is_primary => 0,
            Purpose::Offer(ReplicationStream::Scan | ReplicationStream::Missed)
            | Purpose::ControlHistory => 0,
            // Whatever copies a part of the scan early, such as a key from an outage, is history too.
            Purpose::Offer(_) | Purpose::Dependencies | Purpose::QuorumRead(_)
                if self.stale_partitions.contains(get_partition(&topic)) =>
            {
                0
            }
            _ => MAX_PUSHED_EVENTS,
        };
        let pull = Pull {
            peer,
            topic,
            purpose,
            work,
            expiry_filter: self.get_expiry_filter(&peer.id, &topic)?,
            deferred: BTreeMap::new(),
            deferred_length: 0,
            deferred_count: 0,
            has_request: false,
            push_quota,
            outcome: Outcome::Complete,
        };
        self.pulls.next_id += 1;
        self.continue_pull(self.pulls.next_id, pull)
    }

    /// Sends the next request of a pull, or finishes it.
    fn continue_pull(&mut self, request_id: PullId, mut pull: Pull) -> Result<()> {
        let Pull { topic, expiry_filter, .. } = pull;
        let Some(request) = pull.work.build_request(self.writer.store(), topic, expiry_filter)?
        else {
            let outcome =
                pull.get_final_outcome(self.writer.store().get_retention_watermark(&topic)?);
            return self.finish_pull(&pull, outcome);
        };
        pull.has_request = true;
        let priority = match pull.purpose {
            Purpose::Dependencies | Purpose::QuorumRead(_) => PullPriority::Awaited,
            Purpose::Offer(ReplicationStream::Scan | ReplicationStream::Missed) => {
                PullPriority::Scan
            }
            Purpose::Offer(_) | Purpose::Repair | Purpose::ControlHistory => PullPriority::Normal,
        };
        self.send_frame(pull.peer, PeerFrame::Pull { request_id, topic, request, priority });
        self.pulls.active.insert(request_id, pull);
        Ok(())
    }

    /// `response` is `None` if the peer has refused.
    pub(super) fn handle_pull_response(
        &mut self,
        peer: Peer,
        id: PullId,
        response: Option<PullResponse>,
    ) -> Result<()> {
        let is_expected = |_: &PullId, pull: &mut Pull| pull.peer == peer && pull.has_request;
        let Some((_, mut pull)) = self.pulls.active.extract_if(id..=id, is_expected).next() else {
            return Ok(());
        };
        match (response, pull.work.listing, pull.work.bucket_range) {
            (Some(PullResponse::Events { envelopes, searched_count }), ..) => {
                let envelopes = pull.parse_page(&envelopes, searched_count as usize);
                self.stage_page(&mut pull, envelopes)?;
            }
            (Some(PullResponse::Ids(page)), Some(listing), _) => {
                pull.work.listing = page.next.filter(|next| *next > listing);
                pull.work.add_missing_ids(
                    &self.writer,
                    pull.topic,
                    listing,
                    page,
                    pull.expiry_filter,
                )?;
            }
            (Some(PullResponse::Buckets { buckets, next }), None, Some([first, last])) => {
                pull.work.bucket_range = next.filter(|next| *next > first).map(|next| [next, last]);
                pull.work.buckets = buckets.into();
            }
            (Some(PullResponse::ExpiredEpochs(epochs)), None, None)
                if pull.work.first_expired_epoch.is_some() && !self.is_full() =>
            {
                pull.work.add_expired_epochs(&mut self.writer, pull.topic, &epochs)?;
            }
            (Some(PullResponse::Tombstones(page)), None, None) if !self.is_full() => {
                let range = pull.work.tombstone_range.filter(|range| range.is_valid_page(&page));
                let Some(range) = range else {
                    return self.finish_pull(&pull, Outcome::Interrupted);
                };
                pull.work.tombstone_range = range.skip_page(&page);
                page.into_iter().try_for_each(|it| self.writer.add_tombstone(&pull.topic, it))?;
            }
            _ => return self.finish_pull(&pull, Outcome::Interrupted),
        }
        // The pull may rely on events that are only staged.
        pull.has_request = false;
        self.pulls.active.insert(id, pull);
        self.pulls.uncommitted.push(id);
        Ok(())
    }

    fn stage_page(&mut self, pull: &mut Pull, mut queue: VecDeque<Envelope>) -> Result<()> {
        // Requesting one of these again would return the same copy.
        let trimmed_ids: HashSet<EventId> =
            queue.iter().filter(|envelope| !envelope.is_complete()).map(Envelope::id).collect();
        while let Some(envelope) = queue.pop_front() {
            match self.stage_event(&envelope, pull.push_quota > 0)? {
                Staging::New => {
                    if let Some(time) = pull.work.storage_times.remove(&envelope.id()) {
                        self.writer.set_storage_time(pull.topic, envelope.id(), time)?;
                    }
                    self.context.metrics.repaired_events.inc();
                    pull.push_quota = pull.push_quota.saturating_sub(1);
                    pull.release_deferred(envelope.id(), &mut queue);
                }
                Staging::Known => pull.release_deferred(envelope.id(), &mut queue),
                Staging::MissingDependency(id) if !trimmed_ids.contains(&id) => {
                    pull.defer_event(envelope, id)
                }
                Staging::MissingDependency(_) | Staging::Refused(Refusal::Invalid(_)) => {
                    pull.outcome = pull.outcome.max(Outcome::Partial)
                }
                Staging::Refused(_) => {
                    (pull.work, pull.outcome) = (PullWork::default(), Outcome::Interrupted)
                }
            }
        }
        Ok(())
    }

    pub(super) fn continue_committed_pulls(&mut self) -> Result<()> {
        for id in std::mem::take(&mut self.pulls.uncommitted) {
            if let Some(pull) = self.pulls.active.remove(&id) {
                self.continue_pull(id, pull)?;
            }
        }
        Ok(())
    }

    fn finish_pull(&mut self, pull: &Pull, outcome: Outcome) -> Result<()> {
        if let Purpose::Offer(stream) = pull.purpose {
            return self.finish_offered_pull(pull.peer, stream, pull.topic, outcome);
        }
        self.pulls.counts.entry(pull.peer.id).and_modify(|count| *count -= 1);
        self.pulls.exclusive.remove(&(pull.peer.id, pull.topic, pull.purpose));
        if let &Pull { peer, topic, purpose: Purpose::QuorumRead(serial), .. } = pull {
            let is_complete = outcome == Outcome::Complete;
            self.send_to_router(RouterInput::ControlPulled { peer, topic, serial, is_complete });
        }
        Ok(())
    }

    pub(super) fn interrupt_uncommitted_pulls(&mut self) -> Result<()> {
        self.interrupt_pulls(|pull| !pull.has_request)
    }

    pub(super) fn interrupt_pulls_from(&mut self, id: RelayId) -> Result<()> {
        self.interrupt_pulls(|pull| pull.peer.id == id)
    }

    fn interrupt_pulls(&mut self, is_selected: impl Fn(&Pull) -> bool) -> Result<()> {
        let pulls: Vec<_> = self.pulls.active.extract_if(.., |_, pull| is_selected(pull)).collect();
        pulls.iter().try_for_each(|(_, pull)| self.finish_pull(pull, Outcome::Interrupted))
    }
}
