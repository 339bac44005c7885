//! Decides when an operation is saved. See `journal/bugs/file-is-saved-on-no-two-relays.md`.
//!
//! The same two relays of the current directory must have signed for its message and for every
//! chunk, each from one store, because a replaced disk lacks the earlier ones. The device's control events and invitations of the group must be saved too, because a
//! recipient finds the message only through them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hoska_store::decode;
use hoska_wire::expiry::Tombstone;
use hoska_wire::frame::StoreId;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{EventId, RelayId, Topic, codec};

use super::Uploads;
use crate::groups::wrap_audits::has_unaudited_keys;
use crate::outbox::deferred_events::DeferredEvents;
use crate::outbox::operations::Operations;
use hoska_base::Error;
use hoska_sync::store::UploadPosition;

/// Far below the shortest retention period.
const MAX_RECEIPT_AGE_SECONDS: u64 = 24 * 3600;

/// The relays that have signed for an upload, each with the store that it has last named. The receipts
/// of earlier releases name none.
pub type Signers = BTreeMap<RelayId, Option<StoreId>>;

/// The uploads of an operation.
type Receipts = Vec<(UploadPosition, Signers)>;

/// The value of `uploads.required_by` for a link, which every group requires. Release 0.2.0 wrote
/// lower values. All of them sort below every group ID, which is a hash.
pub const LINK_TOPIC: Topic = {
    let mut topic = [0; 32];
    topic[29] = 1;
    Topic(topic)
};

/// What decides whether a receipt still counts.
#[derive(Clone, Copy)]
pub struct SaveConditions<'a> {
    pub unix_seconds: u64,
    /// The topics whose history, and so whose tombstones, relays have confirmed.
    pub confirmed_topics: &'a BTreeSet<Topic>,
}

impl Uploads<'_> {
    /// Saves the operation at the position `operation` if nothing remains to be uploaded for it. If
    /// no two relays have all its events, it repeats those that two of `latest_signers` lack.
    pub(super) fn update_saved_state(
        &mut self,
        operation: i64,
        latest_signers: Signers,
        conditions: SaveConditions,
    ) -> Result<(), Error> {
        let query = "SELECT topic FROM operations WHERE position = ?1 AND NOT EXISTS
                     (SELECT 1 FROM uploads WHERE operation = ?1 AND has_receipts = 0)";
        let topic = self.tables.query_optional(query, [operation], |row| row.get(0).map(Topic))?;
        let Some(topic) = topic else { return Ok(()) };
        if self.discard_old_receipts(topic, operation, conditions)? {
            return Ok(());
        }
        let receipts = self.list_receipts(operation)?;
        let signers = receipts.first().into_iter().flat_map(|(_, signers)| signers);
        let has_all_events = |&(relay, store_id): &(&RelayId, &Option<StoreId>)| {
            count_signed_uploads(&receipts, relay, store_id) == receipts.len()
        };
        let relays = BTreeSet::from_iter(signers.filter(has_all_events).map(|(relay, _)| *relay));
        if relays.len() < SAVED_RECEIPT_COUNT {
            return self.repeat_missing_uploads(&receipts, latest_signers);
        }
        let is_waiting = self.has_prerequisites(topic)?;
        if is_waiting {
            let insert = "INSERT OR IGNORE INTO groups_awaiting_uploads VALUES (?)";
            self.tables.execute(insert, [topic.0])?;
            self.state.may_have_waiting_groups = true;
        } else {
            self.tables.execute("DELETE FROM uploads WHERE operation = ?", [operation])?;
        }
        Operations::new(self.tables).record_replicas(operation, &relays, !is_waiting)
    }

    /// Saves the operations that have waited for control events or invitations which are now saved
    /// or discarded.
    pub fn save_waiting_operations(&mut self, conditions: SaveConditions) -> Result<(), Error> {
        if !self.state.may_have_waiting_groups {
            return Ok(());
        }
        let query = "SELECT topic FROM groups_awaiting_uploads";
        let topics = self.tables.query_all(query, [], |row| row.get(0).map(Topic))?;
        self.state.may_have_waiting_groups = !topics.is_empty();
        for topic in topics {
            if self.has_prerequisites(topic)? {
                continue;
            }
            self.tables
                .execute("DELETE FROM groups_awaiting_uploads WHERE topic = ?", [topic.0])?;
            for operation in Operations::new(self.tables).list_sealed_positions(topic)? {
                self.update_saved_state(operation, Signers::new(), conditions)?;
            }
        }
        Ok(())
    }

    /// Repeats the uploads of operations whose events relays have deleted, according to `page`.
    pub fn discard_expired_receipts(&mut self, page: &[Tombstone]) -> Result<(), Error> {
        let query = "SELECT position FROM uploads
                     WHERE id BETWEEN ? AND ? AND operation IS NOT NULL AND relays IS NOT NULL";
        for tombstone in page {
            let (first, last) = EventId::bound_prefix(&tombstone.id.0);
            for position in self.tables.query_all(query, (first.0, last.0), |row| row.get(0))? {
                self.discard_receipts(position)?;
            }
        }
        Ok(())
    }

    /// Discards the receipts of `relay` for `ids`, and repeats the uploads that then have too few.
    pub fn discard_lost_receipts(&mut self, relay: RelayId, ids: &[EventId]) -> Result<(), Error> {
        let query = "SELECT position FROM uploads WHERE id = ? AND has_receipts";
        for id in ids {
            for position in self.tables.query_all(query, [id.0], |row| row.get(0))? {
                let mut relays = BTreeSet::from_iter(self.load_signers(position)?.into_keys());
                if relays.remove(&relay) && relays.len() < SAVED_RECEIPT_COUNT {
                    self.discard_receipts(position)?;
                } else {
                    let update =
                        "UPDATE uploads SET relays = ?1 WHERE position = ?2 AND relays != ?1";
                    self.tables.execute(update, (codec::encode(&relays), position))?;
                }
            }
        }
        Ok(())
    }

    /// Repeats the uploads of `operation` that relays may have deleted since their receipts, and
    /// returns whether there are any. A confirmed history includes the tombstones that would say so.
    fn discard_old_receipts(
        &mut self,
        topic: Topic,
        operation: i64,
        conditions: SaveConditions,
    ) -> Result<bool, Error> {
        let query = "SELECT position FROM uploads
                     WHERE operation = ? AND ifnull(abs(receipt_seconds - ?) > ?, 1)";
        let parameters = (operation, conditions.unix_seconds, MAX_RECEIPT_AGE_SECONDS);
        let positions = match conditions.confirmed_topics.contains(&topic) {
            true => Vec::new(),
            false => self.tables.query_all(query, parameters, |row| row.get(0))?,
        };
        if positions.is_empty() || !self.state.has_retention {
            return Ok(false);
        }
        positions.into_iter().try_for_each(|position| self.discard_receipts(position))?;
        Ok(true)
    }

    fn discard_receipts(&mut self, position: UploadPosition) -> Result<(), Error> {
        Operations::new(self.tables).clear_relays(position)?;
        let update = "UPDATE uploads SET relays = NULL, receipt_seconds = NULL WHERE position = ?";
        self.tables.execute(update, [position])?;
        self.repeat_upload(position)
    }

    /// Returns whether a recipient might be unable to find or read a message of `topic` that relays have.
    fn has_prerequisites(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.has_required_uploads(topic)? || has_unaudited_keys(&self.tables, topic)?)
    }

    /// Returns whether this device has an unsaved link, or control event or invitation of the group.
    pub fn has_required_uploads(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM uploads WHERE required_by = ?1
                     UNION ALL SELECT 1 FROM uploads WHERE required_by <= ?2";
        Ok(self.tables.has_row(query, (topic.0, LINK_TOPIC.0))?
            || self.has_deferred_invitations(topic)?)
    }

    /// Like [`Self::has_required_uploads`], without those that await the first answer of a relay.
    pub fn has_delayed_uploads(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM uploads WHERE required_by = ?1 AND relays IS NOT NULL
                     UNION ALL SELECT 1 FROM uploads WHERE required_by <= ?2 AND relays IS NOT NULL";
        Ok(self.tables.has_row(query, (topic.0, LINK_TOPIC.0))?
            || self.has_deferred_invitations(topic)?)
    }

    fn has_deferred_invitations(&self, topic: Topic) -> Result<bool, Error> {
        let deferred = DeferredEvents::new(self.tables);
        Ok(deferred.has_queued_invitations(topic)? || deferred.has_withheld_invitations(topic)?)
    }

    fn list_receipts(&self, operation: i64) -> Result<Receipts, Error> {
        let query = "SELECT position FROM uploads WHERE operation = ? ORDER BY position";
        let positions = self.tables.query_all(query, [operation], |row| row.get(0))?;
        positions.into_iter().map(|position| Ok((position, self.load_signers(position)?))).collect()
    }

    /// Returns the relays of the current directory that have signed for the upload at `position`.
    pub(super) fn load_signers(&self, position: UploadPosition) -> Result<Signers, Error> {
        let query = "SELECT relays, store_ids FROM uploads WHERE position = ?";
        let row = self.tables.query_optional(query, [position], |row| row.try_into())?;
        let (relays, store_ids): (Option<Vec<u8>>, Option<Vec<u8>>) = row.unwrap_or_default();
        let relays: BTreeSet<RelayId> =
            relays.as_deref().map(decode).transpose()?.unwrap_or_default();
        let store_ids: Signers = store_ids.as_deref().map(decode).transpose()?.unwrap_or_default();
        let relays = relays.intersection(&self.state.listed_relays);
        Ok(relays.map(|relay| (*relay, store_ids.get(relay).copied().flatten())).collect())
    }

    /// The relays that have signed last are the likeliest to take the rest. Without two of them,
    /// every upload is repeated.
    fn repeat_missing_uploads(
        &mut self,
        receipts: &Receipts,
        latest_signers: Signers,
    ) -> Result<(), Error> {
        let mut targets = Vec::from_iter(latest_signers);
        targets.sort_by_cached_key(|(relay, store_id)| {
            Reverse(count_signed_uploads(receipts, relay, store_id))
        });
        targets.truncate(SAVED_RECEIPT_COUNT);
        for (position, signers) in receipts {
            let has_signed = |(relay, store_id): &&(_, _)| signers.get(relay) == Some(store_id);
            if targets.iter().filter(has_signed).count() < SAVED_RECEIPT_COUNT {
                self.repeat_upload(*position)?;
            }
        }
        Ok(())
    }
}

fn count_signed_uploads(receipts: &Receipts, relay: &RelayId, store_id: &Option<StoreId>) -> usize {
    receipts.iter().filter(|(_, signers)| signers.get(relay) == Some(store_id)).count()
}
