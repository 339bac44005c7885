//! The tables `corrections` and `pending_erasures`.

use hoska_base::Error;
use hoska_base::model::{Sequence, UserId};
use hoska_gate::Tables;
use hoska_group::{Correction, Member, Role};
use hoska_wire::{EventId, Topic};

use crate::events::records::Position;

/// A correction that counts unless a rule about its key or its grant excludes it.
pub struct Candidate {
    pub sequence: Sequence,
    pub id: EventId,
    pub target: EventId,
    pub user: UserId,
    pub is_retraction: bool,
    pub revision: u64,
}

pub struct Corrections<'a> {
    tables: Tables<'a>,
}

impl<'a> Corrections<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Records an applied correction. `author` is a member in the view of its key.
    pub fn insert_correction(
        &self,
        (topic, sequence): (Topic, Sequence),
        Position { epoch, counter, id }: Position,
        author: &Member,
        correction: &Correction,
    ) -> Result<(), Error> {
        let (target, is_retraction) = (correction.target.0, correction.replacement.is_none());
        let revision =
            correction.replacement.as_ref().map_or(0, |it| it.revision.min(i64::MAX as u64));
        let (user, is_admin) = (author.user.0, author.role == Role::Admin);
        self.tables.execute(
            "INSERT OR IGNORE INTO corrections VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            (
                sequence,
                id.0,
                topic.0,
                target,
                user,
                is_admin,
                is_retraction,
                revision,
                epoch,
                counter,
            ),
        )?;
        self.queue_erasure(topic, correction.target)
    }

    /// Has the stored content of `target` reviewed, if any retraction names it.
    pub fn queue_erasure(&self, topic: Topic, target: EventId) -> Result<(), Error> {
        let insert = "INSERT OR IGNORE INTO pending_erasures SELECT target, topic FROM corrections
                      WHERE target = ? AND topic = ? AND is_retraction LIMIT 1";
        Ok(self.tables.execute(insert, (target.0, topic.0)).map(drop)?)
    }

    /// Lists the edits that `author` has made of `target`, marked ones included.
    pub fn list_edits(&self, target: EventId, author: UserId) -> Result<Vec<EventId>, Error> {
        let query =
            "SELECT id FROM corrections WHERE target = ? AND user = ? AND NOT is_retraction";
        Ok(self.tables.query_all(query, (target.0, author.0), |row| row.get(0).map(EventId))?)
    }

    /// Lists the unmarked corrections of the message `id` or of a duplicate of it, by its `author` or
    /// by an admin. The retractions come first, then the edits by descending revision and display order.
    pub fn list_candidates(
        &self,
        topic: Topic,
        id: EventId,
        author: UserId,
    ) -> Result<Vec<Candidate>, Error> {
        let query = "SELECT sequence, id, target, user, is_retraction, revision FROM corrections
            WHERE target IN (SELECT ?2 UNION SELECT other.id FROM draft_copies AS own
                             JOIN draft_copies AS other USING (draft) WHERE own.id = ?2)
            AND topic = ?1 AND (user = ?3 OR (is_admin AND is_retraction))
            AND id NOT IN (SELECT id FROM late_messages) AND id NOT IN hidden_duplicates
            ORDER BY is_retraction DESC, revision DESC, epoch DESC, counter DESC, id DESC";
        Ok(self.tables.query_all(query, (topic.0, id.0, author.0), |row| {
            let (sequence, id, target, user, is_retraction, revision) = row.try_into()?;
            let (id, target, user) = (EventId(id), EventId(target), UserId(user));
            Ok(Candidate { sequence, id, target, user, is_retraction, revision })
        })?)
    }

    /// Returns the copy that is shown of the message `id`, which a restored device may have sealed twice.
    pub fn find_shown_copy(&self, id: EventId) -> Result<EventId, Error> {
        let query =
            "SELECT other.id FROM draft_copies AS own JOIN draft_copies AS other USING (draft)
                     WHERE own.id = ? AND other.id NOT IN hidden_duplicates";
        Ok(self.tables.query_optional(query, [id.0], |row| row.get(0).map(EventId))?.unwrap_or(id))
    }

    /// Returns the target of the event `id` if that is an applied correction.
    pub fn find_target(&self, id: EventId) -> Result<Option<EventId>, Error> {
        let query = "SELECT target FROM corrections WHERE id = ?";
        Ok(self.tables.query_optional(query, [id.0], |row| row.get(0).map(EventId))?)
    }

    /// Lists the corrections above `after` and up to `last` in the feed, each with its target.
    pub fn list_feed_targets(
        &self,
        after: Sequence,
        last: Sequence,
    ) -> Result<Vec<(Sequence, EventId)>, Error> {
        let query = "SELECT sequence, target FROM corrections
                     WHERE sequence > ? AND sequence <= ? ORDER BY sequence";
        let read_row = |row: &rusqlite::Row| Ok((row.get(0)?, EventId(row.get(1)?)));
        Ok(self.tables.query_all(query, [after, last], read_row)?)
    }

    /// Lists up to `max_count` pending erasures whose targets follow `after`, ascending.
    pub fn list_erasures(
        &self,
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<(EventId, Topic)>, Error> {
        let query =
            "SELECT * FROM pending_erasures WHERE target > ifnull(?, x'') ORDER BY 1 LIMIT ?";
        Ok(self.tables.query_all(query, (after.map(|id| id.0), max_count), |row| {
            Ok((EventId(row.get(0)?), Topic(row.get(1)?)))
        })?)
    }

    pub fn finish_erasure(&self, topic: Topic, target: EventId) -> Result<(), Error> {
        let delete = "DELETE FROM pending_erasures WHERE target = ? AND topic = ?";
        Ok(self.tables.execute(delete, (target.0, topic.0)).map(drop)?)
    }
}

/// Returns whether a retraction may have content to erase. It needs no transaction.
pub fn has_pending_erasures(connection: &rusqlite::Connection) -> Result<bool, Error> {
    Ok(connection.prepare_cached("SELECT 1 FROM pending_erasures")?.exists([])?)
}
