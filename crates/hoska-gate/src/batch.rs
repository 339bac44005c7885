//! One transaction: admission, the dependency check and outcomes.

use std::collections::BTreeMap;

use const_format::formatcp;
use foldhash::HashSet;
use hoska_wire::{EventId, Topic};
use rusqlite::{CachedStatement, Connection};

use crate::counters::{Counters, Counts};
use crate::feed::{Change, IS_OUTCOME};
use crate::filter::{AbsenceFilter, Index};
use crate::outcome_cache::OutcomeCache;
use crate::{Candidate, Condition, Error, Event, Gate, Origin, Outcome, Ready, State, Tables};

/// The annotation of an opaque event that was not pinned. That of a pinned one is empty.
const UNPINNED_ANNOTATION: &[u8] = &[1];

/// A transaction on the gate. Dropping it rolls everything back.
pub struct Batch<'a> {
    pub(crate) gate: &'a mut Gate,
    pub(crate) tables: Tables<'a>,
    pub(crate) counters: Counters,
    /// The current held count of each topic that this batch has touched.
    pub(crate) held_counts: BTreeMap<Topic, u64>,
    /// The IDs of candidates that have no state yet.
    pub(crate) unresolved: HashSet<EventId>,
    pub(crate) outcomes: OutcomeCache,
    pub(crate) filter: AbsenceFilter,
    /// The insertion of a feed entry, which stays out of the statement cache after its first use.
    pub(crate) entry_insertion: Option<CachedStatement<'a>>,
    has_savepoint: bool,
    is_committed: bool,
}

impl<'a> Batch<'a> {
    pub(crate) fn begin(
        gate: &'a mut Gate,
        connection: &'a Connection,
        has_savepoint: bool,
    ) -> Result<Self, Error> {
        if has_savepoint {
            // Unlike `Connection::savepoint`, this compiles no SQL, which would cost as much as a read.
            connection.prepare_cached("SAVEPOINT gate")?.execute([])?;
        }
        Ok(Self {
            tables: Tables { connection },
            counters: gate.counters,
            outcomes: gate.outcomes,
            gate,
            held_counts: BTreeMap::new(),
            unresolved: HashSet::default(),
            filter: AbsenceFilter::default(),
            entry_insertion: None,
            has_savepoint,
            is_committed: false,
        })
    }

    /// Returns the counts, including this batch's changes.
    pub fn get_counts(&self) -> Counts {
        self.counters.to_counts()
    }

    /// Returns the state of an event, or `None` if it is unknown or an unresolved candidate.
    pub fn get_state(&self, id: EventId) -> Result<Option<State>, Error> {
        match self.get_outcome(id)? {
            Some(outcome) => Ok(Some(State::Settled(outcome))),
            None => self.get_held_state(id),
        }
    }

    /// Returns whether `id` is a candidate of this batch that has no state yet.
    pub fn is_unresolved(&self, id: EventId) -> bool {
        self.unresolved.contains(&id)
    }

    /// Admits an event, or returns `None` if it is a duplicate. An expired event is admitted again.
    pub fn offer(&mut self, event: Event) -> Result<Option<Candidate>, Error> {
        let may_be_stored = self.may_contain(Index::Events, event.id)?;
        let origin = match if may_be_stored { self.get_state(event.id)? } else { None } {
            None => Origin::New,
            Some(State::Expired) => {
                self.delete_waiter(event.id)?;
                self.counters.expired -= 1;
                Origin::Expired
            }
            Some(State::Held | State::Settled(_)) => return Ok(None),
        };
        self.filter.insert(Index::Events, event.id);
        Ok(self.unresolved.insert(event.id).then_some(Candidate { event, origin }))
    }

    /// Returns the candidate if all its dependencies are applied or opaque. Otherwise rejects it,
    /// if one of them is rejected, or holds it for the first that is missing.
    pub fn check(
        &mut self,
        candidate: Candidate,
        dependencies: impl IntoIterator<Item = EventId>,
    ) -> Result<Option<Ready>, Error> {
        let mut first_missing = None;
        for id in dependencies {
            let outcome = match self.outcomes.get(id) {
                Some(outcome) => Some(outcome),
                None => self.get_outcome(id)?.inspect(|&outcome| {
                    self.outcomes.insert(id, outcome);
                }),
            };
            match outcome {
                Some(Outcome::Applied | Outcome::Opaque) => {}
                Some(Outcome::Rejected) => {
                    self.reject(candidate, &format!("dependency {id} was rejected"))?;
                    return Ok(None);
                }
                None => first_missing = first_missing.or(Some(id)),
            }
        }
        let Some(id) = first_missing else {
            return Ok(Some(Ready(candidate)));
        };
        self.hold(candidate, Condition { id, condition_kind: Condition::SETTLED })?;
        Ok(None)
    }

    /// Records the event as applied, with the processor's `annotation`, and releases its dependents.
    pub fn settle(&mut self, ready: Ready, annotation: &[u8]) -> Result<(), Error> {
        self.record_outcome(ready.0, Change::Applied, annotation)
    }

    /// Records the event as opaque and releases its dependents.
    pub fn settle_opaque(&mut self, ready: Ready) -> Result<(), Error> {
        self.counters.opaque += 1;
        let annotation = if ready.0.event.is_pinned { &[] } else { UNPINNED_ANNOTATION };
        self.record_outcome(ready.0, Change::Opaque, annotation)
    }

    /// Treats a held or opaque event as if it had been offered with [`Event::is_pinned`]. Returns
    /// whether that has changed anything.
    pub fn pin(&mut self, id: EventId) -> Result<bool, Error> {
        let held =
            "UPDATE gate_held SET is_pinned = 1 WHERE id = ? AND NOT is_expired AND NOT is_pinned";
        let opaque = formatcp!(
            "UPDATE gate_log SET annotation = x'' WHERE id = ? AND {IS_OUTCOME} AND change = {}
             AND annotation != x''",
            Change::Opaque as u8
        );
        Ok(self.execute(held, [id.0])? + self.execute(opaque, [id.0])? > 0)
    }

    /// Returns whether `id` is opaque, and was not pinned when it was settled.
    pub fn is_unpinned_opaque(&self, id: EventId) -> Result<bool, Error> {
        let entry = self.find_entry(id)?;
        Ok(entry
            .is_some_and(|it| it.change == Change::Opaque && it.annotation == UNPINNED_ANNOTATION))
    }

    /// Records the event as rejected, with `reason` as its annotation. Its dependents follow.
    pub fn reject(&mut self, candidate: impl Into<Candidate>, reason: &str) -> Result<(), Error> {
        self.counters.rejected += 1;
        self.record_outcome(candidate.into(), Change::Rejected, reason.as_bytes())
    }

    /// Commits the batch, or merges it into the transaction that encloses it.
    pub fn commit(mut self) -> Result<(), Error> {
        if !self.unresolved.is_empty() {
            return Err(Error::Unresolved(self.unresolved.len()));
        }
        for (topic, &held_count) in &self.held_counts {
            self.execute("REPLACE INTO gate_topics VALUES (?, ?)", (topic.0, held_count))?;
        }
        self.counters.store(&self.gate.counters, self.connection)?;
        // This fails if an error has ended the transaction.
        if self.has_savepoint || self.connection.is_autocommit() {
            self.execute("RELEASE gate", [])?;
        }
        self.is_committed = true;
        self.gate.counters = self.counters;
        self.gate.outcomes = self.outcomes;
        Ok(())
    }

    fn record_outcome(
        &mut self,
        candidate: Candidate,
        change: Change,
        annotation: &[u8],
    ) -> Result<(), Error> {
        let id = candidate.event.id;
        self.unresolved.remove(&id);
        self.append_entry(
            change,
            id,
            annotation,
            candidate.get_position(),
            &candidate.event.payload,
        )?;
        self.satisfy(Condition { id, condition_kind: Condition::SETTLED })
    }
}

impl Drop for Batch<'_> {
    fn drop(&mut self) {
        // Some errors end the transaction by themselves.
        if !self.is_committed && !self.connection.is_autocommit() {
            let is_rolled_back = self.has_savepoint
                && self.execute("ROLLBACK TO gate", []).is_ok()
                && self.execute("RELEASE gate", []).is_ok();
            if !is_rolled_back {
                let _ = self.execute("ROLLBACK", []);
            }
        }
    }
}
