//! The only writer of a relay's store: validates and commits events, and keeps the store equal to
//! those of the other homes.
//!
//! Inputs only stage events. [`Holder::commit`] makes them durable with one fsync, and only then
//! are they acknowledged, pushed or offered.

mod accept;
mod ingest;
mod offer;
mod progress;
mod pull;
mod repair;
mod retention;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::placement::get_partition;
use hoska_wire::{Envelope, RelayId, Topic};

use self::accept::AcceptedOffers;
use self::ingest::Ingest;
use self::offer::{Changes, Offers};
use self::progress::Progress;
use self::pull::Pulls;
use self::repair::Repairs;
use self::retention::Retention;
use crate::endpoint::{TICK_INTERVAL, Time};
use crate::message::{Context, HolderInput, Message, Peer, RouterInput};
use crate::protocol::{PeerFrame, ReplicationFrame};
use crate::storage::StorageError;
use crate::store::{Store, StoreWriter};
use crate::topology::{Substitutes, Topology};

type Result<T> = std::result::Result<T, StorageError>;

/// The period of anti-entropy, scrubbing and the check for free space.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COMMIT_LENGTH: usize = 1 << 20;

pub(crate) struct Holder {
    context: Arc<Context>,
    topology: Arc<Topology>,
    writer: StoreWriter,
    /// The other relays that have a link.
    peers: BTreeMap<RelayId, Offers>,
    substitutes: Substitutes,
    ingest: Ingest,
    accepted: AcceptedOffers,
    pulls: Pulls,
    repairs: Repairs,
    progress: Progress,
    retention: Retention,
    staged_changes: Changes,
    /// The staged events that subscribers are waiting for.
    staged_pushes: Vec<Envelope>,
    /// The topics with staged or committed events that were too many to push.
    changed_topics: Vec<Topic>,
    /// The log may grow to this length. Measured once per maintenance interval.
    max_log_length: u64,
    /// The length of a commit that did not fit, until there is that much space.
    refused_length: u64,
    next_tick: Time,
    next_maintenance: Time,
    pub messages: Vec<Message>,
}

impl Holder {
    /// Recovers the store.
    pub fn open(
        context: Arc<Context>,
        topology: Arc<Topology>,
        store: Store,
        now: Time,
    ) -> Result<Self> {
        let writer = StoreWriter::open(store)?;
        let mut holder = Self {
            context,
            topology,
            progress: Progress::load(writer.store(), now)?,
            retention: Retention::new(writer.time(), now),
            writer,
            peers: BTreeMap::new(),
            substitutes: Substitutes::new(),
            ingest: Ingest::default(),
            accepted: AcceptedOffers::default(),
            pulls: Pulls::default(),
            repairs: Repairs::default(),
            staged_changes: Changes::new(),
            staged_pushes: Vec::new(),
            changed_topics: Vec::new(),
            max_log_length: 0,
            refused_length: 0,
            next_tick: now,
            next_maintenance: now,
            messages: Vec::new(),
        };
        holder.advance(now)?;
        holder.report_size();
        Ok(holder)
    }

    pub fn handle_input(&mut self, input: HolderInput, now: Time) -> Result<()> {
        self.writer.set_time(self.retention.get_store_time(now));
        match input {
            HolderInput::Publish { peer, request_id, topic, envelopes } => {
                self.ingest_publish(peer, request_id, topic, &envelopes, now);
            }
            HolderInput::Replication(peer, frame) => match frame {
                ReplicationFrame::Offer { lane, items } => {
                    self.accept_offer(peer, lane, items, now)?
                }
                ReplicationFrame::OfferDone { lane, failed_topics } => {
                    self.finish_offer(peer, lane, failed_topics)?;
                }
                ReplicationFrame::Pulled { request_id, result } => {
                    self.handle_pulled(peer, request_id, result, now)?;
                }
            },
            HolderInput::LinkUp(peer) => {
                self.progress.add_peer(peer.id, now);
                self.peers.insert(peer.id, Offers::new(peer));
                self.continue_scan(peer.id)?;
                self.update_progress(now);
            }
            HolderInput::LinkDown(id) => {
                self.peers.remove(&id);
                self.progress.remove_peer(id);
                self.accepted.remove_peer(id);
                self.interrupt_pulls_from(id, now)?;
                self.update_progress(now);
            }
            HolderInput::Substitutes(substitutes) => self.set_substitutes(substitutes)?,
            HolderInput::Topology(topology) => {
                self.topology = topology;
                self.progress.restart(now);
                for id in self.peers.keys().copied().collect::<Vec<_>>() {
                    self.restart_scan(id)?;
                }
                self.update_progress(now);
            }
            HolderInput::Damaged(events) => self.note_damaged(events)?,
            HolderInput::Scrubbed(cursor) => self.repairs.finish_scrub(cursor),
            HolderInput::Probe => self.send_to_router(RouterInput::HolderProbed),
        }
        self.stage_publishes(now)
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
        let staged_length = self.writer.staged_length() as u64;
        let (changes, pushes) =
            (std::mem::take(&mut self.staged_changes), std::mem::take(&mut self.staged_pushes));
        match self.writer.commit() {
            Ok(()) => {}
            Err(StorageError::Full) => {
                (self.max_log_length, self.refused_length) = (0, staged_length);
                self.refuse_uncommitted_publishes();
                return self.interrupt_uncommitted_pulls(now);
            }
            Err(error) => return Err(error),
        }
        if !pushes.is_empty() {
            self.send_to_router(RouterInput::Stored(pushes));
        }
        for (change, position) in changes {
            self.progress.note_events(get_partition(&change.0));
            self.note_change(change, position);
        }
        if staged_length > 0 {
            self.context.metrics.commits.inc();
        }
        self.report_size();
        self.acknowledge_publishes();
        self.continue_committed_pulls(now)?;
        let changes = self.changed_topics.drain(..).map(RouterInput::Changed);
        self.messages.extend(changes.map(Message::Router));
        Ok(())
    }

    pub fn advance(&mut self, now: Time) -> Result<()> {
        if now < self.next_tick {
            return Ok(());
        }
        self.next_tick = now + TICK_INTERVAL;
        let is_maintenance_due = now >= self.next_maintenance;
        if is_maintenance_due {
            self.next_maintenance = now + MAINTENANCE_INTERVAL;
            self.measure_free_space()?;
            self.expire_parked(now);
            self.changed_topics.extend(std::mem::take(&mut self.ingest.backfilled_topics));
            self.interrupt_expired_pulls(now)?;
            self.offer_changes()?;
            self.repair_and_scrub(now)?;
        }
        if is_maintenance_due || self.progress.is_stale() {
            self.update_progress(now);
        }
        self.writer.set_time(self.retention.get_store_time(now));
        self.advance_sweep(now)
    }

    pub fn get_deadline(&self) -> Time {
        if self.progress.is_stale() || self.retention.is_sweeping() {
            self.next_tick
        } else {
            self.next_tick.max(self.next_maintenance)
        }
    }

    fn is_full(&self) -> bool {
        self.writer.log_length() + self.writer.staged_length() as u64 >= self.max_log_length
    }

    fn measure_free_space(&mut self) -> Result<()> {
        let limits = &self.context.limits;
        let usable_bytes = self.writer.get_free_bytes()?.saturating_sub(limits.min_free_bytes);
        if usable_bytes >= self.refused_length {
            self.refused_length = 0;
        }
        let usable_bytes = if self.refused_length > 0 { 0 } else { usable_bytes };
        let max_log_length = self.writer.log_length().saturating_add(usable_bytes);
        let max_stored_bytes = limits.max_stored_bytes.unwrap_or(u64::MAX);
        self.max_log_length =
            max_log_length.min(max_stored_bytes.saturating_add(self.writer.log_start()));
        if self.context.metrics.full.set(self.is_full().into()) == 0 && self.is_full() {
            tracing::error!(stored_bytes = self.writer.get_stored_length(), "storage is full");
        }
        Ok(())
    }

    fn report_size(&self) {
        self.context.metrics.stored_events.set(self.writer.event_count() as i64);
        self.context.metrics.stored_bytes.set(self.writer.get_stored_length() as i64);
    }

    /// Returns the other homes of `topic` that have a link.
    fn get_linked_homes(&self, topic: &Topic) -> Vec<Peer> {
        let homes = self.topology.get_homes(get_partition(topic)).iter();
        homes.filter_map(|id| self.peers.get(id)).map(Offers::peer).collect()
    }

    fn send_to_router(&mut self, input: RouterInput) {
        self.messages.push(Message::Router(input));
    }

    fn send(&mut self, peer: Peer, frame: PeerFrame) {
        self.send_to_router(RouterInput::Send(peer, frame));
    }
}
