//! Keeps a cutoff from marking the messages that its author could not read.

use std::collections::BTreeSet;

use hoska_wire::{Envelope, Epoch, EventId};

use super::Group;
use crate::identity::{Author, LastSeen, UserId};
use crate::membership::Evaluation;

/// Bounds a cutoff, which its target could otherwise inflate with backdated keys.
const MAX_UNREAD_KEYS: usize = 256;

impl Group {
    /// Lists the newest keys since the admission of `decider` that an honest author would not have
    /// wrapped for it: those that are concurrent with its user's grants, and such `unreadable_keys`.
    pub(crate) fn list_unread_keys(
        &self,
        decider: Author,
        unreadable_keys: &[Envelope],
    ) -> Vec<EventId> {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.ledger, &changes, &[]);
        let first_epoch = evaluation.find_readmission_epoch(decider.user);
        let grants = evaluation.list_unended_grants(decider.user);
        let concurrent = self.dag.iter_nodes().filter(|node| {
            node.is_key() && grants.iter().all(|&grant| !node.changes.contains(grant))
        });
        let mut keys = self.select_unwrapped_keys(decider, unreadable_keys);
        keys.extend(concurrent.map(|node| (node.epoch, node.id)));
        let newest = keys.into_iter().rev().take_while(|&(epoch, _)| epoch >= first_epoch);
        newest.take(MAX_UNREAD_KEYS).map(|(_, id)| id).collect()
    }

    /// Selects the `keys` whose past does not have `device` as live. Any other one is unreadable by
    /// its author's fault, and must not unmark that author's messages.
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
                Evaluation::new(&self.ledger, &past, &[]).find_member_keys(device).is_some()
            };
            if is_past_known && !has_device() {
                selected.insert((key.header().epoch, key.id()));
                prefixes.insert(key.id().key_prefix().0);
            }
        }
        selected
    }

    /// Extends `last_seen` to cover every message of `user` up to `epoch`, in which relays have
    /// deleted messages that this device lacks. An entry that names a key is a message that never
    /// arrives, so it covers all that have a lower sequence and no higher epoch.
    pub fn cover_expired_messages(
        &self,
        user: UserId,
        epoch: Epoch,
        last_seen: &mut Vec<LastSeen>,
    ) {
        let keys = self.dag.iter_nodes().filter(|node| node.is_key() && node.epoch == epoch);
        let Some(id) = keys.map(|node| node.id).min() else { return };
        for device in self.list_linked_devices(user) {
            let is_later = |seen: &LastSeen| {
                seen.device == device.id && self.find_message_epoch(seen.id) > Some(epoch)
            };
            if !last_seen.iter().any(is_later) {
                last_seen.push(LastSeen { device: device.id, sequence: u64::MAX, id });
            }
        }
    }

    /// Omits each device whose last seen messages all precede the readmission of `decider`. Its chain
    /// may continue under keys of that absence, which a cutoff covers only if it lists nothing.
    pub(super) fn omit_stale_chains(&self, decider: UserId, last_seen: &mut Vec<LastSeen>) {
        let changes = self.collect_changes();
        let first_epoch =
            Evaluation::new(&self.ledger, &changes, &[]).find_readmission_epoch(decider);
        let is_current = |seen: &&LastSeen| {
            self.find_message_epoch(seen.id).is_none_or(|epoch| epoch >= first_epoch)
        };
        let devices =
            BTreeSet::from_iter(last_seen.iter().filter(is_current).map(|seen| seen.device));
        last_seen.retain(|seen| devices.contains(&seen.device));
    }

    /// Returns the epoch of the key that the message `id` is under, if that key is applied.
    pub fn find_message_epoch(&self, id: EventId) -> Option<Epoch> {
        let key_id =
            self.list_keys().into_iter().find(|key| key.key_prefix() == id.key_prefix())?;
        self.get_epoch(key_id)
    }
}
