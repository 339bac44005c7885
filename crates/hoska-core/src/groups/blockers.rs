//! Events that this device cannot apply, and without which it must not seal.
//!
//! Only the word of a live device counts, so removing a member that lies ends the block.

use std::collections::BTreeMap;

use hoska_group::{Author, ControlKey, DeviceId, DeviceKeys, UserId, authenticate_unsupported};
use hoska_wire::{Envelope, EventId, Topic};

use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::Membership;

/// Anyone can send notices, so only the newest from devices that are not known as live are kept.
const MAX_UNVERIFIED_BLOCKERS: usize = 4096;

/// Why a device seals nothing in a group. The values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocker {
    /// The user is dropped, and what it sealed would reach only those who do not know that yet.
    Dropped = 0,
    /// The group has an event of a later release, which may exclude someone.
    Unsupported = 1,
    /// The group has not admitted this device, or not since a reset has reactivated it. It is not
    /// stored.
    Pending = 2,
    /// A member has announced a removal or leave that this device cannot open. It is not stored.
    UnopenedExclusion = 3,
}

impl Blocker {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Dropped => Membership::Dropped.describe(),
            Self::Pending => Membership::DevicePending.describe(),
            Self::Unsupported => "the group needs a later release of Hoska",
            Self::UnopenedExclusion => {
                "someone has left or was removed, and this device cannot tell who until an earlier \
                 or former member connects; if none will, start a successor group"
            }
        }
    }
}

impl Transaction<'_> {
    /// Returns why this device may not seal in the group although nobody has removed it.
    pub fn find_blocker(&mut self, topic: Topic) -> Result<Option<Blocker>, Error> {
        if !self.is_live_in(topic)?
            && let (Some(group), Some(own)) = (self.find_group(topic)?, self.get_author())
            && !self.memory.is_revoked()
            && group.find_dropped_user(own.user).is_some()
        {
            return Ok(Some(Blocker::Dropped));
        }
        match self.list_blockers(topic)?.first() {
            Some(&(blocker, _)) => Ok(Some(blocker)),
            None => Ok(self.is_pending_in(topic)?.then_some(Blocker::Pending)),
        }
    }

    /// Returns true unless a blocker needs more than another member's connection to end.
    pub fn can_queue_changes(&mut self, topic: Topic) -> Result<bool, Error> {
        Ok(matches!(self.find_blocker(topic)?, None | Some(Blocker::UnopenedExclusion)))
    }

    /// Like [`Self::check_not_blocked`], for a change that can wait in the outbox.
    pub fn check_can_queue(&mut self, topic: Topic) -> Result<(), Error> {
        if self.can_queue_changes(topic)? { Ok(()) } else { self.check_not_blocked(topic) }
    }

    /// Lists the blockers that count, each with the member whose device is its source.
    pub fn list_blockers(&mut self, topic: Topic) -> Result<Vec<(Blocker, UserId)>, Error> {
        let reported =
            self.find_reported_membership(topic)?.map(|(_, user)| (Blocker::Dropped, user));
        let mut blockers = Vec::from_iter(reported);
        blockers.extend(self.list_stored_blockers(topic)?);
        let users = self.list_announcing_users(topic)?;
        if !users.is_empty() && self.is_live_in(topic)? {
            blockers.extend(users.into_iter().map(|user| (Blocker::UnopenedExclusion, user)));
        }
        Ok(blockers)
    }

    fn list_stored_blockers(&mut self, topic: Topic) -> Result<Vec<(Blocker, UserId)>, Error> {
        let query = "SELECT device, kind, id FROM send_blockers WHERE topic = ? ORDER BY kind";
        let rows: Vec<([u8; 32], u8, [u8; 32])> =
            self.gate.query_all(query, [topic.0], |row| row.try_into())?;
        let group = if rows.is_empty() { None } else { self.find_group(topic)? };
        // A device that knows its own exclusion needs no other reason.
        let own = self.get_author().filter(|_| !self.memory.is_revoked());
        let group = group.filter(|group| {
            own.is_some_and(|own| group.get_current_view().find_member(own.user).is_some())
        });
        let Some(group) = group else { return Ok(Vec::new()) };
        let roster = group.get_current_view().iter_roster();
        let mut users = BTreeMap::from_iter(roster.map(|it| (it.author.device, it.author.user)));
        // If a member's devices have revoked each other, none is less credible than another.
        for member in group.get_current_view().members.iter() {
            if member.log.iter_live_devices().next().is_none() {
                users.extend(member.log.iter_revoked_devices().map(|id| (id, member.user)));
            }
        }
        users.retain(|&device, &mut user| !self.is_excluded_sibling(Author { user, device }));
        let blockers = rows.into_iter().filter_map(|(device, kind, id)| {
            let blocker = if kind == Blocker::Dropped as u8 {
                Blocker::Dropped
            } else {
                Blocker::Unsupported
            };
            let user = users.get(&DeviceId(device)).filter(|_| !group.contains(EventId(id)))?;
            Some((blocker, *user))
        });
        Ok(blockers.collect())
    }

    /// Returns true if the user's own log excludes `author`, which an older view may have as live.
    pub(crate) fn is_excluded_sibling(&self, author: Author) -> bool {
        let log = self.memory.contact.as_ref().map(|contact| &contact.log);
        log.is_some_and(|log| log.user_id() == author.user && !log.is_live(author.device))
    }

    pub fn check_not_blocked(&mut self, topic: Topic) -> Result<(), Error> {
        if let Some((membership, _)) = self.find_reported_membership(topic)? {
            return Err(Error::NotPermitted(membership.describe().into()));
        }
        self.find_blocker(topic)?
            .map_or(Ok(()), |blocker| Err(Error::NotPermitted(blocker.describe().into())))
    }

    /// Handles a [`hoska_group::Notice::Dropped`], which can arrive before the events of its group.
    pub(crate) fn record_drop(
        &mut self,
        topic: Topic,
        cause: EventId,
        sender: DeviceKeys,
    ) -> Result<(), Error> {
        let group = self.find_group(topic)?;
        // In the inboxes of earlier builds, the create event withdraws the sender's notice.
        if cause.0 == topic.0 {
            let delete = "DELETE FROM send_blockers WHERE topic = ? AND device = ? AND kind = ?";
            let row = (topic.0, sender.derive_id().0, Blocker::Dropped as u8);
            if self.gate.execute(delete, row)? > 0 {
                self.changed_groups.insert(topic);
            }
            return Ok(());
        }
        let query = "SELECT 1 FROM withdrawn_drops WHERE topic = ? AND device = ? AND cause = ?";
        if group.as_ref().is_some_and(|group| group.contains(cause))
            || self.gate.has_row(query, (topic.0, sender.derive_id().0, cause.0))?
        {
            return Ok(());
        }
        if self.memory.is_revoked() {
            self.changed_groups.insert(topic);
        }
        let is_live = group.is_some_and(|group| {
            group.get_current_view().iter_roster().any(|entry| entry.keys == sender)
        });
        self.add_blocker(topic, sender.derive_id(), Blocker::Dropped, cause, is_live)
    }

    /// Handles a [`hoska_group::Notice::Withdrawal`], which can arrive before the notice that it names.
    pub(crate) fn record_withdrawal(
        &mut self,
        topic: Topic,
        cause: EventId,
        sender: DeviceKeys,
    ) -> Result<(), Error> {
        let row = (topic.0, sender.derive_id().0, cause.0);
        self.gate.execute("REPLACE INTO withdrawn_drops VALUES (?, ?, ?)", row)?;
        self.gate.execute(
            "DELETE FROM withdrawn_drops WHERE rowid <= (SELECT max(rowid) FROM withdrawn_drops) - ?",
            [MAX_UNVERIFIED_BLOCKERS],
        )?;
        let delete =
            "DELETE FROM send_blockers WHERE topic = ? AND device = ? AND id = ? AND kind = ?";
        if self.gate.execute(delete, (row.0, row.1, row.2, Blocker::Dropped as u8))? > 0 {
            self.changed_groups.insert(topic);
        }
        Ok(())
    }

    /// Blocks the group if a live device has signed the unsupported `envelope`.
    pub(crate) fn record_unsupported(
        &mut self,
        envelope: &Envelope,
        control_key: &ControlKey,
    ) -> Result<(), Error> {
        let Some(group) = self.find_group(envelope.topic())? else { return Ok(()) };
        let find_keys = |author| Some(group.get_current_view().find_entry(author)?.keys);
        authenticate_unsupported(envelope, control_key, find_keys).map_or(Ok(()), |author| {
            self.add_blocker(group.id(), author.device, Blocker::Unsupported, envelope.id(), true)
        })
    }

    /// Deletes the blockers that wait for the control event `id`, which has an outcome now.
    pub(crate) fn clear_blockers(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        self.delete_announcements(topic, id)?;
        if self
            .gate
            .execute("DELETE FROM send_blockers WHERE topic = ? AND id = ?", (topic.0, id.0))?
            > 0
        {
            self.changed_groups.insert(topic);
        }
        Ok(())
    }

    fn add_blocker(
        &mut self,
        topic: Topic,
        device: DeviceId,
        blocker: Blocker,
        id: EventId,
        is_live: bool,
    ) -> Result<(), Error> {
        let row = (topic.0, device.0, blocker as u8, id.0, is_live);
        self.gate.execute("REPLACE INTO send_blockers VALUES (?, ?, ?, ?, ?)", row)?;
        self.gate.execute(
            "DELETE FROM send_blockers
             WHERE NOT was_live AND rowid <= (SELECT max(rowid) FROM send_blockers) - ?",
            [MAX_UNVERIFIED_BLOCKERS],
        )?;
        Ok(())
    }
}
