//! Keeps a cutoff from marking the messages that its author could not read.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hoska_wire::{Envelope, Epoch, EventId};

use super::Group;
use crate::identity::{Author, LastSeen, UserId};
use crate::membership::Evaluation;

/// These bound a cutoff, which its target could otherwise inflate with backdated keys or forks.
const MAX_UNREAD_KEYS: usize = 32;
const MAX_LAST_SEEN_PER_DEVICE: usize = 32;

/// The keys under which a decider could not read.
pub(super) struct UnreadKeys {
    /// At most [`MAX_UNREAD_KEYS`], the newest.
    pub(super) ids: Vec<EventId>,
    /// The highest epoch among the others.
    pub(super) omitted_epoch: Option<Epoch>,
}

impl Group {
    /// Lists the newest keys since the admission of `decider` that an honest author would not have
    /// wrapped for it: those that are concurrent with its user's grants, and such `unreadable_keys`.
    pub(super) fn list_unread_keys(
        &self,
        decider: Author,
        unreadable_keys: &[Envelope],
    ) -> UnreadKeys {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        let first_epoch = evaluation.find_readmission_epoch(decider.user);
        let grants = evaluation.list_unended_grants(decider.user);
        let concurrent = self.dag.iter_nodes().filter(|node| {
            node.is_key() && grants.iter().all(|&grant| !node.changes.contains(grant))
        });
        let mut keys = self.select_unwrapped_keys(decider, unreadable_keys);
        keys.extend(concurrent.map(|node| (node.epoch, node.id)));
        // Anyone can forge a key that is not applied, so those displace no applied one.
        let mut keys = Vec::from_iter(keys.into_iter().filter(|&(epoch, _)| epoch >= first_epoch));
        keys.sort_by_key(|&(epoch, id)| Reverse((self.contains(id), epoch, id)));
        let omitted = keys.split_off(keys.len().min(MAX_UNREAD_KEYS));
        UnreadKeys {
            ids: keys.into_iter().map(|(_, id)| id).collect(),
            omitted_epoch: omitted.into_iter().map(|(epoch, _)| epoch).max(),
        }
    }

    /// Selects the `keys` whose past does not have `device` as live, or on which live devices have
    /// built. Any other one is unreadable by its author's fault, and must not unmark its messages.
    fn select_unwrapped_keys(
        &self,
        device: Author,
        keys: &[Envelope],
    ) -> BTreeSet<(Epoch, EventId)> {
        let mut keys = Vec::from_iter(keys);
        keys.sort_by_key(|key| key.header().epoch);
        let (mut selected, mut prefixes) = (BTreeSet::new(), BTreeSet::new());
        for key in keys {
            let (mut applied, mut is_past_known) = (Vec::new(), true);
            for id in key.header().iter_dependencies() {
                match self.dag.find_index(id) {
                    Some(index) => applied.push(index),
                    // A selected key, or a membership event under one.
                    None => is_past_known &= prefixes.contains(&id.key_prefix().0),
                }
            }
            let has_device = || {
                let past = self.dag.merge_changes(&applied);
                Evaluation::new(&self.change_log, &past, &[]).find_member_keys(device).is_some()
            };
            if is_past_known && (self.is_in_frontier(key.id()) || !has_device()) {
                selected.insert((key.header().epoch, key.id()));
                prefixes.insert(key.id().key_prefix().0);
            }
        }
        selected
    }

    /// Limits `last_seen`, the tips and gaps of one user's chains, and covers the entries that it omits.
    pub fn limit_last_seen(&self, mut last_seen: Vec<LastSeen>) -> Vec<LastSeen> {
        last_seen.sort_by_key(|seen| (seen.device, Reverse((seen.sequence, seen.id))));
        let mut limited = Vec::new();
        for entries in last_seen.chunk_by(|first, second| first.device == second.device) {
            let (kept, omitted) = entries.split_at(entries.len().min(MAX_LAST_SEEN_PER_DEVICE));
            limited.extend(kept);
            let Some(&LastSeen { device, sequence, .. }) = omitted.first() else { continue };
            let prefixes = BTreeSet::from_iter(omitted.iter().map(|seen| seen.id.key_prefix()));
            let keys = self.dag.iter_nodes().filter(|node| node.is_key());
            let keys = keys.filter(|node| prefixes.contains(&node.id.key_prefix()));
            let key_id = keys.map(|node| node.epoch).max().and_then(|it| self.select_bound_key(it));
            let sequence = sequence.saturating_add(1);
            limited.extend(key_id.map(|id| LastSeen { device, sequence, id }));
        }
        limited
    }

    /// Extends `last_seen` to cover every message of `user` up to `epoch`, which this device may lack.
    /// An entry that names a key covers the messages with a lower sequence and no higher epoch.
    pub fn cover_epochs(&self, user: UserId, epoch: Epoch, last_seen: &mut Vec<LastSeen>) {
        let Some(id) = self.select_bound_key(epoch) else { return };
        let devices = self.list_linked_devices(user).into_iter();
        last_seen.extend(devices.map(|it| LastSeen { device: it.id, sequence: u64::MAX, id }));
    }

    /// Covers the messages of `user` from before the admission of `decider`. Readers exempt those
    /// only for a device without entries, and its links need not reach them: it may have a gap or a fork.
    pub(super) fn cover_epochs_before_admission(
        &self,
        decider: UserId,
        last_seen: &mut Vec<LastSeen>,
    ) {
        let changes = self.collect_changes();
        let epoch = Evaluation::new(&self.change_log, &changes, &[]).find_first_live_epoch(decider);
        let Some(id) = epoch.checked_sub(1).and_then(|it| self.select_bound_key(it)) else {
            return;
        };
        let devices = BTreeSet::from_iter(last_seen.iter().map(|seen| seen.device));
        let to_entry = |device| LastSeen { device, sequence: u64::MAX, id };
        last_seen.extend(devices.into_iter().map(to_entry));
    }

    /// Selects a key of the highest epoch up to `max_epoch`. One in the frontier reaches every reader.
    fn select_bound_key(&self, max_epoch: Epoch) -> Option<EventId> {
        let keys = || self.dag.iter_nodes().filter(|node| node.is_key() && node.epoch <= max_epoch);
        let epoch = keys().map(|node| node.epoch).max()?;
        let ids = keys().filter(|node| node.epoch == epoch).map(|node| node.id);
        ids.min_by_key(|&id| (!self.is_in_frontier(id), id))
    }

    /// Returns the epoch of the key that the message `id` is under, if that key is applied.
    pub fn find_message_epoch(&self, id: EventId) -> Option<Epoch> {
        let key_id =
            self.list_keys().into_iter().find(|key| key.key_prefix() == id.key_prefix())?;
        self.get_epoch(key_id)
    }
}
