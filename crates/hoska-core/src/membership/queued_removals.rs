//! Removals and demotions that no event can express yet, because the device knows no grant to end.
//!
//! A sealed one ends the concurrent grants. These are repeated after a sync to the same effect.
//! Siblings follow the same order: a removal ends each addition whose device had not received it.

use hoska_group::{DeviceKeys, NoticeItem, UserLog};
use hoska_wire::{EventId, Topic};

use super::admission::Admission;
use super::batches::{MAX_BATCH_USER_COUNT, can_remove_in_batch};
use super::queued_changes::QueuedChange;
use crate::Engine;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};

/// Bounds a notice. A sibling may repeat the removal in the other groups.
const MAX_KNOWN_GROUP_COUNT: usize = 1024;
const REMOVED_BY_SIBLING: &str = "another of your devices has removed the user, which ends the \
                                  addition even if that was later; repeat it if it is still intended";

impl Engine {
    /// Removes another user from every group in which this user may, and returns those groups. The
    /// device repeats that in each other group after its next sync.
    pub fn remove_user(&mut self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        self.discard_reviews(user_id);
        self.transact(|transaction| {
            if user_id == transaction.get_user_id()? {
                return Err(Error::from_argument("user_id", "it is the caller's own"));
            }
            transaction.gate.execute("DELETE FROM queued_removals WHERE user = ?", [user_id.0])?;
            transaction
                .gate
                .execute("DELETE FROM restored_removals WHERE user = ?", [user_id.0])?;
            let (mut group_ids, mut granted_topics) = (Vec::new(), Vec::new());
            let mut known_groups = Vec::new();
            for topic in transaction.groups.list_live_groups()? {
                let is_granted = transaction.is_granted_in(topic, user_id)?;
                known_groups.extend(is_granted.then_some(topic));
                if is_accepted(transaction.remove_member(topic, user_id))? {
                    group_ids.push(topic);
                    granted_topics.extend(is_granted.then_some(topic));
                }
            }
            known_groups.truncate(MAX_KNOWN_GROUP_COUNT);
            transaction.send_to_siblings(&NoticeItem::RemovedEverywhere {
                log: transaction.get_signer()?.contact.log.clone(),
                user: user_id,
                known_groups,
            })?;
            if transaction.uses_relays()? {
                let inbox = transaction.memory.get_inbox();
                for topic in transaction.list_followed_groups()?.into_iter().chain([inbox]) {
                    transaction.queue_removal(topic, user_id)?;
                }
                // A removal ends the concurrent grants, and a later one is a decision of its author.
                for &topic in &granted_topics {
                    transaction.cancel_queued_removal(topic, user_id)?;
                }
            }
            Ok(group_ids)
        })
    }

    /// Lists the groups from which a sync has removed the user since [`Self::remove_user`].
    pub fn list_later_removals(&mut self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        self.transact(|transaction| {
            for topic in transaction.groups.list_live_groups()? {
                transaction.run_queued_removals(topic)?;
            }
            let query = "SELECT topic FROM queued_removals WHERE user = ? AND has_removed";
            Ok(transaction.gate.query_all(query, [user_id.0], |row| row.get(0).map(Topic))?)
        })
    }
}

impl Transaction<'_> {
    /// Removes another user from one group. If only a queued addition has `user`, another admin or a
    /// sibling may have added it too.
    pub(crate) fn request_removal(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let is_granted = self.is_granted_in(topic, user)?;
        self.remove_member(topic, user)?;
        if is_granted {
            return Ok(());
        }
        if self.uses_relays()? && self.groups.is_live_in(topic)? {
            let delete = "DELETE FROM queued_removals WHERE topic = ? AND user = ?";
            self.gate.execute(delete, (topic.0, user.0))?;
            let delete = "DELETE FROM restored_removals WHERE user = ?1
                          AND user NOT IN (SELECT user FROM queued_removals WHERE NOT is_done)";
            self.gate.execute(delete, [user.0])?;
            self.queue_removal(topic, user)?;
        }
        let log = self.get_signer()?.contact.log.clone();
        self.send_to_siblings(&NoticeItem::RemovedUser { log, group: Some(topic), user })
    }

    pub(crate) fn record_removed_invitee(&self, topic: Topic, user: UserId) -> Result<(), Error> {
        let insert = "INSERT OR IGNORE INTO removed_invitees VALUES (?, ?)";
        Ok(self.gate.execute(insert, (topic.0, user.0)).map(drop)?)
    }

    fn send_to_siblings(&mut self, item: &NoticeItem) -> Result<(), Error> {
        let (contact, own_id) = (self.get_signer()?.contact, self.memory.secrets.id());
        let notice = item.to_notice();
        let mut siblings = contact.log.iter_live_devices().filter(|device| device.id != own_id);
        siblings.try_for_each(|device| self.send_notice(&device.keys, &notice))
    }

    /// Records a sealed grant of `user` whose last event is `head`.
    pub(crate) fn record_own_grant(
        &self,
        topic: Topic,
        user: UserId,
        head: EventId,
    ) -> Result<(), Error> {
        let replace = "REPLACE INTO own_grants VALUES (?, ?, ?, 0)";
        Ok(self.gate.execute(replace, (user.0, topic.0, head.0)).map(drop)?)
    }

    /// Ends this device's grants of `user` in `group`, or in all groups, if `sender` is a live sibling.
    /// A queued grant fails, and a sealed one outside `known_groups` gets a removal after a sync.
    ///
    /// The notice of an excluded sibling may have been saved before its exclusion, or be a thief's. It
    /// counts only until the inbox is synced, and ends no saved grant.
    pub fn receive_sibling_removal(
        &mut self,
        sender: DeviceKeys,
        log: &UserLog,
        group: Option<Topic>,
        user: UserId,
        known_groups: &[Topic],
    ) -> Result<(), Error> {
        self.merge_own_log(log)?;
        let is_live = self.get_signer()?.contact.log.is_live(sender.derive_id());
        let query = "SELECT 1 FROM unsynced_former_siblings WHERE device = ?";
        if !is_live && !self.gate.has_row(query, [sender.derive_id().0])? {
            return Ok(());
        }
        let query = "SELECT DISTINCT topic FROM queued_changes WHERE error IS NULL";
        for topic in self.gate.query_all(query, [], |row| row.get(0).map(Topic))? {
            if group.is_none_or(|it| it == topic) && self.fail_removed_grants(topic, user)? {
                self.record_removed_invitee(topic, user)?;
            }
        }
        let query = "SELECT topic, topic IN (SELECT topic FROM unsaved_grants WHERE user = ?1)
                     FROM own_grants WHERE user = ?1";
        for (topic, is_unsaved) in
            self.gate.query_all(query, [user.0], |row| Ok((Topic(row.get(0)?), row.get(1)?)))?
        {
            if group.is_none_or(|it| it == topic)
                && !known_groups.contains(&topic)
                && (is_live
                    || is_unsaved
                    || self.deferred_events.list_withheld_users(topic)?.contains(&user))
                && user != self.get_user_id()?
            {
                let update = "UPDATE own_grants SET is_removed = 1 WHERE user = ? AND topic = ?";
                self.gate.execute(update, (user.0, topic.0))?;
                if self.groups.is_live_in(topic)? {
                    self.memory.groups_with_work.insert(topic);
                    self.request_fresh_sync(topic);
                }
            }
        }
        Ok(())
    }

    /// Records the siblings that `log` has excluded since `previous`, if this device has unsaved grants.
    pub fn track_former_siblings(
        &mut self,
        previous: &UserLog,
        log: &UserLog,
    ) -> Result<(), Error> {
        let has_unsaved_grants = self.gate.has_row("SELECT 1 FROM unsaved_grants", [])?
            || self.deferred_events.has_any_withheld_invitation()?;
        let new_devices = log.devices().iter().filter(|it| previous.find_device(it.id).is_none());
        for device in previous.iter_live_devices().chain(new_devices) {
            if !log.is_live(device.id) && has_unsaved_grants {
                let insert = "INSERT OR IGNORE INTO unsynced_former_siblings VALUES (?)";
                self.gate.execute(insert, [device.id.0])?;
                self.memory.groups_with_work.insert(self.memory.get_inbox());
            }
        }
        Ok(())
    }

    /// Removes the users of this device's grants that a sibling's removal has missed.
    fn run_sibling_removals(&mut self, topic: Topic, is_current: bool) -> Result<(), Error> {
        let query = "SELECT user, head FROM own_grants WHERE topic = ? AND is_removed";
        for (user, head) in self.gate.query_all(query, [topic.0], |row| row.try_into())? {
            let user = UserId(user);
            let group = self.groups.get_joined_group(topic)?;
            let addition = group.get_current_view().find_member(user).map(|member| {
                let contacts = vec![group.build_contact(&member.name, &member.log)];
                QueuedChange::Grant { contacts, role: member.role }
            });
            drop(group);
            // Once a removal has ended the grant, a further one is a decision of its author.
            let is_removed = !self.was_removed_since(topic, user, &[EventId(head)])?
                && self.try_remove_members(topic, &[user])?;
            if let Some(addition) = addition.filter(|_| is_removed) {
                self.insert_change(topic, &addition, Some(REMOVED_BY_SIBLING))?;
            }
            if is_removed || is_current {
                let delete = "DELETE FROM own_grants WHERE user = ? AND topic = ?";
                self.gate.execute(delete, (user.0, topic.0))?;
            }
        }
        Ok(())
    }

    /// Call it when a demotion has only changed a queued grant. Another admin may have promoted `user`.
    pub(crate) fn queue_demotion(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        if self.uses_relays()? && self.groups.is_live_in(topic)? {
            let insert = "INSERT OR IGNORE INTO queued_demotions VALUES (?, ?)";
            self.gate.execute(insert, (topic.0, user.0))?;
            self.request_fresh_sync(topic);
        }
        Ok(())
    }

    pub(crate) fn cancel_queued_demotion(&self, topic: Topic, user: UserId) -> Result<(), Error> {
        let delete = "DELETE FROM queued_demotions WHERE topic = ? AND user = ?";
        Ok(self.gate.execute(delete, (topic.0, user.0)).map(drop)?)
    }

    fn run_queued_demotions(&mut self, topic: Topic, is_current: bool) -> Result<(), Error> {
        let query = "SELECT user FROM queued_demotions WHERE topic = ?";
        for user in self.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))? {
            // A queued promotion is the later call.
            let is_demoted = self.groups.get_joined_group(topic)?.is_admin(user)
                && !self.has_queued_promotion(topic, user)?
                && is_accepted(self.seal_demotion(topic, user))?;
            if is_demoted || is_current {
                self.cancel_queued_demotion(topic, user)?;
            }
        }
        Ok(())
    }

    /// Returns true if the group has a queued removal or demotion.
    pub fn has_queued_removals(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_removals WHERE topic = ?1 AND NOT is_done
                     UNION ALL SELECT 1 FROM own_grants WHERE topic = ?1 AND is_removed
                     UNION ALL SELECT 1 FROM queued_demotions WHERE topic = ?1";
        Ok(self.gate.has_row(query, [topic.0])?)
    }

    /// Makes the pending removals fail in each group that a sync shows to have their user. The original
    /// may have finished them, and added the user again. Call it on a store that was just restored.
    pub fn record_restored_removals(&mut self) -> Result<(), Error> {
        self.gate.execute("DELETE FROM queued_demotions", [])?;
        let insert = "INSERT OR IGNORE INTO restored_removals SELECT user FROM queued_removals WHERE NOT is_done";
        Ok(self.gate.execute(insert, []).map(drop)?)
    }

    /// Makes the queued removals of a group, if that is synced and has this device.
    pub(crate) fn run_queued_removals(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.has_queued_removals(topic)? || !self.groups.is_live_in(topic)? {
            return Ok(());
        }
        // An export seals the drafts, so it makes the removals that it can, and keeps the rows.
        let is_current = self.has_current_view(topic)?;
        self.seal_batched_removals(topic)?;
        let query = "SELECT user FROM queued_removals WHERE topic = ? AND NOT is_done";
        for user in self.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))? {
            if self.gate.has_row("SELECT 1 FROM restored_removals WHERE user = ?", [user.0])? {
                if is_current || self.is_granted_in(topic, user)? {
                    self.cancel_queued_removal(topic, user)?;
                    self.fail_restored_removal(topic, user)?;
                }
            } else if !self.run_removals(topic, &[user])? && is_current {
                self.cancel_queued_removal(topic, user)?;
            }
        }
        self.run_sibling_removals(topic, is_current)?;
        self.run_queued_demotions(topic, is_current)
    }

    /// Lists the members whose stored removals can be sealed now. No permit is given while there is one.
    pub(crate) fn list_batched_removals(&mut self, topic: Topic) -> Result<Vec<UserId>, Error> {
        let query = "SELECT user FROM queued_removals WHERE topic = ? AND NOT is_done
                     AND user NOT IN (SELECT user FROM restored_removals)";
        let mut users = self.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))?;
        if users.is_empty() || !self.groups.is_live_in(topic)? {
            return Ok(Vec::new());
        }
        let (group, own_user) = (self.groups.get_joined_group(topic)?, self.get_user_id()?);
        // Another admin may have promoted or dropped the user since the call.
        let is_granted = |user| {
            group.get_current_view().find_member(user).is_some()
                || group.find_dropped_user(user).is_some()
        };
        users.retain(|&user| {
            is_granted(user) && group.is_admin(own_user) && group.can_remove(own_user, user)
        });
        Ok(users)
    }

    pub(crate) fn has_batched_removal_of(
        &mut self,
        topic: Topic,
        admission: &Admission,
    ) -> Result<bool, Error> {
        let users = self.list_batched_removals(topic)?;
        Ok(admission.list_users().iter().any(|user| users.contains(user)))
    }

    /// Seals those removals. A call must do that before it reads who is a member.
    pub(crate) fn seal_batched_removals(&mut self, topic: Topic) -> Result<(), Error> {
        let users = self.list_batched_removals(topic)?;
        if users.is_empty() {
            return Ok(());
        }
        let (group, own_user) = (self.groups.get_joined_group(topic)?, self.get_user_id()?);
        let (batchable, others): (Vec<_>, Vec<_>) =
            users.into_iter().partition(|&user| can_remove_in_batch(&group, own_user, user));
        drop(group);
        let mut batches = batchable.chunks(MAX_BATCH_USER_COUNT).chain(others.chunks(1));
        batches.try_for_each(|users| self.run_removals(topic, users).map(drop))
    }

    /// Makes the queued removals of `users` in one event. Returns false if that is refused.
    fn run_removals(&mut self, topic: Topic, users: &[UserId]) -> Result<bool, Error> {
        let is_removed = self.try_remove_members(topic, users)?;
        for user in users.iter().filter(|_| is_removed) {
            let replace = "REPLACE INTO queued_removals VALUES (?, ?, 1, 1)";
            self.gate.execute(replace, (topic.0, user.0))?;
        }
        Ok(is_removed)
    }

    /// Extends the removals to the groups that the synced inbox has shown.
    pub(crate) fn queue_removals_from_new_groups(&mut self) -> Result<(), Error> {
        let inbox = self.memory.get_inbox();
        if !self.has_current_view(inbox)? {
            return Ok(());
        }
        self.gate.execute("DELETE FROM unsynced_former_siblings", [])?;
        let delete = "DELETE FROM queued_removals WHERE topic = ? RETURNING user";
        for user in self.gate.query_all(delete, [inbox.0], |row| row.get(0).map(UserId))? {
            for topic in self.list_followed_groups()? {
                self.insert_queued_removal(topic, user)?;
            }
        }
        Ok(())
    }

    /// Call it when this device seals a grant of `user`, which is then the later call.
    pub(crate) fn cancel_queued_removal(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<(), Error> {
        // The row of the inbox would otherwise extend the removal to a group that has no row yet.
        let upsert = "INSERT INTO queued_removals SELECT ?1, ?2, 1, 0
                      WHERE EXISTS (SELECT 1 FROM queued_removals WHERE user = ?2 AND NOT is_done)
                      ON CONFLICT DO UPDATE SET is_done = 1";
        Ok(self.gate.execute(upsert, (topic.0, user.0)).map(drop)?)
    }

    /// Call it when this user's membership has ended, so that they do not run in a later one.
    pub(crate) fn cancel_queued_removals(&mut self, topic: Topic) -> Result<(), Error> {
        self.gate.execute("DELETE FROM queued_demotions WHERE topic = ?", [topic.0])?;
        self.gate.execute("DELETE FROM own_grants WHERE topic = ? AND is_removed", [topic.0])?;
        let delete = "DELETE FROM queued_removals WHERE topic = ? AND NOT is_done";
        Ok(self.gate.execute(delete, [topic.0]).map(drop)?)
    }

    fn queue_removal(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        self.insert_queued_removal(topic, user)?;
        if topic == self.memory.get_inbox() || self.groups.is_live_in(topic)? {
            self.request_fresh_sync(topic);
        }
        Ok(())
    }

    fn insert_queued_removal(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let insert = "INSERT OR IGNORE INTO queued_removals VALUES (?, ?, 0, 0)";
        self.gate.execute(insert, (topic.0, user.0))?;
        if self.groups.is_live_in(topic)? {
            self.memory.groups_with_work.insert(topic);
        }
        Ok(())
    }

    /// Lists the groups that have this device, or may admit it.
    fn list_followed_groups(&self) -> Result<Vec<Topic>, Error> {
        let mut topics = self.groups.list_topics(|row| row.is_live() || row.is_pending)?;
        topics.extend(self.invitations.list_topics()?);
        topics.sort_unstable();
        topics.dedup();
        Ok(topics)
    }

    /// Returns false if the group lacks one of `users`, or if this user may not remove it. Their queued
    /// grants are later calls, so they stay.
    fn try_remove_members(&mut self, topic: Topic, users: &[UserId]) -> Result<bool, Error> {
        for &user in users {
            if !self.is_granted_in(topic, user)? {
                return Ok(false);
            }
        }
        self.fail_excluded_grants(topic)?;
        let is_removed = is_accepted(self.seal_removal(topic, users))?;
        users.iter().try_for_each(|&user| self.rebase_queued_grants(topic, user))?;
        Ok(is_removed)
    }
}

/// Returns false if `result` is the refusal of an exclusion, which has then written nothing.
fn is_accepted(result: Result<(), Error>) -> Result<bool, Error> {
    match result {
        Err(Error::NotPermitted(_) | Error::NotFound { .. }) => Ok(false),
        result => result.map(|()| true),
    }
}
