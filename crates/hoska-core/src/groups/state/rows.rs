//! The row of each group in which the user has or had a grant. It answers questions without a replay.

use const_format::formatcp;
use hoska_base::Error;
use hoska_group::{Group, UserId};
use hoska_sync::store::Changes;
use hoska_wire::{Epoch, Topic};
use rusqlite::Row;

use super::Groups;

/// The columns of a [`GroupRow`].
const COLUMNS: &str = "topic, last_epoch, is_direct, is_closed, is_pending, is_dropped, needs_rotation,
    needs_recovery_entry, may_have_gaps, may_be_reverted, dropped_count, read_sequence, last_sync_ms";

/// The epochs of a group that concern this device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochRange {
    /// The user is entitled to no earlier key.
    pub first_epoch: Epoch,
    /// The epoch in which this device stopped being live, if it has.
    pub last_epoch: Option<Epoch>,
}

/// What is stored about a group besides its events and its name.
#[derive(Clone, Copy, Debug)]
pub struct GroupRow {
    pub topic: Topic,
    /// As in [`EpochRange`].
    pub last_epoch: Option<Epoch>,
    pub is_direct: bool,
    pub is_closed: bool,
    /// The user is a member, and the group does not have this device yet.
    pub is_pending: bool,
    /// A notice says that an exclusion has dropped the user.
    pub is_dropped: bool,
    /// The group may lack log entries that this device has.
    pub needs_rotation: bool,
    /// A migration has left the group without an entry in the recovery inbox.
    pub needs_recovery_entry: bool,
    pub may_have_gaps: bool,
    pub may_be_reverted: bool,
    /// The dropped users that this user can readmit.
    pub dropped_count: u64,
    /// Every message up to this feed entry is read.
    pub read_sequence: u64,
    /// The Unix time of the last sync that relays have confirmed.
    pub last_sync_ms: Option<u64>,
}

impl GroupRow {
    fn read(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            topic: Topic(row.get(0)?),
            last_epoch: row.get(1)?,
            is_direct: row.get(2)?,
            is_closed: row.get(3)?,
            is_pending: row.get(4)?,
            is_dropped: row.get(5)?,
            needs_rotation: row.get(6)?,
            needs_recovery_entry: row.get(7)?,
            may_have_gaps: row.get(8)?,
            may_be_reverted: row.get(9)?,
            dropped_count: row.get(10)?,
            read_sequence: row.get(11)?,
            last_sync_ms: row.get(12)?,
        })
    }

    /// Returns whether this device is live in the group.
    pub fn is_live(&self) -> bool {
        self.last_epoch.is_none()
    }
}

impl Groups<'_> {
    pub fn find_row(&self, topic: Topic) -> Result<Option<GroupRow>, Error> {
        let query = formatcp!("SELECT {COLUMNS} FROM groups WHERE topic = ?");
        Ok(self.tables.query_optional(query, [topic.0], GroupRow::read)?)
    }

    /// Lists the rows by ascending topic.
    pub fn list_rows(&self) -> Result<Vec<GroupRow>, Error> {
        Ok(self.tables.query_all(
            formatcp!("SELECT {COLUMNS} FROM groups ORDER BY topic"),
            [],
            GroupRow::read,
        )?)
    }

    /// Lists the groups whose rows satisfy `predicate`, ascending.
    pub fn list_topics(&self, predicate: impl Fn(&GroupRow) -> bool) -> Result<Vec<Topic>, Error> {
        Ok(self.list_rows()?.into_iter().filter(predicate).map(|row| row.topic).collect())
    }

    pub fn find_name(&self, topic: Topic) -> Result<Option<String>, Error> {
        Ok(self.tables.query_optional(
            "SELECT name FROM groups WHERE topic = ?",
            [topic.0],
            |row| row.get(0),
        )?)
    }

    pub fn find_epoch_range(&self, topic: Topic) -> Result<Option<EpochRange>, Error> {
        let query = "SELECT first_epoch, last_epoch FROM groups WHERE topic = ?";
        Ok(self.tables.query_optional(query, [topic.0], |row| {
            Ok(EpochRange { first_epoch: row.get(0)?, last_epoch: row.get(1)? })
        })?)
    }

    pub fn is_live_in(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.find_epoch_range(topic)?.is_some_and(|standing| standing.last_epoch.is_none()))
    }

    /// Returns those of `topics` in which this device is live.
    pub fn filter_live_groups(&self, topics: Vec<Topic>) -> Result<Vec<Topic>, Error> {
        let get_live = |topic| self.is_live_in(topic).map(|is_live| is_live.then_some(topic));
        topics.into_iter().map(get_live).filter_map(Result::transpose).collect()
    }

    /// Lists the groups in which the user has or had a grant, with this device's standing.
    pub fn list_epoch_ranges(&self) -> Result<Vec<(Topic, EpochRange)>, Error> {
        Ok(self.tables.query_all(
            "SELECT topic, first_epoch, last_epoch FROM groups",
            [],
            |row| {
                Ok((
                    Topic(row.get(0)?),
                    EpochRange { first_epoch: row.get(1)?, last_epoch: row.get(2)? },
                ))
            },
        )?)
    }

    /// Lists the groups in which this device is live.
    pub fn list_live_groups(&self) -> Result<Vec<Topic>, Error> {
        let standings = self.list_epoch_ranges()?.into_iter();
        Ok(standings
            .filter_map(|(topic, standing)| standing.last_epoch.is_none().then_some(topic))
            .collect())
    }

    pub fn store_epoch_range(
        &self,
        group: &Group,
        standing: EpochRange,
        changes: &mut Changes,
    ) -> Result<(), Error> {
        let info = group.info();
        self.tables.execute(
            "INSERT INTO groups (topic, name, is_direct, first_epoch, last_epoch)
             VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET first_epoch = ?4, last_epoch = ?5",
            (group.id().0, group.get_name(), info.is_direct, standing.first_epoch, standing.last_epoch),
        )?;
        changes.has_new_interests = true;
        Ok(())
    }

    /// Returns whether the user is a member and the group does not have this device yet.
    pub fn is_pending_in(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM groups WHERE topic = ? AND is_pending", [topic.0])?)
    }

    pub fn is_closed(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM groups WHERE topic = ? AND is_closed", [topic.0])?)
    }

    /// Records durably that the group may lack log entries that this device has.
    pub fn require_rotation(&self, topic: Topic) -> Result<(), Error> {
        self.tables.execute("UPDATE groups SET needs_rotation = 1 WHERE topic = ?", [topic.0])?;
        Ok(())
    }

    /// Requires a rotation in exactly the groups in which this device is live.
    pub fn require_all_rotations(&self) -> Result<(), Error> {
        Ok(self
            .tables
            .execute("UPDATE groups SET needs_rotation = last_epoch IS NULL", [])
            .map(drop)?)
    }

    pub fn clear_required_rotation(&self, topic: Topic) -> Result<(), Error> {
        let update = "UPDATE groups SET needs_rotation = 0 WHERE topic = ? AND needs_rotation";
        Ok(self.tables.execute(update, [topic.0]).map(drop)?)
    }

    /// Clears [`GroupRow::needs_recovery_entry`], and returns whether it was set.
    pub fn take_recovery_entry_flag(&self, topic: Topic) -> Result<bool, Error> {
        let update =
            "UPDATE groups SET needs_recovery_entry = 0 WHERE topic = ? AND needs_recovery_entry";
        Ok(self.tables.execute(update, [topic.0])? > 0)
    }

    /// Stores what lists show of `group` to `own_user`. Call it after each change.
    pub fn store_properties(&self, group: &Group, own_user: UserId) -> Result<(), Error> {
        let is_closed = group.get_current_view().is_closed;
        let can_readmit = !is_closed && group.is_admin(own_user);
        let dropped_count = if can_readmit { group.list_dropped_users().len() } else { 0 };
        self.tables.execute(
            "UPDATE groups SET name = ?2, is_closed = ?3, dropped_count = ?4
             WHERE topic = ?1 AND (name, is_closed, dropped_count) != (?2, ?3, ?4)",
            (group.id().0, group.get_name(), is_closed, dropped_count),
        )?;
        Ok(())
    }

    /// Stores why a device that is not live stays subscribed, and returns whether that has changed.
    pub fn set_wait_flags(
        &self,
        topic: Topic,
        is_pending: bool,
        is_dropped: bool,
    ) -> Result<bool, Error> {
        let update = "UPDATE groups SET is_pending = ?2, is_dropped = ?3
                      WHERE topic = ?1 AND (is_pending, is_dropped) != (?2, ?3)";
        Ok(self.tables.execute(update, (topic.0, is_pending, is_dropped))? > 0)
    }

    /// Call it after each change of the group.
    pub fn set_possible_gaps(&self, topic: Topic, may_have_gaps: bool) -> Result<(), Error> {
        let update =
            "UPDATE groups SET may_have_gaps = ?2 WHERE topic = ?1 AND may_have_gaps != ?2";
        Ok(self.tables.execute(update, (topic.0, may_have_gaps)).map(drop)?)
    }

    /// Call it after each change of the group.
    pub fn set_possible_reversal(&self, topic: Topic, may_be_reverted: bool) -> Result<(), Error> {
        let update =
            "UPDATE groups SET may_be_reverted = ?2 WHERE topic = ?1 AND may_be_reverted != ?2";
        Ok(self.tables.execute(update, (topic.0, may_be_reverted)).map(drop)?)
    }

    /// Raises [`GroupRow::read_sequence`] to `sequence`.
    pub fn advance_read_sequence(&self, topic: Topic, sequence: u64) -> Result<(), Error> {
        let update = "UPDATE groups SET read_sequence = ?2 WHERE topic = ?1 AND read_sequence < ?2";
        Ok(self.tables.execute(update, (topic.0, sequence)).map(drop)?)
    }

    pub fn set_last_sync_time(&self, topic: Topic, unix_ms: u64) -> Result<(), Error> {
        let update = "UPDATE groups SET last_sync_ms = ? WHERE topic = ?";
        Ok(self.tables.execute(update, (unix_ms, topic.0)).map(drop)?)
    }
}
