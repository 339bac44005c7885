//! Whether this device made its last key of a group after it learned of the strangers' revocations.

use std::collections::{BTreeMap, BTreeSet};

use hoska_group::{Group, UserId};
use hoska_wire::{EventId, Topic};

/// It is not stored: a key without an entry counts as older than every revocation.
#[derive(Default)]
pub struct RevocationOrder {
    change_count: u64,
    /// The value of `change_count` after the last change of each user's stored log.
    log_changes: BTreeMap<UserId, u64>,
    /// This device's last key in each group, and the value of `change_count` when it was made.
    own_keys: BTreeMap<Topic, (EventId, u64)>,
}

impl RevocationOrder {
    pub fn record_log_change(&mut self, user: UserId) {
        self.change_count += 1;
        self.log_changes.insert(user, self.change_count);
    }

    pub fn record_own_key(&mut self, topic: Topic, key_id: EventId) {
        self.own_keys.insert(topic, (key_id, self.change_count));
    }

    /// Returns true if the current keys of `group` follow one that this device made when it knew
    /// every stranger's log that it knows now. Whoever gets one of them can open that key too, so a
    /// further key would not keep a revoked device from this device's events.
    pub fn precedes_keys(&self, group: &Group) -> bool {
        self.own_keys.get(&group.id()).is_some_and(|&(key_id, change_count)| {
            let granted_users = BTreeSet::from_iter(group.iter_granted_users());
            let mut changes = self.log_changes.iter();
            changes.all(|(user, &count)| count <= change_count || granted_users.contains(user))
                && group.has_only_keys_after(key_id)
        })
    }
}
