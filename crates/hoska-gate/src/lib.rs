//! A durable dependency gate. It knows nothing of messaging or cryptography.
//!
//! An event enters a [`Batch`] as a [`Candidate`], either new ([`Batch::offer`]) or released
//! ([`Batch::take_released`]). [`Batch::check`] holds it, rejects it, or turns it into the
//! [`Ready`] value that [`Batch::settle`] requires. Settling releases its dependents.
//!
//! A held event waits for one [`Condition`] at a time and is checked again when that is satisfied,
//! so work is proportional to the edges released and memory does not depend on the held set.
//! Satisfied conditions are committed with the batch, so a cascade resumes after a crash.

mod batch;
mod condition_state;
mod counters;
mod deletion;
mod feed;
mod filter;
mod held;
mod orphans;
mod outcome_cache;
mod reopening;
mod sql;

use std::time::Duration;

use bytes::Bytes;
use hoska_wire::{EventId, Topic};
use rusqlite::Connection;

pub use batch::Batch;
use counters::Counters;
pub use counters::Counts;
pub use feed::{Change, Entry};
pub use orphans::{MissingCursor, Root};
use outcome_cache::OutcomeCache;
pub use sql::Tables;

/// Creates the gate's tables.
pub const SCHEMA: &str = include_str!("schema.sql");

/// How much of its payload an expired event keeps: enough for the caller to classify it.
pub const PAYLOAD_HEAD_LENGTH: usize = 64;

/// A failure of the gate. The batch must be dropped, which rolls it back.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// SQLite failed.
    #[error(transparent)]
    Store(#[from] rusqlite::Error),
    /// Holding another event would exceed [`Limits::max_held`].
    #[error("the number of held events has reached its limit of {0}")]
    Full(u64),
    /// The caller dropped candidates, which committing would lose.
    #[error("{0} candidates were neither held nor settled")]
    Unresolved(usize),
}

/// Bounds on the held set.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Beyond this many held events, a batch that holds another new one fails.
    pub max_held: u64,
    /// Beyond this many held events in one topic, further unpinned ones expire at once.
    pub max_held_per_topic: u64,
    /// The connected time after which events that wait for a missing root expire.
    pub orphan_lifetime: Duration,
    /// The most held events that one transaction of a cascade releases.
    pub max_released_count: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_held: 5_000_000,
            max_held_per_topic: 1_000_000,
            orphan_lifetime: Duration::from_hours(7 * 24),
            max_released_count: 4096,
        }
    }
}

/// The state of an event that the gate has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It waits for a condition.
    Held,
    /// Its payload was discarded. It is requested again if its condition is satisfied.
    Expired,
    /// It has a final outcome.
    Settled(Outcome),
}

/// The final state of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Valid and processed.
    Applied,
    /// Unreadable by design. It satisfies its dependents.
    Opaque,
    /// Invalid, as are its dependents.
    Rejected,
}

/// Something that an event can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Condition {
    /// The event that the condition concerns.
    pub id: EventId,
    /// [`Condition::SETTLED`], or a number that the caller assigns to a resource of that event,
    /// such as a secret, and reports through [`Batch::satisfy`].
    pub condition_kind: u8,
}

impl Condition {
    /// The condition kind that the gate satisfies when the event gets its outcome.
    pub const SETTLED: u8 = 0;
}

/// An event as the gate stores it.
#[derive(Clone, Debug)]
pub struct Event {
    /// The ID.
    pub id: EventId,
    /// The unit of quotas.
    pub topic: Topic,
    /// Opaque to the gate.
    pub payload: Bytes,
    /// A pinned event never expires, because it may be the only copy.
    pub is_pinned: bool,
}

/// An event that is in no state until it is held or settled, which must precede the commit.
#[derive(Debug)]
#[must_use]
pub struct Candidate {
    event: Event,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    New,
    Expired,
    /// The payload is still stored at `position`.
    Released {
        position: i64,
    },
}

/// A candidate whose dependencies are all applied or opaque. Only [`Batch::check`] constructs it.
#[derive(Debug)]
#[must_use]
pub struct Ready(Candidate);

impl Candidate {
    /// Returns the event.
    pub fn event(&self) -> &Event {
        &self.event
    }

    /// Returns true if the gate has never seen this ID before.
    pub fn is_new(&self) -> bool {
        self.origin == Origin::New
    }

    fn get_position(&self) -> Option<i64> {
        match self.origin {
            Origin::Released { position } => Some(position),
            Origin::New | Origin::Expired => None,
        }
    }
}

impl Ready {
    /// Returns the event.
    pub fn event(&self) -> &Event {
        self.0.event()
    }
}

impl From<Ready> for Candidate {
    fn from(ready: Ready) -> Self {
        ready.0
    }
}

/// The committed state of a gate, of which only a constant amount is in memory.
#[derive(Clone, Debug)]
pub struct Gate {
    limits: Limits,
    counters: Counters,
    outcomes: OutcomeCache,
    min_sequence: u64,
}

impl Gate {
    /// Opens the gate in a database that has [`SCHEMA`].
    pub fn open(connection: &Connection, limits: Limits) -> Result<Self, Error> {
        Ok(Self {
            limits,
            counters: Counters::load(connection)?,
            outcomes: OutcomeCache::default(),
            min_sequence: 0,
        })
    }

    /// Reads the state again after the caller has rolled back batches that were committed.
    pub fn reload(&mut self, connection: &Connection) -> Result<(), Error> {
        *self = Self { min_sequence: self.min_sequence, ..Self::open(connection, self.limits)? };
        Ok(())
    }

    /// Makes the feed skip the unused sequences below `min_sequence`. The gate does not store it.
    pub fn set_min_sequence(&mut self, min_sequence: u64) {
        self.min_sequence = min_sequence;
    }

    /// Starts a transaction, which is nested if `connection` is in one. The caller's own writes
    /// through [`Batch::execute`] join it.
    pub fn begin<'a>(&'a mut self, connection: &'a Connection) -> Result<Batch<'a>, Error> {
        Batch::begin(self, connection, true)
    }

    /// Like [`Self::begin`], but dropping the batch rolls back the whole transaction that `connection`
    /// is in. SQLite then keeps no copy of each page that the batch changes.
    pub fn begin_without_savepoint<'a>(
        &'a mut self,
        connection: &'a Connection,
    ) -> Result<Batch<'a>, Error> {
        Batch::begin(self, connection, connection.is_autocommit())
    }

    /// Returns the committed counts.
    pub fn get_counts(&self) -> Counts {
        self.counters.to_counts()
    }
}
