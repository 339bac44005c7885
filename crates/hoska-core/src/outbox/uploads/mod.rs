//! The durable queue of events that are published until two relays have acknowledged them.

mod saving;

use std::collections::{BTreeMap, BTreeSet};

use hoska_gate::Tables;
use hoska_wire::frame::Refusal;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{Class, Envelope, EventId, Network, RelayId, Seal, Topic, codec};

use self::saving::Signers;
pub use self::saving::{LINK_TOPIC, SaveConditions};
use super::operations::Operations;
use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_sync::store::{FIRST_DEMOTED_POSITION, UploadPosition, UploadReport};

/// A position has the class above this many bits, so that each class is one range of the table.
const NUMBER_BIT_COUNT: u32 = 56;
const MAX_UPLOAD_NUMBER: u64 = FIRST_DEMOTED_POSITION - 1;
/// This many acknowledgments take about two seconds of a 2G uplink.
const MAX_PRIORITY_NOTICE_COUNT: usize = 32;

fn get_first_position(class: Class) -> UploadPosition {
    (class as u64) << NUMBER_BIT_COUNT
}

fn get_last_position(class: Class) -> UploadPosition {
    get_first_position(class) | ((1 << NUMBER_BIT_COUNT) - 1)
}

/// The part of the queue's state that outlasts a transaction.
#[derive(Default)]
pub struct UploadState {
    last_number: u64,
    /// The uploads without a receipt whose latest refusal pauses their class. The publisher's limit
    /// on retained batches bounds their number.
    refusals: BTreeMap<UploadPosition, Refusal>,
    has_new_uploads: bool,
    /// False only if `groups_awaiting_uploads` is empty, which saves each commit its query.
    pub may_have_waiting_groups: bool,
    /// The relays of the current directory, whose receipts alone count.
    listed_relays: BTreeSet<RelayId>,
    has_retention: bool,
}

impl UploadState {
    pub fn new(network: &Network) -> Self {
        let mut state = Self { may_have_waiting_groups: true, ..Self::default() };
        state.adopt_directory(network);
        state
    }

    /// Verifies the directory of `network` once for all later receipts.
    pub fn adopt_directory(&mut self, network: &Network) {
        let directory = network.verify_directory().ok();
        self.listed_relays = directory.iter().flat_map(|it| &it.relays).map(|it| it.id).collect();
        self.has_retention = directory.is_some_and(|it| it.retention_seconds.is_some());
    }

    /// Returns a number that grows with each queued upload.
    pub fn get_last_number(&self) -> u64 {
        self.last_number
    }

    /// Returns whether anything was queued since the last call.
    pub fn take_new_uploads_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_new_uploads)
    }
}

/// The tables `uploads` and `groups_awaiting_uploads`.
pub struct Uploads<'a> {
    tables: Tables<'a>,
    state: &'a mut UploadState,
    /// The number of the last upload that an earlier transaction has queued.
    previous_number: u64,
}

impl<'a> Uploads<'a> {
    pub fn new(tables: Tables<'a>, state: &'a mut UploadState) -> Self {
        let previous_number = state.last_number;
        Self { tables, state, previous_number }
    }

    /// Continues the positions of the stored uploads, whose receipts now have an unknown age.
    pub fn load_upload_number(&mut self) -> Result<(), Error> {
        let update = "UPDATE uploads SET receipt_seconds = NULL WHERE receipt_seconds IS NOT NULL";
        self.tables.execute(update, [])?;
        for first in Class::ALL.map(get_first_position).into_iter().chain([FIRST_DEMOTED_POSITION])
        {
            let number = self.tables.query_optional(
                "SELECT position - ?1 FROM uploads WHERE position BETWEEN ?1 AND ?2 ORDER BY position DESC",
                (first, first | MAX_UPLOAD_NUMBER),
                |row| row.get(0),
            )?;
            self.state.last_number = self.state.last_number.max(number.unwrap_or(0));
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
        let position = get_first_position(Class::Control) | self.state.last_number;
        let parameters = (position, FIRST_DEMOTED_POSITION, MAX_PRIORITY_NOTICE_COUNT);
        Ok(self.tables.execute(update, parameters).map(drop)?)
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

    /// Counts the uploads that this transaction has queued or repeated.
    pub fn count_new_uploads(&self) -> u64 {
        self.state.last_number - self.previous_number
    }

    /// Lists the own control events that this transaction has queued, except demoted notices.
    pub fn list_new_control_uploads(&self) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM uploads WHERE position > ? AND position < ? AND is_own";
        let after = get_first_position(Class::Control) | self.previous_number;
        let parameters = (after, FIRST_DEMOTED_POSITION);
        Ok(self.tables.query_all(query, parameters, |row| row.get(0).map(EventId))?)
    }

    pub fn is_upload_queued(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM uploads WHERE id = ?", [id.0])?)
    }

    /// Returns whether the event `id` is queued, and no answer of a relay is recorded for it.
    pub fn awaits_first_answer(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM uploads WHERE id = ? AND relays IS NULL", [id.0])?)
    }

    /// Returns whether a chunk of an unsaved file of `topic` has its receipts.
    pub fn has_chunk_receipts(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM uploads CROSS JOIN operations ON operations.position = operation
                     WHERE uploads.position >= ? AND has_receipts AND topic = ?";
        Ok(self.tables.has_row(query, (get_first_position(Class::Bulk), topic.0))?)
    }

    /// Lists up to `max_count` uploads of `class` above the position `after` that lack receipts.
    pub fn list_pending(
        &self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
    ) -> Result<Vec<(UploadPosition, EventId)>, Error> {
        Ok(self.tables.query_all(
            "SELECT position, id FROM uploads WHERE position > ? AND position <= ? AND NOT has_receipts
             ORDER BY position LIMIT ?",
            (
                after.max(get_first_position(class)),
                get_last_position(class),
                max_count.min(i32::MAX as usize),
            ),
            |row| Ok((row.get(0)?, EventId(row.get(1)?))),
        )?)
    }

    /// Lists the events of all uploads.
    pub fn list_ids(&self) -> Result<BTreeSet<EventId>, Error> {
        let ids =
            self.tables.query_all("SELECT id FROM uploads", [], |row| row.get(0).map(EventId));
        Ok(BTreeSet::from_iter(ids?))
    }

    /// Counts the own events that lack receipts.
    pub fn count_unsaved(&self) -> Result<u64, Error> {
        let query = "SELECT count(*) FROM uploads WHERE is_own AND NOT has_receipts";
        Ok(self.tables.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
    }

    /// Returns whether an own control event or notice is not saved.
    pub fn has_own_control_uploads(&self) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM uploads WHERE is_own AND operation IS NULL", [])?)
    }

    /// Returns whether the event `id` is queued for the operation at the position `operation`.
    pub fn is_queued_for_operation(&self, id: EventId, operation: i64) -> Result<bool, Error> {
        Ok(self
            .tables
            .has_row("SELECT 1 FROM uploads WHERE id = ? AND +operation = ?", (id.0, operation))?)
    }

    /// Stores what relays have answered for the upload at `position`, and saves its operation if it can.
    pub fn record_upload(
        &mut self,
        position: UploadPosition,
        report: &UploadReport,
        conditions: SaveConditions,
    ) -> Result<(), Error> {
        match &report.refusal {
            Some(refusal @ Refusal::Overloaded { .. }) if report.relays.is_empty() => {
                self.state.refusals.insert(position, refusal.clone());
            }
            _ => drop(self.state.refusals.remove(&position)),
        }
        let refusal = report.refusal.as_ref().map(ToString::to_string);
        let query = "SELECT operation FROM uploads WHERE position = ?";
        let row: Option<Option<i64>> =
            self.tables.query_optional(query, [position], |row| row.get(0))?;
        let Some(operation) = row else { return Ok(()) };
        let has_publisher_finished = report.relays.len() >= SAVED_RECEIPT_COUNT;
        let listed = report.relays.iter().filter(|(id, _)| self.state.listed_relays.contains(id));
        let reported_signers =
            Signers::from_iter(listed.map(|(id, store_id)| (*id, Some(*store_id))));
        let mut signers = self.load_signers(position)?;
        signers.extend(&reported_signers);
        let relays = BTreeSet::from_iter(signers.keys());
        let has_receipts = relays.len() >= SAVED_RECEIPT_COUNT;
        if has_receipts && operation.is_none() {
            self.tables.execute("DELETE FROM uploads WHERE position = ?", [position])?;
            return Ok(());
        }
        self.tables.execute(
            "UPDATE uploads SET relays = ?2, has_receipts = ?3, store_ids = ?6,
             receipt_seconds = ifnull(receipt_seconds, iif(?4, ?5, NULL))
             WHERE position = ?1 AND (relays, has_receipts, store_ids) IS NOT (?2, ?3, ?6)",
            (
                position,
                codec::encode(&relays),
                has_receipts,
                signers == reported_signers,
                conditions.unix_seconds,
                codec::encode(&signers),
            ),
        )?;
        if let Some(operation) = operation {
            Operations::new(self.tables).record_receipts(
                operation,
                position,
                &relays,
                has_receipts,
                refusal,
            )?;
        }
        match operation {
            Some(operation) if has_receipts => {
                let is_pair = reported_signers.len() >= SAVED_RECEIPT_COUNT;
                self.update_saved_state(
                    operation,
                    if is_pair { reported_signers } else { signers },
                    conditions,
                )
            }
            // The publisher has counted the receipt of a relay that has left the directory since.
            _ if has_publisher_finished => self.repeat_upload(position),
            _ => Ok(()),
        }
    }

    /// Moves an upload to the end of its class, so that it is published again. It keeps its receipts.
    fn repeat_upload(&mut self, position: UploadPosition) -> Result<(), Error> {
        let row = (self.allocate_position(position), position);
        let update = "UPDATE uploads SET position = ?, has_receipts = 0 WHERE position = ?";
        Ok(self.tables.execute(update, row).map(drop)?)
    }

    /// Publishes the uploads of the event `id` again, which was skipped while it was damaged.
    pub fn resume_uploads(&mut self, id: EventId) -> Result<(), Error> {
        let query = "SELECT position FROM uploads WHERE id = ? AND NOT has_receipts";
        let positions = self.tables.query_all(query, [id.0], |row| row.get(0))?;
        positions.into_iter().try_for_each(|position| self.repeat_upload(position))
    }

    /// Returns the refusal that pauses the class of an upload of `operation_id`. The publisher retries
    /// only the head of a paused class, so the other uploads get no refusal of their own.
    pub fn find_blocking_refusal(
        &self,
        operation_id: OperationId,
    ) -> Result<Option<&Refusal>, Error> {
        for class in Class::ALL {
            let (first, last) = (get_first_position(class), get_last_position(class));
            let Some((_, refusal)) = self.state.refusals.range(first..=last).next() else {
                continue;
            };
            let query = "SELECT 1 FROM uploads WHERE position BETWEEN ? AND ?
                         AND operation = (SELECT position FROM operations WHERE id = ?)";
            let parameters = (first, last, operation_id.0);
            if self.tables.query_optional(query, parameters, |_| Ok(()))?.is_some() {
                return Ok(Some(refusal));
            }
        }
        Ok(None)
    }

    fn insert_upload(
        &mut self,
        envelope: &Envelope,
        is_own: bool,
        operation: Option<i64>,
        required_by: Option<Topic>,
    ) -> Result<(), Error> {
        let position = self.allocate_position(get_first_position(envelope.header().class));
        self.tables.execute(
            "INSERT INTO uploads (position, id, is_own, operation, required_by) VALUES (?, ?, ?, ?, ?)",
            (position, envelope.id().0, is_own, operation, required_by.map(|topic| topic.0)),
        )?;
        Ok(())
    }

    /// Returns the next position in the class of `position`.
    fn allocate_position(&mut self, position: UploadPosition) -> UploadPosition {
        self.state.last_number += 1;
        debug_assert!(
            self.state.last_number <= MAX_UPLOAD_NUMBER,
            "the number would change the class"
        );
        self.state.has_new_uploads = true;
        (position & !MAX_UPLOAD_NUMBER) | self.state.last_number
    }
}
