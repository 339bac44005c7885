//! Fetches the events that an auditor has announced and the edge has not delivered.

use std::time::Duration;

use super::Client;
use crate::Error;
use crate::replica::Replica;
use crate::sync::Time;
use crate::sync::audit::Omission;

/// An announced event is fetched after at most this long, because a joiner needs several in a row.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(2);

impl Client {
    pub(super) fn fetch_omissions(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        let grace_period = MAX_GRACE_PERIOD.min(self.links.get_request_tolerance(now) * 3 / 2);
        for omission in self.audit.find_omissions(replica, grace_period, now)? {
            let Omission { announcer, topic, ids, is_overdue } = omission;
            if is_overdue {
                self.reconciler.fetch_announced(topic, announcer, ids);
            } else {
                let wrap_hint = self.subscriptions.get_wrap_hint(topic);
                self.reconciler.fetch_missing(topic, wrap_hint, ids, 0);
            }
        }
        Ok(())
    }
}
