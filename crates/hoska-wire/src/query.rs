//! Stateless queries with which a device brings one topic up to date from one replica.

use serde::{Deserialize, Serialize};

use crate::digest::Fingerprint;
use crate::envelope::{Class, Epoch};
use crate::expiry::{ExpiredEpoch, Tombstone, TombstoneRange};
use crate::front_coding::EnvelopeBatch;
use crate::id::ShortId;

/// The most ranges in one [`Query::Compare`].
pub const MAX_COMPARE_RANGES: usize = 256;
/// The most IDs in one [`Query::Fetch`], and the most entries in the answer to a list.
pub const MAX_LISTED_IDS: usize = 4096;
/// The largest `max_bytes` that a replica honors. A page always has room for one envelope.
pub const MAX_PAGE_BYTES: u32 = 512 << 10;

/// The events of one class in the epochs `first..=last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The class.
    pub class: Class,
    /// The lowest epoch.
    pub first: Epoch,
    /// The highest epoch.
    pub last: Epoch,
}

/// A request about one topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Compares the requester's fingerprints with the replica's.
    Compare(Vec<(Range, Fingerprint)>),
    /// Reads envelopes by ascending epoch, and within an epoch in the replica's arrival order.
    Read {
        /// The events to read.
        range: Range,
        /// The number of events of the epoch `range.first` to omit. Only valid at one replica.
        skip: u64,
        /// The position in the epoch `range.last` before which to stop. A subscriber gets later events live.
        end: Option<u64>,
        /// The size of the page.
        max_bytes: u32,
    },
    /// Lists the IDs of one epoch in the replica's arrival order.
    List {
        /// The class.
        class: Class,
        /// The epoch.
        epoch: Epoch,
        /// The number of IDs to omit.
        skip: u64,
    },
    /// Reads the envelopes whose IDs start with one of `ids`.
    Fetch {
        /// The events to read.
        ids: Vec<ShortId>,
        /// The most ancestors of the last one to add, parent first, if it is a reply and they fit.
        ancestor_count: u16,
        /// The size of the page.
        max_bytes: u32,
    },
    /// Lists the epochs whose messages have expired.
    ListExpired {
        /// The lowest epoch to list.
        first: Epoch,
    },
    /// Lists the events that have expired.
    ListTombstones(TombstoneRange),
}

/// How a replica's events in one range differ from the requester's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Difference {
    /// Both have the same events.
    Equal,
    /// The requester has exactly the events that precede this position in the replica's order, so
    /// [`Query::Read`] from here returns what it lacks.
    Behind {
        /// The first epoch with an event that the requester lacks.
        epoch: Epoch,
        /// The number of events in that epoch that the requester has.
        skip: u64,
        /// The replica's highest epoch in the range that has an event.
        last_epoch: Epoch,
        /// The number of the replica's events in `last_epoch`.
        last_count: u64,
        /// The replica's events in the whole range.
        fingerprint: Fingerprint,
    },
    /// The replica's fingerprints of ascending subranges. It has no event outside them. The
    /// requester compares a subrange that differs again, or lists it if it is a single epoch.
    Diverged(Vec<(Range, Fingerprint)>),
}

/// The response to the [`Query`] of the same name. Key events carry only the requester's wraps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// One difference per range.
    Compare(Vec<Difference>),
    /// One page.
    Read {
        /// The envelopes.
        envelopes: EnvelopeBatch,
        /// The `range.first` and `skip` of the next page, or `None` at the end of the range.
        next: Option<(Epoch, u64)>,
    },
    /// One page.
    List {
        /// The events before `skip`. A requester that has exactly those need not list them.
        skipped: Fingerprint,
        /// Up to [`MAX_LISTED_IDS`] IDs; fewer at the end of the epoch.
        ids: Vec<ShortId>,
    },
    /// One page.
    Fetch {
        /// The envelopes that the replica has among the first `searched_count` IDs.
        envelopes: EnvelopeBatch,
        /// The number of IDs that were looked up before the page was full.
        searched_count: u32,
    },
    /// Up to [`MAX_LISTED_IDS`] ascending epochs.
    ListExpired(Vec<ExpiredEpoch>),
    /// Up to [`MAX_LISTED_IDS`] ascending tombstones; fewer at the end of the range.
    ListTombstones(Vec<Tombstone>),
}
