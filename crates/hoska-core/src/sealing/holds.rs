//! Keeps a group's setting `hold` in effect on this device until its end is confirmed.
//!
//! Whoever ends a hold may have been excluded before, and a file or a LAN peer can omit that exclusion.
//! So the end counts after a later sync with a quorum of relays, or once this device's user accepts it.
//! See `journal/end-of-a-hold.md`.

use hoska_base::Error;
use hoska_group::Group;
use hoska_wire::{EventId, Topic};

use crate::transaction::Transaction;

/// The stored values of `holds.state`.
const ACTIVE: u8 = 0;
const UNCONFIRMED_END: u8 = 1;
const CONFIRMED_END: u8 = 2;

impl Transaction<'_> {
    /// Call it after each change of `group`, if this device is live there.
    pub(crate) fn update_holds(&mut self, group: &Group) -> Result<(), Error> {
        let topic = group.id();
        for id in group.list_past_holds() {
            let insert = "INSERT OR IGNORE INTO holds VALUES (?, ?, ?)";
            self.gate.execute(insert, (topic.0, id.0, ACTIVE))?;
        }
        let query = "SELECT id, state FROM holds WHERE topic = ?";
        let rows: Vec<([u8; 32], u8)> =
            self.gate.query_all(query, [topic.0], |row| row.try_into())?;
        for (id, state) in rows {
            let is_active = group.list_holds().contains(&EventId(id));
            if is_active == (state == ACTIVE) {
                continue;
            }
            let update = "UPDATE holds SET state = ? WHERE topic = ? AND id = ?";
            let state = if is_active { ACTIVE } else { UNCONFIRMED_END };
            self.gate.execute(update, (state, topic.0, id))?;
            if !is_active {
                self.request_fresh_sync(topic);
            }
        }
        Ok(())
    }

    /// Returns true if this device seals in `group` only with evidence from relays.
    pub(crate) fn holds_drafts(&self, group: &Group) -> Result<bool, Error> {
        Ok(group.holds_unsynced_drafts() || self.has_unconfirmed_release(group.id())?)
    }

    pub(crate) fn has_unconfirmed_release(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM holds WHERE topic = ? AND state = ?";
        Ok(self.gate.has_row(query, (topic.0, UNCONFIRMED_END))?)
    }

    /// Confirms the ended holds of `topic` if relays would have supplied an exclusion of whoever has
    /// ended them. Otherwise the group becomes work again when relays confirm its history.
    pub(crate) fn review_releases(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.has_unconfirmed_release(topic)? {
            return Ok(());
        }
        if self.has_current_round(topic)?
            && self.has_evidence(topic)?
            && self.find_blocker(topic)?.is_none()
        {
            return self.confirm_releases(topic);
        }
        self.memory.groups_awaiting_history.insert(topic);
        Ok(())
    }

    pub(crate) fn confirm_releases(&mut self, topic: Topic) -> Result<(), Error> {
        let update = "UPDATE holds SET state = ? WHERE topic = ? AND state = ?";
        self.gate.execute(update, (CONFIRMED_END, topic.0, UNCONFIRMED_END))?;
        Ok(())
    }

    /// Lists the groups that [`Self::review_releases`] has work in.
    pub(crate) fn list_groups_with_releases(&self) -> Result<Vec<Topic>, Error> {
        let query = "SELECT DISTINCT topic FROM holds WHERE state = ?";
        self.groups.filter_live_groups(
            self.gate.query_all(query, [UNCONFIRMED_END], |row| row.get(0).map(Topic))?,
        )
    }
}
