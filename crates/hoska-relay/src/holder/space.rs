//! Decides when the store is full.

use super::Holder;
use crate::storage::Result;

#[derive(Default)]
pub(super) struct Space {
    /// The log may grow to this length. Measured once per maintenance interval.
    max_log_length: u64,
    /// The length of a commit that did not fit, until there is that much space.
    failed_commit_length: u64,
}

impl Space {
    pub fn record_failed_commit(&mut self, length: usize) {
        *self = Self { max_log_length: 0, failed_commit_length: length as u64 };
    }
}

impl Holder {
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

        let was_full = self.context.metrics.full.set(self.is_full().into()) == 1;
        if self.is_full() && !was_full {
            tracing::error!(stored_bytes = self.writer.get_stored_length(), "storage is full");
        }
        Ok(())
    }
}
