//! Which events a full store still takes.

use hoska_gate::State;
use hoska_wire::{Class, Envelope};

use crate::engine::Engine;
use crate::engine::store::database;
use crate::engine::store::reserve::{Priority, RESERVE_SIZE};
use crate::{Error, ErrorCategory};

impl Engine {
    /// Refuses ordinary events and sends, as on a full disk, when the store would grow beyond
    /// `max_bytes`. The reserve of 4 MiB for control and urgent events is additional.
    pub fn set_storage_limit(&mut self, max_bytes: Option<u64>) -> Result<(), Error> {
        let size = database::get_size(&self.connection)?;
        let hard_limit = max_bytes.map(|limit| limit.max(size).saturating_add(RESERVE_SIZE));
        database::set_size_limit(&self.connection, hard_limit)?;
        (self.reserve.size_limit, self.reserve.size_at_refusal) = (max_bytes, None);
        Ok(())
    }

    /// Calls `commit` with all `envelopes`. If they do not fit, it calls it again with those that may
    /// use the reserve, and fails unless the others are duplicates.
    pub(in crate::engine) fn commit_by_priority<T>(
        &mut self,
        envelopes: Vec<Envelope>,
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
        let (essential, is_rest_stored) = self.select_essential(&envelopes)?;
        if is_rest_stored {
            return commit(self, envelopes, Priority::Essential);
        }
        if !matches!(error, Error::QuotaExceeded { .. }) {
            let space = self.reserve.measure_space(&self.connection)?;
            self.reserve.size_at_refusal = Some(space.get_available_size());
        }
        if !essential.is_empty() {
            commit(self, essential, Priority::Essential)?;
        }
        Err(error)
    }

    /// Returns the events that may use the reserve, and whether all others are duplicates. An urgent
    /// reply cannot be shown before its parent, so what held events wait for counts too. Events that
    /// the device only carries never do.
    fn select_essential(&mut self, envelopes: &[Envelope]) -> Result<(Vec<Envelope>, bool), Error> {
        self.transact(|transaction| {
            let own_topics = transaction.list_own_topics()?;
            let (mut essential, mut is_rest_stored) = (Vec::new(), true);
            for envelope in envelopes {
                let id = envelope.id();
                if own_topics.contains(&envelope.topic())
                    && (envelope.header().class <= Class::Urgent
                        || transaction.gate.has_waiters(id)?)
                {
                    essential.push(envelope.clone());
                } else if is_rest_stored {
                    is_rest_stored = match transaction.gate.get_state(id)? {
                        None | Some(State::Expired) => false,
                        Some(State::Held) => true,
                        Some(State::Settled(_)) => !transaction.is_pruned(id)?,
                    };
                }
            }
            Ok((essential, is_rest_stored))
        })
    }
}
