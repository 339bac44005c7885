//! What each credential has used, over all its connections to this relay.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::Class;
use hoska_wire::frame::Refusal;
use hoska_wire::signature::PublicKey;
use parking_lot::Mutex;

use super::TOO_MANY_CONNECTIONS;
use crate::config::Limits;
use crate::endpoint::Time;
use crate::rate_limit::RateLimit;
use crate::refusal::OVERLOADED;

/// The most cost of one credential's publishes that have no outcome yet.
const MAX_PUBLISH_COST: usize = 16 << 20;
const MAX_PRIORITY_PUBLISH_COST: usize = 20 << 20;
const PRIORITY_CREDIT: Duration = Duration::from_secs(2);

/// A credential may have this many subscriptions for each connection that it is allowed, and at
/// least those of a device with an edge, a standby and listeners at their limits.
const SUBSCRIPTIONS_PER_CONNECTION: usize = 256;
const FULL_CONNECTION_COUNT: usize = 8;
/// A credential may make the relay follow this many further topics per second for each connection
/// that it is allowed, and at least those of one full connection. Each costs work at every replica.
const NEW_TOPICS_PER_CONNECTION: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Quota {
    new_topics: RateLimit,
    pub subscription_count: usize,
    pub events: RateLimit,
    pub bytes: RateLimit,
    pub broadcasts: RateLimit,
    /// The cost of the open connections' publishes that have no outcome yet.
    pub publish_cost: usize,
    /// The rank of the credential's last page query. See [`super::page_queue`].
    pub page_rank: Time,
}

impl Quota {
    /// Charges `new_topic_count`, unless that or `added_count` further subscriptions exceed the quota.
    pub fn admit_subscriptions(
        &mut self,
        added_count: usize,
        new_topic_count: usize,
        limits: &Limits,
        now: Time,
    ) -> Result<(), Refusal> {
        let compute_limit = |per_connection: usize, full_count: usize| {
            let shared_limit = per_connection.saturating_mul(limits.max_connections_per_credential);
            shared_limit.max(full_count.saturating_mul(limits.max_subscriptions))
        };
        let max_count = compute_limit(SUBSCRIPTIONS_PER_CONNECTION, FULL_CONNECTION_COUNT);
        if self.subscription_count + added_count > max_count {
            return Err(TOO_MANY_CONNECTIONS);
        }
        if new_topic_count > 0 {
            check_delay(self.new_topics.get_delay(now))?;
            let rate = u32::try_from(compute_limit(NEW_TOPICS_PER_CONNECTION, 1)).ok();
            let rate = rate.and_then(NonZeroU32::new).unwrap_or(NonZeroU32::MAX);
            self.new_topics.consume(new_topic_count, rate, now);
        }
        Ok(())
    }

    /// Control and urgent events may borrow from later quota, which the other classes then wait for.
    /// A sender that misstates its class gains only that burst.
    pub fn check_publish(&self, class: Class, now: Time) -> Result<(), Refusal> {
        let (credit, max_cost) = match class {
            Class::Control | Class::Urgent => (PRIORITY_CREDIT, MAX_PRIORITY_PUBLISH_COST),
            Class::Message | Class::Bulk => (Duration::ZERO, MAX_PUBLISH_COST),
        };
        check_delay(
            self.events.get_delay(now).max(self.bytes.get_delay(now)).saturating_sub(credit),
        )?;
        if self.publish_cost > max_cost { Err(OVERLOADED) } else { Ok(()) }
    }
}

pub(super) fn check_delay(delay: Duration) -> Result<(), Refusal> {
    if delay.is_zero() {
        return Ok(());
    }
    Err(Refusal::Overloaded { retry_after_ms: delay.as_millis() as u32 + 1 })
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
                && [quota.events, quota.bytes, quota.broadcasts, quota.new_topics]
                    .iter()
                    .all(|it| it.is_idle(now))
        };
        self.0.lock().retain(|_, quota| Arc::strong_count(quota) > 1 || !is_idle(&quota.lock()));
    }
}
