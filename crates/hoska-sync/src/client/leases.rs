//! Decides when the device holds leases, and passes them on to the store.

use std::time::Duration;

use hoska_base::Error;

use super::Client;
use crate::Time;
use crate::store::SyncStore;

/// In low-power mode, the device holds leases for this long after a draft or the user's last activity.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(60);

impl Client {
    /// Call it before a new connection subscribes, because a request that waits ages its leases.
    pub(super) fn request_leases(&mut self, store: &mut impl SyncStore, now: Time) {
        if std::mem::take(&mut self.has_user_activity) || !store.get_groups_with_drafts().is_empty()
        {
            self.activity_end_time = now + ACTIVITY_TIMEOUT;
        }
        if self.outage.is_some() || self.links.edge().is_none() {
            return;
        }
        let is_needed = !self.links.is_low_power || now < self.activity_end_time;
        if is_needed {
            store.monitor_suspensions();
        }
        let gap_time = self.freshness.gap_time().max(store.get_resume_time());
        self.leases.send_requests(store, &mut self.links, is_needed, gap_time, now);
    }

    /// Call it only when every arrival is committed.
    pub(super) fn apply_leases(&mut self, store: &mut impl SyncStore) -> Result<(), Error> {
        for (topic, time) in
            self.leases.collect_renewals(store, &self.links, &self.subscriptions)?
        {
            self.freshness.record_confirmation(store, topic, time);
        }
        Ok(())
    }
}
