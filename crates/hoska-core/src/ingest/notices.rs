//! The processor of inbox events.

use hoska_gate::{Candidate, Condition, Ready};
use hoska_group::{
    InvitingKey, Notice, NoticeItem, ReceivedNotice, Rejection, open_invitation, open_notice,
};
use hoska_wire::envelope::Invitation;
use hoska_wire::{Class, Envelope, EventId, Topic, codec};

use crate::events::ConditionKind;
use crate::events::records::Annotation;
use crate::identity::expected_user::find_expected_user;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    pub(crate) fn process_notice(
        &mut self,
        candidate: Candidate,
        envelope: &Envelope,
    ) -> Result<(), Error> {
        let Some(ready) = self.gate.check(candidate, [])? else { return Ok(()) };
        let inbox = self.memory.get_inbox();
        if envelope.topic() != inbox {
            self.gate.settle_opaque(ready)?;
            self.read_recovery_notice(envelope)?;
            self.read_sibling_notice(envelope)?;
            return self.read_group_notice(envelope);
        }
        if Invitation::is_invitation(envelope) {
            return self.process_invitation(ready, envelope);
        }
        let ReceivedNotice { sender, notice } = match open_notice(envelope, &self.memory.secrets) {
            Ok(received) => received,
            Err(Rejection::Unsupported) => return self.hold_for_upgrade(ready.into()),
            Err(rejection) => return Ok(self.gate.reject(ready, &rejection.to_string())?),
        };
        let is_linked = self.memory.contact.is_some();
        let link = Condition { id: EventId(inbox.0), condition_kind: ConditionKind::LINK };
        match notice {
            Notice::Invitation { group, key_id } => self.invitations.open_invitation(
                &mut self.gate,
                &mut self.memory.changes,
                group,
                key_id,
            )?,
            Notice::Link { contact, .. } if is_linked => {
                self.receive_further_link(&sender, &contact.log)?
            }
            Notice::LinkRefusal => self.receive_link_refusal(sender.derive_id())?,
            Notice::Link { contact, .. } => {
                if find_expected_user(&self.gate)?.is_some_and(|it| it != contact.log.user_id()) {
                    return Ok(self.gate.reject(ready, "the link request names another user")?);
                }
                self.adopt_user(contact)?;
            }
            Notice::UserLog(log) if is_linked => self.receive_log(&log)?,
            Notice::DeviceLabels { log, labels } if is_linked => {
                self.receive_labels(sender, &log, labels)?;
            }
            Notice::Dismissals { log, ids } if is_linked => {
                self.receive_dismissals(sender, &log, &ids)?;
            }
            Notice::UserLog(_) | Notice::DeviceLabels { .. } | Notice::Dismissals { .. } => {
                return Ok(self.gate.hold(ready, link)?);
            }
            Notice::Dropped { group, cause } => self.record_drop(group, cause, sender)?,
            Notice::Withdrawal { group, cause } => self.record_withdrawal(group, cause, sender)?,
            Notice::Confirmation(_) | Notice::Announcement(_) => {}
            Notice::Removal(report) => self.record_removal_report(sender, report)?,
            Notice::Extension(extension) => match NoticeItem::decode(&extension) {
                Some(NoticeItem::SiblingSecrets { log, secrets }) if is_linked => {
                    self.receive_sibling_secrets(sender, &log, &secrets)?;
                }
                Some(NoticeItem::RemovedUser { log, group, user }) if is_linked => {
                    self.receive_sibling_removal(sender, &log, group, user, &[])?;
                }
                Some(NoticeItem::RemovedEverywhere { log, user, known_groups }) if is_linked => {
                    self.receive_sibling_removal(sender, &log, None, user, &known_groups)?;
                }
                Some(
                    NoticeItem::SiblingSecrets { .. }
                    | NoticeItem::RemovedUser { .. }
                    | NoticeItem::RemovedEverywhere { .. },
                ) => {
                    return Ok(self.gate.hold(ready, link)?);
                }
                Some(NoticeItem::Grant { .. }) => {}
                Some(NoticeItem::CancelledDraft { .. } | NoticeItem::CancelledAddition { .. })
                    if sender.derive_id() != self.memory.secrets.id() => {}
                Some(NoticeItem::CancelledDraft { id, hash }) => {
                    self.receive_draft_cancellation(id, hash)?;
                }
                Some(NoticeItem::CancelledAddition { group, user, call_time }) => {
                    self.receive_addition_cancellation(group, user, call_time)?;
                }
                None => return self.hold_for_upgrade(ready.into()),
            },
            Notice::KeyShare { keys, .. } => {
                keys.iter().try_for_each(|(key_id, key)| {
                    self.keyring.add_candidate(&mut self.gate, *key_id, key)
                })?;
            }
            Notice::KeyRequest { group, log, key_ids } => {
                self.record_key_request(group, log.user_id(), envelope.id(), &key_ids)?;
            }
            Notice::Acknowledgment { group, ids } => {
                let device = sender.derive_id();
                ids.into_iter().try_for_each(|id| self.record_acknowledgment(group, id, device))?;
            }
        }
        Ok(self.gate.settle(ready, &codec::encode(&Annotation::Notice))?)
    }

    /// Processes an invitation from the list of a key event.
    fn process_invitation(&mut self, ready: Ready, envelope: &Envelope) -> Result<(), Error> {
        let InvitingKey { group, control_commitment } =
            match open_invitation(envelope, &self.memory.secrets) {
                Ok(key) => key,
                Err(rejection) => return Ok(self.gate.reject(ready, &rejection.to_string())?),
            };
        let is_applied = match self.groups.find_group(group) {
            // The rest of the inbox must not wait for the repair of that group.
            Err(Error::DamagedEvent(_)) => false,
            group => group?.is_some_and(|group| group.has_inviting_key(&control_commitment)),
        };
        if !is_applied {
            self.invitations.open_invitation(
                &mut self.gate,
                &mut self.memory.changes,
                group,
                EventId(control_commitment),
            )?;
        }
        Ok(self.gate.settle(ready, &codec::encode(&Annotation::Notice))?)
    }

    /// Lists the stored notices of `topic`, which may have arrived before the key that opens them.
    pub fn list_notices(&mut self, topic: Topic) -> Result<Vec<Envelope>, Error> {
        let ids = self.buckets.list_ids(topic, Class::Control, 0)?;
        ids.into_iter().filter_map(|id| self.records.find_envelope(id).transpose()).collect()
    }
}
