//! Cross-checks the live streams of the connections: each must name every event that any names.
//!
//! An event that is named and does not arrive is fetched. One that arrives and that a connection
//! does not name may be missing at that connection's replicas, so the topic is compared there.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::{Envelope, ShortId, Topic};
use smallvec::SmallVec;

use crate::store::SyncStore;
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// A relay delays an announcement by at most 3 s.
const NAMING_TIMEOUT: Duration = Duration::from_millis(3500);
/// Overloaded relays are late with both streams, and comparisons and fetches would make them later.
const OVERLOAD_DELAY: Duration = Duration::from_secs(3);
/// The most events that are tracked. Beyond it, new events are not checked for their names.
const MAX_EVENT_COUNT: usize = 8192;
/// A larger table shrinks after a burst.
const MIN_CAPACITY: usize = 16;
/// The most announced IDs that wait for their events. Beyond it, the topic is compared instead.
const MAX_ANNOUNCED_COUNT: usize = 64 << 10;
/// A longer page is part of a backlog, for which its last event stands.
const MAX_LIVE_PAGE_LENGTH: usize = 64;

/// Announced events that the device may lack.
#[derive(Clone)]
pub(super) struct Announcement {
    pub connection: ConnectionId,
    pub topic: Topic,
    pub ids: Vec<ShortId>,
    /// Whether the edge has had time to deliver them.
    pub is_overdue: bool,
}

/// Mostly the edge and the standby.
pub(super) type Connections = SmallVec<[ConnectionId; 2]>;

enum EventState {
    /// With the connections that have named it.
    Announced(Connections),
    /// With the connections that have not.
    Arrived(Topic, Connections),
}

#[derive(Default)]
pub(super) struct Streams {
    events: HashMap<ShortId, EventState>,
    /// When each key of `events` is removed.
    expiries: VecDeque<(Time, ShortId)>,
    /// When each arrival must have been named.
    naming_deadlines: VecDeque<(Time, ShortId)>,
    new_announcements: Vec<Announcement>,
    /// Those with unknown IDs, each with the time at which they are overdue.
    open_announcements: VecDeque<(Time, Announcement)>,
    announced_count: usize,
    /// What an overload currently adds to the deadlines.
    overload_delay: Duration,
}

impl Streams {
    /// Records events that `supplier` has sent. `list_streams` returns the connections that should
    /// name an event, because no round will compare it there.
    pub fn record_arrivals(
        &mut self,
        supplier: ConnectionId,
        envelopes: &[Envelope],
        list_streams: impl Fn(&Envelope) -> Connections,
        now: Time,
    ) {
        let is_backlog = envelopes.len() > MAX_LIVE_PAGE_LENGTH;
        for envelope in &envelopes[if is_backlog { envelopes.len() - 1 } else { 0 }..] {
            let id = envelope.id().to_short();
            if let Some(state) = self.record_name(supplier, id, now)
                && let EventState::Announced(namers) = state
            {
                let mut unnamed = list_streams(envelope);
                unnamed.retain(|connection| !namers.contains(connection));
                *state = EventState::Arrived(envelope.topic(), unnamed);
                self.naming_deadlines.push_back((now + NAMING_TIMEOUT, id));
            }
        }
    }

    /// Returns false if there is no room for `ids`.
    pub fn record_announcement(
        &mut self,
        connection: ConnectionId,
        topic: Topic,
        mut ids: Vec<ShortId>,
        now: Time,
    ) -> bool {
        ids.retain(|id| {
            !matches!(self.record_name(connection, *id, now), Some(EventState::Arrived(..)))
        });
        let has_room = self.announced_count + ids.len() <= MAX_ANNOUNCED_COUNT;
        if has_room && !ids.is_empty() {
            self.announced_count += ids.len();
            self.new_announcements.push(Announcement { connection, topic, ids, is_overdue: false });
        }
        has_room
    }

    /// Stops waiting for the names of the selected streams, because rounds replace them.
    pub fn cancel_checks(&mut self, is_selected: impl Fn(Topic, ConnectionId) -> bool) {
        for state in self.events.values_mut() {
            if let EventState::Arrived(topic, unnamed) = state {
                unnamed.retain(|connection| !is_selected(*topic, *connection));
            }
        }
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.overload_delay = OVERLOAD_DELAY * is_overloaded.into();
    }

    pub fn has_new_announcements(&self) -> bool {
        !self.new_announcements.is_empty()
    }

    /// Returns whether over two thirds of the events that have recently been named have not arrived.
    pub fn lacks_most_events(&self) -> bool {
        let missing = self.events.values().filter(|it| matches!(it, EventState::Announced(_)));
        3 * missing.count() > 2 * self.events.len()
    }

    pub fn get_deadline(&self) -> Option<Time> {
        let naming_deadline = self.naming_deadlines.front().map(|(time, _)| *time);
        naming_deadline
            .into_iter()
            .chain(self.open_announcements.front().map(|(time, _)| *time))
            .min()
            .map(|time| time + self.overload_delay)
    }

    /// Returns the streams that have not named an event in time. Each is returned at most once per
    /// [`NAMING_TIMEOUT`], because its round covers all events so far.
    pub fn take_incomplete_streams(&mut self, now: Time) -> BTreeSet<(Topic, ConnectionId)> {
        let mut streams = BTreeSet::new();
        while let Some(&(time, id)) = self.naming_deadlines.front() {
            if let Some(EventState::Arrived(topic, unnamed)) = self.events.get(&id) {
                if now < time + self.overload_delay && !unnamed.is_empty() {
                    break;
                }
                streams.extend(unnamed.iter().map(|connection| (*topic, *connection)));
            }
            self.naming_deadlines.pop_front();
        }
        while let Some((_, id)) = self.expiries.pop_front_if(|(time, _)| *time <= now) {
            self.events.remove(&id);
        }
        if self.events.capacity() > 4 * self.events.len().max(MIN_CAPACITY) {
            self.events.shrink_to(2 * self.events.len());
        }
        if !streams.is_empty() {
            self.cancel_checks(|topic, connection| streams.contains(&(topic, connection)));
        }
        streams
    }

    /// Returns the announced events that have not arrived within `grace_period`. Notices are also
    /// returned at once, because they are rare and other events wait for them.
    pub fn take_missing_events(
        &mut self,
        store: &mut impl SyncStore,
        grace_period: Duration,
        now: Time,
    ) -> Result<Vec<Announcement>, Error> {
        let mut missing = Vec::new();
        while let Some((_, overdue)) =
            self.open_announcements.pop_front_if(|(time, _)| *time + self.overload_delay <= now)
        {
            missing.extend(self.remove_known(store, overdue)?);
        }
        while let Some(announcement) = self.new_announcements.pop() {
            if let Some(unknown) = self.remove_known(store, announcement)? {
                missing.extend((unknown.topic == store.get_inbox()).then(|| unknown.clone()));
                self.announced_count += unknown.ids.len();
                let overdue = Announcement { is_overdue: true, ..unknown };
                self.open_announcements.push_back((now + grace_period, overdue));
            }
        }
        Ok(missing)
    }

    fn record_name(
        &mut self,
        connection: ConnectionId,
        id: ShortId,
        now: Time,
    ) -> Option<&mut EventState> {
        if self.events.len() < MAX_EVENT_COUNT && !self.events.contains_key(&id) {
            self.events.insert(id, EventState::Announced(Connections::new()));
            // An announced event can arrive late, and then waits for its other names.
            self.expiries.push_back((now + 3 * NAMING_TIMEOUT, id));
        }
        let state = self.events.get_mut(&id)?;
        match state {
            EventState::Announced(namers) if namers.contains(&connection) => {}
            EventState::Announced(namers) => namers.push(connection),
            EventState::Arrived(_, unnamed) => unnamed.retain(|other| *other != connection),
        }
        Some(state)
    }

    fn remove_known(
        &mut self,
        store: &mut impl SyncStore,
        announcement: Announcement,
    ) -> Result<Option<Announcement>, Error> {
        self.announced_count -= announcement.ids.len();
        let ids = store.filter_unknown(announcement.ids)?;
        Ok((!ids.is_empty()).then_some(Announcement { ids, ..announcement }))
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::{Class, EventId, Header, Seal};

    use super::*;

    #[test]
    fn most_events_are_missing_until_a_third_has_arrived() {
        let (topic, seal) = (Topic([1; 32]), Seal::Member { key_id: EventId([2; 32]) });
        let (class, dependencies) = (Class::Message, Vec::new());
        let header = Header { topic, class, epoch: 1, seal, dependencies, nonce: [0; 24] };
        let events =
            Vec::from_iter((0..9).map(|it| Envelope::assemble(&header, &[it; 100]).unwrap()));
        let (mut streams, [edge, standby]) = (Streams::default(), [0, 1].map(ConnectionId));
        assert!(!streams.lacks_most_events());
        let ids = events.iter().map(|event| event.id().to_short()).collect();
        streams.record_announcement(standby, topic, ids, Time::ZERO);
        for (count, expected) in [(2, true), (3, false)] {
            streams.record_arrivals(edge, &events[..count], |_| Connections::new(), Time::ZERO);
            assert_eq!(streams.lacks_most_events(), expected, "{count} of 9 have arrived");
        }
    }
}
