//! Runs the audits of wraps between other work.

use hoska_base::Error;

use crate::engine::Engine;
use crate::work::wrap_repair;

impl Engine {
    /// Returns whether [`Self::advance_wrap_audit`] may have work. It does no I/O.
    pub(crate) fn has_wrap_audits(&self) -> bool {
        self.group_caches.audits.may_have_audits
    }

    /// Does about a millisecond of the queued audits. Only the last step of each commits.
    pub(crate) fn advance_wrap_audit(&mut self) -> Result<(), Error> {
        if !self.group_caches.audits.is_running() {
            self.transact(wrap_repair::start_next_audit)?;
        }
        let Some((topic, key_id, is_correct)) = self.group_caches.audits.advance() else {
            return Ok(());
        };
        self.transact(|transaction| {
            if is_correct {
                transaction.wrap_audits.finish_audit(topic, key_id)?;
            } else {
                tracing::warn!(%topic, %key_id, "a key has bad wraps, so its secret is sent to each device");
                transaction.wrap_audits.queue_repair(topic, key_id);
                transaction.work.add_group(topic);
            }
            wrap_repair::start_next_audit(transaction)
        })
    }
}
