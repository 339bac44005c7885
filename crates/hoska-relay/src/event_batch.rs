//! The new events of one step of a merger, which all shards share.
//!
//! Memory that one thread allocates and another frees a second later is in no cache, and an edge of a
//! large network gets few deliveries out of each event. So a batch shares its allocations and messages.

use bytes::{Bytes, BytesMut};
use hoska_wire::{Class, Envelope};

use crate::endpoint::Time;

const ARENA_CHUNK_LENGTH: usize = 32 << 10;

#[derive(Debug, Default)]
pub(crate) struct EventBatch {
    /// Each with one bit for every shard that has a subscriber.
    events: Vec<(Envelope, u64)>,
    /// The coalescing delay counts from this, however late a shard reads the batch.
    pub arrived_at: Time,
    /// The union of the events' bits.
    pub shards: u64,
    /// The sum of the envelopes' lengths.
    pub length: usize,
    pub has_urgent_event: bool,
    pub has_control_event: bool,
}

impl EventBatch {
    pub fn push(&mut self, envelope: Envelope, shards: u64, now: Time) {
        if self.events.is_empty() {
            self.arrived_at = now;
        }
        self.shards |= shards;
        self.length += envelope.bytes().len();
        self.has_urgent_event |= envelope.header().class == Class::Urgent;
        self.has_control_event |= envelope.header().class == Class::Control;
        self.events.push((envelope, shards));
    }

    pub fn count_events(&self) -> usize {
        self.events.len()
    }

    /// Iterates over the events for which `shard` had a subscriber.
    pub fn iter_events(&self, shard: usize) -> impl Iterator<Item = &Envelope> {
        self.events.iter().filter(move |(_, shards)| shards >> shard & 1 == 1).map(|it| &it.0)
    }
}

/// Places the bytes of consecutive events next to each other.
#[derive(Debug, Default)]
pub(crate) struct Arena(BytesMut);

impl Arena {
    pub fn store(&mut self, bytes: Bytes) -> Bytes {
        if bytes.len() > ARENA_CHUNK_LENGTH / 8 {
            return bytes;
        }
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(ARENA_CHUNK_LENGTH);
        }
        self.0.extend_from_slice(&bytes);
        self.0.split().freeze()
    }
}
