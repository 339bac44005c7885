//! The durable queue of events that are published until two relays have acknowledged them.

use std::collections::BTreeSet;

use const_format::formatcp;
use hoska_group::rebuild_wraps;
use hoska_wire::frame::Refusal;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{Class, Envelope, EventId, RelayId, codec};

use crate::Error;
use crate::engine::store::decode;
use crate::engine::store::operations::{SAVED, SEALED};
use crate::engine::transaction::Transaction;
use crate::model::OperationId;
use crate::replica::{Upload, UploadPosition, UploadReport};

/// A position has the class above this many bits, so that each class is one range of the table.
const NUMBER_BIT_COUNT: u32 = 56;

fn get_first_position(class: Class) -> UploadPosition {
    (class as u64) << NUMBER_BIT_COUNT
}

fn get_last_position(class: Class) -> UploadPosition {
    get_first_position(class) | ((1 << NUMBER_BIT_COUNT) - 1)
}

impl Transaction<'_> {
    pub fn load_upload_number(&mut self) -> Result<(), Error> {
        for class in Class::ALL {
            let number = self.gate.query_optional(
                "SELECT position - ?1 FROM uploads WHERE position BETWEEN ?1 AND ?2 ORDER BY position DESC",
                (get_first_position(class), get_last_position(class)),
                |row| row.get(0),
            )?;
            self.memory.last_upload_number =
                self.memory.last_upload_number.max(number.unwrap_or(0));
        }
        Ok(())
    }

    /// Queues an event that this device authored, for the operation at position `operation`.
    pub fn queue_own_upload(
        &mut self,
        envelope: &Envelope,
        operation: Option<i64>,
    ) -> Result<(), Error> {
        self.insert_upload(envelope, true, operation)
    }

    /// Queues a stored event that relays have lost, unless the user has deleted it.
    pub fn queue_lost_upload(&mut self, envelope: &Envelope) -> Result<(), Error> {
        if envelope.is_pruned() { Ok(()) } else { self.insert_upload(envelope, false, None) }
    }

    pub fn is_upload_queued(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM uploads WHERE id = ?", [id.0])?)
    }

    pub fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>, Error> {
        let rows: Vec<(UploadPosition, [u8; 32])> = self.gate.query_all(
            "SELECT position, id FROM uploads WHERE position > ? AND position <= ? ORDER BY position LIMIT ?",
            (after.max(get_first_position(class)), get_last_position(class), max_count.min(i32::MAX as usize)),
            |row| row.try_into(),
        )?;
        let (mut uploads, mut byte_count) = (Vec::new(), 0);
        for (position, id) in rows {
            let Some(envelope) = self.find_envelope(EventId(id))? else { continue };
            let envelope = self.complete_wraps(envelope)?;
            byte_count += envelope.bytes().len();
            if byte_count > max_bytes && !uploads.is_empty() {
                break;
            }
            uploads.push(Upload { position, envelope });
        }
        Ok(uploads)
    }

    pub fn record_upload(
        &mut self,
        position: UploadPosition,
        report: &UploadReport,
    ) -> Result<(), Error> {
        match &report.refusal {
            Some(refusal @ Refusal::Overloaded { .. }) if report.relays.is_empty() => {
                self.memory.blocking_uploads.insert(position, refusal.clone());
            }
            _ => drop(self.memory.blocking_uploads.remove(&position)),
        }
        let query = "SELECT operation, relays FROM uploads WHERE position = ?";
        let row: Option<(Option<i64>, Option<Vec<u8>>)> =
            self.gate.query_optional(query, [position], |row| row.try_into())?;
        let Some((operation, stored_relays)) = row else { return Ok(()) };
        let mut relays: BTreeSet<RelayId> =
            stored_relays.as_deref().map(decode).transpose()?.unwrap_or_default();
        relays.extend(&report.relays);
        let encoded_relays = codec::encode(&relays);
        let is_saved = relays.len() >= SAVED_RECEIPT_COUNT;
        if is_saved {
            self.gate.execute("DELETE FROM uploads WHERE position = ?", [position])?;
        } else if stored_relays.as_ref() != Some(&encoded_relays) {
            self.gate.execute(
                "UPDATE uploads SET relays = ? WHERE position = ?",
                (&encoded_relays, position),
            )?;
        }
        let Some(operation) = operation else { return Ok(()) };
        // An operation with a file is saved only when all its chunks are.
        self.gate.execute(
            formatcp!(
                "UPDATE operations SET relays = ?2,
                 error = CASE WHEN ?3 THEN NULL ELSE ifnull(?4, error) END,
                 state = CASE WHEN EXISTS (SELECT 1 FROM uploads WHERE operation = ?1)
                 THEN {SEALED} ELSE {SAVED} END WHERE position = ?1"
            ),
            (operation, encoded_relays, is_saved, report.refusal.as_ref().map(ToString::to_string)),
        )?;
        Ok(())
    }

    /// Returns the refusal that pauses the class of an upload of `operation_id`. The publisher retries
    /// only the head of a paused class, so the other uploads get no refusal of their own.
    pub fn find_blocking_refusal(
        &self,
        operation_id: OperationId,
    ) -> Result<Option<&Refusal>, Error> {
        for class in Class::ALL {
            let (first, last) = (get_first_position(class), get_last_position(class));
            let Some((_, refusal)) = self.memory.blocking_uploads.range(first..=last).next() else {
                continue;
            };
            let query = "SELECT 1 FROM uploads WHERE position BETWEEN ? AND ?
                         AND operation = (SELECT position FROM operations WHERE id = ?)";
            let parameters = (first, last, operation_id.0);
            if self.gate.query_optional(query, parameters, |_| Ok(()))?.is_some() {
                return Ok(Some(refusal));
            }
        }
        Ok(None)
    }

    /// Returns a key event with all its wraps if this device can recompute them, and otherwise
    /// `envelope` as it is.
    pub fn complete_wraps(&mut self, envelope: Envelope) -> Result<Envelope, Error> {
        if envelope.is_complete() {
            return Ok(envelope);
        }
        let key =
            self.find_group(envelope.topic())?.and_then(|group| group.get_key_view(envelope.id()));
        let rebuilt = key
            .zip(self.find_secret(envelope.id())?)
            .and_then(|(key, secret)| rebuild_wraps(&envelope, &key, &secret).ok());
        Ok(rebuilt.unwrap_or(envelope))
    }

    fn insert_upload(
        &mut self,
        envelope: &Envelope,
        is_own: bool,
        operation: Option<i64>,
    ) -> Result<(), Error> {
        self.memory.last_upload_number += 1;
        let position = get_first_position(envelope.header().class) | self.memory.last_upload_number;
        let insert = "INSERT INTO uploads VALUES (?, ?, ?, ?, NULL)";
        self.gate.execute(insert, (position, envelope.id().0, is_own, operation))?;
        self.memory.changes.has_new_uploads = true;
        Ok(())
    }
}
