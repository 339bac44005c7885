//! Passes events through the gate again when this device can do more with them than it could.

use hoska_gate::{Candidate, Change, Condition, Entry};
use hoska_group::{EXTENSION_LEVEL, Group, Rejection};
use hoska_wire::{Class, EventId, Topic};

use crate::events::ConditionKind;
use crate::events::records::parse_envelope;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Holds an event that only a later release understands.
    pub(crate) fn hold_for_upgrade(&mut self, candidate: Candidate) -> Result<(), Error> {
        let condition = Condition {
            id: EventId(candidate.event().topic.0),
            condition_kind: ConditionKind::UPGRADE,
        };
        Ok(self.gate.hold(candidate, condition)?)
    }

    /// Evaluates what an earlier release has held, ignored or rejected because it did not know it.
    pub fn reevaluate_after_upgrade(&mut self) -> Result<(), Error> {
        self.reevaluate_hidden_copies()?;
        let query = "SELECT level FROM extension_level";
        let level = self.gate.query_optional(query, [], |row| row.get::<_, u32>(0))?;
        if level.is_some_and(|level| level >= EXTENSION_LEVEL) {
            return Ok(());
        }
        self.gate.execute("UPDATE extension_level SET level = ?", [EXTENSION_LEVEL])?;
        self.recount_unread_messages()?;
        self.request_migrated_threads()?;
        self.gate.satisfy_condition_kind(ConditionKind::UPGRADE)?;
        // Format version 1 rejected an unknown operation as malformed, and all that followed it.
        if level == Some(0) {
            let (rejected, reason) = (self.gate.list_rejected()?, Rejection::Malformed.to_string());
            if rejected.iter().any(|(_, annotation)| annotation == reason.as_bytes()) {
                for (id, _) in rejected {
                    self.reopen(id, |_| true)?;
                }
            }
        }
        self.changed_groups
            .extend(self.groups.list_epoch_ranges()?.into_iter().map(|(topic, _)| topic));
        Ok(())
    }

    /// Evaluates the opaque messages under the keys to which a restoration entitles the user.
    pub(crate) fn reevaluate_restored_messages(&mut self, group: &Group) -> Result<(), Error> {
        for key_id in group.list_restored_keys(self.get_user_id()?) {
            self.keyring.forget_access(group.id(), key_id);
            for id in self.gate.list_opaque(&key_id.key_prefix().0)? {
                self.keyring.record_reopened_key(key_id)?;
                self.reopen(id, |envelope_key| envelope_key == (group.id(), Some(key_id)))?;
            }
        }
        Ok(())
    }

    /// Queues the event for the cascade if `is_selected` accepts its topic and key.
    fn reopen(
        &mut self,
        id: EventId,
        is_selected: impl Fn((Topic, Option<EventId>)) -> bool,
    ) -> Result<(), Error> {
        let Some(entry @ Entry { change: Change::Opaque | Change::Rejected, .. }) =
            self.gate.find_entry(id)?
        else {
            return Ok(());
        };
        let envelope = parse_envelope(id, entry.payload.clone())?;
        let topic = envelope.topic();
        // A deleted message never returns, but a deleted file can be downloaded again.
        let is_deleted = envelope.is_pruned() && envelope.header().class != Class::Bulk;
        if !is_deleted && is_selected((topic, envelope.header().key_id())) {
            self.gate.reopen(
                entry,
                topic,
                Condition { id: EventId(topic.0), condition_kind: ConditionKind::UPGRADE },
            )?;
            if envelope.is_pruned() {
                self.gate.discard_held(id)?;
            }
        }
        Ok(())
    }
}
