//! Keeps large create events at the edge, because every device of a new group reads the same one.
//!
//! No other page is cached: one that is older than a device's subscription could hide an event.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::{Class, Envelope, Topic};

use crate::endpoint::Time;
use crate::message::{DeviceQuery, Peer};

/// A shorter event shares its page with others, which a cached answer would postpone.
const MIN_EVENT_LENGTH: usize = 16 << 10;
const MAX_LENGTH: usize = 64 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RootCache {
    entries: BTreeMap<Topic, Entry>,
    length: usize,
}

struct Entry {
    envelope: Bytes,
    /// The holders in whose arrival order the event is first.
    holders: Vec<Peer>,
    last_used: Time,
}

fn is_first_read(query: &Query) -> bool {
    matches!(
        query,
        Query::Read { range: Range { class: Class::Control, first: 0, .. }, skip: 0, .. }
    )
}

impl RootCache {
    /// Returns a page with only the create event, if `holder` would answer with that event first.
    pub fn find_answer(
        &mut self,
        request: &DeviceQuery,
        holder: Peer,
        now: Time,
    ) -> Option<Answer> {
        let entry = self.entries.get_mut(&request.topic).filter(|_| is_first_read(&request.query));
        let entry = entry.filter(|entry| entry.holders.contains(&holder))?;
        entry.last_used = now;
        Some(Answer::Read {
            envelopes: [entry.envelope.clone()].into_iter().collect(),
            next: Some((0, 1)),
        })
    }

    pub fn record_answer(
        &mut self,
        request: &DeviceQuery,
        holder: Peer,
        answer: &Answer,
        now: Time,
    ) {
        if holder.link.is_some()
            && is_first_read(&request.query)
            && self.length < MAX_LENGTH
            && let Answer::Read { envelopes, .. } = answer
            && let Some(bytes) = envelopes.expand().ok().and_then(|all| all.into_iter().next())
            && bytes.len() >= MIN_EVENT_LENGTH
            && Envelope::parse(bytes.clone())
                .is_ok_and(|root| Topic::from(root.id()) == request.topic)
        {
            let entry = self.entries.entry(request.topic).or_insert_with(|| {
                self.length += bytes.len();
                // A slice would keep the link's whole input buffer alive.
                Entry {
                    envelope: Bytes::copy_from_slice(&bytes),
                    holders: Vec::new(),
                    last_used: now,
                }
            });
            entry.holders.retain(|other| other.id != holder.id);
            entry.holders.push(holder);
        }
    }

    pub fn remove_idle(&mut self, now: Time) {
        for (_, entry) in
            self.entries.extract_if(.., |_, entry| now > entry.last_used + IDLE_TIMEOUT)
        {
            self.length -= entry.envelope.len();
        }
    }
}
