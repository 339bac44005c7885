//! The invitations that this device has received, each of which subscribes it to a topic.

use hoska_gate::{Batch, Tables};
use hoska_wire::{EventId, Topic};

use hoska_base::Error;
use hoska_sync::store::Changes;

/// Anyone can send invitations, and each costs a subscription, so only the newest are kept.
const MAX_OPEN_INVITATIONS: usize = 4096;

/// The table `invitations`.
pub struct Invitations<'a> {
    tables: Tables<'a>,
}

impl<'a> Invitations<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    pub fn has_invitation(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM invitations WHERE topic = ?", [topic.0])?)
    }

    /// Ends the invitations that name `key_id`, which is an event ID or a control commitment. From here
    /// on, membership decides the subscription.
    pub fn close_invitations(&self, changes: &mut Changes, key_id: EventId) -> Result<(), Error> {
        if self.tables.execute("DELETE FROM invitations WHERE key_id = ?", [key_id.0])? > 0 {
            changes.has_new_interests = true;
        }
        Ok(())
    }

    pub fn open_invitation(
        &self,
        gate: &mut Batch,
        changes: &mut Changes,
        topic: Topic,
        key_id: EventId,
    ) -> Result<(), Error> {
        if self.tables.find_entry(key_id)?.is_some() {
            return Ok(());
        }
        self.tables
            .execute("INSERT OR IGNORE INTO invitations VALUES (?, ?)", (key_id.0, topic.0))?;
        self.tables.execute(
            "DELETE FROM invitations WHERE rowid <= (SELECT max(rowid) FROM invitations) - ?",
            [MAX_OPEN_INVITATIONS],
        )?;
        gate.resume_requests(topic)?;
        changes.has_new_interests = true;
        Ok(())
    }

    /// Lists the topic of each invitation.
    pub fn list_topics(&self) -> Result<Vec<Topic>, Error> {
        Ok(self
            .tables
            .query_all("SELECT topic FROM invitations", [], |row| row.get(0).map(Topic))?)
    }
}
