//! Decodes the values of the index, and rejects those that no relay writes. Code that uses a row
//! can then add to its numbers without overflow.

use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use hoska_wire::{Digest, codec};
use serde::de::DeserializeOwned;

use super::ScrubCursor;
use super::schema::{
    Checkpoint, EventRow, IdEntry, RetentionWatermark, TombstoneSummary, UnreadRange,
};
use crate::protocol::Transfer;

/// Above every count, position and offset that a store can reach.
const MAX_NUMBER: u64 = 1 << 60;

/// A value of the index.
pub(super) trait Row: DeserializeOwned {
    fn is_valid(&self) -> bool {
        true
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes).ok().filter(Self::is_valid)
    }
}

impl Row for Checkpoint {
    fn is_valid(&self) -> bool {
        self.log_start <= self.log_length
            && [self.log_length, self.live_length, self.event_count].iter().all(u64::is_valid)
    }
}

impl Row for Digest {
    fn is_valid(&self) -> bool {
        self.count > 0 && self.count.is_valid()
    }
}

impl Row for EventRow {
    fn is_valid(&self) -> bool {
        self.location.offset.is_valid() && self.location.length as usize <= MAX_ENVELOPE_LENGTH
    }
}

impl Row for Vec<IdEntry> {
    fn is_valid(&self) -> bool {
        self.iter().all(|entry| entry.position.is_valid())
    }
}

impl Row for UnreadRange {
    fn is_valid(&self) -> bool {
        self.start < self.end && self.end.is_valid()
    }
}

impl Row for u64 {
    fn is_valid(&self) -> bool {
        *self < MAX_NUMBER
    }
}

impl Row for u32 {}

impl Row for bool {}

impl Row for TombstoneSummary {}

impl Row for RetentionWatermark {}

impl Row for ScrubCursor {}

impl Row for Transfer {}
