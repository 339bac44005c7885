//! The identity, limits and counters that all components of a relay share.

use std::sync::Arc;

use hoska_wire::signature::SigningKey;
use hoska_wire::{Envelope, RelayId};

use crate::admin::RelayStatus;
use crate::config::Limits;
use crate::fragments::FragmentCache;
use crate::metrics::Metrics;
use crate::shard::Quotas;

/// Selects events that a relay acknowledges but neither stores nor delivers, so that tests and
/// benchmarks can check that devices tolerate a dishonest relay. No configuration file sets it.
pub type OmissionFilter = Arc<dyn Fn(&Envelope) -> bool + Send + Sync>;

pub(crate) struct Context {
    pub id: RelayId,
    pub key: SigningKey,
    pub limits: Limits,
    pub shard_count: usize,
    pub metrics: Metrics,
    pub quotas: Quotas,
    pub fragments: FragmentCache,
    pub omission_filter: Option<OmissionFilter>,
}

impl Context {
    pub fn new(
        key: SigningKey,
        limits: Limits,
        shard_count: usize,
        omission_filter: Option<OmissionFilter>,
    ) -> Arc<Self> {
        let (id, metrics, quotas) = (key.public_key(), Metrics::default(), Quotas::default());
        let fragments = FragmentCache::default();
        Arc::new(Self { id, key, limits, shard_count, metrics, quotas, fragments, omission_filter })
    }

    pub fn get_status(&self) -> RelayStatus {
        self.metrics.get_status(self.id)
    }

    pub fn is_omitted(&self, envelope: &Envelope) -> bool {
        self.omission_filter.as_ref().is_some_and(|filter| filter(envelope))
    }
}
