//! Events that this device cannot apply, and without which it must not seal.
//!
//! Only the word of a live device counts, so removing a member that lies ends the block.

use hoska_group::{Author, ControlKey, DeviceId, DeviceKeys, UserId, authenticate_unsupported};
use hoska_wire::{Envelope, EventId, Topic};

use crate::Error;
use crate::engine::transaction::Transaction;
use crate::model::Membership;

/// Why a device seals nothing in a group. The values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blocker {
    /// The user is dropped, and what it sealed would reach only those who do not know that yet.
    Dropped = 0,
    /// The group has an event of a later release, which may exclude someone.
    Unsupported = 1,
}

impl Blocker {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Dropped => Membership::Dropped.describe(),
            Self::Unsupported => "the group needs a later release of Hoska",
        }
    }
}

/// The user, device, kind and ID of a row of `send_blockers`.
type BlockerRow = ([u8; 32], [u8; 32], u8, [u8; 32]);

impl Transaction<'_> {
    /// Returns why this device may not seal in the group although nobody has removed it.
    pub fn find_blocker(&mut self, topic: Topic) -> Result<Option<Blocker>, Error> {
        let query =
            "SELECT user, device, kind, id FROM send_blockers WHERE topic = ? ORDER BY kind";
        let rows: Vec<BlockerRow> = self.gate.query_all(query, [topic.0], |row| row.try_into())?;
        if rows.is_empty() && self.is_live_in(topic)? {
            return Ok(None);
        }
        let (Some(group), Some(own)) = (self.find_group(topic)?, self.get_author()) else {
            return Ok(None);
        };
        if !group.is_live(own)
            && !self.memory.is_revoked()
            && group.find_dropped_user(own.user).is_some()
        {
            return Ok(Some(Blocker::Dropped));
        }
        let mut rows = rows.into_iter().filter(|&(user, device, _, id)| {
            group.is_live(Author { user: UserId(user), device: DeviceId(device) })
                && !group.contains(EventId(id))
        });
        Ok(rows.next().map(|(_, _, kind, _)| {
            if kind == Blocker::Dropped as u8 { Blocker::Dropped } else { Blocker::Unsupported }
        }))
    }

    pub fn check_not_blocked(&mut self, topic: Topic) -> Result<(), Error> {
        self.find_blocker(topic)?
            .map_or(Ok(()), |blocker| Err(Error::NotPermitted(blocker.describe().into())))
    }

    /// Handles a [`hoska_group::Notice::Dropped`].
    pub(super) fn record_drop(
        &mut self,
        topic: Topic,
        cause: EventId,
        sender: DeviceKeys,
    ) -> Result<(), Error> {
        let Some(group) = self.find_group(topic)?.filter(|group| !group.contains(cause)) else {
            return Ok(());
        };
        for entry in group.get_current_view().iter_roster().filter(|entry| entry.keys == sender) {
            self.add_blocker(topic, entry.author, Blocker::Dropped, cause)?;
        }
        Ok(())
    }

    /// Blocks the group if a live device has signed the unsupported `envelope`.
    pub(super) fn record_unsupported(
        &mut self,
        envelope: &Envelope,
        control_key: &ControlKey,
    ) -> Result<(), Error> {
        let Some(group) = self.find_group(envelope.topic())? else { return Ok(()) };
        let find_keys = |author| Some(group.get_current_view().find_entry(author)?.keys);
        authenticate_unsupported(envelope, control_key, find_keys).map_or(Ok(()), |author| {
            self.add_blocker(group.id(), author, Blocker::Unsupported, envelope.id())
        })
    }

    /// Deletes the blockers that wait for the control event `id`, which has an outcome now.
    pub(super) fn clear_blockers(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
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
        author: Author,
        blocker: Blocker,
        id: EventId,
    ) -> Result<(), Error> {
        let row = (topic.0, author.user.0, author.device.0, blocker as u8, id.0);
        self.gate.execute("REPLACE INTO send_blockers VALUES (?, ?, ?, ?, ?)", row)?;
        Ok(())
    }
}
