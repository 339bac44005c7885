//! Since when each relay has had an intact copy of each event, according to the bytes of its log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_relay::storage::Storage;

use crate::model::{Event, History, Id};
use crate::world::RelayNode;

/// The length of the suffix by which an event is found. It is part of the authentication tag.
const SUFFIX_LENGTH: usize = 16;
/// A record starts with its envelope's length, a marker, and eight bytes of the envelope's hash.
const RECORD_HEADER_LENGTH: usize = 16;

pub struct RelayContents {
    ids_by_suffix: BTreeMap<Vec<u8>, Id>,
    /// Whether any suffix starts with these two bytes, which saves most lookups.
    has_prefix: Vec<bool>,
    logs: Vec<Log>,
}

#[derive(Default)]
struct Log {
    scanned_length: u64,
    store_times: BTreeMap<Id, Duration>,
}

impl RelayContents {
    pub fn add_event(&mut self, event: &Event) {
        let suffix = &event.core_bytes()[event.core_bytes().len() - SUFFIX_LENGTH..];
        self.has_prefix[get_prefix(suffix)] = true;
        self.ids_by_suffix.insert(suffix.to_vec(), event.id);
    }

    pub fn get_store_time(&self, relay: usize, id: Id) -> Option<Duration> {
        self.logs.get(relay)?.store_times.get(&id).copied()
    }

    /// Scans what `relays` have appended, and returns whether any log has changed.
    pub fn update(&mut self, relays: &[RelayNode], history: &History, now: Duration) -> bool {
        self.logs.resize_with(relays.len(), Log::default);
        let mut has_changed = false;
        for (index, relay) in relays.iter().enumerate() {
            let (start, end) = (self.logs[index].scanned_length, relay.storage.get_log_length());
            if end < start {
                self.remove_lost_events(index, relay, history, &[]);
            } else if end > start {
                let bytes = relay.storage.read_log(start, (end - start) as usize);
                for id in self.find_events(&bytes.unwrap_or_default(), history) {
                    self.logs[index].store_times.entry(id).or_insert(now);
                }
                self.logs[index].scanned_length = end;
            }
            has_changed |= start != end;
        }
        has_changed
    }

    /// Forgets `damaged_ids` and whatever the log no longer has, until the relay appends them again.
    pub fn remove_lost_events(
        &mut self,
        index: usize,
        relay: &RelayNode,
        history: &History,
        damaged_ids: &[Id],
    ) {
        let ids = self.find_events(&relay.read_log(), history);
        let Some(log) = self.logs.get_mut(index) else { return };
        log.store_times.retain(|id, _| ids.contains(id) && !damaged_ids.contains(id));
        log.scanned_length = relay.storage.get_log_length();
    }

    fn find_events(&self, bytes: &[u8], history: &History) -> BTreeSet<Id> {
        let windows = bytes.windows(SUFFIX_LENGTH).enumerate();
        let candidates = windows.filter(|(_, suffix)| self.has_prefix[get_prefix(suffix)]);
        let ids = candidates.filter_map(|(offset, suffix)| {
            let event = history.find_event(*self.ids_by_suffix.get(suffix)?)?;
            let start = bytes[..offset + SUFFIX_LENGTH].strip_suffix(event.core_bytes())?.len();
            is_intact_record(bytes.get(start.checked_sub(RECORD_HEADER_LENGTH)?..)?)
                .then_some(event.id)
        });
        ids.collect()
    }
}

impl Default for RelayContents {
    fn default() -> Self {
        Self { ids_by_suffix: BTreeMap::new(), has_prefix: vec![false; 1 << 16], logs: Vec::new() }
    }
}

/// Returns whether `bytes` start with a whole record. A write can tear in the wraps, after the core.
fn is_intact_record(bytes: &[u8]) -> bool {
    let (header, rest) = bytes.split_at(RECORD_HEADER_LENGTH);
    let length = u32::from_be_bytes(std::array::from_fn(|index| header[index])) as usize;
    rest.get(..length).is_some_and(|envelope| blake3::hash(envelope).as_bytes()[..8] == header[8..])
}

fn get_prefix(suffix: &[u8]) -> usize {
    u16::from_le_bytes([suffix[0], suffix[1]]).into()
}
