//! What this device may not upload yet. A queued invitation or admission waits for a sync of its group,
//! a withheld invitation for a lookup of its recipient, and a sibling's keyring for a sealing permit.

use hoska_gate::Tables;
use hoska_group::{Author, DeviceId, UserId};
use hoska_wire::{EventId, Topic};

use hoska_base::Error;

/// The tables `queued_invitations`, `withheld_invitations` and `queued_keyrings`.
pub struct DeferredEvents<'a> {
    tables: Tables<'a>,
}

impl<'a> DeferredEvents<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    pub fn queue_event(&self, topic: Topic, id: EventId) -> Result<(), Error> {
        let statement = "INSERT OR IGNORE INTO queued_invitations VALUES (?, ?)";
        Ok(self.tables.execute(statement, (id.0, topic.0)).map(drop)?)
    }

    pub fn delete_queued_event(&self, id: EventId) -> Result<(), Error> {
        let statement = "DELETE FROM queued_invitations WHERE id = ?";
        Ok(self.tables.execute(statement, [id.0]).map(drop)?)
    }

    pub fn take_queued_events(&self, topic: Topic) -> Result<Vec<EventId>, Error> {
        let query = "DELETE FROM queued_invitations WHERE topic = ? RETURNING id";
        Ok(self.tables.query_all(query, [topic.0], |row| row.get(0).map(EventId))?)
    }

    pub fn list_queued_ids(&self, topic: Topic) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM queued_invitations WHERE topic = ?";
        Ok(self.tables.query_all(query, [topic.0], |row| row.get(0).map(EventId))?)
    }

    pub fn list_queued_topics(&self) -> Result<Vec<Topic>, Error> {
        let query = "SELECT DISTINCT topic FROM queued_invitations";
        Ok(self.tables.query_all(query, [], |row| row.get(0).map(Topic))?)
    }

    pub fn has_queued_invitations(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_invitations WHERE topic = ?";
        Ok(self.tables.has_row(query, [topic.0])?)
    }

    pub fn withhold_invitation(
        &self,
        topic: Topic,
        recipient: Author,
        id: EventId,
    ) -> Result<(), Error> {
        let statement = "INSERT INTO withheld_invitations VALUES (?, ?, ?, ?)";
        Ok(self
            .tables
            .execute(statement, (recipient.user.0, topic.0, id.0, recipient.device.0))
            .map(drop)?)
    }

    /// Returns each with its recipient.
    pub fn take_withheld_invitations(
        &self,
        topic: Topic,
        user: UserId,
    ) -> Result<Vec<(EventId, DeviceId)>, Error> {
        let delete =
            "DELETE FROM withheld_invitations WHERE user = ? AND topic = ? RETURNING id, device";
        Ok(self.tables.query_all(delete, (user.0, topic.0), |row| {
            Ok((EventId(row.get(0)?), DeviceId(row.get(1)?)))
        })?)
    }

    pub fn list_withheld_users(&self, topic: Topic) -> Result<Vec<UserId>, Error> {
        let query = "SELECT DISTINCT user FROM withheld_invitations WHERE topic = ?";
        Ok(self.tables.query_all(query, [topic.0], |row| row.get(0).map(UserId))?)
    }

    pub fn has_withheld_invitations(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM withheld_invitations WHERE topic = ?";
        Ok(self.tables.has_row(query, [topic.0])?)
    }

    pub fn has_any_withheld_invitation(&self) -> Result<bool, Error> {
        let query = "SELECT 1 FROM withheld_invitations";
        Ok(self.tables.has_row(query, [])?)
    }

    /// Returns whether the invitation `id` to `topic` is queued or withheld.
    pub fn is_deferred(&self, topic: Topic, id: EventId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_invitations WHERE id = ?1
                     UNION ALL SELECT 1 FROM withheld_invitations WHERE topic = ?2 AND id = ?1";
        Ok(self.tables.has_row(query, (id.0, topic.0))?)
    }

    /// Counts the events that are queued or withheld.
    pub fn count_events(&self) -> Result<u64, Error> {
        let query = "SELECT count(*) FROM (SELECT id FROM withheld_invitations UNION SELECT id FROM queued_invitations)";
        Ok(self.tables.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
    }

    pub fn queue_keyring(&self, topic: Topic, sibling: DeviceId) -> Result<(), Error> {
        let statement = "INSERT OR IGNORE INTO queued_keyrings VALUES (?, ?)";
        Ok(self.tables.execute(statement, (topic.0, sibling.0)).map(drop)?)
    }

    pub fn take_keyring_devices(&self, topic: Topic) -> Result<Vec<DeviceId>, Error> {
        let query = "DELETE FROM queued_keyrings WHERE topic = ? RETURNING device";
        Ok(self.tables.query_all(query, [topic.0], |row| row.get(0).map(DeviceId))?)
    }

    pub fn list_keyring_devices(&self, topic: Topic) -> Result<Vec<DeviceId>, Error> {
        let query = "SELECT device FROM queued_keyrings WHERE topic = ?";
        Ok(self.tables.query_all(query, [topic.0], |row| row.get(0).map(DeviceId))?)
    }

    /// Lists the group of each queued keyring.
    pub fn list_keyring_topics(&self) -> Result<Vec<Topic>, Error> {
        let query = "SELECT topic FROM queued_keyrings";
        Ok(self.tables.query_all(query, [], |row| row.get(0).map(Topic))?)
    }

    pub fn has_queued_keyrings(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_keyrings WHERE topic = ?";
        Ok(self.tables.has_row(query, [topic.0])?)
    }
}
