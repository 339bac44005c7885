//! The identity, limits and counters that all components of a relay share.

use std::sync::{Arc, OnceLock};

use hoska_wire::signature::SigningKey;
use hoska_wire::{Envelope, RelayId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};

use crate::admin::RelayStatus;
use crate::config::Limits;
use crate::edge::Quotas;
use crate::endpoint::Time;
use crate::fragments::FragmentCache;
use crate::load::Load;
use crate::metrics::Metrics;
use crate::partition_set::PartitionSet;
use crate::push::{MAX_QUEUED_REGISTRATIONS, PushInput};

#[cfg(feature = "test-hooks")]
type OmissionFilter = Box<dyn Fn(&Envelope) -> bool + Send + Sync>;

/// The evidence that a relay's directory is the network's, from weakest to strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Confirmation {
    /// The directory is only configured. It may lack revocations, so no device is admitted.
    Missing,
    /// A majority of its relays has started on empty disks with it. That is the start of a new
    /// network, but also a replacement of the first disks of one that has grown. The only relay of a
    /// directory needs the operator's confirmation instead.
    Presumed,
    /// It goes back to a disk that an earlier release has written.
    Inherited,
}

/// The partitions whose replicas are all known to have one version of the directory.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DirectoryAgreement {
    pub version: u64,
    pub partitions: PartitionSet,
    pub expires_at: Time,
}

pub(crate) struct Context {
    pub id: RelayId,
    pub key: SigningKey,
    pub limits: Limits,
    pub shard_count: usize,
    pub metrics: Metrics,
    /// See [`RelayStatus::awaited_relays`].
    pub awaited_relays: Mutex<Vec<RelayId>>,
    pub directory_confirmation: Mutex<Confirmation>,
    pub directory_agreement: Mutex<DirectoryAgreement>,
    /// The last directory version that the relay has tried to save, and whether a restart would have it.
    pub saved_directory: Mutex<(u64, bool)>,
    pub load: Load,
    pub quotas: Quotas,
    pub fragments: FragmentCache,
    /// Set if the relay sends Web Push.
    pub push_queue: OnceLock<mpsc::Sender<PushInput>>,
    pub push_registration_permits: Arc<Semaphore>,
    #[cfg(feature = "test-hooks")]
    pub omission_filter: OnceLock<OmissionFilter>,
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
            directory_confirmation: Confirmation::Inherited.into(),
            directory_agreement: Mutex::default(),
            saved_directory: Mutex::default(),
            load: Load::default(),
            quotas,
            fragments,
            push_queue: OnceLock::new(),
            push_registration_permits: Semaphore::new(MAX_QUEUED_REGISTRATIONS).into(),
            #[cfg(feature = "test-hooks")]
            omission_filter: Default::default(),
        })
    }

    /// The mergers need about a fifth of the time that the shards need for the same events.
    pub fn get_merger_count(&self) -> usize {
        self.shard_count.div_ceil(2)
    }

    pub fn get_confirmation(&self) -> Confirmation {
        *self.directory_confirmation.lock()
    }

    pub fn is_directory_confirmed(&self) -> bool {
        self.get_confirmation() > Confirmation::Missing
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
