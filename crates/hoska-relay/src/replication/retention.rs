//! Deletes the messages and chunks that have outlived the directory's retention period.
//!
//! A periodic sweep visits every topic and then compacts the log, in steps between commits. A bucket
//! expires once its newest event and the keys that replaced those of its epoch are older than the period.
//! Control events remain, and so does a message while a stored one replies to it.

use std::time::Duration;

use hoska_wire::placement::{PARTITION_COUNT, SAVED_RECEIPT_COUNT, get_partition};
use hoska_wire::{Class, Envelope, Epoch, RelayId, Topic};

use super::Replica;
use super::offer::{Change, merge_change};
use super::pull_work::ExpiryFilter;
use crate::context::DirectoryAgreement;
use crate::endpoint::Time;
use crate::partition_set::PartitionSet;
use crate::storage::Result;
use crate::store::{Bucket, Compaction, EventCursor, FIRST_TOPIC, StoreTime, TopicCursor};

const MAX_SWEEP_INTERVAL: Duration = Duration::from_hours(1);
/// The events and topics that one step visits. Commits wait for it.
const STEP_LENGTH: usize = 512;
/// The rows that one step of a search visits.
const SEARCH_STEP_LENGTH: usize = 16_384;
/// Further unconfirmed copies wait for the next sweep.
const MAX_UNCONFIRMED_TOPICS: usize = 4096;
/// The log is compacted until at most this fraction of it is garbage.
const GARBAGE_DIVISOR: u64 = 5;
/// The same while the relay is full.
const FULL_GARBAGE_DIVISOR: u64 = 50;
/// Space is freed after this much compaction, which bounds what the copies take meanwhile.
const MAX_UNFREED_LENGTH: u64 = 16 << 20;

pub(super) struct Retention {
    started_at: Time,
    initial_store_time: StoreTime,
    phase: Phase,
    next_sweep: Time,
    /// The partitions whose sweep has not started, because their replicas have not confirmed the period.
    due: PartitionSet,
    /// The copies that the last sweep has kept because primary replicas had not confirmed them.
    unconfirmed_topics: Vec<Topic>,
    lacks_space: bool,
    /// Since when a partition with events has waited for that.
    paused_at: Option<Time>,
}

enum Phase {
    Idle,
    Deleting(Sweep),
    Compacting {
        freed_offset: u64,
    },
    /// Searches the rows for records that a step of compaction could not read before `end`.
    Searching {
        end: u64,
        next_event: EventCursor,
        is_needed: bool,
    },
}

struct Sweep {
    partitions: PartitionSet,
    /// The first topic that has not been listed.
    next_topic: TopicCursor,
    topics: Vec<Topic>,
    /// The newest unvisited event of each expired bucket of one topic, by ascending epoch. Replies
    /// are deleted before their parents, so a whole thread expires in one sweep.
    cursors: Vec<EventCursor>,
}

impl Sweep {
    /// Skips the partitions outside `kept` from now on, and returns them.
    fn retain_partitions(&mut self, kept: PartitionSet) -> PartitionSet {
        let skipped = self.partitions - kept;
        self.partitions = self.partitions & kept;
        self.topics.retain(|topic| kept.contains(get_partition(topic)));
        self.cursors.retain(|cursor| kept.contains(get_partition(&cursor.topic)));
        skipped
    }
}

impl Retention {
    pub fn new(initial_store_time: StoreTime, now: Time) -> Self {
        Self {
            started_at: now,
            initial_store_time,
            phase: Phase::Idle,
            next_sweep: now,
            due: PartitionSet::default(),
            unconfirmed_topics: Vec::new(),
            lacks_space: false,
            paused_at: None,
        }
    }

    pub fn get_store_time(&self, now: Time) -> StoreTime {
        self.initial_store_time.saturating_add((now - self.started_at).as_secs() as StoreTime)
    }

    /// Ends the sweep, whose later steps rely on the commit that has failed.
    pub fn abort_sweep(&mut self) {
        self.phase = Phase::Idle;
    }

    /// Discards the buckets that a sweep has selected by the period and placement of an earlier directory.
    pub fn restart_deletion(&mut self) {
        if matches!(self.phase, Phase::Deleting(_)) {
            (self.phase, self.next_sweep) = (Phase::Idle, Time::ZERO);
        }
    }

    pub fn is_sweeping(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }
}

impl Replica {
    /// Returns which of the events that this relay has deleted a pull from `peer` copies.
    pub(super) fn get_expiry_filter(&self, peer: &RelayId, topic: &Topic) -> Result<ExpiryFilter> {
        let Some(period) = self.topology.directory().retention_seconds else {
            return Ok(ExpiryFilter::default());
        };
        Ok(ExpiryFilter {
            retention_watermark: self.writer.store().get_own_retention_watermark(topic)?,
            period,
            is_peer_primary: self.topology.is_primary(peer, get_partition(topic)),
        })
    }

    /// Lists the partitions whose replicas all have this relay's directory. Any other directory may
    /// have a longer period.
    fn list_confirmed_partitions(&self, now: Time) -> PartitionSet {
        let DirectoryAgreement { version, partitions, expires_at } =
            *self.context.directory_agreement.lock();
        let is_valid = self.context.is_directory_confirmed()
            && version == self.topology.directory().version
            && now < expires_at;
        if is_valid { partitions } else { PartitionSet::default() }
    }

    /// Stages one step of the sweep, if one is running or due.
    pub(super) fn advance_sweep(&mut self, now: Time) -> Result<()> {
        let mut phase = std::mem::replace(&mut self.retention.phase, Phase::Idle);
        let Some(period) = self.topology.directory().retention_seconds else { return Ok(()) };
        let (confirmed, retention) = (self.list_confirmed_partitions(now), &mut self.retention);
        match &mut phase {
            Phase::Idle if now >= retention.next_sweep => retention.due = PartitionSet::ALL,
            Phase::Deleting(sweep) => {
                retention.due = retention.due | sweep.retain_partitions(confirmed)
            }
            _ => {}
        }
        let is_paused = !((retention.due - confirmed) & self.progress.nonempty()).is_empty();
        retention.paused_at = is_paused.then(|| retention.paused_at.unwrap_or(now));
        let delay = retention.paused_at.map_or(0, |time| (now - time).as_secs());
        self.context.metrics.retention_delay_seconds.set(delay as i64);
        let partitions = retention.due & confirmed;
        if matches!(phase, Phase::Idle) && partitions.is_empty() {
            return Ok(());
        }
        // Freeing space begins with writes to the index. The sweep starts again once they fit.
        if !self.writer.has_index_space()? {
            if !std::mem::replace(&mut self.retention.lacks_space, true) {
                tracing::error!("retention waits for free space");
            }
            self.retention.next_sweep = now;
            return Ok(());
        }
        self.retention.lacks_space = false;
        let cutoff = self.writer.time().saturating_sub(period);
        self.retention.phase = match phase {
            Phase::Idle => {
                if now >= self.retention.next_sweep {
                    self.retention.next_sweep =
                        now + MAX_SWEEP_INTERVAL.min(Duration::from_secs(period.into()) / 16);
                    self.retention.unconfirmed_topics.clear();
                }
                self.retention.due = self.retention.due - partitions;
                // The store's time must survive a restart even if no event arrives.
                self.writer.stage_checkpoint();
                // An unread part of the log may have events of each of this relay's partitions.
                if (self.topology.get_roles(&self.context.id).replica - confirmed).is_empty() {
                    self.writer.expire_unread_ranges(cutoff)?;
                }
                Phase::Deleting(Sweep {
                    partitions,
                    next_topic: (0, FIRST_TOPIC),
                    topics: Vec::new(),
                    cursors: Vec::new(),
                })
            }
            Phase::Deleting(sweep) => self.delete_events(sweep, cutoff)?,
            Phase::Compacting { freed_offset } => self.compact_log(freed_offset)?,
            Phase::Searching { end, next_event, is_needed } => {
                self.search_unread_records(end, next_event, is_needed)?
            }
        };
        Ok(())
    }

    /// Sweeps the copies that primary replicas have confirmed since the last sweep has kept them.
    pub(super) fn sweep_confirmed_topics(&mut self) {
        if self.retention.is_sweeping() {
            return;
        }
        let topics = std::mem::take(&mut self.retention.unconfirmed_topics).into_iter();
        let (topics, unconfirmed): (Vec<_>, _) =
            topics.partition(|topic| self.is_handed_over(*topic));
        self.retention.unconfirmed_topics = unconfirmed;
        if !topics.is_empty() {
            let partitions = topics.iter().map(get_partition).collect();
            let next_topic = (PARTITION_COUNT, FIRST_TOPIC);
            self.retention.phase =
                Phase::Deleting(Sweep { partitions, next_topic, topics, cursors: Vec::new() });
        }
    }

    /// Returns true if enough primary replicas to make an event saved have confirmed all that is
    /// stored of `topic`.
    fn is_handed_over(&self, topic: Topic) -> bool {
        let primaries = self.topology.get_primaries(get_partition(&topic)).iter();
        let primaries = primaries.filter_map(|id| self.peers.get(id));
        primaries.filter(|offers| offers.is_confirmed(topic)).count() >= SAVED_RECEIPT_COUNT
    }

    /// Deletes expired events that were stored before `cutoff`.
    fn delete_events(&mut self, mut sweep: Sweep, cutoff: StoreTime) -> Result<Phase> {
        for _ in 0..STEP_LENGTH {
            if let Some(cursor) = sweep.cursors.pop() {
                if let Some(row) = self.writer.find_event(cursor)?
                    && row.stored_at < cutoff
                    && !self.writer.has_replies(&cursor.topic, row.id.to_short())?
                {
                    self.writer.delete_event(cursor, &row)?;
                    // Other relays delete only their copies of what the primary replicas store.
                    if self.topology.is_primary(&self.context.id, get_partition(&cursor.topic)) {
                        self.writer
                            .add_tombstone(&cursor.topic, cursor.bucket.build_tombstone(row.id))?;
                    }
                    // A late message that takes this position may precede its pending offers.
                    if self.writer.find_event(cursor)?.is_some_and(|row| row.stored_at >= cutoff) {
                        let change = Change { topic: cursor.topic, bucket: Some(cursor.bucket) };
                        merge_change(&mut self.staged_changes, change, cursor.position);
                    }
                    self.context.metrics.expired_events.inc();
                }
                let position = cursor.position.checked_sub(1);
                sweep.cursors.extend(position.map(|position| EventCursor { position, ..cursor }));
            } else if let Some(topic) = sweep.topics.pop() {
                sweep.cursors = self.expire_buckets(topic, cutoff)?;
            } else if let Some(partition) = sweep.partitions.find_from(sweep.next_topic.0) {
                let first = sweep.next_topic.max((partition, FIRST_TOPIC));
                let (topics, next) = self.writer.store().list_topics(first, STEP_LENGTH)?;
                sweep.topics.extend(topics.into_iter().map(|(topic, _)| topic));
                sweep.next_topic = next;
            } else {
                return Ok(Phase::Compacting { freed_offset: self.writer.log_start() });
            }
        }
        Ok(Phase::Deleting(sweep))
    }

    /// Marks the buckets of `topic` that have expired, and returns the newest event of each.
    fn expire_buckets(&mut self, topic: Topic, cutoff: StoreTime) -> Result<Vec<EventCursor>> {
        // Any other relay has only a part of each epoch, and may never get the later keys.
        let is_primary = self.topology.is_primary(&self.context.id, get_partition(&topic));
        let end_epoch =
            if is_primary { self.find_newest_old_key(topic, cutoff)? } else { Epoch::MAX };
        let mut cursors = Vec::new();
        for class in [Class::Urgent, Class::Message, Class::Bulk] {
            let bounds = [1, end_epoch - 1].map(|epoch| Bucket { class, epoch });
            for (bucket, digest) in self.writer.store().list_buckets(&topic, bounds, usize::MAX)? {
                let cursor = EventCursor { topic, bucket, position: digest.count - 1 };
                if self.is_stored_before(cursor, cutoff)?
                    && (!is_primary || self.is_epoch_replaced(topic, bucket.epoch, cutoff)?)
                {
                    if is_primary {
                        self.writer.mark_expired(&topic, bucket.epoch)?;
                    }
                    cursors.push(cursor);
                }
            }
        }
        // Its copies may be the only ones, and of the current epoch.
        if !is_primary && !cursors.is_empty() && !self.is_handed_over(topic) {
            if self.retention.unconfirmed_topics.len() < MAX_UNCONFIRMED_TOPICS {
                self.retention.unconfirmed_topics.push(topic);
            }
            cursors.clear();
        }
        cursors.sort_by_key(|cursor| cursor.bucket.epoch);
        Ok(cursors)
    }

    /// Returns the highest epoch whose first key was stored before `cutoff`, and at least 1. Keys
    /// arrive in the order of their epochs, so this is an exponential search.
    fn find_newest_old_key(&self, topic: Topic, cutoff: StoreTime) -> Result<Epoch> {
        let (mut newest, mut step): (Epoch, Epoch) = (1, 1);
        while step > 0 {
            let bucket = Bucket { class: Class::Control, epoch: newest.saturating_add(step) };
            if self.is_stored_before(EventCursor { topic, bucket, position: 0 }, cutoff)? {
                (newest, step) = (bucket.epoch, step.wrapping_mul(2));
            } else {
                step /= 2;
            }
        }
        Ok(newest)
    }

    fn is_stored_before(&self, cursor: EventCursor, cutoff: StoreTime) -> Result<bool> {
        Ok(self.writer.find_event(cursor)?.is_some_and(|row| row.stored_at < cutoff))
    }

    fn compact_log(&mut self, mut freed_offset: u64) -> Result<Phase> {
        let divisor = if self.is_full() { FULL_GARBAGE_DIVISOR } else { GARBAGE_DIVISOR };
        let offset = self.writer.log_start();
        let has_work = self.writer.get_garbage_length() > self.writer.get_stored_length() / divisor;
        if !has_work {
            return self.finish_compaction();
        }
        if offset >= freed_offset + MAX_UNFREED_LENGTH {
            self.writer.free_compacted_log()?;
            freed_offset = offset;
        }
        match self.writer.compact_log()? {
            Compaction::Advanced => Ok(Phase::Compacting { freed_offset }),
            Compaction::Unreadable { end } => {
                Ok(Phase::Searching { end, next_event: EventCursor::FIRST, is_needed: false })
            }
            Compaction::Unindexed => self.finish_compaction(),
        }
    }

    fn finish_compaction(&mut self) -> Result<Phase> {
        self.writer.free_compacted_log().map(|()| Phase::Idle)
    }

    /// Passes over an unreadable part of the log only if no row refers to it. The records that
    /// cannot be copied alone count as damaged, so the next sweep finds them readable or replaced.
    fn search_unread_records(
        &mut self,
        end: u64,
        next_event: EventCursor,
        mut is_needed: bool,
    ) -> Result<Phase> {
        let (start, bounds) = (self.writer.log_start(), [next_event, EventCursor::LAST]);
        let rows =
            self.writer.store().list_events(bounds, |count, _| count < SEARCH_STEP_LENGTH)?;
        let mut unreadable = Vec::new();
        for (cursor, row) in
            rows.iter().filter(|(_, row)| (start..end).contains(&row.location.offset))
        {
            let bytes = self.writer.store().read_envelopes(&[*row]).pop().flatten();
            match bytes.and_then(|bytes| Envelope::parse(bytes).ok()) {
                Some(envelope) => _ = self.writer.stage_event(&envelope)?,
                None => unreadable.push((cursor.topic, row.id)),
            }
        }
        is_needed |= !unreadable.is_empty();
        self.record_damage(unreadable)?;
        match rows.last() {
            Some((last, _)) => Ok(Phase::Searching { end, next_event: last.to_next(), is_needed }),
            None if is_needed => self.finish_compaction(),
            None => {
                self.writer.skip_unreadable_log(end);
                Ok(Phase::Compacting { freed_offset: start })
            }
        }
    }
}
