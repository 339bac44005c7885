//! The records of the log.
//!
//! ```text
//! length u32 | marker u32 | checksum 8 | envelope
//! ```
//!
//! The marker depends on the record's offset and length, so recovery finds the next record after
//! a torn or corrupt one without hashing at every offset. Offsets are never reused.

use bytes::Bytes;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use serde::{Deserialize, Serialize};

use crate::storage::Storage;

const HEADER_LENGTH: usize = 16;
pub(super) const MAX_RECORD_LENGTH: usize = HEADER_LENGTH + MAX_ENVELOPE_LENGTH;
const BLOCK_LENGTH: usize = 4096;

/// The position of a record in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub offset: u64,
    /// The length of the envelope.
    pub length: u32,
}

impl Location {
    pub fn get_record_length(self) -> usize {
        HEADER_LENGTH + self.length as usize
    }

    fn compute_marker(self) -> [u8; 4] {
        let seed = self.offset.wrapping_add(1) ^ (u64::from(self.length) << 40);
        ((seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32).to_be_bytes()
    }

    fn compute_header(self, envelope: &[u8]) -> [u8; HEADER_LENGTH] {
        let mut header = [0; HEADER_LENGTH];
        header[..4].copy_from_slice(&self.length.to_be_bytes());
        header[4..8].copy_from_slice(&self.compute_marker());
        header[8..].copy_from_slice(&blake3::hash(envelope).as_bytes()[..8]);
        header
    }

    /// Returns the envelope of the record that starts `bytes`, unless the record is damaged.
    pub fn extract_envelope(self, bytes: &Bytes) -> Option<Bytes> {
        let (header, envelope) = bytes.get(..self.get_record_length())?.split_at(HEADER_LENGTH);
        (header == self.compute_header(envelope)).then(|| bytes.slice_ref(envelope))
    }
}

/// Appends a record to `buffer`, which will be written at `buffer_offset`.
pub(super) fn append_record(buffer: &mut Vec<u8>, buffer_offset: u64, envelope: &[u8]) -> Location {
    let offset = buffer_offset + buffer.len() as u64;
    let location = Location { offset, length: envelope.len() as u32 };
    buffer.extend_from_slice(&location.compute_header(envelope));
    buffer.extend_from_slice(envelope);
    location
}

/// The result of [`read_records`].
pub(super) struct Records {
    pub intact: Vec<(Location, Bytes)>,
    /// The offset at which to continue.
    pub end: u64,
    /// True if a read has failed, so that further intact records may begin before `end`.
    pub has_read_error: bool,
}

/// Reads the intact records that begin within `max_length` bytes of `start`.
pub(super) fn read_records(storage: &dyn Storage, start: u64, max_length: u64) -> Records {
    let remaining_length = storage.get_log_length().saturating_sub(start);
    let search_length = remaining_length.min(max_length) as usize;
    let window_length = search_length + MAX_RECORD_LENGTH;
    let (window, has_read_error) =
        read_window(storage, start, remaining_length.min(window_length as u64) as usize);
    let (mut records, mut index) = (Vec::new(), 0);
    while index < search_length {
        match parse_record(&window, index, start) {
            Some((location, envelope)) => {
                index += location.get_record_length();
                records.push((location, envelope));
            }
            None => index += 1,
        }
    }
    Records { intact: records, end: start + index as u64, has_read_error }
}

/// Reads `length` bytes at `start`, with zeros in place of each unreadable block. One bad sector
/// then hides only the records that overlap its block. Also returns whether there was one.
fn read_window(storage: &dyn Storage, start: u64, length: usize) -> (Bytes, bool) {
    if let Some(window) = storage.read_log(start, length) {
        return (window, false);
    }
    let (mut window, mut has_read_error) = (Vec::with_capacity(length), false);
    while window.len() < length {
        let offset = start + window.len() as u64;
        let offset_in_block = (offset % BLOCK_LENGTH as u64) as usize;
        let block_length = (BLOCK_LENGTH - offset_in_block).min(length - window.len());
        match storage.read_log(offset, block_length) {
            Some(block) => window.extend_from_slice(&block),
            None => {
                has_read_error = true;
                window.resize(window.len() + block_length, 0);
            }
        }
    }
    (window.into(), has_read_error)
}

fn parse_record(window: &Bytes, index: usize, window_offset: u64) -> Option<(Location, Bytes)> {
    let (length, rest) = window[index..].split_first_chunk()?;
    let offset = window_offset + index as u64;
    let location = Location { offset, length: u32::from_be_bytes(*length) };
    if !rest.starts_with(&location.compute_marker()) {
        return None;
    }
    Some((location, location.extract_envelope(&window.slice(index..))?))
}
