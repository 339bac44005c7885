//! Decides when the store is full.

use super::Replica;
use crate::message::RouterInput;
use crate::storage::Result;

#[derive(Default)]
pub(super) struct Space {
    /// The log may grow to this length. Measured once per maintenance interval.
    max_log_length: u64,
    /// The length of a commit that did not fit, until there is that much space.
    failed_commit_length: u64,
    /// As last reported to the router.
    was_full: bool,
}

impl Space {
    pub fn record_failed_commit(&mut self, length: usize) {
        (self.max_log_length, self.failed_commit_length) = (0, length as u64);
    }
}

impl Replica {
    pub(super) fn is_full(&self) -> bool {
        self.writer.log_length() + self.writer.staged_length() as u64 >= self.space.max_log_length
    }

    pub(super) fn measure_free_space(&mut self) -> Result<()> {
        let Self { context, writer, space, .. } = self;
        let mut usable_bytes =
            writer.get_free_bytes()?.saturating_sub(context.limits.min_free_bytes);
        if usable_bytes < space.failed_commit_length {
            usable_bytes = 0;
        } else {
            space.failed_commit_length = 0;
        }
        let quota = context.limits.max_stored_bytes.unwrap_or(u64::MAX);
        let disk_limit = writer.log_length().saturating_add(usable_bytes);
        space.max_log_length = disk_limit.min(writer.log_start().saturating_add(quota));
        self.report_space();
        Ok(())
    }

    /// Tells the router when the store becomes or stops being full. Must precede every refusal for
    /// lack of space, because the relay has to catch up however briefly it was full.
    pub(super) fn report_space(&mut self) {
        let is_full = self.is_full();
        if std::mem::replace(&mut self.space.was_full, is_full) == is_full {
            return;
        }
        self.context.metrics.full.set(is_full.into());
        self.send_to_router(RouterInput::Full(is_full));
        if is_full {
            tracing::error!(stored_bytes = self.writer.get_stored_length(), "storage is full");
        }
    }
}
