//! The store's use of the disk. See `journal/full-devices.md`.

mod admission;
mod deletion;
mod shrinking;
mod usage;

pub use deletion::DeletionCursor;
pub use usage::UsageScan;

/// The payloads that one step of a scan of the feed reads.
pub const MAX_SCANNED_BYTES: usize = 4 << 20;
