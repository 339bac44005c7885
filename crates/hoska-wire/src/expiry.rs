//! The tombstones of the messages and chunks that retention has deleted.

use serde::{Deserialize, Serialize};

use crate::digest::Fingerprint;
use crate::envelope::Epoch;
use crate::id::ShortId;
use crate::query::MAX_LISTED_IDS;

/// Summarizes what has expired of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiredEpoch {
    /// The epoch.
    pub epoch: Epoch,
    /// A lower bound of the epoch's messages. It also covers deletions that left no tombstones.
    pub message_count: u32,
    /// Identifies the set of the epoch's tombstones.
    pub tombstones: Fingerprint,
}

/// One deleted event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone {
    /// The event's epoch.
    pub epoch: Epoch,
    /// False for a message.
    pub is_chunk: bool,
    /// The event's ID.
    pub id: ShortId,
}

/// The tombstones from `first` to the end of `last_epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TombstoneRange {
    /// The inclusive lower bound.
    pub first: Tombstone,
    /// The highest epoch.
    pub last_epoch: Epoch,
}

impl Tombstone {
    /// Stands for the events of `epoch` that a release without tombstones has deleted. An epoch with
    /// no tombstone at all implies it.
    pub fn for_unlisted_events(epoch: Epoch) -> Self {
        let mut id = ShortId([0; size_of::<ShortId>()]);
        id.0[..size_of::<Epoch>()].copy_from_slice(&epoch.to_be_bytes());
        Self { epoch, is_chunk: true, id }
    }
}

impl TombstoneRange {
    /// Returns the range that spans the ascending `epochs`, unless there are none.
    pub fn from_epochs(epochs: &[ExpiredEpoch]) -> Option<Self> {
        let id = ShortId([0; size_of::<ShortId>()]);
        let first = Tombstone { epoch: epochs.first()?.epoch, is_chunk: false, id };
        Some(Self { first, last_epoch: epochs.last()?.epoch })
    }

    /// Returns false if no correct replica answers this range with `page`.
    pub fn is_valid_page(&self, page: &[Tombstone]) -> bool {
        page.len() <= MAX_LISTED_IDS
            && page.is_sorted_by(|left, right| left < right)
            && page.iter().all(|it| *it >= self.first && it.epoch <= self.last_epoch)
    }

    /// Returns the range that remains after `page`, which repeats the last tombstone of `page`.
    pub fn skip_page(self, page: &[Tombstone]) -> Option<Self> {
        page.get(MAX_LISTED_IDS - 1).map(|&first| Self { first, ..self })
    }
}
