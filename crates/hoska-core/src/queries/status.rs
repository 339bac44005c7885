//! The states of events, and what held events wait for.

use hoska_gate::{Condition, Outcome, State};
use hoska_wire::{EventId, Topic};

use crate::Engine;
use crate::events::ConditionKind;
use crate::paging::check_limit;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{EventState, Missing, MissingReason, Status};

impl Engine {
    /// Returns the state of a received event.
    pub fn get_event_state(&mut self, event_id: EventId) -> Result<EventState, Error> {
        match self.transact(|transaction| Ok(transaction.gate.get_state(event_id)?))? {
            Some(State::Held) => Ok(EventState::Held),
            Some(State::Expired) => Ok(EventState::Expired),
            Some(State::Settled(Outcome::Applied)) => Ok(EventState::Applied),
            Some(State::Settled(Outcome::Opaque)) => Ok(EventState::Opaque),
            Some(State::Settled(Outcome::Rejected)) => Ok(EventState::Rejected),
            None => Err(Error::from_unknown_id("event", event_id)),
        }
    }

    /// Returns the counts of events by state and of outstanding work.
    pub fn get_status(&mut self) -> Result<Status, Error> {
        let (forwarded_counts, unsaved_imports, saved_imports, unsaved) =
            self.transact(|transaction| {
                Ok((
                    transaction.list_forwarded_counts()?,
                    transaction.imports.count_unsaved_imports(None)?,
                    transaction.imports.count_saved_imports()?,
                    transaction.count_unsaved_events()?,
                ))
            })?;
        let counts = self.gate.get_counts();
        Ok(Status {
            applied: counts.applied,
            opaque: counts.opaque,
            held: counts.held,
            rejected: counts.rejected,
            expired: counts.expired,
            pending: counts.pending,
            unsaved,
            sequence: counts.last_sequence,
            carried: forwarded_counts.values().sum(),
            unsaved_imports,
            saved_imports,
            pending_exclusions: (self
                .connection
                .prepare_cached("SELECT count(*) FROM pending_exclusions")?)
            .query_row([], |row| row.get(0))?,
            is_storage_full: self.reserve.is_full(&self.connection)?,
        })
    }

    /// Counts the expired events of the inbox and of the groups that the device is in or waits for.
    /// Unlike [`Self::get_status`], it reads every held and expired row.
    pub fn count_own_expired(&mut self) -> Result<u64, Error> {
        self.transact(|transaction| {
            let query = "SELECT topic, count(*) FROM gate_held WHERE is_expired GROUP BY topic";
            let counts: Vec<(_, u64)> =
                transaction.gate.query_all(query, [], |row| row.try_into())?;
            let own_topics = transaction.list_own_topics()?;
            let own_counts = counts.iter().filter(|(topic, _)| own_topics.contains(&Topic(*topic)));
            Ok(own_counts.map(|(_, count)| count).sum())
        })
    }

    /// Lists up to `limit` root causes of held events.
    pub fn list_missing(&mut self, limit: usize) -> Result<Vec<Missing>, Error> {
        check_limit(limit)?;
        let (roots, own_topics) = self.transact(|transaction| {
            Ok((transaction.gate.list_roots(limit)?, transaction.list_own_topics()?))
        })?;
        let missing = roots.into_iter().map(|(root, waiting_count)| Missing {
            event_id: root.condition.id,
            group_id: root.topic,
            reason: match root.condition.condition_kind {
                Condition::SETTLED => MissingReason::Event,
                ConditionKind::LINK => MissingReason::Link,
                ConditionKind::UPGRADE => MissingReason::Upgrade,
                _ => MissingReason::Key,
            },
            waiting_count,
            request_count: root.request_count,
            is_carried: !own_topics.contains(&root.topic),
        });
        Ok(missing.collect())
    }
}

impl Transaction<'_> {
    /// Counts the own events that two relays do not have, including those that are not authored yet.
    fn count_unsaved_events(&self) -> Result<u64, Error> {
        let list_topics = |query| self.gate.query_all(query, [], |row| row.get(0).map(Topic));
        let query = "SELECT (SELECT count(*) FROM queued_changes WHERE error IS NULL)
                     + (SELECT count(*) FROM undelivered_exclusions)";
        let mut count = self.gate.query_optional(query, [], |row| row.get(0))?.unwrap_or(0)
            + self.uploads.count_unsaved()?
            + self.deferred_events.count_events()?
            + self.operations.count_drafts()?
            + self.groups.filter_live_groups(self.deferred_events.list_keyring_topics()?)?.len()
                as u64;
        for topic in list_topics("SELECT topic FROM reviews WHERE is_local")? {
            count += u64::from(self.groups.find_row(topic)?.is_some_and(|row| row.needs_rotation));
        }
        Ok(count)
    }
}
