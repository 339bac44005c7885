//! What each credential has used, over all its connections to this relay.

use std::collections::HashMap;
use std::sync::Arc;

use hoska_wire::frame::Refusal;
use hoska_wire::signature::PublicKey;
use parking_lot::Mutex;

use crate::endpoint::Time;
use crate::rate_limit::RateLimit;
use crate::refusal::OVERLOADED;

/// The most cost of one credential's publishes that have no outcome yet.
const MAX_PUBLISH_COST: usize = 16 << 20;

#[derive(Debug, Default)]
pub(super) struct Quota {
    pub events: RateLimit,
    pub bytes: RateLimit,
    pub broadcasts: RateLimit,
    /// The cost of the open connections' publishes that have no outcome yet.
    pub publish_cost: usize,
    /// The rank of the credential's last page query. See [`super::page_queue`].
    pub page_rank: Time,
}

impl Quota {
    pub fn check_publish(&self, now: Time) -> Result<(), Refusal> {
        let delay = self.events.get_delay(now).max(self.bytes.get_delay(now));
        if !delay.is_zero() {
            return Err(Refusal::Overloaded { retry_after_ms: delay.as_millis() as u32 + 1 });
        }
        if self.publish_cost > MAX_PUBLISH_COST { Err(OVERLOADED) } else { Ok(()) }
    }
}

/// Each authorized connection holds one reference.
pub(super) type SharedQuota = Arc<Mutex<Quota>>;

#[derive(Debug, Default)]
pub(crate) struct Quotas(Mutex<HashMap<PublicKey, SharedQuota>>);

impl Quotas {
    /// Returns the quota for a new connection, unless `credential` has `max_connections` already.
    pub(super) fn acquire(
        &self,
        credential: PublicKey,
        max_connections: usize,
    ) -> Option<SharedQuota> {
        let mut quotas = self.0.lock();
        let quota = quotas.entry(credential).or_default();
        (Arc::strong_count(quota) <= max_connections).then(|| quota.clone())
    }

    /// Forgets the credentials without a connection, once reconnecting would gain them nothing.
    pub(super) fn remove_idle(&self, now: Time) {
        let is_idle = |quota: &Quota| {
            quota.page_rank <= now
                && [quota.events, quota.bytes, quota.broadcasts].iter().all(|it| it.is_idle(now))
        };
        self.0.lock().retain(|_, quota| Arc::strong_count(quota) > 1 || !is_idle(&quota.lock()));
    }
}
