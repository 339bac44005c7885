//! The send rule: which key a device may seal under, and when it rotates instead.

use hoska_wire::EventId;

use super::Group;
use super::dag::{Node, NodeKind};
use crate::crypto::{Secret, WrapAudit, derive_prefix};
use crate::error::{AuthorError, Rejection};
use crate::identity::{Author, DeviceId, LocalDevice};
use crate::membership::{Evaluation, KeyView};

/// A device never seals under a key once it has seen this many messages under it.
pub const MAX_MESSAGES_PER_KEY: u32 = 500;

/// The mean message count of the concurrent keys at which the author of the first replaces them.
/// See `journal/rotation-staggering.md`.
const AUTHOR_ROTATION_COUNT: u32 = 410;
/// The most concurrent keys that share the messages of an epoch. It bounds the cost of a page of
/// messages, which sorts a whole epoch. See `journal/concurrent-keys.md`.
const MAX_SHARED_KEY_COUNT: usize = 32;
/// Concurrent keys take turns of this many messages. Consecutive messages then have the same key
/// ID, which a connection omits, and every key keeps room for replies.
const TURN_MESSAGE_COUNT: u32 = 100;
/// Going back from [`MAX_MESSAGES_PER_KEY`], the share of the other devices that would rotate
/// halves every this many messages.
const STAGGER_INTERVAL: u32 = 6;
/// No other device rotates more than this many intervals early.
const STAGGER_INTERVAL_COUNT: u32 = 10;

/// What a device's store has for one key.
#[derive(Clone, Debug)]
pub struct KeyUsage {
    /// The key's secret.
    pub secret: Secret,
    /// The number of messages that the device has seen under the key, its own included.
    pub message_count: u32,
    /// The caller runs the key's [`WrapAudit`] itself, before it reports a message under it as saved.
    pub skips_audit: bool,
}

/// The result of the send rule.
#[derive(Clone, Debug)]
pub enum KeySelection {
    /// Seal under this key.
    Use(KeyView),
    /// Call [`Group::rotate_key`] with the same parent key, apply the result and select again.
    Rotate,
}

impl Group {
    /// Selects the key for a message. For a reply, `parent_key` is the key of the parent.
    ///
    /// `get_usage` returns `None` for a key whose secret the device lacks. The only error is
    /// [`Rejection::NotLive`]: the device's user was removed, or the device was revoked.
    pub fn select_key(
        &self,
        local: LocalDevice,
        parent_key: Option<EventId>,
        mut get_usage: impl FnMut(EventId) -> Option<KeyUsage>,
    ) -> Result<KeySelection, AuthorError> {
        if self.lacks_log_entries(local.log) {
            let (changes, logs) = (self.collect_changes(), std::slice::from_ref(local.log));
            let keys = Evaluation::new(&self.change_log, &changes, logs)
                .find_member_keys(local.to_author());
            return keys.map(|_| KeySelection::Rotate).ok_or(Rejection::NotLive.into());
        }
        if !self.is_live(local.to_author()) {
            return Err(Rejection::NotLive.into());
        }
        if self.is_rotation_due(local, |id| get_usage(id).map_or(0, |it| it.message_count)) {
            return Ok(KeySelection::Rotate);
        }
        // Each device that sends while a rotation is delayed rotates too. Using all of those keys
        // keeps the number of keys per message independent of the delay.
        let mut candidates: Vec<_> = (self.get_frontier().keys.iter())
            .map(|candidate| (candidate, self.dag[candidate.index].id))
            .filter(|&(_, id)| parent_key.is_none_or(|parent_key| self.follows(id, parent_key)))
            .filter_map(|(candidate, id)| Some((candidate, id, get_usage(id)?)))
            .take(MAX_SHARED_KEY_COUNT)
            .collect();
        candidates.sort_by_key(|(_, _, usage)| usage.message_count / TURN_MESSAGE_COUNT);
        for (candidate, id, usage) in candidates {
            if usage.message_count >= compute_staggered_count(id, local.secrets.id()) {
                continue;
            }
            let key = self.build_key_view(candidate.index);
            let is_invited = || self.list_uninvited(&[candidate.index], &key.view).is_empty();
            let audit = || {
                let audit = self.start_wrap_audit(local.to_author(), id, &usage.secret);
                audit.is_none_or(|mut audit| audit.advance(usize::MAX) == Some(true))
            };
            if (local.defers_invitations || *candidate.has_invited_roster.get_or_init(is_invited))
                && (usage.skips_audit || *candidate.has_passed_audit.get_or_init(audit))
            {
                return Ok(KeySelection::Use(key));
            }
        }
        Ok(KeySelection::Rotate)
    }

    /// Returns true if this device authored the first of the keys in use and should replace them
    /// now, without waiting for a message of its own. Ask after applying messages, while connected
    /// and synced.
    ///
    /// In a hot group, this lets one device rotate before any sender reaches its threshold.
    pub fn is_rotation_due(
        &self,
        local: LocalDevice,
        mut count_messages: impl FnMut(EventId) -> u32,
    ) -> bool {
        let keys = self.get_frontier().keys.iter().take(MAX_SHARED_KEY_COUNT);
        let nodes = keys.map(|key| &self.dag[key.index]);
        let due_count = u64::from(AUTHOR_ROTATION_COUNT) * nodes.len() as u64;
        nodes.clone().next().is_some_and(|node| *node.author == local.to_author())
            && nodes.map(|node| u64::from(count_messages(node.id))).sum::<u64>() >= due_count
    }

    /// Returns true if this device has no key to seal under, and another device should have made
    /// one: the author of the exhausted keys, or that of the last grant or removal.
    pub fn is_rotation_expected(
        &self,
        local: LocalDevice,
        mut count_messages: impl FnMut(EventId) -> u32,
    ) -> bool {
        let frontier = self.get_frontier();
        let mut keys =
            frontier.keys.iter().take(MAX_SHARED_KEY_COUNT).map(|key| &self.dag[key.index]);
        let is_other_device = |node: &Node| *node.author != local.to_author();
        match keys.clone().next() {
            Some(first) => {
                let get_limit = |id| compute_staggered_count(id, local.secrets.id());
                is_other_device(first)
                    && keys.all(|key| count_messages(key.id) >= get_limit(key.id))
            }
            None => frontier.heads.iter().map(|&index| &self.dag[index]).any(|node| {
                matches!(node.kind, NodeKind::Membership)
                    && is_other_device(node)
                    && self.is_live(*node.author)
            }),
        }
    }

    /// Returns a key that follows every change of the frontier but cutoffs. The same state is not
    /// enough: a user who was added and removed since the key has learned its control key.
    pub(super) fn find_membership_key(&self, local: LocalDevice) -> Option<&Node> {
        self.find_complete_key().filter(|_| !self.lacks_log_entries(local.log))
    }

    /// Like [`Self::find_membership_key`], for a device whose log the group has.
    pub(super) fn find_complete_key(&self) -> Option<&Node> {
        let frontier = self.get_frontier();
        let changes = self.dag.merge_changes(&frontier.heads);
        let mut keys = frontier.keys.iter().map(|key| &self.dag[key.index]);
        keys.find(|key| self.change_log.has_all_but_cutoffs(&key.changes, &changes))
    }

    /// Returns true if a membership event of this device would be under another user's key.
    pub fn has_membership_key_of_other_user(&self, local: LocalDevice) -> bool {
        self.find_membership_key(local).is_some_and(|key| key.author.user != local.log.user_id())
    }

    /// Returns true if there is a key to seal under, and each such key is or follows `event`.
    pub fn has_only_keys_after(&self, event: EventId) -> bool {
        let keys = &self.get_frontier().keys;
        !keys.is_empty() && keys.iter().all(|key| self.follows(self.dag[key.index].id, event))
    }

    /// Returns the audit of the applied key `key_id`, or `None` if `local` has made its wraps itself.
    pub fn start_wrap_audit(
        &self,
        local: Author,
        key_id: EventId,
        secret: &Secret,
    ) -> Option<WrapAudit> {
        let index = self.dag.find_key(key_id).filter(|&it| *self.dag[it].author != local)?;
        let NodeKind::Key { wraps_hash, .. } = self.dag[index].kind else { return None };
        Some(WrapAudit::new(self.build_key_view(index), secret.clone(), wraps_hash))
    }
}

/// Returns the message count from which `device` does not seal under `key_id`.
fn compute_staggered_count(key_id: EventId, device: DeviceId) -> u32 {
    let hash = u64::from_le_bytes(derive_prefix("hoska v1 rotation rank", &[&key_id.0, &device.0]));
    MAX_MESSAGES_PER_KEY - STAGGER_INTERVAL * hash.leading_zeros().min(STAGGER_INTERVAL_COUNT)
}

#[cfg(test)]
mod tests {

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SENDER_COUNT: usize = 690;

    /// Returns the key events per 500 messages in a group of equally active senders, where every
    /// event takes as long as `delay` messages to reach the other devices.
    fn simulate_hot_group(delay: u32, is_author_connected: bool) -> f64 {
        let mut rng = StdRng::seed_from_u64(1);
        let devices: Vec<DeviceId> = (0..SENDER_COUNT).map(|_| DeviceId(rng.random())).collect();
        let (mut key_count, mut message_count) = (0, 0);
        for _ in 0..500 {
            let key_id = EventId(rng.random());
            let mut rotators = std::collections::BTreeSet::new();
            let mut replaced_at = u32::MAX;
            let mut sent_count = 0_u32;
            while sent_count < replaced_at {
                let (sender, seen_count) =
                    (rng.random_range(1..SENDER_COUNT), sent_count.saturating_sub(delay));
                if is_author_connected && seen_count >= AUTHOR_ROTATION_COUNT {
                    rotators.insert(0);
                }
                if seen_count >= compute_staggered_count(key_id, devices[sender]) {
                    rotators.insert(sender);
                }
                if !rotators.is_empty() {
                    replaced_at = replaced_at.min(sent_count + delay);
                }
                sent_count += 1;
            }
            key_count += rotators.len();
            message_count += sent_count;
        }
        key_count as f64 * f64::from(MAX_MESSAGES_PER_KEY) / f64::from(message_count)
    }

    #[test]
    fn hot_group_stays_within_the_rotation_budget() {
        for delay in [0, 1, 2, 5, 10, 20, 40, 60, 80] {
            let [connected, absent] = [true, false].map(|flag| simulate_hot_group(delay, flag));
            println!("delay {delay}: {connected:.2} with the key's author, {absent:.2} without");
            assert!(delay > 40 || connected <= 1.3);
            assert!(delay > 2 || absent <= 1.3);
        }
    }
}
