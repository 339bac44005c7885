//! Checks the auditors' announcements against what the edge has delivered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hoska_wire::{Envelope, ShortId, Topic};

use super::rate::RateMeter;
use super::{ConnectionId, Time};
use crate::Error;
use crate::replica::Replica;

/// The most IDs that wait for a check. Beyond it, the topic is compared instead.
const MAX_PENDING_IDS: usize = 64 << 10;

/// The most committed IDs that are remembered until their announcement.
const MAX_RECENT_IDS: usize = 1024;
/// More events in one commit are a backlog on a fast link.
const MAX_LIVE_ARRIVALS: usize = MAX_RECENT_IDS / 4;

/// An announced event is fetched through its announcer, and then through the edge.
pub(super) const FETCH_ATTEMPT_COUNT: u32 = 2;

/// Announced events that the device may lack.
#[derive(Clone)]
pub(super) struct Omission {
    pub announcer: ConnectionId,
    pub topic: Topic,
    pub ids: Vec<ShortId>,
    /// The number of earlier attempts to fetch them.
    pub attempt: u32,
    /// Whether the edge has had its grace period.
    pub is_overdue: bool,
}

#[derive(Default)]
pub(super) struct Audit {
    /// Spares the store a lookup for each live event. The store decides about all other IDs.
    recent_ids: BTreeSet<ShortId>,
    unchecked: Vec<Omission>,
    /// IDs that were unknown when they were announced, each list with the end of its grace period.
    suspected: VecDeque<(Time, Omission)>,
    id_count: usize,
    /// The rate at which suspected events arrive. Unlike its own rate, an edge cannot pad it.
    catch_up_rates: BTreeMap<Topic, RateMeter>,
}

impl Audit {
    /// Returns the IDs to pass to [`Self::record_committed`]: none for a backlog.
    pub fn select_ids(&self, arrivals: &[Envelope]) -> Vec<ShortId> {
        let live = arrivals.iter().filter(|_| arrivals.len() <= MAX_LIVE_ARRIVALS);
        live.map(|envelope| envelope.id().to_short()).collect()
    }

    pub fn record_committed(&mut self, ids: Vec<ShortId>) {
        if self.recent_ids.len() + ids.len() > MAX_RECENT_IDS {
            self.recent_ids.clear();
        }
        self.recent_ids.extend(ids);
    }

    /// Stops suspecting `arrivals`. If their commit fails, every topic is compared again.
    pub fn measure_catch_up(&mut self, arrivals: &[Envelope], now: Time) {
        if self.suspected.is_empty() || arrivals.len() > MAX_LIVE_ARRIVALS {
            return self.catch_up_rates.clear();
        }
        let mut lengths =
            BTreeMap::from_iter(arrivals.iter().map(|it| (it.id().to_short(), it.bytes().len())));
        for (_, Omission { topic, ids, .. }) in &mut self.suspected {
            ids.retain(|id| {
                let Some(length) = lengths.remove(id) else { return true };
                self.catch_up_rates.entry(*topic).or_default().record_bytes(length, now);
                self.id_count -= 1;
                false
            });
        }
    }

    /// Returns whether announced events of `topic` arrive at a rate that may fill a slow link.
    pub fn is_catching_up(&self, topic: Topic, now: Time) -> bool {
        self.catch_up_rates.get(&topic).is_some_and(|rate| rate.is_high(now))
    }

    /// Returns false if there is no room for `ids`.
    pub fn add_announcement(
        &mut self,
        announcer: ConnectionId,
        topic: Topic,
        mut ids: Vec<ShortId>,
    ) -> bool {
        ids.retain(|id| !self.recent_ids.remove(id));
        let has_room = self.id_count + ids.len() <= MAX_PENDING_IDS;
        if has_room && !ids.is_empty() {
            self.id_count += ids.len();
            self.unchecked.push(Omission { announcer, topic, ids, attempt: 0, is_overdue: false });
        }
        has_room
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.suspected.front().map(|(time, ..)| *time)
    }

    /// Returns the announced events that the edge has not delivered within `grace_period`.
    /// Normally the first check finds every event, so an audit costs no timer.
    ///
    /// Notices are also returned at once, because they are rare and other events wait for them.
    pub fn find_omissions(
        &mut self,
        replica: &mut impl Replica,
        grace_period: Duration,
        now: Time,
    ) -> Result<Vec<Omission>, Error> {
        let mut omissions = Vec::new();
        while let Some((_, omission)) = self.suspected.pop_front_if(|(time, _)| *time <= now) {
            omissions.extend(self.remove_known(replica, omission)?);
        }
        while let Some(omission) = self.unchecked.pop() {
            if let Some(omission) = self.remove_known(replica, omission)? {
                omissions.extend((omission.topic == replica.get_inbox()).then(|| omission.clone()));
                self.schedule_check(now + grace_period, Omission { is_overdue: true, ..omission });
            }
        }
        Ok(omissions)
    }

    /// Checks the events of a fetch again at `time`.
    pub fn schedule_retry(&mut self, time: Time, omission: &Omission) {
        let attempt = omission.attempt + 1;
        if omission.is_overdue {
            self.schedule_check(time, Omission { attempt, ..omission.clone() });
        }
    }

    fn remove_known(
        &mut self,
        replica: &mut impl Replica,
        omission: Omission,
    ) -> Result<Option<Omission>, Error> {
        self.id_count -= omission.ids.len();
        let ids = replica.filter_unknown(omission.ids)?;
        Ok((!ids.is_empty()).then_some(Omission { ids, ..omission }))
    }

    pub fn schedule_check(&mut self, time: Time, omission: Omission) {
        self.id_count += omission.ids.len();
        self.suspected.push_back((time, omission));
    }
}
