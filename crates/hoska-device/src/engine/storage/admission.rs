//! Which events a full store still takes.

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
        self.reserve.size_limit = max_bytes;
        Ok(())
    }

    /// Calls `commit` with all `envelopes`. If they do not fit, it calls it again with those that may
    /// use the reserve, and fails unless those are all.
    pub(in crate::engine) fn commit_by_priority<T>(
        &mut self,
        envelopes: Vec<Envelope>,
        commit: impl Fn(&mut Self, Vec<Envelope>, Priority) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let has_ordinary = envelopes.iter().any(|envelope| envelope.header().class > Class::Urgent);
        let error = match commit(self, envelopes.clone(), Priority::Ordinary) {
            Err(error) if error.category() == ErrorCategory::StorageFull => error,
            result => {
                self.reserve.has_refused_arrivals &= !has_ordinary;
                return result;
            }
        };
        let total_count = envelopes.len();
        let essential = self.select_essential(envelopes)?;
        if essential.len() == total_count {
            return commit(self, essential, Priority::Essential);
        }
        self.reserve.has_refused_arrivals |= !matches!(error, Error::QuotaExceeded { .. });
        if !essential.is_empty() {
            commit(self, essential, Priority::Essential)?;
        }
        Err(error)
    }

    /// An urgent reply cannot be shown before its parent, so what held events wait for counts too.
    /// Events that the device only carries never use the reserve.
    fn select_essential(&mut self, envelopes: Vec<Envelope>) -> Result<Vec<Envelope>, Error> {
        self.transact(|transaction| {
            let (own_topics, mut essential) = (transaction.list_own_topics()?, Vec::new());
            for envelope in envelopes {
                if own_topics.contains(&envelope.topic())
                    && (envelope.header().class <= Class::Urgent
                        || transaction.gate.has_waiters(envelope.id())?)
                {
                    essential.push(envelope);
                }
            }
            Ok(essential)
        })
    }
}
