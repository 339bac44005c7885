//! Checks the standby's announcements against what the edge has delivered.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hoska_wire::{Envelope, ShortId, Topic};

use super::Time;
use crate::Error;
use crate::replica::Replica;

/// The most IDs that wait for a check. Beyond it, the topic is compared instead.
const MAX_PENDING_IDS: usize = 64 << 10;

/// The most committed IDs that are remembered until their announcement.
const MAX_RECENT_IDS: usize = 1024;

#[derive(Default)]
pub(super) struct Audit {
    /// Spares the store a lookup for each live event. The store decides about all other IDs.
    recent_ids: BTreeSet<ShortId>,
    unchecked: Vec<(Topic, Vec<ShortId>)>,
    /// IDs that were unknown when they were announced, each list with the end of its grace period.
    suspected: VecDeque<(Time, Topic, Vec<ShortId>)>,
    id_count: usize,
}

impl Audit {
    /// Returns the IDs to pass to [`Self::record_committed`]: none for a backlog.
    pub fn select_ids(&self, arrivals: &[Envelope]) -> Vec<ShortId> {
        let live = arrivals.iter().filter(|_| arrivals.len() <= MAX_RECENT_IDS / 4);
        live.map(|envelope| envelope.id().to_short()).collect()
    }

    pub fn record_committed(&mut self, ids: Vec<ShortId>) {
        if self.recent_ids.len() + ids.len() > MAX_RECENT_IDS {
            self.recent_ids.clear();
        }
        self.recent_ids.extend(ids);
    }

    /// Returns false if there is no room for `ids`.
    pub fn add_announcement(&mut self, topic: Topic, mut ids: Vec<ShortId>) -> bool {
        ids.retain(|id| !self.recent_ids.remove(id));
        let has_room = self.id_count + ids.len() <= MAX_PENDING_IDS;
        if has_room && !ids.is_empty() {
            self.id_count += ids.len();
            self.unchecked.push((topic, ids));
        }
        has_room
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.suspected.front().map(|(time, ..)| *time)
    }

    /// Returns the announced events that the edge has not delivered within `grace_period`.
    /// Normally the first check finds every event, so an audit costs no timer.
    pub fn find_omissions(
        &mut self,
        replica: &mut impl Replica,
        grace_period: Duration,
        now: Time,
    ) -> Result<Vec<(Topic, Vec<ShortId>)>, Error> {
        let mut omissions = Vec::new();
        while let Some((_, topic, ids)) = self.suspected.pop_front_if(|(time, ..)| *time <= now) {
            self.id_count -= ids.len();
            omissions.push((topic, replica.filter_unknown(ids)?));
        }
        while let Some((topic, ids)) = self.unchecked.pop() {
            self.id_count -= ids.len();
            let ids = replica.filter_unknown(ids)?;
            if !ids.is_empty() {
                self.id_count += ids.len();
                self.suspected.push_back((now + grace_period, topic, ids));
            }
        }
        omissions.retain(|(_, ids)| !ids.is_empty());
        Ok(omissions)
    }
}
