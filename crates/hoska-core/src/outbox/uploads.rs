//! The durable queue of events that are published until two relays have acknowledged them.

use std::collections::BTreeSet;

use hoska_group::{Content, rebuild_wraps};
use hoska_wire::frame::Refusal;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{Class, Envelope, EventId, Seal, Topic, codec};

use crate::events::damage::request_damaged;
use crate::events::records::parse_intact;
use crate::outbox::saving::Signers;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_sync::store::{FIRST_DEMOTED_POSITION, Upload, UploadPosition, UploadReport};

/// A position has the class above this many bits, so that each class is one range of the table.
const NUMBER_BIT_COUNT: u32 = 56;
const MAX_UPLOAD_NUMBER: u64 = FIRST_DEMOTED_POSITION - 1;
/// This many acknowledgments take about two seconds of a 2G uplink.
const MAX_PRIORITY_NOTICE_COUNT: usize = 32;
const DAMAGED_UPLOAD: &str =
    "its stored copy is damaged; send it again unless a relay or member supplies an intact one";

fn get_first_position(class: Class) -> UploadPosition {
    (class as u64) << NUMBER_BIT_COUNT
}

fn get_last_position(class: Class) -> UploadPosition {
    get_first_position(class) | ((1 << NUMBER_BIT_COUNT) - 1)
}

impl Transaction<'_> {
    /// Continues the positions of the stored uploads, whose receipts now have an unknown age.
    pub fn load_upload_number(&mut self) -> Result<(), Error> {
        let update = "UPDATE uploads SET receipt_seconds = NULL WHERE receipt_seconds IS NOT NULL";
        self.gate.execute(update, [])?;
        for first in Class::ALL.map(get_first_position).into_iter().chain([FIRST_DEMOTED_POSITION])
        {
            let number = self.gate.query_optional(
                "SELECT position - ?1 FROM uploads WHERE position BETWEEN ?1 AND ?2 ORDER BY position DESC",
                (first, first | MAX_UPLOAD_NUMBER),
                |row| row.get(0),
            )?;
            self.memory.last_upload_number =
                self.memory.last_upload_number.max(number.unwrap_or(0));
        }
        Ok(())
    }

    /// Queues the events of unsaved files whose receipts an earlier version has not kept. Without
    /// them, nothing shows that two relays have the whole file.
    pub fn queue_migrated_files(&mut self) -> Result<(), Error> {
        let query = "SELECT position, topic, event_id FROM migrated_operations CROSS JOIN operations USING (position)";
        let rows: Vec<(i64, _, _)> = self.gate.query_all(query, [], |row| row.try_into())?;
        for (operation, topic, id) in rows {
            self.gate.execute("DELETE FROM migrated_operations WHERE position = ?", [operation])?;
            // A damaged event must not keep the store from opening.
            let message = match self.find_message(Topic(topic), EventId(id)) {
                Err(Error::DamagedEvent(_)) => None,
                result => result?,
            };
            let Some(Content::Attachment(manifest)) = message.map(|it| it.body.content) else {
                continue;
            };
            for id in manifest.chunks.into_iter().chain([EventId(id)]) {
                let query = "SELECT 1 FROM uploads WHERE id = ? AND +operation = ?";
                if !self.gate.has_row(query, (id.0, operation))?
                    && let Some(payload) = self.gate.find_payload(id)?
                    && let Some(envelope) = parse_intact(id, payload).filter(|it| !it.is_pruned())
                {
                    self.queue_own_upload(&envelope, Some(operation))?;
                }
            }
        }
        Ok(())
    }

    /// Queues an event that this device authored, for the operation at position `operation`.
    pub fn queue_own_upload(
        &mut self,
        envelope: &Envelope,
        operation: Option<i64>,
    ) -> Result<(), Error> {
        let header = envelope.header();
        let is_group_event =
            header.class == Class::Control && !matches!(header.seal, Seal::Inbox { .. });
        self.insert_upload(envelope, true, operation, is_group_event.then_some(envelope.topic()))
    }

    /// Moves the notice that was just queued behind the urgent messages, if it would be among more than
    /// [`MAX_PRIORITY_NOTICE_COUNT`] control events that precede every urgent message.
    pub fn demote_last_notice(&mut self) -> Result<(), Error> {
        let update = "UPDATE uploads SET position = position + ?2 WHERE position = ?1 AND EXISTS
             (SELECT 1 FROM uploads WHERE position <= ?1 AND NOT has_receipts LIMIT 1 OFFSET ?3)";
        let position = get_first_position(Class::Control) | self.memory.last_upload_number;
        let parameters = (position, FIRST_DEMOTED_POSITION, MAX_PRIORITY_NOTICE_COUNT);
        Ok(self.gate.execute(update, parameters).map(drop)?)
    }

    /// Queues this device's invitation to the group `topic`.
    pub fn queue_invitation_upload(
        &mut self,
        topic: Topic,
        invitation: &Envelope,
    ) -> Result<(), Error> {
        self.insert_upload(invitation, true, None, Some(topic))
    }

    /// Queues a stored event that relays have lost, unless the user has deleted it.
    pub fn queue_lost_upload(&mut self, envelope: &Envelope) -> Result<(), Error> {
        if envelope.is_pruned() { Ok(()) } else { self.insert_upload(envelope, false, None, None) }
    }

    /// Lists the own control events that this transaction has queued, except demoted notices.
    pub fn list_new_control_uploads(&self) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM uploads WHERE position > ? AND position < ? AND is_own";
        let after = get_first_position(Class::Control) | self.previous_upload_number;
        let parameters = (after, FIRST_DEMOTED_POSITION);
        Ok(self.gate.query_all(query, parameters, |row| row.get(0).map(EventId))?)
    }

    pub fn is_upload_queued(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM uploads WHERE id = ?", [id.0])?)
    }

    /// Returns whether a chunk of an unsaved file of `topic` has its receipts.
    pub fn has_chunk_receipts(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM uploads CROSS JOIN operations ON operations.position = operation
                     WHERE uploads.position >= ? AND has_receipts AND topic = ?";
        Ok(self.gate.has_row(query, (get_first_position(Class::Bulk), topic.0))?)
    }

    pub fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>, Error> {
        let rows: Vec<(UploadPosition, [u8; 32])> = self.gate.query_all(
            "SELECT position, id FROM uploads WHERE position > ? AND position <= ? AND NOT has_receipts
             ORDER BY position LIMIT ?",
            (
                after.max(get_first_position(class)),
                get_last_position(class),
                max_count.min(i32::MAX as usize),
            ),
            |row| row.try_into(),
        )?;
        let (mut uploads, mut byte_count) = (Vec::new(), 0);
        let last_position = rows.last().map(|(position, _)| *position);
        for (position, id) in rows {
            let Some(payload) = self.gate.find_payload(EventId(id))? else { continue };
            let Some(envelope) = parse_intact(EventId(id), payload) else {
                self.report_damaged_upload(position, EventId(id))?;
                continue;
            };
            let envelope = self.complete_key(envelope)?;
            byte_count += envelope.bytes().len();
            let may_end_after = |last: &Upload| !envelope.is_key_after(&last.envelope);
            if byte_count > max_bytes && uploads.last().is_some_and(may_end_after) {
                break;
            }
            uploads.push(Upload { position, envelope });
        }
        // An empty result would end the class.
        if let Some(last_position) = last_position.filter(|_| uploads.is_empty()) {
            return self.list_uploads(class, last_position, max_count, max_bytes);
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
        let refusal = report.refusal.as_ref().map(ToString::to_string);
        let query = "SELECT operation FROM uploads WHERE position = ?";
        let row: Option<Option<i64>> =
            self.gate.query_optional(query, [position], |row| row.get(0))?;
        let Some(operation) = row else { return Ok(()) };
        let has_publisher_finished = report.relays.len() >= SAVED_RECEIPT_COUNT;
        let listed = report.relays.iter().filter(|(id, _)| self.get_listed_relays().contains(id));
        let reported_signers =
            Signers::from_iter(listed.map(|(id, store_id)| (*id, Some(*store_id))));
        let mut signers = self.load_signers(position)?;
        signers.extend(&reported_signers);
        let relays = BTreeSet::from_iter(signers.keys());
        let has_receipts = relays.len() >= SAVED_RECEIPT_COUNT;
        if has_receipts && operation.is_none() {
            self.gate.execute("DELETE FROM uploads WHERE position = ?", [position])?;
            return Ok(());
        }
        self.gate.execute(
            "UPDATE uploads SET relays = ?2, has_receipts = ?3, store_ids = ?6,
             receipt_seconds = ifnull(receipt_seconds, iif(?4, ?5, NULL))
             WHERE position = ?1 AND (relays, has_receipts, store_ids) IS NOT (?2, ?3, ?6)",
            (
                position,
                codec::encode(&relays),
                has_receipts,
                signers == reported_signers,
                self.memory.environment.get_unix_seconds(),
                codec::encode(&signers),
            ),
        )?;
        if let Some(operation) = operation {
            // A relay that has one event of a file is not listed, because it may lack the others.
            self.gate.execute(
                "UPDATE operations SET error = CASE WHEN ?4 THEN NULL ELSE ifnull(?5, error) END,
                 relays = (SELECT ?3 WHERE NOT EXISTS
                     (SELECT 1 FROM uploads WHERE operation = ?1 AND position != ?2))
                 WHERE position = ?1",
                (operation, position, codec::encode(&relays), has_receipts, refusal),
            )?;
        }
        match operation {
            Some(operation) if has_receipts => {
                let is_pair = reported_signers.len() >= SAVED_RECEIPT_COUNT;
                self.update_saved_state(operation, if is_pair { reported_signers } else { signers })
            }
            // The publisher has counted the receipt of a relay that has left the directory since.
            _ if has_publisher_finished => self.repeat_upload(position),
            _ => Ok(()),
        }
    }

    /// Moves an upload to the end of its class, so that it is published again. It keeps its receipts.
    pub fn repeat_upload(&mut self, position: UploadPosition) -> Result<(), Error> {
        let row = (self.allocate_position(position), position);
        let update = "UPDATE uploads SET position = ?, has_receipts = 0 WHERE position = ?";
        Ok(self.gate.execute(update, row).map(drop)?)
    }

    /// Publishes the uploads of the event `id` again, which was skipped while it was damaged.
    pub fn resume_uploads(&mut self, id: EventId) -> Result<(), Error> {
        let query = "SELECT position FROM uploads WHERE id = ? AND NOT has_receipts";
        let positions = self.gate.query_all(query, [id.0], |row| row.get(0))?;
        positions.into_iter().try_for_each(|position| self.repeat_upload(position))
    }

    /// No relay would sign for it under its ID. One may have it from before the damage.
    fn report_damaged_upload(
        &mut self,
        position: UploadPosition,
        id: EventId,
    ) -> Result<(), Error> {
        let update = "UPDATE operations SET error = ?1 WHERE error IS NOT ?1
                      AND position = (SELECT operation FROM uploads WHERE position = ?2)";
        self.gate.execute(update, (DAMAGED_UPLOAD, position))?;
        request_damaged(&mut self.gate, &mut self.buckets, id)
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

    /// Returns a key event with its invitations and all its wraps, as far as this device can recompute
    /// them, and any other `envelope` as it is.
    pub fn complete_key(&mut self, mut envelope: Envelope) -> Result<Envelope, Error> {
        let (has_wraps, has_invitations) = (envelope.is_complete(), envelope.has_all_invitations());
        if has_wraps && has_invitations {
            return Ok(envelope);
        }
        let Some(group) = self.groups.find_group(envelope.topic())? else { return Ok(envelope) };
        if !has_invitations {
            envelope = group.rebuild_invitations(&envelope).unwrap_or(envelope);
        }
        let secret = if has_wraps { None } else { self.keyring.find_secret(envelope.id())? };
        let rebuilt = secret.and_then(|secret| {
            rebuild_wraps(&envelope, &group.get_key_view(envelope.id())?, &secret).ok()
        });
        Ok(rebuilt.unwrap_or(envelope))
    }

    fn insert_upload(
        &mut self,
        envelope: &Envelope,
        is_own: bool,
        operation: Option<i64>,
        required_by: Option<Topic>,
    ) -> Result<(), Error> {
        let position = self.allocate_position(get_first_position(envelope.header().class));
        self.gate.execute(
            "INSERT INTO uploads (position, id, is_own, operation, required_by) VALUES (?, ?, ?, ?, ?)",
            (position, envelope.id().0, is_own, operation, required_by.map(|topic| topic.0)),
        )?;
        Ok(())
    }

    /// Returns the next position in the class of `position`.
    fn allocate_position(&mut self, position: UploadPosition) -> UploadPosition {
        self.memory.last_upload_number += 1;
        self.memory.changes.has_new_uploads = true;
        (position & !MAX_UPLOAD_NUMBER) | self.memory.last_upload_number
    }
}
