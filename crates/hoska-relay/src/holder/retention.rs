//! Deletes the messages and chunks that have outlived the directory's retention period.
//!
//! A periodic sweep visits every topic and then compacts the log, in steps between commits. A bucket
//! expires once its newest event and the key that replaced its epoch are both older than the period.
//! Control events remain, and so does a message while a stored one replies to it.

use std::time::Duration;

use hoska_wire::placement::{PARTITION_COUNT, get_partition};
use hoska_wire::{Class, Epoch, RelayId, Topic};

use super::Holder;
use crate::endpoint::Time;
use crate::storage::Result;
use crate::store::{Bucket, EventCursor, ExpiryFilter, FIRST_TOPIC, StoreTime, TopicCursor};

const MAX_SWEEP_INTERVAL: Duration = Duration::from_hours(1);
/// The events and topics that one step visits. Commits wait for it.
const STEP_LENGTH: usize = 512;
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
    /// The start of the log when a read last failed there.
    unreadable_offset: Option<u64>,
}

enum Phase {
    Idle,
    Deleting(Sweep),
    Compacting { freed_offset: u64 },
}

struct Sweep {
    /// The first topic that has not been listed.
    next_topic: TopicCursor,
    topics: Vec<Topic>,
    /// The newest unvisited event of each expired bucket of one topic, by ascending epoch. Replies
    /// are deleted before their parents, so a whole thread expires in one sweep.
    cursors: Vec<EventCursor>,
}

impl Retention {
    pub fn new(initial_store_time: StoreTime, now: Time) -> Self {
        Self {
            started_at: now,
            initial_store_time,
            phase: Phase::Idle,
            next_sweep: now,
            unreadable_offset: None,
        }
    }

    pub fn get_store_time(&self, now: Time) -> StoreTime {
        self.initial_store_time.saturating_add((now - self.started_at).as_secs() as StoreTime)
    }

    pub fn is_sweeping(&self) -> bool {
        !matches!(self.phase, Phase::Idle)
    }
}

impl Holder {
    /// Returns what a pull from `peer` leaves out.
    ///
    /// Homes delete at different times, and would copy expired events from each other forever. Below
    /// its horizon a home therefore copies only what the other has stored for less than a quarter of
    /// the period, which three homes cannot keep up in turns. Other relays copy nothing back.
    pub(super) fn get_expiry_filter(&self, peer: &RelayId, topic: &Topic) -> Result<ExpiryFilter> {
        Ok(match self.topology.directory().retention_seconds {
            Some(period) if self.topology.is_home(peer, get_partition(topic)) => ExpiryFilter {
                horizon: self.writer.store().get_horizon(topic)?,
                max_age: period / 4,
            },
            _ => ExpiryFilter::default(),
        })
    }

    /// Stages one step of the sweep, if one is running or due.
    pub(super) fn advance_sweep(&mut self, now: Time) -> Result<()> {
        let phase = std::mem::replace(&mut self.retention.phase, Phase::Idle);
        let Some(period) = self.topology.directory().retention_seconds else { return Ok(()) };
        self.retention.phase = match phase {
            Phase::Idle if now < self.retention.next_sweep => Phase::Idle,
            Phase::Idle => {
                self.retention.next_sweep =
                    now + MAX_SWEEP_INTERVAL.min(Duration::from_secs(period.into()) / 16);
                // The store's time must survive a restart even if no event arrives.
                self.writer.stage_checkpoint();
                Phase::Deleting(Sweep {
                    next_topic: (0, FIRST_TOPIC),
                    topics: Vec::new(),
                    cursors: Vec::new(),
                })
            }
            Phase::Deleting(sweep) => {
                self.delete_events(sweep, self.writer.time().saturating_sub(period))?
            }
            Phase::Compacting { freed_offset } => self.compact_log(freed_offset)?,
        };
        Ok(())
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
                    self.context.metrics.expired_events.inc();
                }
                let position = cursor.position.checked_sub(1);
                sweep.cursors.extend(position.map(|position| EventCursor { position, ..cursor }));
            } else if let Some(topic) = sweep.topics.pop() {
                sweep.cursors = self.expire_buckets(topic, cutoff)?;
            } else if let (..PARTITION_COUNT, _) = sweep.next_topic {
                let (topics, next) =
                    self.writer.store().list_topics(sweep.next_topic, STEP_LENGTH)?;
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
        // A stand-in or former home never gets the later keys, and has only a part of each epoch.
        let is_home = self.topology.is_home(&self.context.id, get_partition(&topic));
        let end_epoch = if is_home { self.find_newest_old_key(topic, cutoff)? } else { Epoch::MAX };
        let mut cursors = Vec::new();
        for class in [Class::Urgent, Class::Message, Class::Bulk] {
            let bounds = [1, end_epoch - 1].map(|epoch| Bucket { class, epoch });
            for (bucket, digest) in self.writer.store().list_buckets(&topic, bounds, usize::MAX)? {
                let cursor = EventCursor { topic, bucket, position: digest.count - 1 };
                if self.is_stored_before(cursor, cutoff)? {
                    if is_home {
                        self.writer.mark_expired(&topic, bucket.epoch)?;
                    }
                    cursors.push(cursor);
                }
            }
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
        // A failed read may be transient, so those records are given up only at the next sweep.
        let has_work = self.writer.get_garbage_length() > self.writer.get_stored_length() / divisor
            && (self.writer.can_compact()
                || self.retention.unreadable_offset.replace(offset) == Some(offset));
        if !has_work || offset >= freed_offset + MAX_UNFREED_LENGTH {
            self.writer.free_compacted_log()?;
            freed_offset = offset;
        }
        if !has_work {
            return Ok(Phase::Idle);
        }
        self.writer.compact_log()?;
        Ok(Phase::Compacting { freed_offset })
    }
}
