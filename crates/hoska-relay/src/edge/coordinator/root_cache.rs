//! Keeps create events at the edge, because every device of a new group reads the same one at once.
//!
//! No other page is cached: one that is older than a device's subscription could hide an event.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::{Class, Envelope, Topic};

use super::query::QUERY_TIMEOUT;
use crate::endpoint::Time;
use crate::message::{DeviceQuery, Peer};

/// An event of this length is worth a page of its own, whatever the query allows.
const LONG_EVENT_LENGTH: usize = 16 << 10;
const MAX_LENGTH: usize = 64 << 20;
const ENTRY_OVERHEAD: usize = 256;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RootCache {
    entries: BTreeMap<Topic, Entry>,
    length: usize,
    /// When the newest unanswered first read was sent to each remote replica.
    read_times: BTreeMap<(Topic, Peer), Time>,
}

struct Entry {
    envelope: Bytes,
    last_used: Time,
}

/// Returns the `max_bytes` of a read that starts with the create event. That is the first event at
/// every replica, because all others of its group depend on it.
fn parse_first_read(query: &Query) -> Option<usize> {
    match *query {
        Query::Read {
            range: Range { class: Class::Control, first: 0, .. },
            skip: 0,
            max_bytes,
            ..
        } => Some(max_bytes as usize),
        _ => None,
    }
}

impl RootCache {
    /// Returns a page with only the create event, unless that would postpone the events after it.
    pub fn find_answer(&mut self, request: &DeviceQuery, now: Time) -> Option<Answer> {
        let min_length = parse_first_read(&request.query)?.min(LONG_EVENT_LENGTH);
        let entry = self.entries.get_mut(&request.topic)?;
        entry.last_used = now;
        (entry.envelope.len() >= min_length).then(|| Answer::Read {
            envelopes: [entry.envelope.clone()].into_iter().collect(),
            next: Some((0, 1)),
        })
    }

    /// Returns whether a read from before `start_time` may still bring what `request` asks for. Only
    /// one at the same `replica` counts, so that a slow replica delays no query for another.
    pub fn is_loading(&self, request: &DeviceQuery, replica: Peer, start_time: Time) -> bool {
        parse_first_read(&request.query).is_some()
            && !self.entries.contains_key(&request.topic)
            && self
                .read_times
                .get(&(request.topic, replica))
                .is_some_and(|time| *time <= start_time)
    }

    pub fn record_query(&mut self, request: &DeviceQuery, replica: Peer, now: Time) {
        if replica.link.is_some() && parse_first_read(&request.query).is_some() {
            self.read_times.insert((request.topic, replica), now);
        }
    }

    /// `answer` is `None` for a refusal.
    pub fn record_response(
        &mut self,
        request: &DeviceQuery,
        replica: Peer,
        answer: Option<&Answer>,
        now: Time,
    ) {
        if replica.link.is_none() || parse_first_read(&request.query).is_none() {
            return;
        }
        self.read_times.remove(&(request.topic, replica));
        if self.length < MAX_LENGTH
            && !self.entries.contains_key(&request.topic)
            && let Some(Answer::Read { envelopes, .. }) = answer
            && let Some(bytes) = envelopes.expand().ok().and_then(|all| all.into_iter().next())
            && Envelope::parse(bytes.clone())
                .is_ok_and(|root| Topic::from(root.id()) == request.topic)
        {
            self.length += bytes.len() + ENTRY_OVERHEAD;
            // A slice would keep the link's whole input buffer alive.
            let envelope = Bytes::copy_from_slice(&bytes);
            self.entries.insert(request.topic, Entry { envelope, last_used: now });
        }
    }

    pub fn remove_idle(&mut self, now: Time) {
        self.read_times.retain(|_, time| now < *time + QUERY_TIMEOUT);
        for (_, entry) in
            self.entries.extract_if(.., |_, entry| now > entry.last_used + IDLE_TIMEOUT)
        {
            self.length -= entry.envelope.len() + ENTRY_OVERHEAD;
        }
    }
}
