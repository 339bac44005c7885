//! The only writer of a relay's store: validates and commits events, and keeps the store equal to
//! those of the other replicas. [`ReplicaServer`] is its counterpart on the thread of the links.
//!
//! Inputs only stage events. [`Replica::commit`] makes them durable with one fsync, and only then
//! are they acknowledged, pushed or offered.

mod accept;
mod ingest;
mod legacy_archives;
mod missed;
mod offer;
mod progress;
mod pull;
mod pull_work;
mod repair;
mod replaced_keys;
mod retention;
mod scan;
mod server;
mod space;
mod staging;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::placement::get_partition;
use hoska_wire::{Envelope, RelayId, Topic};

use self::accept::AcceptedOffers;
use self::ingest::Ingest;
use self::missed::MissedChanges;
use self::offer::{Changes, Offers};
use self::progress::Progress;
use self::pull::Pulls;
use self::repair::Repairs;
use self::retention::Retention;
pub(crate) use self::server::ReplicaServer;
use self::space::Space;
use crate::context::Context;
use crate::endpoint::{TICK_INTERVAL, Time};
use crate::message::{Eligibility, Message, Peer, ReplicaInput, RouterInput};
use crate::partition_set::PartitionSet;
use crate::protocol::{PeerFrame, ReplicationFrame, Transfer};
use crate::storage::{Result, StorageError};
use crate::store::{Store, StoreWriter};
use crate::topology::{ActiveFallbackReplicas, Topology};

/// The period of anti-entropy, scrubbing and the check for free space.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// A kill loses up to twice this much of the store's time and of the scrub's progress.
const FLUSH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_COMMIT_LENGTH: usize = 1 << 20;

pub(crate) struct Replica {
    context: Arc<Context>,
    topology: Arc<Topology>,
    writer: StoreWriter,
    /// The other relays that have a link.
    peers: BTreeMap<RelayId, Offers>,
    missed: MissedChanges,
    active_fallback_replicas: ActiveFallbackReplicas,
    eligibility: Eligibility,
    /// See [`ReplicaInput::StalePartitions`].
    stale_partitions: PartitionSet,
    /// When new control events are next offered.
    control_offer_time: Option<Time>,
    ingest: Ingest,
    accepted: AcceptedOffers,
    pulls: Pulls,
    repairs: Repairs,
    progress: Progress,
    retention: Retention,
    staged_changes: Changes,
    /// The staged events that subscribers are waiting for.
    staged_pushes: Vec<Envelope>,
    /// The topics whose digests are read and sent to the router after the next commit.
    requested_digests: BTreeSet<Topic>,
    space: Space,
    next_tick: Time,
    next_maintenance: Time,
    next_flush: Time,
    pub messages: Vec<Message>,
}

impl Replica {
    /// Recovers the store.
    pub fn open(
        context: Arc<Context>,
        topology: Arc<Topology>,
        store: Store,
        now: Time,
    ) -> Result<Self> {
        let writer = StoreWriter::open(store)?;
        // An unread part of the log may have any of the events that a transfer has copied.
        let is_intact = writer.list_unread_ranges()?.is_empty();
        let transfer = if is_intact { writer.store().get_transfer()? } else { Transfer::default() };
        let mut replica = Self {
            eligibility: Eligibility { transfer, ..Eligibility::default() },
            stale_partitions: PartitionSet::default(),
            control_offer_time: None,
            context,
            topology,
            progress: Progress::load(writer.store())?,
            retention: Retention::new(writer.time(), now),
            writer,
            peers: BTreeMap::new(),
            missed: MissedChanges::default(),
            active_fallback_replicas: ActiveFallbackReplicas::new(),
            ingest: Ingest::default(),
            accepted: AcceptedOffers::default(),
            pulls: Pulls::default(),
            repairs: Repairs::default(),
            staged_changes: Changes::new(),
            staged_pushes: Vec::new(),
            requested_digests: BTreeSet::new(),
            space: Space::default(),
            next_tick: now,
            next_maintenance: now,
            next_flush: now + FLUSH_INTERVAL,
            messages: Vec::new(),
        };
        replica.convert_legacy_archives(now)?;
        replica.advance(now)?;
        replica.commit(now)?;
        Ok(replica)
    }

    pub fn handle_input(&mut self, input: ReplicaInput, now: Time) -> Result<()> {
        self.writer.set_time(self.retention.get_store_time(now));
        match input {
            ReplicaInput::Publish {
                request,
                envelopes,
                has_fallback_replica,
                is_repair,
                is_behind,
            } => self.ingest_publish(
                request,
                &envelopes,
                has_fallback_replica,
                is_repair,
                is_behind,
                now,
            ),
            ReplicaInput::Replication(peer, frame) => self.handle_replication_frame(peer, frame)?,
            ReplicaInput::ReadDigests(topics) => self.requested_digests.extend(topics),
            ReplicaInput::ReadControlFingerprints(topics) => {
                self.send_control_fingerprints(topics)?
            }
            ReplicaInput::RequestCopyReport(peer, request_id) => {
                self.start_copy_reports(peer.id, request_id)?
            }
            ReplicaInput::PullControl { peer, topic, serial } => {
                self.pull_for_quorum_reads(peer, topic, serial)?
            }
            ReplicaInput::Eligibility(eligibility) => self.set_eligibility(*eligibility)?,
            ReplicaInput::StalePartitions(partitions) => self.stale_partitions = *partitions,
            ReplicaInput::LinkUp(peer) => {
                self.add_peer(peer)?;
                self.update_progress();
            }
            ReplicaInput::LinkDown(id) => self.remove_peer(id)?,
            ReplicaInput::ActiveFallbackReplicas(active_fallback_replicas) => {
                self.set_active_fallback_replicas(active_fallback_replicas)?
            }
            ReplicaInput::Topology(topology) => self.set_topology(topology)?,
            ReplicaInput::Damaged(events) => self.record_damage(events)?,
            ReplicaInput::Scrubbed { next_cursor, intact_events } => {
                self.finish_scrub(next_cursor, intact_events)?
            }
            ReplicaInput::Probe => self.send_to_router(RouterInput::ReplicaProbed),
        }
        self.stage_publishes(now)
    }

    /// Records that a release without quorums has last used the store, under the current settings.
    pub fn record_upgrade(&mut self, now: Time) -> Result<()> {
        // The first settings of a network need no transfer at all.
        if !self.topology.directory().history.is_empty() {
            let replica_count = self.topology.get_replica_count() as u8;
            self.eligibility.transfer =
                Transfer::for_upgrade(self.topology.settings_id(), replica_count);
            self.writer.set_transfer(&self.eligibility.transfer);
        }
        self.commit(now)
    }

    /// Returns the transfer that the store has recorded.
    pub fn get_transfer(&self) -> Transfer {
        self.eligibility.transfer
    }

    pub fn has_staged_events(&self) -> bool {
        self.writer.staged_length() > 0
    }

    /// Returns true if further inputs should not delay the events that are staged.
    pub fn is_commit_due(&self) -> bool {
        self.writer.staged_length() >= MAX_COMMIT_LENGTH
    }

    /// Syncs the staged events to disk, and then sends everything that waited for that.
    pub fn commit(&mut self, now: Time) -> Result<()> {
        let staged_length = self.writer.staged_length();
        let changes = std::mem::take(&mut self.staged_changes);
        let pushes = std::mem::take(&mut self.staged_pushes);
        let replacements = std::mem::take(&mut self.repairs.staged_replacements);
        let digest_changes = match self.writer.commit() {
            Ok(digest_changes) => digest_changes,
            Err(StorageError::Full) => {
                self.space.record_failed_commit(staged_length);
                self.report_space();
                self.record_damage(replacements)?;
                self.retention.abort_sweep();
                self.refuse_uncommitted_publishes();
                self.send_digests()?;
                return self.interrupt_uncommitted_pulls();
            }
            Err(error) => return Err(error),
        };
        if !pushes.is_empty() || !digest_changes.is_empty() {
            self.send_to_router(RouterInput::Committed { pushes, digest_changes });
        }
        let control_changes = changes.keys().filter(|change| change.may_include_control());
        self.send_control_fingerprints(BTreeSet::from_iter(control_changes.map(|it| it.topic)))?;
        self.queue_changes(changes, now);
        if staged_length > 0 {
            self.context.metrics.commits.inc();
        }
        self.report_size();
        self.acknowledge_publishes()?;
        self.send_digests()?;
        self.continue_committed_pulls()
    }

    pub fn advance(&mut self, now: Time) -> Result<()> {
        self.offer_control_changes(now)?;
        if now < self.next_tick {
            return Ok(());
        }
        self.next_tick = now + TICK_INTERVAL;
        let is_maintenance_due = now >= self.next_maintenance;
        if is_maintenance_due {
            self.next_maintenance = now + MAINTENANCE_INTERVAL;
            self.measure_free_space()?;
            self.expire_parked_publishes(now);
            self.report_overdue_offers();
            self.report_copied_partitions();
            self.offer_changes()?;
            self.recover_unread_range(now)?;
            self.request_repairs()?;
            self.start_scrub();
            self.sweep_confirmed_topics();
        }
        if is_maintenance_due || self.progress.is_stale() {
            self.update_progress();
        }
        self.writer.set_time(self.retention.get_store_time(now));
        if now >= self.next_flush {
            self.next_flush = now + FLUSH_INTERVAL;
            self.writer.stage_checkpoint();
            self.writer.flush_index()?;
        }
        self.advance_sweep(now)
    }

    pub fn close(mut self, now: Time) -> Result<()> {
        self.writer.set_time(self.retention.get_store_time(now));
        self.writer.close()
    }

    pub fn get_deadline(&self) -> Time {
        let tick_time = match self.progress.is_stale() || self.retention.is_sweeping() {
            true => self.next_tick,
            false => self.next_tick.max(self.next_maintenance),
        };
        self.control_offer_time.map_or(tick_time, |time| time.min(tick_time))
    }

    fn send_digests(&mut self) -> Result<()> {
        let mut digests = Vec::new();
        for topic in std::mem::take(&mut self.requested_digests) {
            digests.push((topic, self.writer.store().get_live_digest(topic)?));
        }
        if !digests.is_empty() {
            self.send_to_router(RouterInput::Digests(digests));
        }
        Ok(())
    }

    fn send_control_fingerprints(&mut self, topics: impl IntoIterator<Item = Topic>) -> Result<()> {
        let mut fingerprints = Vec::new();
        for topic in topics {
            let digest = self.writer.store().get_control_digest(topic)?;
            fingerprints.push((topic, digest.to_fingerprint()));
        }
        if !fingerprints.is_empty() {
            self.send_to_router(RouterInput::ControlFingerprints(fingerprints));
        }
        Ok(())
    }

    fn handle_replication_frame(&mut self, peer: Peer, frame: ReplicationFrame) -> Result<()> {
        match frame {
            ReplicationFrame::Offer { stream, items } => self.accept_offer(peer, stream, items),
            ReplicationFrame::OfferDone { stream, failed_topics, interrupted_topics } => {
                self.finish_offer(peer, stream, failed_topics, interrupted_topics)
            }
            ReplicationFrame::Pulled { request_id, result, .. } => {
                self.handle_pull_response(peer, request_id, result.ok())
            }
        }
    }

    fn remove_peer(&mut self, id: RelayId) -> Result<()> {
        self.remove_offers(id);
        self.accepted.remove_peer(id);
        self.interrupt_pulls_from(id)?;
        self.update_progress();
        Ok(())
    }

    fn set_topology(&mut self, topology: Arc<Topology>) -> Result<()> {
        self.missed.remove_unlisted_relays(&topology);
        self.topology = topology;
        self.retention.restart_deletion();
        self.list_peer_ids().into_iter().try_for_each(|id| self.apply_topology(id))?;
        self.update_progress();
        Ok(())
    }

    fn set_eligibility(&mut self, eligibility: Eligibility) -> Result<()> {
        let previous = std::mem::replace(&mut self.eligibility, eligibility).transfer;
        let Transfer { current, saved, .. } = eligibility.transfer;
        if previous == eligibility.transfer {
            return Ok(());
        }
        self.writer.set_transfer(&eligibility.transfer);
        // A peer may rely on the new claim only once it has copied what is stored now.
        self.await_changes(match previous.current.settings_id == current.settings_id {
            true => (current.partitions - previous.current.partitions) | (saved - previous.saved),
            false => PartitionSet::ALL,
        })
    }

    /// Returns the directory version under which a receipt for `topic` counts toward a write quorum.
    fn find_quorum_version(&self, topic: &Topic) -> Option<u64> {
        let Eligibility { counting, transfer } = &self.eligibility;
        (transfer.current.settings_id == self.topology.settings_id()
            && counting.contains(get_partition(topic)))
        .then_some(self.topology.directory().version)
    }

    fn list_peer_ids(&self) -> Vec<RelayId> {
        self.peers.keys().copied().collect()
    }

    fn report_size(&self) {
        self.context.metrics.stored_events.set(self.writer.event_count() as i64);
        self.context.metrics.stored_bytes.set(self.writer.get_stored_length() as i64);
    }

    /// Returns the other primary replicas of `topic` that have a link.
    fn list_linked_primaries(&self, topic: &Topic) -> Vec<Peer> {
        self.list_linked(self.topology.get_primaries(get_partition(topic)))
    }

    /// Returns the other replicas of `topic` that have a link, the primary ones first.
    fn list_linked_replicas(&self, topic: &Topic) -> Vec<Peer> {
        self.list_linked(self.topology.get_placement(get_partition(topic)).replicas())
    }

    fn list_linked(&self, ids: &[RelayId]) -> Vec<Peer> {
        ids.iter().filter_map(|id| self.peers.get(id)).map(Offers::peer).collect()
    }

    fn send_to_router(&mut self, input: RouterInput) {
        self.messages.push(Message::Router(input));
    }

    fn send_frame(&mut self, peer: Peer, frame: PeerFrame) {
        self.send_to_router(RouterInput::Send(peer, frame));
    }
}
