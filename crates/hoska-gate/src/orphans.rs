//! Missing roots: tracking them, scheduling requests for them and giving up on them.
//!
//! All times are connected time, a clock that the caller advances only while it is online.

use std::time::Duration;

use const_format::formatcp;
use hoska_wire::{EventId, Topic};
use rusqlite::{Row, params};

use crate::condition_state::{ABANDONED, DORMANT, HELD, ROOT};
use crate::filter::Index;
use crate::{Batch, Condition, Error, State};

/// A root is usually already in flight, so the first request waits this long.
const FIRST_REQUEST_DELAY: Duration = Duration::from_millis(300);
/// The first requests follow each other closely, to try every source within a few seconds.
const QUICK_REQUEST_COUNT: u32 = 12;
const QUICK_REQUEST_INTERVAL_MS: u64 = 600;
/// Applies to orphans. A caller that waits, or a new source, [shortens](ATTENDED_DELAY) it.
const MAX_EVENT_INTERVAL_MS: u64 = 3_600_000;
/// Any other condition kind arrives only on request, so this bounds the delay after its holder
/// returns.
const MAX_CONDITION_KIND_INTERVAL_MS: u64 = 5_000;
/// The most roots per poll that became due since the previous poll.
const MAX_TIMELY_ROOTS: usize = 512;
/// The most roots per poll that were passed over earlier. Each causes a series of timely requests,
/// so a small number keeps millions of old orphans from crowding out a new one.
const MAX_OVERDUE_ROOTS: usize = 8;
const MAX_DORMANT_ROOTS: usize = 64;
const MAX_EXPIRIES_PER_POLL: usize = 4096;
/// The longest delay of a request for an event that a caller waits for, or that a new source may have.
const ATTENDED_DELAY: Duration = Duration::from_secs(2);
/// A new source expedites 16,384 roots within ten seconds. Millions would block the writer at each connection.
const MAX_EXPEDITED_PAGE_COUNT: usize = 32;
const EXPEDITED_PAGE_INTERVAL_MS: u64 = 250;
/// The due time of a root that is known to exist and awaits a request. It is never passed over.
const IMMEDIATE_MS: u64 = 0;

/// A condition that is not itself waiting in the gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Root {
    /// What is missing.
    pub condition: Condition,
    /// The topic of its first waiter.
    pub topic: Topic,
    /// The number of earlier requests.
    pub request_count: u32,
    /// Whether it is a condition kind whose waiters have all expired.
    pub is_dormant: bool,
    number: i64,
    since_ms: u64,
}

impl Root {
    fn read(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            number: row.get(0)?,
            condition: Condition { id: EventId(row.get(1)?), condition_kind: row.get(2)? },
            topic: Topic(row.get(3)?),
            is_dormant: row.get::<_, u8>(4)? == DORMANT,
            request_count: row.get(5)?,
            since_ms: row.get(6)?,
        })
    }

    /// Returns the time of the next request. Those at the longest interval for a condition kind
    /// become due together, so that they share a broadcast.
    fn compute_next_due_ms(&self, now_ms: u64) -> u64 {
        let exponent = self.request_count.saturating_sub(QUICK_REQUEST_COUNT).min(16);
        let is_event = self.condition.condition_kind == Condition::SETTLED;
        let max_interval =
            if is_event { MAX_EVENT_INTERVAL_MS } else { MAX_CONDITION_KIND_INTERVAL_MS };
        match (QUICK_REQUEST_INTERVAL_MS << exponent).min(max_interval) {
            interval if interval == max_interval && !is_event => {
                (now_ms + 1).next_multiple_of(interval)
            }
            interval => now_ms + interval,
        }
    }
}

/// A position in the list of [`Batch::list_missing_events`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MissingCursor {
    due_ms: u64,
    number: i64,
}

impl Batch<'_> {
    /// Requests an event that a caller waits for. Each call ends the backoff of earlier requests.
    pub fn request_for_caller(&mut self, id: EventId, topic: Topic) -> Result<(), Error> {
        let condition = Condition { id, condition_kind: Condition::SETTLED };
        let number = self.schedule_condition(condition, topic, Duration::ZERO)?;
        // A root that has been passed over must not wait behind the orphans.
        let update = formatcp!(
            "UPDATE gate_conditions
             SET due_ms = iif(request_count = 0 OR due_ms <= ?2, {IMMEDIATE_MS}, ?3)
             WHERE number = ?1 AND state = {ROOT} AND due_ms > {IMMEDIATE_MS}
             AND (request_count = 0 OR due_ms <= ?2 OR due_ms > ?3)"
        );
        let due_ms = self.compute_due_ms(ATTENDED_DELAY);
        self.execute(update, (number, self.counters.connected_ms, due_ms)).map(drop)
    }

    /// Ends the backoff of the missing events that would wait longest, because a source has appeared.
    /// They become due in pages, each of which one poll takes whole.
    pub fn expedite_requests(&mut self) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE gate_conditions SET due_ms = ?1 WHERE number IN (SELECT number FROM gate_conditions
             WHERE state = {ROOT} AND due_ms > ?1 AND +facet = 0 ORDER BY due_ms DESC LIMIT ?2)"
        );
        let mut due_ms = self.compute_due_ms(ATTENDED_DELAY);
        for _ in 0..MAX_EXPEDITED_PAGE_COUNT {
            if self.execute(update, (due_ms, MAX_TIMELY_ROOTS))? < MAX_TIMELY_ROOTS {
                break;
            }
            due_ms += EXPEDITED_PAGE_INTERVAL_MS;
        }
        Ok(())
    }

    /// Lists up to `max_count` missing events after `cursor`, whatever their backoff, and advances it.
    pub fn list_missing_events(
        &self,
        cursor: &mut MissingCursor,
        max_count: usize,
    ) -> Result<Vec<(Topic, EventId)>, Error> {
        let query = formatcp!(
            "SELECT * FROM gate_conditions WHERE state = {ROOT} AND (due_ms, number) > (?, ?)
             AND +facet = 0 ORDER BY due_ms, number LIMIT ?"
        );
        self.query_all(query, (cursor.due_ms, cursor.number, max_count), |row| {
            let Root { topic, condition, number, .. } = Root::read(row)?;
            *cursor = MissingCursor { due_ms: row.get(7)?, number };
            Ok((topic, condition.id))
        })
    }

    /// Requests an event that nothing waits for after `delay`, unless the gate has it by then.
    pub fn request(&mut self, id: EventId, topic: Topic, delay: Duration) -> Result<(), Error> {
        if !self.is_unresolved(id) && matches!(self.get_state(id)?, None | Some(State::Expired)) {
            self.schedule_condition(
                Condition { id, condition_kind: Condition::SETTLED },
                topic,
                delay,
            )?;
        }
        Ok(())
    }

    /// Stops requesting the event `id`, unless a held or expired event waits for it.
    pub fn cancel_request(&mut self, id: EventId) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE gate_conditions SET state = {ABANDONED} WHERE id = ? AND facet = 0
             AND state = {ROOT} AND NOT EXISTS (SELECT 1 FROM gate_held WHERE condition = number)"
        );
        self.execute(update, [id.0]).map(drop)
    }

    /// Returns the connected time.
    pub fn get_connected_ms(&self) -> u64 {
        self.counters.connected_ms
    }

    /// Returns the connected time at which a root that is registered now is abandoned.
    pub fn compute_orphan_deadline_ms(&self) -> u64 {
        self.compute_due_ms(self.gate.limits.orphan_lifetime)
    }

    /// Lists up to `max_count` roots that held events wait for, each with the number of those.
    pub fn list_roots(&self, max_count: usize) -> Result<Vec<(Root, u64)>, Error> {
        self.query_all(
            formatcp!(
                "SELECT *, (SELECT count(*) FROM gate_held
                 WHERE condition = number AND is_expired = 0) FROM gate_conditions
                 WHERE state = {ROOT} AND EXISTS (SELECT 1 FROM gate_held
                 WHERE condition = number AND is_expired = 0) ORDER BY due_ms LIMIT ?"
            ),
            [max_count],
            |row| Ok((Root::read(row)?, row.get(8)?)),
        )
    }

    /// Returns whether an expired event of `topic` has just become applicable, and is in its first
    /// quick requests. It is then the remainder of a cascade, like a pending event.
    pub fn is_refetching(&self, topic: Topic) -> Result<bool, Error> {
        let query = formatcp!(
            "SELECT 1 FROM gate_conditions CROSS JOIN gate_held USING (id)
             WHERE (state = {ROOT} AND due_ms = {IMMEDIATE_MS} OR state = {ROOT} AND due_ms
             BETWEEN ?1 - {QUICK_REQUEST_COUNT} * {QUICK_REQUEST_INTERVAL_MS}
             AND ?1 + {QUICK_REQUEST_INTERVAL_MS}) AND request_count < {QUICK_REQUEST_COUNT}
             AND gate_conditions.topic = ?2 AND condition = number"
        );
        Ok(self.counters.expired > 0
            && self.has_row(query, (self.counters.connected_ms, topic.0))?)
    }

    /// Returns the connected time until a root is due, or `None` if there is no root.
    pub fn get_request_delay(&self) -> Result<Option<Duration>, Error> {
        if self.counters.conditions == 0 {
            return Ok(None);
        }
        let query = formatcp!(
            "SELECT min(due_ms) FROM (
             SELECT min(due_ms) AS due_ms FROM gate_conditions WHERE state = {ROOT}
             UNION ALL SELECT min(due_ms) FROM gate_conditions WHERE state = {DORMANT})"
        );
        let due_ms = self.query_optional(query, [], |row| row.get::<_, Option<u64>>(0))?.flatten();
        Ok(due_ms.map(|due| Duration::from_millis(due.saturating_sub(self.counters.connected_ms))))
    }

    /// Advances connected time, expires the waiters of roots that have been missing for too long,
    /// and returns a bounded number of other roots to request now.
    pub fn poll_roots(&mut self, elapsed: Duration) -> Result<Vec<Root>, Error> {
        let previous_ms = self.counters.connected_ms;
        let now_ms = previous_ms + elapsed.as_millis() as u64;
        self.counters.connected_ms = now_ms;
        let query = formatcp!(
            "SELECT * FROM gate_conditions WHERE state = ? AND due_ms BETWEEN ? AND ?
             ORDER BY due_ms DESC LIMIT ?"
        );
        let list_due = |state: u8, first_ms: u64, last_ms: u64, max_count: usize| {
            self.query_all(query, (state, first_ms, last_ms, max_count), Root::read)
        };
        let mut roots = list_due(ROOT, previous_ms + 1, now_ms, MAX_TIMELY_ROOTS)?;
        // Every member receives the requests, so the backlog yields to the series that it has started.
        let overdue_count = MAX_OVERDUE_ROOTS.saturating_sub(roots.len()).max(1);
        roots.extend(list_due(ROOT, IMMEDIATE_MS + 1, previous_ms, overdue_count)?);
        roots.extend(list_due(ROOT, IMMEDIATE_MS, IMMEDIATE_MS, MAX_TIMELY_ROOTS)?);
        let query = formatcp!(
            "SELECT * FROM gate_conditions WHERE state = {DORMANT} AND due_ms <= ?
             ORDER BY due_ms LIMIT ?"
        );
        roots.extend(self.query_all(query, (now_ms, MAX_DORMANT_ROOTS), Root::read)?);

        let lifetime_ms = self.gate.limits.orphan_lifetime.as_millis() as u64;
        let mut expiry_budget = MAX_EXPIRIES_PER_POLL;
        let mut due_roots = Vec::with_capacity(roots.len());
        for root in roots {
            if !root.is_dormant && now_ms - root.since_ms >= lifetime_ms {
                expiry_budget -= self.expire_waiters(root.number, expiry_budget)?;
                if expiry_budget == 0 || self.abandon_if_unused(&root)? {
                    continue;
                }
            }
            self.execute(
                "UPDATE gate_conditions SET request_count = request_count + 1, due_ms = ?
                 WHERE number = ?",
                (root.compute_next_due_ms(now_ms), root.number),
            )?;
            due_roots.push(root);
        }
        Ok(due_roots)
    }

    /// Delays the next request for a root that [`Batch::poll_roots`] returned and that the caller
    /// has not requested.
    pub fn postpone(&mut self, root: &Root, delay: Duration) -> Result<(), Error> {
        self.execute(
            "UPDATE gate_conditions SET request_count = ?, due_ms = ? WHERE number = ?",
            (root.request_count, self.compute_due_ms(delay), root.number),
        )?;
        Ok(())
    }

    /// Ends the postponement of a topic's condition kinds, because somebody can now answer for
    /// them.
    pub fn resume_requests(&mut self, topic: Topic) -> Result<(), Error> {
        let due_ms = self.compute_due_ms(FIRST_REQUEST_DELAY);
        self.execute(
            formatcp!(
                "UPDATE gate_conditions SET due_ms = ?1
                 WHERE topic = ?2 AND facet > 0 AND state IN ({ROOT}, {DORMANT}) AND +due_ms > ?1"
            ),
            (due_ms, topic.0),
        )?;
        Ok(())
    }

    /// Returns the number of the row for `condition`, which it creates or reactivates if necessary.
    pub(crate) fn register_condition(
        &mut self,
        condition: Condition,
        topic: Topic,
    ) -> Result<i64, Error> {
        self.schedule_condition(condition, topic, FIRST_REQUEST_DELAY)
    }

    /// Makes a root due at once and restarts its backoff and its lifetime.
    pub(crate) fn restart_requests(&mut self, number: i64) -> Result<(), Error> {
        let update = "UPDATE gate_conditions SET request_count = 0, due_ms = ?, since_ms = ? WHERE number = ?";
        self.execute(update, (IMMEDIATE_MS, self.counters.connected_ms, number)).map(drop)
    }

    pub(crate) fn schedule_condition(
        &mut self,
        condition: Condition,
        topic: Topic,
        delay: Duration,
    ) -> Result<i64, Error> {
        let Condition { id, condition_kind } = condition;
        let (now_ms, due_ms) = (self.counters.connected_ms, self.compute_due_ms(delay));
        let query = formatcp!(
            "SELECT number,
                    state IN ({ABANDONED}, {DORMANT})
                    OR (state = {ROOT} AND request_count = 0 AND due_ms > ?)
             FROM gate_conditions WHERE id = ? AND facet = ?"
        );
        let read_row = |row: &Row<'_>| Ok((row.get(0)?, row.get(1)?));
        match self.query_optional(query, (due_ms, id.0, condition_kind), read_row)? {
            Some((number, false)) => Ok(number),
            // The root was given up, or its first request is due later than this caller needs.
            Some((number, true)) => {
                self.execute(
                    formatcp!(
                        "UPDATE gate_conditions
                         SET state = {ROOT}, request_count = 0, since_ms = ?, due_ms = ?
                         WHERE number = ?"
                    ),
                    (now_ms, due_ms, number),
                )?;
                Ok(number)
            }
            None => {
                let is_held = condition_kind == Condition::SETTLED
                    && self.get_held_state(id)? == Some(State::Held);
                let state = if is_held { HELD } else { ROOT };
                self.execute(
                    "INSERT OR ROLLBACK INTO gate_conditions VALUES (NULL, ?, ?, ?, ?, 0, ?, ?)",
                    params![id.0, condition_kind, topic.0, state, now_ms, due_ms],
                )?;
                self.counters.conditions += 1;
                self.filter.insert(Index::Conditions, id);
                Ok(self.connection.last_insert_rowid())
            }
        }
    }

    /// Never returns the present, which the next poll would treat as overdue.
    fn compute_due_ms(&self, delay: Duration) -> u64 {
        self.counters.connected_ms + (delay.as_millis() as u64).max(1)
    }

    /// Abandons an event, or makes a condition kind dormant, unless pinned events still wait for
    /// it. Returns whether it did.
    fn abandon_if_unused(&self, root: &Root) -> Result<bool, Error> {
        let update = formatcp!(
            "UPDATE gate_conditions SET state = iif(facet = 0, {ABANDONED}, {DORMANT})
             WHERE number = ?1 AND NOT EXISTS
             (SELECT 1 FROM gate_held WHERE condition = ?1 AND is_expired = 0)"
        );
        Ok(self.execute(update, [root.number])? > 0)
    }
}
