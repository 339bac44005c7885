//! Which events a full store still takes.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::{Error, ErrorCategory};
use hoska_gate::State;
use hoska_store::database;
use hoska_store::reserve::{Priority, RESERVE_SIZE};
use hoska_wire::envelope::Preamble;
use hoska_wire::{Class, Envelope, EventId};

use crate::engine::Engine;
use crate::ingest::topics;
use crate::transaction::Transaction;

/// The ancestors up to this distance from an urgent reply may use as much of the reserve as the reply.
const MAX_PRIORITY_DISTANCE: usize = 8;
/// Bounds the search for an urgent reply at each distance.
const MAX_SEARCHED_WAITER_COUNT: usize = 64;

impl Engine {
    /// Refuses ordinary events and sends, as on a full disk, when the store would grow beyond
    /// `max_bytes`. The reserve of 4 MiB for control and urgent events is additional.
    pub fn set_storage_limit(&mut self, max_bytes: Option<u64>) -> Result<(), Error> {
        let size = database::get_size(&self.connection)?;
        let hard_limit = max_bytes.map(|limit| limit.max(size).saturating_add(RESERVE_SIZE));
        database::set_size_limit(&self.connection, hard_limit)?;
        self.reserve.hard_size_limit = hard_limit;
        (self.reserve.size_limit, self.reserve.size_at_refusal) = (max_bytes, None);
        Ok(())
    }

    /// Returns whether the device may fetch files for other devices without displacing its own messages.
    pub(crate) fn has_space_for_others(&self) -> bool {
        // The fetches for LAN peers that are in progress can add 64 MiB.
        const MIN_FREE_SIZE: u64 = 96 << 20;
        self.reserve.measure_space(&self.connection).is_ok_and(|space| {
            space.has_free_size(MIN_FREE_SIZE)
                && self.reserve.size_limit.is_none_or(|it| space.store_size + MIN_FREE_SIZE <= it)
        })
    }

    /// Calls `commit` with all `envelopes`. If they do not fit, it calls it again with those that may
    /// use the reserve, and fails unless the others are duplicates.
    pub(crate) fn commit_by_priority<T>(
        &mut self,
        mut envelopes: Vec<Envelope>,
        commit: impl Fn(&mut Self, &[Envelope], Priority) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let has_ordinary = envelopes.iter().any(|envelope| envelope.header().class > Class::Urgent);
        let error = match commit(self, &envelopes, Priority::Ordinary) {
            Err(error) if error.category() == ErrorCategory::StorageFull => error,
            result => {
                self.reserve.size_at_refusal.take_if(|_| has_ordinary);
                return result;
            }
        };
        let (mut essential, is_rest_stored) = self.select_essential(&envelopes)?;
        if is_rest_stored {
            let priority = match self.select_prioritized(&envelopes, &essential)? == essential {
                true => Priority::Essential,
                false => Priority::Dependency,
            };
            match commit(self, &envelopes, priority) {
                Err(error) if has_ordinary && error.category() == ErrorCategory::StorageFull => {}
                result => return result,
            }
        }
        if !matches!(error, Error::QuotaExceeded { .. }) {
            let space = self.reserve.measure_space(&self.connection)?;
            self.reserve.size_at_refusal = Some(space.get_available_size());
        }
        // An invitation makes further events essential, and nothing supplies those of a file again.
        while !essential.is_empty() {
            // A thread may exceed the reserve, and must not take control and urgent events with it.
            let urgent = envelopes.iter().filter(|it| it.header().class <= Class::Urgent);
            let mut ids = &BTreeSet::from_iter(urgent.map(Envelope::id)) & &essential;
            if ids.is_empty() {
                ids = self.select_prioritized(&envelopes, &essential)?;
            }
            let (ids, priority) = match ids.is_empty() {
                true => (&essential, Priority::Dependency),
                false => (&ids, Priority::Essential),
            };
            let selected = envelopes.extract_if(.., |envelope| ids.contains(&envelope.id()));
            commit(self, &Vec::from_iter(selected), priority)?;
            // A reply that waits for its key does not wait for its parent yet.
            essential =
                envelopes.iter().map(Envelope::id).filter(|id| essential.contains(id)).collect();
            essential.extend(self.select_essential(&envelopes)?.0);
        }
        Err(error)
    }

    /// Returns those of `essential` that are control or urgent events, or near ancestors of held ones.
    fn select_prioritized(
        &mut self,
        envelopes: &[Envelope],
        essential: &BTreeSet<EventId>,
    ) -> Result<BTreeSet<EventId>, Error> {
        self.transact(|transaction| {
            let mut ids = BTreeSet::new();
            for envelope in envelopes.iter().filter(|it| essential.contains(&it.id())) {
                if envelope.header().class <= Class::Urgent
                    || has_urgent_descendant(transaction, envelope.id())?
                {
                    ids.insert(envelope.id());
                }
            }
            Ok(ids)
        })
    }

    /// Returns the events that may use the reserve, and whether all others are duplicates. An urgent
    /// reply cannot be shown before its parent, so what held events wait for counts too. Events that
    /// the device only carries never do.
    fn select_essential(
        &mut self,
        envelopes: &[Envelope],
    ) -> Result<(BTreeSet<EventId>, bool), Error> {
        self.transact(|transaction| {
            let own_topics = topics::list_own_topics(transaction)?;
            let (mut stack, mut ordinary) = (Vec::new(), BTreeMap::new());
            for envelope in envelopes.iter().filter(|it| own_topics.contains(&it.topic())) {
                if envelope.header().class <= Class::Urgent
                    || transaction.gate.has_waiters(envelope.id())?
                {
                    stack.push(envelope);
                } else {
                    ordinary.insert(envelope.id(), envelope);
                }
            }
            let mut essential = BTreeSet::new();
            while let Some(envelope) = stack.pop() {
                essential.insert(envelope.id());
                stack.extend(
                    envelope.header().iter_dependencies().filter_map(|id| ordinary.remove(&id)),
                );
            }
            for id in envelopes.iter().map(Envelope::id).filter(|id| !essential.contains(id)) {
                match transaction.gate.get_state(id)? {
                    Some(State::Held) => {}
                    Some(State::Settled(_)) if !transaction.records.is_pruned(id)? => {}
                    _ => return Ok((essential, false)),
                }
            }
            Ok((essential, true))
        })
    }
}

/// Returns whether a held urgent event within [`MAX_PRIORITY_DISTANCE`] waits for `id`.
fn has_urgent_descendant(transaction: &Transaction, id: EventId) -> Result<bool, Error> {
    let mut ids = vec![id];
    for _ in 0..MAX_PRIORITY_DISTANCE {
        for id in std::mem::take(&mut ids) {
            for (id, head) in
                transaction.gate.list_waiters(id, MAX_SEARCHED_WAITER_COUNT - ids.len())?
            {
                if Preamble::parse(id, &head).is_ok_and(|it| it.class <= Class::Urgent) {
                    return Ok(true);
                }
                ids.push(id);
            }
        }
    }
    Ok(false)
}
