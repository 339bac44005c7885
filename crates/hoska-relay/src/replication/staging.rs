//! Validates an event against the store, and adds it to the next commit.
//!
//! A member cannot recompute the wraps of key events that precede its grant, and a fallback replica
//! may have no other source. So a key event is stored even without all its wraps, which suffices
//! for the control events that depend on it. No receipt covers such a copy and no message is stored
//! under it, or an edge could strip the wraps and have unreadable events reported as saved.
//!
//! Every member can recompute the invitations of a key event, so no copy without them is stored.
//! Each is also stored as an event of its inbox, from where anti-entropy takes it to that inbox's
//! replicas.

use hoska_wire::frame::Refusal;
use hoska_wire::placement::get_partition;
use hoska_wire::{Class, Envelope, EventId, Seal};

use super::Replica;
use super::offer::{Change, merge_change};
use crate::refusal::FULL;
use crate::storage::Result;
use crate::store::Bucket;

/// The result of [`Replica::stage_event`].
pub(super) enum Staging {
    /// The event is part of the next commit.
    New,
    /// The event was staged or stored before.
    Known,
    MissingDependency(EventId),
    Refused(Refusal),
}

impl Replica {
    /// Adds an event to the next commit. With `is_live`, subscribers receive it after that.
    pub(super) fn stage_event(&mut self, envelope: &Envelope, is_live: bool) -> Result<Staging> {
        if self.is_redundant(envelope)? || self.context.is_omitted(envelope) {
            return Ok(Staging::Known);
        }
        if self.is_full() {
            self.report_space();
            return Ok(Staging::Refused(FULL));
        }
        if let Some(rejection) = self.find_rejection(envelope)? {
            return Ok(rejection);
        }
        self.stage_valid_event(envelope, is_live).map(|()| Staging::New)
    }

    pub(super) fn stage_valid_event(&mut self, envelope: &Envelope, is_live: bool) -> Result<()> {
        // They precede their key in the log, so a torn write cannot leave only the key.
        for invitation in envelope.iter_invitations().map(|entry| entry.to_envelope()) {
            if !self.is_redundant(&invitation)? && !self.context.is_omitted(&invitation) {
                self.stage_valid_event(&invitation, is_live)?;
            }
        }
        let (topic, id) = (envelope.topic(), envelope.id());
        let position = self.writer.stage_event(envelope)?;
        let change = Change { topic, bucket: Some(Bucket::from_envelope(envelope)) };
        merge_change(&mut self.staged_changes, change, position);
        self.record_replacement(topic, id);
        if !envelope.is_complete() {
            self.repairs.record_missing_wraps(topic, id);
        } else if matches!(envelope.header().seal, Seal::Root { .. })
            && !self.topology.is_primary(&self.context.id, get_partition(&topic))
        {
            // A create event is long, and nearly every subscriber has it. The others fetch it.
        } else if is_live && envelope.header().class != Class::Bulk {
            self.staged_pushes.push(envelope.clone());
        }
        self.ingest.release_parked(id);
        Ok(())
    }

    /// Returns true unless `envelope` is new, has wraps that the stored copy lacks, or can replace
    /// a damaged copy.
    pub(super) fn is_redundant(&self, envelope: &Envelope) -> Result<bool> {
        let (topic, id) = (envelope.topic(), envelope.id());
        Ok(match self.writer.find_entry(&topic, id)? {
            None => false,
            Some(stored) if stored.is_complete != envelope.is_complete() => stored.is_complete,
            Some(_) => !self.writer.store().damaged.contains(topic, id),
        })
    }

    /// Checks only what every device also requires, or devices could hold an event that no relay
    /// accepts. The epoch matters because it decides which devices download the event.
    fn find_rejection(&self, envelope: &Envelope) -> Result<Option<Staging>> {
        let (id, header) = (envelope.id(), envelope.header());
        let refuse = |reason| Ok(Some(Staging::Refused(Refusal::Invalid(reason))));
        if !envelope.has_all_invitations() {
            return refuse(format!(
                "key event {id} lacks the invitations that its header commits to"
            ));
        }
        let mut epochs = Vec::new();
        for dependency in header.iter_dependencies() {
            let Some(bucket) = self.find_dependency(envelope, dependency)? else {
                return Ok(Some(Staging::MissingDependency(dependency)));
            };
            // Retention keeps a message only for the replies to it.
            let is_parent = header.class != Class::Control && header.key_id() != Some(dependency);
            if bucket.class != Class::Control && !is_parent {
                return refuse(format!(
                    "dependency {dependency} of event {id} is not a control event"
                ));
            }
            epochs.push(u64::from(bucket.epoch));
        }
        let expected_epoch = match header.seal {
            Seal::Root { .. } | Seal::Inbox { .. } => 0,
            Seal::Key(_) => epochs.iter().max().map_or(0, |deepest| deepest + 1),
            Seal::Member { .. } | Seal::Membership { .. } => epochs[0],
        };
        match u64::from(header.epoch) {
            epoch if epoch == expected_epoch => Ok(None),
            epoch => refuse(format!("event {id} has epoch {epoch}; expected {expected_epoch}")),
        }
    }

    /// Returns the bucket of the event `id`, if the stored copy satisfies `dependent`.
    pub(super) fn find_dependency(
        &self,
        dependent: &Envelope,
        id: EventId,
    ) -> Result<Option<Bucket>> {
        let needs_wraps = dependent.header().class != Class::Control;
        let entry = self.writer.find_entry(&dependent.topic(), id)?;
        // A receipt would cover an event that this relay cannot serve.
        let entry = entry.filter(|_| !self.writer.store().damaged.contains(dependent.topic(), id));
        Ok(entry.filter(|entry| entry.is_complete || !needs_wraps).map(|entry| entry.bucket))
    }
}
