//! Who answers a request, and which keys an answer may contain.

use hoska_wire::EventId;

use super::Group;
use crate::crypto::{Secret, derive_hash};
use crate::identity::{Author, DeviceId, DeviceKeys, UserId};
use crate::membership::{Evaluation, KeyView};
use crate::notice::{MAX_SHARED_KEYS, Notice, RemovalReport, SharedKey};
use crate::request::Request;

/// From this attempt on every device answers, so a holder that connects late is asked at once.
pub const FIRST_UNRANKED_ATTEMPT: u32 = 12;

impl Group {
    /// Returns true if `holder` should handle this attempt of `request`. A requester that is not live gets
    /// no key, but may be admitted by its introduction, or told that it is dropped.
    ///
    /// The other live devices are ranked by a hash. Attempt 0 selects the first of them, attempt 1
    /// the next two, attempt 2 the next four, and so on; after the last the cycle repeats. Attempts
    /// from 12 on select them all.
    pub fn is_responder(&self, holder: Author, request: &Request) -> bool {
        let requester = request.requester;
        let needs_answer = || {
            self.is_live(requester)
                || !request.introduction.is_empty()
                || self.find_dropped_user(requester.user).is_some()
        };
        if holder == requester || !self.is_live(holder) || !needs_answer() {
            return false;
        }
        if request.attempt >= FIRST_UNRANKED_ATTEMPT {
            return true;
        }
        let compute_rank_hash = |author: Author| {
            let requester = &request.requester.device.0;
            derive_hash("hoska v1 responder rank", &[requester, &author.user.0, &author.device.0])
        };
        let roster = self.get_current_view().iter_roster();
        let other_count = roster.len() - usize::from(self.is_live(requester));
        let others = roster.map(|entry| entry.author).filter(|&other| other != requester);
        let holder_order = compute_rank_hash(holder);
        let rank = others.filter(|&other| compute_rank_hash(other) < holder_order).count();
        let slice_count = other_count.ilog2() + 1;
        (rank + 1).ilog2() == request.attempt % slice_count
    }

    /// Returns whether a request of `attempt` selects only devices that an attempt from
    /// `first_attempt` on has selected, and a later one will select them all.
    pub fn repeats_responders(&self, first_attempt: u32, attempt: u32) -> bool {
        let slice_count = self.get_current_view().iter_roster().len().max(1).ilog2() + 1;
        (first_attempt + slice_count..FIRST_UNRANKED_ATTEMPT).contains(&attempt)
    }

    /// Returns the answer to a former member, or `None` if `user` is a member or has no removal or leave.
    pub fn build_removal_report(&self, user: UserId) -> Option<RemovalReport> {
        if self.get_current_view().find_member(user).is_some() || self.count_removals(user) == 0 {
            return None;
        }
        let heads = self.get_frontier().heads.iter().map(|&head| &self.dag[head]);
        Some(RemovalReport {
            group: self.id,
            head: heads.map(|node| (node.epoch, node.id)).max()?.1,
            change_count: self.count_changes() as u64,
            grants: self.change_log.list_last_grants(user, RemovalReport::MAX_GRANT_COUNT),
            is_void: self.find_dropped_user(user).is_some(),
        })
    }

    /// Returns true if the applied events supersede `report`, which is about `user`.
    pub fn supersedes_report(&self, user: UserId, report: &RemovalReport) -> bool {
        self.contains(report.head)
            || self
                .change_log
                .list_last_grants(user, 1)
                .first()
                .is_none_or(|id| !report.grants.contains(id))
    }

    /// Returns true if `author` could remove `target` in the current view, also as the successor, or is
    /// that user.
    pub fn can_remove(&self, author: UserId, target: UserId) -> bool {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        author == target
            || self.is_successor(author)
            || (!self.info.is_direct && evaluation.can_remove(author, target))
    }

    /// Counts the grants of `user`, void or not, less its restorations.
    pub fn count_plain_grants(&self, user: UserId) -> usize {
        self.change_log.count_plain_grants(user)
    }

    /// Counts the removals and leaves of `user`, void or not.
    pub fn count_removals(&self, user: UserId) -> usize {
        self.change_log.count_removals(user)
    }

    /// Lists the current and former members: those with the latest removal or leave first, then admins.
    pub fn list_users_by_last_removal(&self) -> Vec<UserId> {
        let mut users = Vec::from_iter(self.iter_granted_users());
        users.sort_by_cached_key(|&user| {
            std::cmp::Reverse((self.change_log.find_last_removal(user), self.is_admin(user)))
        });
        users
    }

    /// Lists the members of `key` as whose device `device` can have got its secret: in a wrap, or in a
    /// share after a link that the key's view lacks. Further events never shorten the list.
    pub fn list_device_owners(&self, key: &KeyView, device: DeviceId) -> Vec<UserId> {
        let owners = key.view.members.iter().filter(|member| {
            member.log.is_live(device)
                || self
                    .change_log
                    .iter_known_logs(member.user)
                    .any(|(_, log)| log.is_live(device) && member.log.to_union(log).is_live(device))
        });
        owners.map(|member| member.user).collect()
    }

    /// Selects the keys among `key_ids` that `recipient` may have, as notices to seal to the
    /// returned device. Returns `None` unless the recipient is live.
    ///
    /// Only applied keys are shared: the secret if the recipient's user is entitled to it and
    /// `get_secret` has it, and otherwise the control key. To transfer the keyring to a new
    /// sibling, apply the rotation that adds it and pass [`Self::list_keys`].
    pub fn share_keys(
        &self,
        recipient: Author,
        key_ids: &[EventId],
        mut get_secret: impl FnMut(EventId) -> Option<Secret>,
    ) -> Option<(DeviceKeys, Vec<Notice>)> {
        let recipient_keys = self.get_current_view().find_entry(recipient)?.keys;
        let select_key = |&key_id: &EventId| {
            let control_key = self.get_control_key(key_id)?;
            let is_entitled = |_: &Secret| {
                self.get_key_view(key_id)
                    .is_some_and(|key| self.may_get_secret(recipient.user, &key))
            };
            let secret = get_secret(key_id).filter(is_entitled);
            Some((
                key_id,
                secret.map_or_else(|| SharedKey::Control(control_key.clone()), SharedKey::Secret),
            ))
        };
        let keys: Vec<_> = key_ids.iter().filter_map(select_key).collect();
        let to_notice = |keys: &[_]| Notice::KeyShare { group: self.id, keys: keys.to_vec() };
        Some((recipient_keys, keys.chunks(MAX_SHARED_KEYS).map(to_notice).collect()))
    }
}
