//! The identity, limits and counters that all components of a relay share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use hoska_wire::signature::SigningKey;
use hoska_wire::{Envelope, RelayId};
use parking_lot::Mutex;

use crate::admin::RelayStatus;
use crate::config::Limits;
use crate::fragments::FragmentCache;
use crate::metrics::Metrics;
use crate::shard::Quotas;

#[cfg(feature = "test-hooks")]
type OmissionFilter = Box<dyn Fn(&Envelope) -> bool + Send + Sync>;

pub(crate) struct Context {
    pub id: RelayId,
    pub key: SigningKey,
    pub limits: Limits,
    pub shard_count: usize,
    pub metrics: Metrics,
    /// See [`RelayStatus::awaited_relays`].
    pub awaited_relays: Mutex<Vec<RelayId>>,
    /// False from a start without a saved directory until a confirmed relay, or a majority of all, has
    /// the same one. The configured one may lack revocations, so no device is admitted meanwhile.
    pub is_directory_confirmed: AtomicBool,
    pub quotas: Quotas,
    pub fragments: FragmentCache,
    #[cfg(feature = "test-hooks")]
    pub omission_filter: std::sync::OnceLock<OmissionFilter>,
}

impl Context {
    pub fn new(key: SigningKey, limits: Limits, shard_count: usize) -> Arc<Self> {
        let (id, metrics, quotas) = (key.public_key(), Metrics::default(), Quotas::default());
        let fragments = FragmentCache::default();
        Arc::new(Self {
            id,
            key,
            limits,
            shard_count,
            metrics,
            awaited_relays: Mutex::default(),
            is_directory_confirmed: true.into(),
            quotas,
            fragments,
            #[cfg(feature = "test-hooks")]
            omission_filter: Default::default(),
        })
    }

    pub fn get_status(&self) -> RelayStatus {
        self.metrics.get_status(self.id, self.awaited_relays.lock().clone())
    }

    #[cfg(feature = "test-hooks")]
    pub fn is_omitted(&self, envelope: &Envelope) -> bool {
        self.omission_filter.get().is_some_and(|filter| filter(envelope))
    }

    #[cfg(not(feature = "test-hooks"))]
    pub fn is_omitted(&self, _envelope: &Envelope) -> bool {
        false
    }
}
