//! Finds the lines that are missing from exports, in input of any order and with any duplicates.

use std::collections::{BTreeMap, BTreeSet};

use super::line::Position;

/// Further exports in one input are not checked.
pub(super) const MAX_EXPORT_COUNT: usize = 4096;
/// Bounds the memory of shuffled input to about 100 MB. Further lines are not checked.
const MAX_EARLY_LINE_COUNT: usize = 1 << 22;

/// The lines that have arrived, by export.
#[derive(Default)]
pub(super) struct Completeness {
    exports: BTreeMap<u64, ExportLines>,
    early_line_count: usize,
    has_overflowed: bool,
}

#[derive(Default)]
struct ExportLines {
    /// Every lower index has arrived.
    next_index: u64,
    /// The higher indexes that have arrived.
    early_indexes: BTreeSet<u64>,
    line_count: Option<u64>,
}

/// Whether the input has every line of each export in it.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Complete,
    /// The last line of an export is missing.
    Truncated,
    /// This many other lines are missing.
    Missing(u64),
    Unknown,
}

impl Completeness {
    pub fn record_line(&mut self, Position { export, index, count, .. }: Position) {
        self.has_overflowed |=
            self.exports.len() > MAX_EXPORT_COUNT || self.early_line_count > MAX_EARLY_LINE_COUNT;
        if self.has_overflowed {
            return;
        }
        let lines = self.exports.entry(export).or_default();
        lines.line_count = lines.line_count.or(count);
        if index >= lines.next_index && lines.early_indexes.insert(index) {
            self.early_line_count += 1;
        }
        while lines.early_indexes.remove(&lines.next_index) {
            lines.next_index += 1;
            self.early_line_count -= 1;
        }
    }

    pub fn get_verdict(&self) -> Verdict {
        if self.has_overflowed || self.exports.is_empty() {
            return Verdict::Unknown;
        }
        let missing_count = self.exports.values().try_fold(0u64, |total, lines| {
            let received_count = lines.next_index + lines.early_indexes.len() as u64;
            Some(total.saturating_add(lines.line_count?.saturating_sub(received_count)))
        });
        match missing_count {
            None => Verdict::Truncated,
            Some(0) => Verdict::Complete,
            Some(count) => Verdict::Missing(count),
        }
    }
}
