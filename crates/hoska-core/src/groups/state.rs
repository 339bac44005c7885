//! Loading a group's control state, and the row that records this device's standing in it.

use std::sync::Arc;

use hoska_group::{ControlEvent, Group};
use hoska_wire::{Epoch, Topic};

use crate::events::records::Annotation;
use crate::events::records::parse_intact;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::BlockerKind;
use hoska_base::model::Membership;
use hoska_store::decode;

/// The epochs of a group that concern this device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochRange {
    /// The user is entitled to no earlier key.
    pub first_epoch: Epoch,
    /// The epoch in which this device stopped being live, if it has.
    pub last_epoch: Option<Epoch>,
}

impl Transaction<'_> {
    /// Returns the applied control events of `topic`, whether or not the user is a member.
    pub fn find_group(&mut self, topic: Topic) -> Result<Option<Arc<Group>>, Error> {
        if let Some(group) = self.memory.groups.get(&topic) {
            return Ok(Some(group.clone()));
        }
        let group = self.replay_group(topic)?.map(Arc::new);
        if let Some(group) = &group {
            self.memory.groups.put(topic, group.clone());
        }
        Ok(group)
    }

    /// Returns a group in which the user has or had a grant. No other group is ever shown.
    pub fn get_joined_group(&mut self, topic: Topic) -> Result<Arc<Group>, Error> {
        let group = match self.find_epoch_range(topic)? {
            Some(_) => self.find_group(topic)?,
            None => None,
        };
        group.ok_or_else(|| Error::from_unknown_id("group", topic))
    }

    pub fn find_epoch_range(&self, topic: Topic) -> Result<Option<EpochRange>, Error> {
        let query = "SELECT first_epoch, last_epoch FROM groups WHERE topic = ?";
        Ok(self.gate.query_optional(query, [topic.0], |row| {
            Ok(EpochRange { first_epoch: row.get(0)?, last_epoch: row.get(1)? })
        })?)
    }

    pub fn is_live_in(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.find_epoch_range(topic)?.is_some_and(|standing| standing.last_epoch.is_none()))
    }

    /// Lists the groups in which the user has or had a grant, with this device's standing.
    pub fn list_epoch_ranges(&self) -> Result<Vec<(Topic, EpochRange)>, Error> {
        Ok(self.gate.query_all("SELECT topic, first_epoch, last_epoch FROM groups", [], |row| {
            Ok((
                Topic(row.get(0)?),
                EpochRange { first_epoch: row.get(1)?, last_epoch: row.get(2)? },
            ))
        })?)
    }

    /// Lists the groups in which this device is live.
    pub fn list_live_groups(&self) -> Result<Vec<Topic>, Error> {
        let standings = self.list_epoch_ranges()?.into_iter();
        Ok(standings
            .filter_map(|(topic, standing)| standing.last_epoch.is_none().then_some(topic))
            .collect())
    }

    pub fn store_epoch_range(&mut self, group: &Group, standing: EpochRange) -> Result<(), Error> {
        let info = group.info();
        self.gate.execute(
            "INSERT INTO groups (topic, name, is_direct, first_epoch, last_epoch)
             VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET first_epoch = ?4, last_epoch = ?5",
            (group.id().0, group.get_name(), info.is_direct, standing.first_epoch, standing.last_epoch),
        )?;
        self.memory.changes.has_new_interests = true;
        Ok(())
    }

    /// Stores what lists show, so that they load no group.
    pub fn store_properties(&mut self, group: &Group) -> Result<(), Error> {
        let is_closed = group.get_current_view().is_closed;
        let can_readmit = !is_closed && group.is_admin(self.get_user_id()?);
        let dropped_count = if can_readmit { group.list_dropped_users().len() } else { 0 };
        self.gate.execute(
            "UPDATE groups SET name = ?2, is_closed = ?3, dropped_count = ?4
             WHERE topic = ?1 AND (name, is_closed, dropped_count) != (?2, ?3, ?4)",
            (group.id().0, group.get_name(), is_closed, dropped_count),
        )?;
        let (topic, membership) = (group.id(), self.get_membership(group.id())?);
        let update = "UPDATE groups SET is_pending = ?2, is_dropped = ?3
                      WHERE topic = ?1 AND (is_pending, is_dropped) != (?2, ?3)";
        // A report of a removal may be false, so it ends no subscription of a member or dropped user.
        let is_dropped = self.find_blocker(topic)? == Some(BlockerKind::Dropped);
        let row = (topic.0, membership == Membership::DevicePending, is_dropped);
        if self.gate.execute(update, row)? > 0 {
            self.memory.changes.has_new_interests = true;
            self.gate.resume_requests(topic)?;
        }
        Ok(())
    }

    /// Returns whether the user is a member and the group does not have this device yet.
    pub fn is_pending_in(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM groups WHERE topic = ? AND is_pending", [topic.0])?)
    }

    pub fn is_closed(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM groups WHERE topic = ? AND is_closed", [topic.0])?)
    }

    /// Records durably that the group may lack log entries that this device has.
    pub fn require_rotation(&mut self, topic: Topic) -> Result<(), Error> {
        self.gate.execute("UPDATE groups SET needs_rotation = 1 WHERE topic = ?", [topic.0])?;
        Ok(())
    }

    fn replay_group(&self, topic: Topic) -> Result<Option<Group>, Error> {
        let query = "SELECT sequence FROM control_events WHERE topic = ? ORDER BY sequence";
        let mut group: Option<Group> = None;
        for sequence in self.gate.query_all(query, [topic.0], |row| row.get(0))? {
            let build_error = || Error::Corrupt(format!("entry {sequence} is not a control event"));
            let entry = self.gate.get_entry(sequence)?.ok_or_else(build_error)?;
            let Annotation::Control { control_key } = decode(&entry.annotation)? else {
                return Err(build_error());
            };
            let envelope =
                parse_intact(entry.id, entry.payload).ok_or(Error::DamagedEvent(entry.id))?;
            ControlEvent::open(&envelope, &control_key)
                .and_then(|event| match &mut group {
                    Some(group) => group.restore(&event),
                    None => Group::restore_create(&event).map(|created| group = Some(created)),
                })
                .map_err(Error::from_corruption)?;
        }
        Ok(group)
    }
}
