//! Checks the auditors' announcements against what the edge has delivered.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hoska_wire::{Envelope, ShortId, Topic};

use super::{ConnectionId, Time};
use crate::Error;
use crate::replica::Replica;

/// The most IDs that wait for a check. Beyond it, the topic is compared instead.
const MAX_PENDING_IDS: usize = 64 << 10;

/// The most committed IDs that are remembered until their announcement.
const MAX_RECENT_IDS: usize = 1024;
/// More events in one commit are a backlog on a fast link.
const MAX_LIVE_ARRIVALS: usize = MAX_RECENT_IDS / 4;

/// Announced events that the device may lack.
#[derive(Clone)]
pub(super) struct Omission {
    pub announcer: ConnectionId,
    pub topic: Topic,
    pub ids: Vec<ShortId>,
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
            self.unchecked.push(Omission { announcer, topic, ids, is_overdue: false });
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

    fn remove_known(
        &mut self,
        replica: &mut impl Replica,
        omission: Omission,
    ) -> Result<Option<Omission>, Error> {
        self.id_count -= omission.ids.len();
        let ids = replica.filter_unknown(omission.ids)?;
        Ok((!ids.is_empty()).then_some(Omission { ids, ..omission }))
    }

    fn schedule_check(&mut self, time: Time, omission: Omission) {
        self.id_count += omission.ids.len();
        self.suspected.push_back((time, omission));
    }
}
