//! Collects the envelopes of one response, up to its limits.

use bytes::Bytes;
use hoska_wire::frame::{EnvelopeBatch, MAX_BATCH_LENGTH};
use hoska_wire::query::{MAX_PAGE_BYTES, Range};
use hoska_wire::{Envelope, Epoch, EventId, ShortId, WrapHint};

use super::Reader;
use crate::storage::Result;
use crate::store::{Bucket, EventCursor, EventRow};

/// Trimming makes key events a hundred times smaller, so their pages are also limited by this.
const MAX_READ_BYTES: usize = 8 << 20;

pub(super) struct Page {
    /// `None` keeps all wraps.
    wrap_hint: Option<WrapHint>,
    envelopes: Vec<Bytes>,
    free_bytes: usize,
    read_bytes: usize,
}

impl Page {
    pub fn new(wrap_hint: Option<WrapHint>, max_bytes: u32) -> Self {
        let free_bytes = max_bytes.min(MAX_PAGE_BYTES) as usize;
        Self { wrap_hint, envelopes: Vec::new(), free_bytes, read_bytes: 0 }
    }

    pub fn into_batch(self) -> EnvelopeBatch {
        self.envelopes.into_iter().collect()
    }

    /// Returns a predicate that accepts rows until they would fill the page, and one more.
    fn limit_rows(&self) -> impl FnMut(usize, &EventRow) -> bool + use<> {
        let (max_count, max_length) = (MAX_BATCH_LENGTH - self.envelopes.len(), self.free_bytes);
        let mut length = 0;
        move |count, row| {
            let is_accepted = count <= max_count && length <= max_length;
            length += row.location.length as usize;
            is_accepted
        }
    }

    /// Adds an envelope and returns true, unless the page is full.
    fn try_push(&mut self, id: EventId, bytes: Bytes) -> bool {
        let stored_length = bytes.len();
        let bytes = match self.wrap_hint {
            Some(wrap_hint) => trim_wraps(id, bytes, wrap_hint),
            None => bytes,
        };
        let is_full = bytes.len() > self.free_bytes
            || self.envelopes.len() == MAX_BATCH_LENGTH
            || self.read_bytes > MAX_READ_BYTES;
        if is_full && !self.envelopes.is_empty() {
            return false;
        }
        self.free_bytes = self.free_bytes.saturating_sub(bytes.len());
        self.read_bytes += stored_length;
        self.envelopes.push(bytes);
        true
    }
}

impl Reader<'_> {
    /// Fills `page` and returns the position of the first event that did not fit.
    pub(super) fn read_range(
        &mut self,
        page: &mut Page,
        range: Range,
        skip: u64,
        end: Option<u64>,
    ) -> Result<Option<(Epoch, u64)>> {
        let [first, last] =
            [range.first, range.last].map(|epoch| Bucket { class: range.class, epoch });
        let mut start = EventCursor { topic: self.topic, bucket: first, position: skip };
        let mut stop = EventCursor::at_end(self.topic, last);
        stop.position = end.map_or(stop.position, |end| end.saturating_sub(1));
        loop {
            let bounds = [start, stop];
            let (cursors, rows): (Vec<_>, Vec<_>) =
                self.store.list_events(bounds, page.limit_rows())?.into_iter().unzip();
            let Some(last_cursor) = cursors.last() else { return Ok(None) };
            if let Some(cursor) = cursors.get(self.fill_page(page, &rows)) {
                return Ok(Some((cursor.bucket.epoch, cursor.position)));
            }
            start = last_cursor.to_next();
        }
    }

    /// Fills `page` and returns how many of `ids` it covers.
    pub(super) fn fetch_events(&mut self, page: &mut Page, ids: &[ShortId]) -> Result<u32> {
        let mut next_index = 0;
        while next_index < ids.len() {
            let mut accept = page.limit_rows();
            let (mut id_indexes, mut rows) = (Vec::new(), Vec::new());
            let mut has_capacity = true;
            while has_capacity && let Some(id) = ids.get(next_index) {
                for row in self.store.find_events(&self.topic, *id)? {
                    has_capacity &= accept(rows.len(), &row);
                    id_indexes.push(next_index);
                    rows.push(row);
                }
                next_index += 1;
            }
            if let Some(&index) = id_indexes.get(self.fill_page(page, &rows)) {
                // Events that share a short ID and exceed a page must not stall the requester.
                return Ok(index.max(1) as u32);
            }
        }
        Ok(ids.len() as u32)
    }

    /// Adds up to `max_count` ancestors of `id` to `page`, parent first.
    pub(super) fn fetch_ancestors(
        &mut self,
        page: &mut Page,
        id: ShortId,
        max_count: u16,
    ) -> Result<()> {
        if max_count == 0 {
            return Ok(());
        }
        let find_row = |id| self.store.find_events(&self.topic, id).map(|mut rows| rows.pop());
        let (mut accept, mut rows) = (page.limit_rows(), Vec::new());
        let mut parent = find_row(id)?.and_then(|row| row.parent);
        while rows.len() < max_count.into()
            && let Some(row) = parent.map_or(Ok(None), find_row)?
            && accept(rows.len(), &row)
        {
            parent = row.parent;
            rows.push(row);
        }
        self.fill_page(page, &rows);
        Ok(())
    }

    /// Adds the envelopes of `rows` to `page`, and returns how many rows it consumed.
    fn fill_page(&mut self, page: &mut Page, rows: &[EventRow]) -> usize {
        for (index, (row, bytes)) in rows.iter().zip(self.store.read_envelopes(rows)).enumerate() {
            let Some(bytes) = bytes else {
                self.damaged_events.push((self.topic, row.id));
                continue;
            };
            if !page.try_push(row.id, bytes) {
                return index;
            }
        }
        rows.len()
    }
}

fn trim_wraps(id: EventId, bytes: Bytes, wrap_hint: WrapHint) -> Bytes {
    match Envelope::parse_stored(id, bytes.clone()) {
        Ok(envelope) if envelope.key_seal().is_some() => envelope.trim_wraps(wrap_hint),
        _ => bytes,
    }
}
