//! The checks of a device's feed by itself: durability, order and uniqueness.

use std::collections::{HashMap, HashSet};

use hoska_device::model::{Change, EventKind};

use super::DeviceCheck;
use crate::clock::Micros;
use crate::record::{Entry, FeedRecord};
use crate::report::Promise;
use crate::schedule::SendIndex;
use crate::text::EventKey;

const EVENT_ID_LENGTH: u64 = 32;

/// A feed entry with the time of the run at which the device first showed it.
pub type TimedEntry<'a> = (Micros, &'a FeedRecord);

impl<'a> DeviceCheck<'a> {
    /// Returns the whole feed, and checks that each process saw what its predecessors had seen.
    pub(super) fn join_feeds(&mut self) -> Vec<TimedEntry<'a>> {
        let mut feed: Vec<TimedEntry> = Vec::new();
        for entries in self.record {
            let records = entries.iter().filter_map(|entry| match entry {
                Entry::Feed(record) => Some(record),
                _ => None,
            });
            for (index, record) in records.enumerate() {
                let identify = |record: &FeedRecord| (record.sequence, record.event, record.change);
                if feed.get(index).is_some_and(|(_, shown)| identify(shown) != identify(record)) {
                    let description =
                        format_args!("a restart changed the feed at {}", record.sequence);
                    self.add_violation(Promise::Held, description);
                    feed.truncate(index);
                }
                if index == feed.len() {
                    feed.push((record.time - self.clock.origin, record));
                }
            }
        }
        self.measurements.totals.feed_entry_count = feed.len() as u64;
        feed
    }

    /// Returns the time at which each message was applied.
    pub(super) fn check_feed(&mut self, feed: &[TimedEntry]) -> HashMap<SendIndex, Micros> {
        let invalid_events: HashSet<EventKey> = (self.iter_entries())
            .filter_map(|entry| match *entry {
                Entry::InvalidEventImported { event } => Some(event),
                _ => None,
            })
            .collect();
        let (mut applied_kinds, mut apply_times) = (HashMap::new(), HashMap::new());
        for &(time, entry) in feed {
            let sequence = entry.sequence;
            if !matches!(entry.change, Change::Applied | Change::Opaque) {
                continue;
            }
            self.check_dependencies(entry, &applied_kinds);
            if applied_kinds.insert(entry.event, entry.kind).is_some() {
                let description = format_args!("feed entry {sequence} repeats an event");
                self.add_violation(Promise::AtMostOnce, description);
            } else if entry.change == Change::Applied && invalid_events.contains(&entry.event) {
                let description = format_args!("feed entry {sequence} applies an invalid event");
                self.add_violation(Promise::Integrity, description);
            } else if (entry.change, entry.kind) == (Change::Applied, EventKind::Message)
                && let Some(send) = self.check_message(time, entry)
                && apply_times.insert(send, time).is_some()
            {
                let description = format_args!("send {send} is applied as two events");
                self.add_violation(Promise::AtMostOnce, description);
            }
        }
        self.count_key_events(feed);
        apply_times
    }

    fn check_dependencies(&mut self, entry: &FeedRecord, applied: &HashMap<EventKey, EventKind>) {
        let sequence = entry.sequence;
        // The parent comes from the text, so a device cannot hide it by omitting it from the feed.
        let parent = entry.message.and_then(|message| message.parent);
        let kinds = entry.dependencies.iter().chain(&parent).map(|event| applied.get(event));
        if kinds.clone().any(|kind| kind.is_none()) {
            let description = format_args!("feed entry {sequence} precedes a dependency");
            self.add_violation(Promise::DependenciesFirst, description);
        } else if entry.message.is_some()
            && kinds.filter(|&kind| kind == Some(&EventKind::Key)).count() != 1
        {
            let description = format_args!("feed entry {sequence} does not name exactly one key");
            self.add_violation(Promise::DependenciesFirst, description);
        }
    }

    /// Returns the send that an applied message is, and counts it.
    fn check_message(&mut self, time: Micros, entry: &FeedRecord) -> Option<SendIndex> {
        let matched = entry.message.and_then(|message| {
            let send = self.schedule.sends.get(message.send as usize)?;
            let is_same =
                (Some(send.group), send.text_length) == (entry.group, message.text_length);
            is_same.then_some((message, send))
        });
        let Some((message, send)) = matched else {
            let description = format_args!("nobody sent the message at {}", entry.sequence);
            self.add_violation(Promise::Integrity, description);
            return None;
        };
        if time >= 0 {
            let totals = &mut self.measurements.totals;
            totals.applied_message_count += 1;
            totals.delivery_count += u64::from(send.device != self.device);
            totals.payload_bytes += u64::from(send.text_length);
            totals.payload_bytes += message.parent.map_or(0, |_| EVENT_ID_LENGTH);
            self.measurements.last_delivery_time = time;
        }
        Some(message.send)
    }

    fn count_key_events(&mut self, feed: &[TimedEntry]) {
        // A device that joins during the run also applies the keys from before it.
        let mut initial_groups = HashSet::new();
        for &(time, entry) in feed {
            match (entry.change, entry.kind, entry.group) {
                (Change::Applied, EventKind::Key, Some(group)) if time < 0 => {
                    initial_groups.insert(group);
                }
                (Change::Applied, EventKind::Key, Some(group))
                    if initial_groups.contains(&group) =>
                {
                    *self.measurements.key_event_counts.entry(group).or_default() += 1;
                }
                _ => {}
            }
        }
    }
}
