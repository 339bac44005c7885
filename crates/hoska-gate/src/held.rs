//! Holding events and releasing them.

use bytes::Bytes;
use hoska_wire::{EventId, Topic};
use rusqlite::{Row, params};

use crate::feed::Change;
use crate::filter::Index;
use crate::{Batch, Candidate, Condition, Error, Event, Origin, State};

/// How much of its payload an expired event keeps: enough for the caller to classify it.
const EXPIRED_PAYLOAD_LENGTH: usize = 64;

impl Batch<'_> {
    /// Holds the event until `condition` is satisfied.
    pub fn hold(
        &mut self,
        candidate: impl Into<Candidate>,
        condition: Condition,
    ) -> Result<(), Error> {
        let Candidate { event, origin } = candidate.into();
        self.unresolved.remove(&event.id);
        let limits = self.gate.limits;
        // A released event already had its share of the quotas, and a cascade must never fail.
        let is_arrival = origin != Origin::Released;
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
            return self.insert_expired(event, number);
        }
        self.insert_row(&event, number, false)?;
        self.counters.held += 1;
        *self.get_held_count(event.topic)? += 1;
        if self.may_contain(Index::Conditions, event.id)? {
            let update =
                "UPDATE OR ROLLBACK gate_conditions SET state = 1 WHERE id = ? AND facet = 0";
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
                "UPDATE OR ROLLBACK gate_conditions SET id = NULL, state = 2, due_ms = 0
                 WHERE id = ? AND facet = ?",
                (condition.id.0, condition.facet),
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
        let query = "SELECT number FROM gate_conditions WHERE state = 2 ORDER BY due_ms LIMIT 1";
        let Some(number) = self.query_optional(query, [], |row| row.get::<_, i64>(0))? else {
            return Ok(Vec::new());
        };
        let (waiters, is_exhausted) = self.read_waiters(number, max_count, max_bytes)?;
        let mut candidates = Vec::with_capacity(waiters.len());
        if is_exhausted {
            self.execute("DELETE FROM gate_held WHERE condition = ?", [number])?;
        }
        for waiter in waiters {
            if !is_exhausted {
                self.delete_row(&waiter)?;
            }
            self.count_removal(&waiter)?;
            let Waiter { event, is_expired, .. } = waiter;
            if is_expired {
                // The event can be applied now, so it becomes a root and is fetched again.
                let itself = Condition { id: event.id, facet: Condition::SETTLED };
                let own_number = self.register_condition(itself, event.topic)?;
                self.insert_expired(event, own_number)?;
            } else {
                self.unresolved.insert(event.id);
                self.filter.insert(Index::Events, event.id);
                candidates.push(Candidate { event, origin: Origin::Released });
            }
        }
        if is_exhausted {
            self.execute("DELETE FROM gate_conditions WHERE number = ?", [number])?;
            self.counters.conditions -= 1;
            self.counters.satisfied -= 1;
        }
        Ok(candidates)
    }

    /// Lists held events by ascending ID above `after`, up to `max_count`.
    pub fn list_held(&self, after: Option<EventId>, max_count: usize) -> Result<Vec<Event>, Error> {
        self.query_all(
            "SELECT * FROM gate_held WHERE id > ifnull(?, x'') AND NOT is_expired
             ORDER BY id LIMIT ?",
            (after.map(|id| id.0), max_count),
            |row| Ok(Waiter::read(row)?.event),
        )
    }

    /// Expires up to `max_count` unpinned events that wait for a condition; returns how many.
    pub(crate) fn expire_waiters(&mut self, number: i64, max_count: usize) -> Result<usize, Error> {
        let waiters = self.query_all(
            "SELECT position, id, condition, is_expired, is_pinned, topic, substr(payload, 1, 64)
             FROM gate_held WHERE condition = ? AND is_expired = 0 AND is_pinned = 0 LIMIT ?",
            (number, max_count),
            Waiter::read,
        )?;
        let expired_count = waiters.len();
        for waiter in waiters {
            self.delete_row(&waiter)?;
            self.count_removal(&waiter)?;
            self.record_expiry(&waiter.event)?;
            // Whatever waited for this event is an orphan of its own now.
            self.execute(
                "UPDATE gate_conditions SET state = 0, due_ms = ? WHERE id = ? AND facet = 0",
                (self.counters.connected_ms + 1, waiter.event.id.0),
            )?;
            self.insert_expired(waiter.event, number)?;
        }
        Ok(expired_count)
    }

    pub(crate) fn get_held_state(&self, id: EventId) -> Result<Option<State>, Error> {
        if self.counters.held + self.counters.expired == 0 {
            return Ok(None);
        }
        self.query_optional("SELECT is_expired FROM gate_held WHERE id = ?", [id.0], |row| {
            Ok(if row.get(0)? { State::Expired } else { State::Held })
        })
    }

    /// Returns some waiters of a condition, and whether they are all of them.
    fn read_waiters(
        &self,
        number: i64,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<(Vec<Waiter>, bool), Error> {
        let mut statement =
            self.connection.prepare_cached("SELECT * FROM gate_held WHERE condition = ?")?;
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
        let length = event.payload.len().min(EXPIRED_PAYLOAD_LENGTH);
        self.append_entry(Change::Expired, event.id, &[], &event.payload[..length])
    }

    fn insert_expired(&mut self, mut event: Event, number: i64) -> Result<(), Error> {
        event.payload.truncate(EXPIRED_PAYLOAD_LENGTH);
        self.counters.expired += 1;
        self.insert_row(&event, number, true)
    }

    fn insert_row(&self, event: &Event, number: i64, is_expired: bool) -> Result<(), Error> {
        let Event { id, topic, payload, is_pinned } = event;
        self.execute(
            "INSERT OR ROLLBACK INTO gate_held VALUES (NULL, ?, ?, ?, ?, ?, ?)",
            params![id.0, number, is_expired, is_pinned, topic.0, &payload[..]],
        )?;
        Ok(())
    }

    fn delete_row(&self, waiter: &Waiter) -> Result<(), Error> {
        self.execute("DELETE FROM gate_held WHERE position = ?", [waiter.position]).map(drop)
    }

    fn count_removal(&mut self, waiter: &Waiter) -> Result<(), Error> {
        if waiter.is_expired {
            self.counters.expired -= 1;
        } else {
            self.counters.held -= 1;
            *self.get_held_count(waiter.event.topic)? -= 1;
        }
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

/// A row of `gate_held`.
struct Waiter {
    position: i64,
    is_expired: bool,
    event: Event,
}

impl Waiter {
    fn read(row: &Row<'_>) -> rusqlite::Result<Self> {
        let event = Event {
            id: EventId(row.get(1)?),
            is_pinned: row.get(4)?,
            topic: Topic(row.get(5)?),
            payload: Bytes::from(row.get::<_, Vec<u8>>(6)?),
        };
        Ok(Self { position: row.get(0)?, is_expired: row.get(3)?, event })
    }
}
