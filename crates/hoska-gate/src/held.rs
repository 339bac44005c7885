//! Holding events and releasing them.

use std::collections::BTreeMap;

use bytes::Bytes;
use const_format::formatcp;
use hoska_wire::{EventId, Topic};
use rusqlite::{Row, params};

use crate::condition_state::{HELD, ROOT, SATISFIED};
use crate::feed::Change;
use crate::filter::Index;
use crate::{Batch, Candidate, Condition, Error, Event, Origin, PAYLOAD_HEAD_LENGTH, State};

impl Batch<'_> {
    /// Holds the event until `condition` is satisfied.
    pub fn hold(
        &mut self,
        candidate: impl Into<Candidate>,
        condition: Condition,
    ) -> Result<(), Error> {
        let candidate = candidate.into();
        let position = candidate.get_position();
        let Candidate { event, origin } = candidate;
        self.unresolved.remove(&event.id);
        let limits = self.gate.limits;
        // A released event already had its share of the quotas, and a cascade must never fail.
        let is_arrival = position.is_none();
        if is_arrival && self.counters.held >= limits.max_held {
            return Err(Error::Full(limits.max_held));
        }
        let number = self.register_condition(condition, event.topic)?;
        if is_arrival
            && !event.is_pinned
            && *self.get_held_count(event.topic)? >= limits.max_held_per_topic
        {
            if origin == Origin::New {
                self.record_expiry(&event)?;
            }
            return self.insert_expired(&event, number);
        }
        let position = position.map_or_else(|| self.insert_payload(&event.payload), Ok)?;
        self.insert_waiter(&event, position, number, false)?;
        self.counters.held += 1;
        *self.get_held_count(event.topic)? += 1;
        if self.may_contain(Index::Conditions, event.id)? {
            let update = formatcp!(
                "UPDATE OR ROLLBACK gate_conditions SET state = {HELD} WHERE id = ? AND facet = 0"
            );
            self.execute(update, [event.id.0])?;
        }
        Ok(())
    }

    /// Queues the events that wait for `condition` for [`Batch::take_released`].
    pub fn satisfy(&mut self, condition: Condition) -> Result<(), Error> {
        if self.counters.conditions > self.counters.satisfied
            && self.may_contain(Index::Conditions, condition.id)?
        {
            self.counters.satisfied += self.execute(
                formatcp!(
                    "UPDATE OR ROLLBACK gate_conditions
                     SET id = NULL, state = {SATISFIED}, due_ms = 0 WHERE id = ? AND facet = ?"
                ),
                (condition.id.0, condition.condition_kind),
            )? as u64;
        }
        Ok(())
    }

    /// Takes up to `max_count` of the events that waited for one satisfied condition, and stops
    /// early at about `max_bytes`. Call it again while [`crate::Counts::pending`] is nonzero.
    pub fn take_released(
        &mut self,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Candidate>, Error> {
        let query = formatcp!(
            "SELECT number FROM gate_conditions WHERE state = {SATISFIED} ORDER BY due_ms LIMIT 1"
        );
        let Some(number) = self.query_optional(query, [], |row| row.get::<_, i64>(0))? else {
            return Ok(Vec::new());
        };
        let (waiters, is_exhausted) = self.read_waiters(number, max_count, max_bytes)?;
        let mut candidates = Vec::with_capacity(waiters.len());
        if let Some(last) = waiters.last() {
            self.execute(
                "DELETE FROM gate_held
                 WHERE condition = ? AND (is_expired, is_pinned, position) <= (?, ?, ?)",
                (number, last.is_expired, last.event.is_pinned, last.position),
            )?;
        }
        for Waiter { event, is_expired, position } in waiters {
            if is_expired {
                // The event can be applied now, so it becomes a root and is fetched again.
                self.request_again(&event, position)?;
            } else {
                self.decrement_held_counts(event.topic)?;
                self.unresolved.insert(event.id);
                self.filter.insert(Index::Events, event.id);
                candidates.push(Candidate { event, origin: Origin::Released { position } });
            }
        }
        if is_exhausted {
            self.execute("DELETE FROM gate_conditions WHERE number = ?", [number])?;
            self.counters.conditions -= 1;
            self.counters.satisfied -= 1;
        }
        Ok(candidates)
    }

    /// Discards the damaged payload of a released event, and requests the event until it is offered
    /// again. Its outcome stays open.
    pub fn refetch(&mut self, candidate: Candidate) -> Result<(), Error> {
        let event = Event { is_pinned: false, ..candidate.event.clone() };
        self.unresolved.remove(&event.id);
        self.execute("DELETE FROM gate_payloads WHERE position = ?", [candidate.get_position()])?;
        self.counters.expired += 1;
        self.request_again(&event, self.insert_payload(get_head(&event.payload))?)?;
        // Whatever waits for this event has shared the condition, and counted it as held.
        let update =
            formatcp!("UPDATE gate_conditions SET state = {ROOT} WHERE id = ? AND facet = 0");
        self.execute(update, [event.id.0]).map(drop)
    }

    /// Requests the expired event `id` now, although its condition is not satisfied.
    pub fn refetch_expired(&mut self, id: EventId) -> Result<(), Error> {
        let query = "SELECT * FROM gate_waiters WHERE id = ? AND is_expired";
        let Some(waiter) = self.query_optional(query, [id.0], Waiter::read)? else { return Ok(()) };
        self.execute("DELETE FROM gate_held WHERE id = ?", [id.0])?;
        self.request_again(&waiter.event, waiter.position)
    }

    /// Makes an event, whose head is at `position`, an expired one that waits for itself.
    fn request_again(&mut self, event: &Event, position: i64) -> Result<(), Error> {
        let itself = Condition { id: event.id, condition_kind: Condition::SETTLED };
        let number = self.register_condition(itself, event.topic)?;
        self.restart_requests(number)?;
        self.insert_waiter(event, position, number, true)
    }

    /// Lists held events by ascending ID above `after`, up to `max_count`.
    pub fn list_held(&self, after: Option<EventId>, max_count: usize) -> Result<Vec<Event>, Error> {
        self.query_all(
            "SELECT * FROM gate_waiters WHERE id > ifnull(?, x'') AND NOT is_expired
             ORDER BY id LIMIT ?",
            (after.map(|id| id.0), max_count),
            |row| Ok(Waiter::read(row)?.event),
        )
    }

    /// Expires up to `max_count` unpinned events that wait for a condition; returns how many.
    pub(crate) fn expire_waiters(&mut self, number: i64, max_count: usize) -> Result<usize, Error> {
        let waiters = self.query_all(
            "SELECT condition, is_expired, is_pinned, position, id, topic, substr(payload, 1, ?)
             FROM gate_waiters WHERE condition = ? AND is_expired = 0 AND is_pinned = 0 LIMIT ?",
            (PAYLOAD_HEAD_LENGTH, number, max_count),
            Waiter::read,
        )?;
        let expired_count = waiters.len();
        waiters.iter().try_for_each(|waiter| self.expire_waiter(&waiter.event, number))?;
        Ok(expired_count)
    }

    /// Expires a held event now, even if it is pinned.
    pub fn discard_held(&mut self, id: EventId) -> Result<(), Error> {
        let query = "SELECT * FROM gate_waiters WHERE id = ? AND NOT is_expired";
        match self.query_optional(query, [id.0], |row| Ok((Waiter::read(row)?, row.get(0)?)))? {
            Some((Waiter { event, .. }, number)) => {
                self.expire_waiter(&Event { is_pinned: false, ..event }, number)
            }
            None => Ok(()),
        }
    }

    fn expire_waiter(&mut self, event: &Event, number: i64) -> Result<(), Error> {
        self.delete_waiter(event.id)?;
        self.decrement_held_counts(event.topic)?;
        self.record_expiry(event)?;
        // Whatever waited for this event is an orphan of its own now.
        self.execute(
            formatcp!(
                "UPDATE gate_conditions SET state = {ROOT}, due_ms = ? WHERE id = ? AND facet = 0"
            ),
            (self.counters.connected_ms + 1, event.id.0),
        )?;
        self.insert_expired(event, number)
    }

    /// Returns the number of held events of each topic that has any.
    pub fn list_held_counts(&self) -> Result<BTreeMap<Topic, u64>, Error> {
        let query = "SELECT topic, held_count FROM gate_topics WHERE held_count > 0";
        let stored = self.query_all(query, [], |row| Ok((Topic(row.get(0)?), row.get(1)?)))?;
        let mut counts = BTreeMap::from_iter(stored);
        counts.extend(&self.held_counts);
        counts.retain(|_, count| *count > 0);
        Ok(counts)
    }

    /// Returns whether a held event waits for the outcome of `id`.
    pub fn has_waiters(&self, id: EventId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM gate_conditions JOIN gate_held ON condition = number
                     WHERE gate_conditions.id = ? AND facet = 0 AND is_expired = 0";
        self.has_row(query, [id.0])
    }

    /// Lists up to `max_count` held events that wait for the event `id`, each with the head of its payload.
    pub fn list_waiters(
        &self,
        id: EventId,
        max_count: usize,
    ) -> Result<Vec<(EventId, Vec<u8>)>, Error> {
        let query = "SELECT gate_waiters.id, substr(payload, 1, ?)
                     FROM gate_conditions JOIN gate_waiters ON condition = number
                     WHERE gate_conditions.id = ? AND facet = 0 AND is_expired = 0 LIMIT ?";
        let parameters = (crate::PAYLOAD_HEAD_LENGTH, id.0, max_count);
        self.query_all(query, parameters, |row| Ok((EventId(row.get(0)?), row.get(1)?)))
    }

    /// Returns whether `id` is held or expired, and not pinned.
    pub fn is_unpinned_waiter(&self, id: EventId) -> Result<bool, Error> {
        self.has_row("SELECT 1 FROM gate_held WHERE id = ? AND NOT is_pinned", [id.0])
    }

    pub(crate) fn get_held_state(&self, id: EventId) -> Result<Option<State>, Error> {
        if self.counters.held + self.counters.expired == 0 {
            return Ok(None);
        }
        self.query_optional("SELECT is_expired FROM gate_held WHERE id = ?", [id.0], |row| {
            Ok(if row.get(0)? { State::Expired } else { State::Held })
        })
    }

    /// Returns the first waiters of a condition, and whether they are all of them.
    fn read_waiters(
        &self,
        number: i64,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<(Vec<Waiter>, bool), Error> {
        let mut statement =
            self.connection.prepare_cached("SELECT * FROM gate_waiters WHERE condition = ? ORDER BY is_expired, is_pinned, position")?;
        let (mut waiters, mut byte_count) = (Vec::new(), 0);
        for waiter in statement.query_map([number], Waiter::read)? {
            if waiters.len() >= max_count || byte_count >= max_bytes {
                return Ok((waiters, false));
            }
            let waiter = waiter?;
            byte_count += waiter.event.payload.len();
            waiters.push(waiter);
        }
        Ok((waiters, true))
    }

    fn record_expiry(&mut self, event: &Event) -> Result<(), Error> {
        self.counters.notes += 1;
        self.append_entry(Change::Expired, event.id, &[], None, get_head(&event.payload))
    }

    fn insert_expired(&mut self, event: &Event, number: i64) -> Result<(), Error> {
        self.counters.expired += 1;
        self.insert_waiter(event, self.insert_payload(get_head(&event.payload))?, number, true)
    }

    pub(crate) fn insert_payload(&self, payload: &[u8]) -> Result<i64, Error> {
        self.insert("INSERT OR ROLLBACK INTO gate_payloads VALUES (NULL, ?)", [payload])
    }

    fn insert_waiter(
        &self,
        event: &Event,
        position: i64,
        number: i64,
        is_expired: bool,
    ) -> Result<(), Error> {
        self.execute(
            "INSERT OR ROLLBACK INTO gate_held VALUES (?, ?, ?, ?, ?, ?)",
            params![number, is_expired, event.is_pinned, position, event.id.0, event.topic.0],
        )?;
        Ok(())
    }

    /// Deletes a held or expired event with its payload.
    pub(crate) fn delete_waiter(&self, id: EventId) -> Result<(), Error> {
        self.execute(
            "DELETE FROM gate_payloads WHERE position = (SELECT position FROM gate_held WHERE id = ?)",
            [id.0],
        )?;
        self.execute("DELETE FROM gate_held WHERE id = ?", [id.0]).map(drop)
    }

    fn decrement_held_counts(&mut self, topic: Topic) -> Result<(), Error> {
        self.counters.held -= 1;
        *self.get_held_count(topic)? -= 1;
        Ok(())
    }

    fn get_held_count(&mut self, topic: Topic) -> Result<&mut u64, Error> {
        let mut stored_count = None;
        if !self.held_counts.contains_key(&topic) {
            let query = "SELECT held_count FROM gate_topics WHERE topic = ?";
            stored_count = self.query_optional(query, [topic.0], |row| row.get(0))?;
        }
        Ok(self.held_counts.entry(topic).or_insert(stored_count.unwrap_or(0)))
    }
}

fn get_head(payload: &[u8]) -> &[u8] {
    &payload[..payload.len().min(PAYLOAD_HEAD_LENGTH)]
}

/// A row of `gate_waiters`.
struct Waiter {
    position: i64,
    is_expired: bool,
    event: Event,
}

impl Waiter {
    fn read(row: &Row<'_>) -> rusqlite::Result<Self> {
        let event = Event {
            id: EventId(row.get(4)?),
            is_pinned: row.get(2)?,
            topic: Topic(row.get(5)?),
            payload: Bytes::from(row.get::<_, Vec<u8>>(6)?),
        };
        Ok(Self { position: row.get(3)?, is_expired: row.get(1)?, event })
    }
}
