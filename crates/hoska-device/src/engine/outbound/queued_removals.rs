//! Removes a user from all groups, also from those in which only a catch-up shows that user.

use hoska_wire::Topic;

use crate::Error;
use crate::engine::Engine;
use crate::engine::transaction::Transaction;
use crate::model::{GroupId, UserId};

impl Engine {
    /// Removes another user from every group in which this user may, and returns those groups. The
    /// device repeats that in each other group after its next sync.
    pub fn remove_user(&mut self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        self.transact(|transaction| {
            if user_id == transaction.get_user_id()? {
                return Err(Error::from_argument("user_id", "it is the caller's own"));
            }
            transaction.gate.execute("DELETE FROM queued_removals WHERE user = ?", [user_id.0])?;
            transaction
                .gate
                .execute("DELETE FROM restored_removals WHERE user = ?", [user_id.0])?;
            let (mut group_ids, mut granted_topics) = (Vec::new(), Vec::new());
            for topic in transaction.list_live_groups()? {
                let is_granted = transaction.is_granted_in(topic, user_id)?;
                if transaction.try_remove_member(topic, user_id)? {
                    group_ids.push(topic);
                    granted_topics.extend(is_granted.then_some(topic));
                }
            }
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
            for topic in transaction.list_live_groups()? {
                transaction.run_queued_removals(topic)?;
            }
            let query = "SELECT topic FROM queued_removals WHERE user = ? AND has_removed";
            Ok(transaction.gate.query_all(query, [user_id.0], |row| row.get(0).map(Topic))?)
        })
    }
}

impl Transaction<'_> {
    pub fn has_queued_removals(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_removals WHERE topic = ? AND NOT is_done";
        Ok(self.gate.has_row(query, [topic.0])?)
    }

    /// Makes the pending removals fail in each group that a sync shows to have their user. The original
    /// may have finished them, and added the user again. Call it on a store that was just restored.
    pub fn record_restored_removals(&mut self) -> Result<(), Error> {
        let insert = "INSERT OR IGNORE INTO restored_removals SELECT user FROM queued_removals WHERE NOT is_done";
        Ok(self.gate.execute(insert, []).map(drop)?)
    }

    /// Makes the queued removals of a group, if that is synced and has this device.
    pub(super) fn run_queued_removals(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.has_queued_removals(topic)? || !self.is_live_in(topic)? {
            return Ok(());
        }
        // An export seals the drafts, so it makes the removals that it can, and keeps the rows.
        let is_current = self.has_current_view(topic)?;
        let query = "SELECT user FROM queued_removals WHERE topic = ? AND NOT is_done";
        for user in self.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))? {
            if self.gate.has_row("SELECT 1 FROM restored_removals WHERE user = ?", [user.0])? {
                if is_current || self.is_granted_in(topic, user)? {
                    self.cancel_queued_removal(topic, user)?;
                    self.fail_restored_removal(topic, user)?;
                }
            } else if self.try_remove_member(topic, user)? {
                let replace = "REPLACE INTO queued_removals VALUES (?, ?, 1, 1)";
                self.gate.execute(replace, (topic.0, user.0))?;
            } else if is_current {
                self.cancel_queued_removal(topic, user)?;
            }
        }
        Ok(())
    }

    /// Extends the removals to the groups that the synced inbox has shown.
    pub(super) fn queue_removals_from_new_groups(&mut self) -> Result<(), Error> {
        let inbox = self.memory.get_inbox();
        if !self.has_current_view(inbox)? {
            return Ok(());
        }
        let delete = "DELETE FROM queued_removals WHERE topic = ? RETURNING user";
        for user in self.gate.query_all(delete, [inbox.0], |row| row.get(0).map(UserId))? {
            for topic in self.list_followed_groups()? {
                self.insert_queued_removal(topic, user)?;
            }
        }
        Ok(())
    }

    /// Call it when this device adds `user` to the group, which is then the later call.
    pub(super) fn cancel_queued_removal(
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
    pub(super) fn cancel_queued_removals(&mut self, topic: Topic) -> Result<(), Error> {
        let delete = "DELETE FROM queued_removals WHERE topic = ? AND NOT is_done";
        Ok(self.gate.execute(delete, [topic.0]).map(drop)?)
    }

    fn queue_removal(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        self.insert_queued_removal(topic, user)?;
        if topic == self.memory.get_inbox() || self.is_live_in(topic)? {
            self.request_fresh_sync(topic);
        }
        Ok(())
    }

    fn insert_queued_removal(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let insert = "INSERT OR IGNORE INTO queued_removals VALUES (?, ?, 0, 0)";
        self.gate.execute(insert, (topic.0, user.0))?;
        if self.is_live_in(topic)? {
            self.memory.groups_with_work.insert(topic);
        }
        Ok(())
    }

    /// Lists the groups that have this device, or may admit it.
    fn list_followed_groups(&self) -> Result<Vec<Topic>, Error> {
        let query = "SELECT topic FROM groups WHERE last_epoch IS NULL OR is_pending
                     UNION SELECT topic FROM invitations";
        Ok(self.gate.query_all(query, [], |row| row.get(0).map(Topic))?)
    }

    /// Returns false if the group lacks `user`, or if this user may not remove it.
    fn try_remove_member(&mut self, topic: Topic, user: UserId) -> Result<bool, Error> {
        match self.remove_member(topic, user) {
            Ok(()) => Ok(true),
            // Permission is checked before the removal writes anything.
            Err(Error::NotPermitted(_) | Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
