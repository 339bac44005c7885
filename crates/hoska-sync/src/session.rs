//! The subscriptions of one connection.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::fragment::MAX_INLINE_LENGTH;
use hoska_wire::frame::{FrontCoded, Handle, MAX_SHARED_LENGTH, SubscriptionMode};
use hoska_wire::{Envelope, ShortId, Topic};

/// More than a topic has replicas, so every current version is remembered.
const MAX_VERSION_COUNT: usize = 8;
/// How many deliveries [`Session::record_delivery`] compares a new one with.
const MAX_RECENT_COUNT: usize = 16;

pub(super) struct Session {
    pub mode: SubscriptionMode,
    /// The topics that are subscribed with their first comparison, whose window then limits both.
    pub deferred_topics: BTreeSet<Topic>,
    /// The start of the last envelope of each handle. It outlasts a change of mode, so what a former
    /// edge has queued is still used.
    previous_deliveries: BTreeMap<Handle, Vec<u8>>,
    /// The latest versions of each topic that checkpoints have named.
    versions: BTreeMap<Topic, Vec<u32>>,
    /// The latest deliveries, oldest first.
    recent_ids: Vec<ShortId>,
}

impl Session {
    pub fn new(mode: SubscriptionMode) -> Self {
        Self {
            mode,
            deferred_topics: BTreeSet::new(),
            previous_deliveries: BTreeMap::new(),
            versions: BTreeMap::new(),
            recent_ids: Vec::new(),
        }
    }

    /// Returns whether `version` is new.
    pub fn record_version(&mut self, topic: Topic, version: u32) -> bool {
        let versions = self.versions.entry(topic).or_default();
        let is_new = !versions.contains(&version);
        if is_new {
            versions.truncate(MAX_VERSION_COUNT - 1);
            versions.insert(0, version);
        }
        is_new
    }

    /// Returns the highest recorded version, or 0.
    pub fn get_known_version(&self, topic: Topic) -> u32 {
        self.versions.get(&topic).into_iter().flatten().copied().max().unwrap_or(0)
    }

    pub fn forget_versions(&mut self, topic: Topic) {
        self.versions.remove(&topic);
    }

    /// Returns false if the relay replays events, which takes the link from new ones. An edge discards
    /// duplicates, and repeats an event only after its cache has dropped the ID.
    pub fn record_delivery(&mut self, id: ShortId) -> bool {
        let copy_count = self.recent_ids.iter().filter(|recent| **recent == id).count();
        if self.recent_ids.len() == MAX_RECENT_COUNT {
            self.recent_ids.remove(0);
        }
        self.recent_ids.push(id);
        copy_count < 2
    }

    /// Returns `None` if the delivery is corrupt.
    pub fn expand_delivery(&mut self, handle: Handle, coded: &FrontCoded) -> Option<Envelope> {
        let previous = self.previous_deliveries.entry(handle).or_default();
        let bytes = coded.expand(previous).ok()?;
        let envelope = Envelope::parse(bytes.clone()).ok();
        if envelope.as_ref().is_none_or(|envelope| envelope.core_bytes().len() <= MAX_INLINE_LENGTH)
        {
            bytes[..bytes.len().min(MAX_SHARED_LENGTH)].clone_into(previous);
        }
        envelope
    }
}
