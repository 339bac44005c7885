//! Starts to verify a large download while the writer still reads it. See `journal/store-tuning.md`.

use hoska_base::Error;
use hoska_wire::{Class, Envelope};

use super::Engine;
use crate::groups::keyring::KeyAccess;
use crate::history::stored::get_key_access;

/// Fewer messages are live traffic, or are left to their transaction.
const MIN_MESSAGE_COUNT: usize = 256;

impl Engine {
    /// Passes the new part of `arrivals`, which wait for the next commit, to the pool. It stores nothing,
    /// and that commit verifies whatever this has omitted.
    pub(crate) fn verify_ahead(&mut self, arrivals: &[Envelope]) -> Result<(), Error> {
        let pool = self.memory.environment.platform.get_thread_pool();
        let envelopes = arrivals.get(self.read_ahead.scanned_count..).unwrap_or_default();
        if envelopes.len() < MIN_MESSAGE_COUNT || pool.get().is_none() {
            return Ok(());
        }
        self.read_ahead.scanned_count = arrivals.len();
        let inputs = self.transact(|transaction| {
            let mut inputs = Vec::with_capacity(envelopes.len());
            let get_key = |it: &Envelope| {
                let key_id = it.header().key_id().filter(|_| it.header().class != Class::Control);
                key_id.map(|key_id| (it.topic(), key_id))
            };
            for run in envelopes.chunk_by(|left, right| get_key(left) == get_key(right)) {
                if let Some((topic, key_id)) = get_key(&run[0])
                    && let KeyAccess::Readable(key) = get_key_access(transaction, topic, key_id)?
                {
                    inputs.extend(run.iter().map(|envelope| (envelope.clone(), key.clone())));
                }
            }
            Ok(inputs)
        })?;
        self.read_ahead.submit(inputs, pool);
        Ok(())
    }
}
