//! What relays have confirmed about each topic, and how long drafts still wait for a ratification.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_base::Error;
use hoska_group::UserId;
use hoska_sync::store::SyncTime;
use hoska_wire::Topic;

use crate::groups::state::Groups;

/// How long a device that cannot ratify holds its drafts. It exceeds the time for which other admins
/// leave a decision to the excluding device.
const RATIFICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Leases confirm every group every few seconds, and each write of that would rewrite its row.
const WRITE_INTERVAL: Duration = Duration::from_secs(60);

/// The syncs that a quorum of relays has confirmed. A timeout confirms none.
#[derive(Default)]
pub struct SyncEvidence {
    times: BTreeMap<Topic, SyncTime>,
    /// The values of `groups.last_sync_ms` that are not written yet.
    unwritten_times: BTreeMap<Topic, u64>,
    /// The latest value of each, and the last one that was added to `unwritten_times`.
    unix_times: BTreeMap<Topic, [u64; 2]>,
}

impl SyncEvidence {
    /// Records that the device has the control events that were saved before `time`, which is
    /// `unix_ms` on the wall clock.
    pub fn record_confirmation(&mut self, topic: Topic, time: SyncTime, unix_ms: u64) {
        if self.times.get(&topic).is_none_or(|previous| time > *previous) {
            self.times.insert(topic, time);
            let [latest_ms, queued_ms] = self.unix_times.entry(topic).or_default();
            *latest_ms = unix_ms;
            if unix_ms.abs_diff(*queued_ms) >= WRITE_INTERVAL.as_millis() as u64 {
                *queued_ms = unix_ms;
                self.unwritten_times.insert(topic, unix_ms);
            }
        }
    }

    pub fn discard_confirmation(&mut self, topic: Topic) {
        self.times.remove(&topic);
    }

    pub fn is_confirmed_since(&self, topic: Topic, min_time: SyncTime) -> bool {
        self.times.get(&topic).is_some_and(|time| *time >= min_time)
    }

    /// Call it in a transaction that writes anyway, so that a sync causes no fsync. A time that is
    /// lost only makes the last sync look older.
    pub fn write_times(&mut self, groups: &Groups<'_>) -> Result<(), Error> {
        for (topic, unix_ms) in std::mem::take(&mut self.unwritten_times) {
            groups.set_last_sync_time(topic, unix_ms)?;
        }
        Ok(())
    }

    /// Returns the Unix time in milliseconds of the group's last confirmed sync.
    pub fn find_last_sync_time(
        &self,
        groups: &Groups<'_>,
        topic: Topic,
    ) -> Result<Option<u64>, Error> {
        let stored = groups.find_row(topic)?.and_then(|row| row.last_sync_ms);
        Ok(self.unix_times.get(&topic).map(|[latest_ms, _]| *latest_ms).or(stored))
    }
}

/// The connected time for which each group's drafts wait for the ratification of dropped users.
#[derive(Default)]
pub struct RatificationWaits(BTreeMap<Topic, RatificationWait>);

#[derive(Default)]
struct RatificationWait {
    users: BTreeSet<UserId>,
    remaining_time: Duration,
}

impl RatificationWaits {
    /// Returns true if a wait for all of `users` has ended.
    pub fn has_timed_out(&self, topic: Topic, users: &[UserId]) -> bool {
        self.0.get(&topic).is_some_and(|wait| {
            wait.remaining_time.is_zero() && users.iter().all(|user| wait.users.contains(user))
        })
    }

    /// Starts a wait for `users` unless one has ended, and returns the remaining time. Further users
    /// join a running wait, so that a series of exclusions cannot prolong it.
    pub fn start_wait(&mut self, topic: Topic, users: &[UserId]) -> Duration {
        if self.has_timed_out(topic, users) {
            return Duration::ZERO;
        }
        let wait = self.0.entry(topic).or_default();
        if wait.remaining_time.is_zero() {
            wait.remaining_time = RATIFICATION_TIMEOUT;
        }
        wait.users.extend(users);
        wait.remaining_time
    }

    /// Call it when no user of `topic` awaits a ratification.
    pub fn end_wait(&mut self, topic: Topic) {
        self.0.remove(&topic);
    }

    pub fn advance(&mut self, elapsed: Duration) {
        for wait in self.0.values_mut() {
            wait.remaining_time = wait.remaining_time.saturating_sub(elapsed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn further_users_do_not_prolong_a_running_wait_but_start_one_after_it() {
        let (mut waits, topic) = (RatificationWaits::default(), Topic([1; 32]));
        let users = [1, 2, 3].map(|byte| UserId([byte; 32]));
        assert_eq!(waits.start_wait(topic, &users[..1]), RATIFICATION_TIMEOUT);
        waits.advance(RATIFICATION_TIMEOUT / 2);
        assert_eq!(waits.start_wait(topic, &users[..2]), RATIFICATION_TIMEOUT / 2);
        assert!(!waits.has_timed_out(topic, &users[..2]));
        waits.advance(RATIFICATION_TIMEOUT / 2);
        assert!(waits.has_timed_out(topic, &users[..2]) && !waits.has_timed_out(topic, &users));
        assert_eq!(waits.start_wait(topic, &users), RATIFICATION_TIMEOUT);
    }
}
