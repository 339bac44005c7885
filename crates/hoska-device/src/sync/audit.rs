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

/// An announced event is fetched through the standby, and then through the edge.
const FETCH_ATTEMPT_COUNT: u32 = 2;

/// Announced events that the device lacks, and the number of earlier attempts to fetch them.
type Omission = (Topic, Vec<ShortId>, u32);

#[derive(Default)]
pub(super) struct Audit {
    /// Spares the store a lookup for each live event. The store decides about all other IDs.
    recent_ids: BTreeSet<ShortId>,
    unchecked: Vec<(Topic, Vec<ShortId>)>,
    /// IDs that were unknown when they were announced, each list with the end of its grace period.
    suspected: VecDeque<(Time, Omission)>,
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
    ) -> Result<Vec<Omission>, Error> {
        let mut omissions = Vec::new();
        while let Some((_, (topic, ids, attempt))) =
            self.suspected.pop_front_if(|(time, _)| *time <= now)
        {
            self.id_count -= ids.len();
            omissions.push((topic, replica.filter_unknown(ids)?, attempt));
        }
        omissions.retain(|(_, ids, _)| !ids.is_empty());
        for (topic, ids, attempt) in &omissions {
            if attempt + 1 < FETCH_ATTEMPT_COUNT {
                self.schedule_check(now + grace_period, (*topic, ids.clone(), attempt + 1));
            }
        }
        while let Some((topic, ids)) = self.unchecked.pop() {
            self.id_count -= ids.len();
            self.schedule_check(now + grace_period, (topic, replica.filter_unknown(ids)?, 0));
        }
        Ok(omissions)
    }

    fn schedule_check(&mut self, time: Time, omission: Omission) {
        if !omission.1.is_empty() {
            self.id_count += omission.1.len();
            self.suspected.push_back((time, omission));
        }
    }
}
