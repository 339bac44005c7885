//! The parts of the log that recovery could not read.
//!
//! A read error may be transient, and no row says what such a part contains. So it is recorded in
//! the index, and read again until that succeeds.

use std::ops::Range;

use hoska_wire::Envelope;

use super::schema::{self, UnreadRange};
use super::{StoreTime, StoreWriter, record};
use crate::storage::Result;

impl StoreWriter {
    pub(super) fn add_unread_range(&mut self, Range { start, end }: Range<u64>) {
        tracing::error!(start, end, "cannot index a part of the log; it will be read again");
        let range = UnreadRange { start, end, failed_at: self.time() };
        self.put_row(schema::encode_unread_key(start), &range);
    }

    pub fn list_unread_ranges(&self) -> Result<Vec<UnreadRange>> {
        let bounds = [0, u64::MAX].map(schema::encode_unread_key);
        let rows = self.store.collect_rows(bounds, |_| Some(()), |_, _| true)?;
        Ok(rows.into_iter().map(|(_, range)| range).collect())
    }

    /// Returns the intact events of `range`, which the caller must stage in the same commit. That
    /// commit forgets the range if all of it was readable.
    pub fn read_range_again(&mut self, range: UnreadRange) -> Result<Vec<Envelope>> {
        let records =
            record::read_records(&*self.store.storage, range.start, range.end - range.start);
        if !records.has_read_error {
            self.remove_unread_range(range);
            for (location, payload) in &records.intact {
                self.recover_expiry_record(*location, payload)?;
            }
        }
        Ok(records
            .intact
            .into_iter()
            .filter_map(|(_, bytes)| Envelope::parse(bytes).ok())
            .collect())
    }

    /// Gives up the ranges that have been unreadable since before `cutoff`.
    pub fn expire_unread_ranges(&mut self, cutoff: StoreTime) -> Result<()> {
        let ranges = self.list_unread_ranges()?.into_iter();
        ranges
            .filter(|range| range.failed_at < cutoff)
            .for_each(|range| self.remove_unread_range(range));
        Ok(())
    }

    fn remove_unread_range(&mut self, range: UnreadRange) {
        self.replace_row(schema::encode_unread_key(range.start), None::<&UnreadRange>);
    }
}
