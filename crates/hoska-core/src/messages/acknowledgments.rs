//! Acknowledgments of urgent and direct messages. One can arrive before its message, or before the
//! key event that admits its device.

use std::collections::BTreeMap;

use hoska_group::{DeviceId, DeviceKeys, Group, Notice, RosterEntry, UserId};
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::groups::keyring::KeyAccess;
use crate::transaction::Transaction;
use hoska_base::Error;

const MAX_ACKNOWLEDGED_IDS: usize = 4096;
/// Anyone can send acknowledgments, so only the newest of those that do not count yet are kept.
const MAX_UNRESOLVED_ACKNOWLEDGMENTS: usize = 65_536;

/// The messages to acknowledge, by group and by the device that sent them.
pub type AcknowledgmentQueue = BTreeMap<(Topic, DeviceId), (DeviceKeys, Vec<EventId>)>;

impl Transaction<'_> {
    /// Queues the acknowledgment of another user's applied message, or counts the stored
    /// acknowledgments of an own one. A revoked `author` gets it too, because a reset can
    /// reactivate it.
    pub(crate) fn update_acknowledgments(
        &mut self,
        group: &Group,
        author: RosterEntry,
        envelope: &Envelope,
    ) -> Result<(), Error> {
        let is_acknowledged = envelope.header().class == Class::Urgent || group.info().is_direct;
        let Some(own) = self.get_author().filter(|_| is_acknowledged) else { return Ok(()) };
        let (topic, id, RosterEntry { author, keys, .. }) = (group.id(), envelope.id(), author);
        if author == own {
            let query = "SELECT device FROM unresolved_acknowledgments WHERE id = ? AND topic = ?";
            for device in
                self.gate.query_all(query, (id.0, topic.0), |row| row.get(0).map(DeviceId))?
            {
                let delete = "DELETE FROM unresolved_acknowledgments WHERE id = ? AND device = ?";
                self.gate.execute(delete, (id.0, device.0))?;
                self.record_acknowledgment(topic, id, device)?;
            }
        } else if author.user != own.user {
            let entry = self.acknowledgments.entry((topic, author.device));
            entry.or_insert((keys, Vec::new())).1.push(id);
        }
        Ok(())
    }

    /// Queues the acknowledgment that the message `id` did not get while it was marked.
    pub(crate) fn acknowledge_unmarked_message(
        &mut self,
        topic: Topic,
        id: EventId,
    ) -> Result<(), Error> {
        match (self.groups.find_group(topic)?, self.find_message(topic, id)?) {
            (Some(group), Some(message)) => {
                self.update_acknowledgments(&group, message.author, &message.envelope)
            }
            _ => Ok(()),
        }
    }

    /// An acknowledgment goes to the sender alone, so a message costs one per recipient. Call it when
    /// the `after_removal` marks are current, because a marked message gets none.
    pub fn send_acknowledgments(&mut self) -> Result<(), Error> {
        while let Some(((group, _), (recipient, queued_ids))) = self.acknowledgments.pop_first() {
            let mut ids = Vec::new();
            for id in queued_ids {
                ids.extend((!self.is_marked_late(id)?).then_some(id));
            }
            for ids in ids.chunks(MAX_ACKNOWLEDGED_IDS) {
                let upload_count = self.uploads.count_new_uploads();
                self.send_notice(&recipient, &Notice::Acknowledgment { group, ids: ids.to_vec() })?;
                // Nothing is queued for a recipient with an invalid key.
                if self.uploads.count_new_uploads() != upload_count {
                    self.uploads.demote_last_notice()?;
                }
            }
        }
        Ok(())
    }

    /// Counts the acknowledgment of `id` if `device` may read that message, and otherwise stores it.
    pub(crate) fn record_acknowledgment(
        &mut self,
        topic: Topic,
        id: EventId,
        device: DeviceId,
    ) -> Result<(), Error> {
        let key_id = self.records.find_envelope(id)?.and_then(|found| found.header().key_id());
        let users = match key_id {
            Some(key_id) => self.list_device_owners(topic, key_id, device)?,
            None => Vec::new(),
        };
        if !users.is_empty() {
            return self.insert_acknowledgments(id, &users);
        }
        let row = (id.0, device.0, topic.0, key_id.map(|key_id| key_id.0));
        self.gate.execute("REPLACE INTO unresolved_acknowledgments VALUES (?, ?, ?, ?)", row)?;
        self.gate.execute(
            "DELETE FROM unresolved_acknowledgments
             WHERE rowid <= (SELECT max(rowid) FROM unresolved_acknowledgments) - ?",
            [MAX_UNRESOLVED_ACKNOWLEDGMENTS],
        )?;
        Ok(())
    }

    /// Counts the stored acknowledgments of the devices that the group `topic` has admitted since.
    pub(crate) fn resolve_acknowledgments(&mut self, topic: Topic) -> Result<(), Error> {
        let query = "SELECT DISTINCT key_id, device FROM unresolved_acknowledgments
                     WHERE topic = ? AND key_id IS NOT NULL";
        for (key_id, device) in self.gate.query_all(query, [topic.0], |row| row.try_into())? {
            let users = self.list_device_owners(topic, EventId(key_id), DeviceId(device))?;
            if !users.is_empty() {
                let delete = "DELETE FROM unresolved_acknowledgments
                              WHERE topic = ? AND key_id = ? AND device = ? RETURNING id";
                let parameters = (topic.0, key_id, device);
                for id in self.gate.query_all(delete, parameters, |row| row.get(0).map(EventId))? {
                    self.insert_acknowledgments(id, &users)?;
                }
            }
        }
        Ok(())
    }

    fn list_device_owners(
        &mut self,
        topic: Topic,
        key_id: EventId,
        device: DeviceId,
    ) -> Result<Vec<UserId>, Error> {
        let group = self.groups.find_group(topic)?.filter(|group| group.contains(key_id));
        let Some(group) = group else { return Ok(Vec::new()) };
        Ok(match self.get_key_access(topic, key_id)? {
            KeyAccess::Readable(key) => group.list_device_owners(&key.view, device),
            _ => Vec::new(),
        })
    }

    fn insert_acknowledgments(&self, id: EventId, users: &[UserId]) -> Result<(), Error> {
        for user in users {
            let insert = "INSERT OR IGNORE INTO acknowledgments VALUES (?, ?)";
            self.gate.execute(insert, (id.0, user.0))?;
        }
        Ok(())
    }
}
