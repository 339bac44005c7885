//! Which events a full store still takes.

use std::collections::{BTreeMap, BTreeSet};

use hoska_gate::State;
use hoska_wire::{Class, Envelope, EventId};

use crate::engine::Engine;
use crate::engine::store::database;
use crate::engine::store::reserve::{Priority, RESERVE_SIZE};
use crate::{Error, ErrorCategory};

/// Returns how much of the reserve a commit of the essential events `envelopes` may use.
fn select_priority<'a>(mut envelopes: impl Iterator<Item = &'a Envelope>) -> Priority {
    match envelopes.any(|envelope| envelope.header().class > Class::Urgent) {
        true => Priority::Dependency,
        false => Priority::Essential,
    }
}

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

    /// Calls `commit` with all `envelopes`. If they do not fit, it calls it again with those that may
    /// use the reserve, and fails unless the others are duplicates.
    pub(in crate::engine) fn commit_by_priority<T>(
        &mut self,
        mut envelopes: Vec<Envelope>,
        commit: impl Fn(&mut Self, Vec<Envelope>, Priority) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let has_ordinary = envelopes.iter().any(|envelope| envelope.header().class > Class::Urgent);
        let error = match commit(self, envelopes.clone(), Priority::Ordinary) {
            Err(error) if error.category() == ErrorCategory::StorageFull => error,
            result => {
                self.reserve.size_at_refusal.take_if(|_| has_ordinary);
                return result;
            }
        };
        let (mut essential, is_rest_stored) = self.select_essential(&envelopes)?;
        if is_rest_stored {
            let selected = envelopes.iter().filter(|envelope| essential.contains(&envelope.id()));
            match commit(self, envelopes.clone(), select_priority(selected)) {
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
            let mut selected =
                envelopes.iter().filter(|envelope| essential.contains(&envelope.id()));
            let has_urgent = selected.any(|envelope| envelope.header().class <= Class::Urgent);
            let selected = envelopes.extract_if(.., |envelope| {
                essential.contains(&envelope.id())
                    && (!has_urgent || envelope.header().class <= Class::Urgent)
            });
            let selected = Vec::from_iter(selected);
            let priority = select_priority(selected.iter());
            commit(self, selected, priority)?;
            // A reply that waits for its key does not wait for its parent yet.
            essential =
                envelopes.iter().map(Envelope::id).filter(|id| essential.contains(id)).collect();
            essential.extend(self.select_essential(&envelopes)?.0);
        }
        Err(error)
    }

    /// Returns the events that may use the reserve, and whether all others are duplicates. An urgent
    /// reply cannot be shown before its parent, so what held events wait for counts too. Events that
    /// the device only carries never do.
    fn select_essential(
        &mut self,
        envelopes: &[Envelope],
    ) -> Result<(BTreeSet<EventId>, bool), Error> {
        self.transact(|transaction| {
            let own_topics = transaction.list_own_topics()?;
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
                    Some(State::Settled(_)) if !transaction.is_pruned(id)? => {}
                    _ => return Ok((essential, false)),
                }
            }
            Ok((essential, true))
        })
    }
}
