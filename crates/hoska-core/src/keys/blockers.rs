//! Events that this device cannot apply, and without which it must not seal.
//!
//! Only the word of a live device counts, so removing a member that lies ends the block.

use std::collections::{BTreeMap, BTreeSet};

use hoska_group::{Author, ControlKey, DeviceId, DeviceKeys, UserId, authenticate_unsupported};
use hoska_wire::{Envelope, EventId, Topic};

use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{BlockerKind, SealingBlocker};

/// Anyone can send notices, so only the newest from devices that are not known as live are kept.
const MAX_UNVERIFIED_BLOCKERS: usize = 4096;

/// The stored values of `send_blockers.kind`.
pub const DROPPED: u8 = 0;
const UNSUPPORTED: u8 = 1;

/// A blocker, with the member whose event or notice is its source, and that device if it is known.
pub type SourcedBlocker = (BlockerKind, UserId, Option<DeviceId>);

impl Transaction<'_> {
    /// Returns why this device lacks a part of the group although nobody has removed it. Sealing
    /// needs more; see [`Self::find_sealing_blocker`].
    pub fn find_blocker(&mut self, topic: Topic) -> Result<Option<BlockerKind>, Error> {
        if !self.groups.is_live_in(topic)?
            && let (Some(group), Some(own)) = (self.groups.find_group(topic)?, self.get_author())
            && !self.memory.is_revoked()
            && group.find_dropped_user(own.user).is_some()
        {
            return Ok(Some(BlockerKind::Dropped));
        }
        match self.list_blockers(topic)?.first() {
            Some(&(blocker, ..)) => Ok(Some(blocker)),
            None => Ok(self.groups.is_pending_in(topic)?.then_some(BlockerKind::Pending)),
        }
    }

    /// Like [`Self::find_blocker`], with the users and devices that cause it.
    pub fn describe_blocker(&mut self, topic: Topic) -> Result<Option<SealingBlocker>, Error> {
        let Some(kind) = self.find_blocker(topic)? else { return Ok(None) };
        let mut sources = self.list_blockers(topic)?;
        sources.retain(|(other, ..)| *other == kind);
        let users = sources.iter().map(|(_, user, _)| *user).collect();
        let devices = sources.iter().filter_map(|(.., device)| *device).collect();
        Ok(Some(SealingBlocker::new(kind, users, devices)))
    }

    /// Lists the blockers that count.
    pub fn list_blockers(&mut self, topic: Topic) -> Result<Vec<SourcedBlocker>, Error> {
        let reported = self
            .find_reported_membership(topic)?
            .map(|(_, user)| (BlockerKind::Dropped, user, None));
        let mut blockers = Vec::from_iter(reported);
        blockers.extend(self.list_stored_blockers(topic)?);
        let events = self.list_blocking_events(topic)?.into_iter();
        let signers = BTreeSet::from_iter(events.filter(|it| it.is_cause).map(|it| it.signer));
        if !signers.is_empty() && self.groups.is_live_in(topic)? {
            let describe = |it: Author| (BlockerKind::UnopenedKey, it.user, Some(it.device));
            blockers.extend(signers.into_iter().map(describe));
        }
        Ok(blockers)
    }

    fn list_stored_blockers(&mut self, topic: Topic) -> Result<Vec<SourcedBlocker>, Error> {
        let query = "SELECT device, kind, id FROM send_blockers WHERE topic = ? ORDER BY kind";
        let rows: Vec<([u8; 32], u8, [u8; 32])> =
            self.gate.query_all(query, [topic.0], |row| row.try_into())?;
        let group = if rows.is_empty() { None } else { self.groups.find_group(topic)? };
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
            let blocker =
                if kind == DROPPED { BlockerKind::Dropped } else { BlockerKind::UpgradeRequired };
            let user = users.get(&DeviceId(device)).filter(|_| !group.contains(EventId(id)))?;
            Some((blocker, *user, Some(DeviceId(device))))
        });
        Ok(blockers.collect())
    }

    /// Returns true if the user's own log excludes `author`, which an older view may have as live.
    pub(crate) fn is_excluded_sibling(&self, author: Author) -> bool {
        let log = self.memory.contact.as_ref().map(|contact| &contact.log);
        log.is_some_and(|log| log.user_id() == author.user && !log.is_live(author.device))
    }

    /// Fails for the result of [`Self::find_blocker`]. It is for events that need no permit.
    pub fn check_not_blocked(&mut self, topic: Topic) -> Result<(), Error> {
        match self.describe_blocker(topic)? {
            Some(blocker) => Err(self.convert_blocker(topic, blocker)?),
            None => Ok(()),
        }
    }

    /// Handles a [`hoska_group::Notice::Dropped`], which can arrive before the events of its group.
    pub(crate) fn record_drop(
        &mut self,
        topic: Topic,
        cause: EventId,
        sender: DeviceKeys,
    ) -> Result<(), Error> {
        let group = self.groups.find_group(topic)?;
        // In the inboxes of earlier builds, the create event withdraws the sender's notice.
        if cause.0 == topic.0 {
            let delete = "DELETE FROM send_blockers WHERE topic = ? AND device = ? AND kind = ?";
            let row = (topic.0, sender.derive_id().0, DROPPED);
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
        self.add_blocker(topic, sender.derive_id(), DROPPED, cause, is_live)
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
        if self.gate.execute(delete, (row.0, row.1, row.2, DROPPED))? > 0 {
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
        let Some(group) = self.groups.find_group(envelope.topic())? else { return Ok(()) };
        let find_keys = |author| Some(group.get_current_view().find_entry(author)?.keys);
        authenticate_unsupported(envelope, control_key, find_keys).map_or(Ok(()), |author| {
            self.add_blocker(group.id(), author.device, UNSUPPORTED, envelope.id(), true)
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
        kind: u8,
        id: EventId,
        is_live: bool,
    ) -> Result<(), Error> {
        let row = (topic.0, device.0, kind, id.0, is_live);
        self.gate.execute("REPLACE INTO send_blockers VALUES (?, ?, ?, ?, ?)", row)?;
        self.gate.execute(
            "DELETE FROM send_blockers
             WHERE NOT was_live AND rowid <= (SELECT max(rowid) FROM send_blockers) - ?",
            [MAX_UNVERIFIED_BLOCKERS],
        )?;
        Ok(())
    }
}
