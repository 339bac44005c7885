//! Runs the tasks that lower layers have enqueued: at the end of a transaction, or after a sync.

pub(crate) mod finish;
pub(crate) mod group_work;
pub(crate) mod lookup_results;
pub(crate) mod uploads;
pub(crate) mod wrap_repair;
