//! Reads envelopes from the log, with one read for records that are close together.

use bytes::Bytes;

use super::record::Location;
use super::{EventRow, Store};

/// The most bytes of other records that one read spans to join two requested ones.
const MAX_READ_GAP: u64 = 4096;
const MAX_READ_LENGTH: usize = 1 << 20;

/// One read of the log that covers consecutive rows.
struct Span {
    offset: u64,
    length: usize,
    record_count: usize,
}

impl Store {
    /// Reads the envelope of each row, or `None` where the record is damaged or unreadable.
    pub fn read_envelopes(&self, rows: &[EventRow]) -> Vec<Option<Bytes>> {
        let spans = join_adjacent_records(rows);
        if spans.len() > 1 {
            spans.iter().for_each(|span| self.storage.prefetch_log(span.offset, span.length));
        }
        let (mut envelopes, mut rows) = (Vec::with_capacity(rows.len()), rows.iter());
        for span in spans {
            let bytes = self.storage.read_log(span.offset, span.length);
            envelopes.extend(rows.by_ref().take(span.record_count).map(|row| {
                let EventRow { location, .. } = row;
                let record = match &bytes {
                    Some(bytes) => bytes.slice((location.offset - span.offset) as usize..),
                    None if span.record_count == 1 => return None,
                    // The error may concern only the other records.
                    None => self.storage.read_log(location.offset, location.get_record_length())?,
                };
                location.extract_envelope(&record)
            }));
        }
        envelopes
    }
}

fn join_adjacent_records(rows: &[EventRow]) -> Vec<Span> {
    let mut spans: Vec<Span> = Vec::new();
    for &EventRow { location: location @ Location { offset, .. }, .. } in rows {
        let is_adjacent = |span: &&mut Span| {
            let gap = offset.checked_sub(span.offset + span.length as u64);
            span.length < MAX_READ_LENGTH && gap.is_some_and(|gap| gap <= MAX_READ_GAP)
        };
        let length = location.get_record_length();
        match spans.last_mut().filter(is_adjacent) {
            Some(span) => {
                span.length = (offset - span.offset) as usize + length;
                span.record_count += 1;
            }
            None => spans.push(Span { offset, length, record_count: 1 }),
        }
    }
    spans
}
