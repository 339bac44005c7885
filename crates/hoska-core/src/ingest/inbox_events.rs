//! The processor of inbox events.

use hoska_base::Error;
use hoska_gate::{Candidate, Condition, Ready};
use hoska_group::{
    InvitingKey, Notice, NoticeItem, ReceivedNotice, Rejection, open_invitation, open_notice,
};
use hoska_wire::envelope::Invitation;
use hoska_wire::{Envelope, EventId, codec};

use crate::authoring::restored_drafts;
use crate::events::ConditionKind;
use crate::events::records::Annotation;
use crate::history::acknowledgments;
use crate::identity::expected_user::find_expected_user;
use crate::identity::{device_labels, devices, dismissals, recovery, sibling_notices};
use crate::logs::sibling_inbox;
use crate::membership::removals;
use crate::permits::{blockers, removal_reports};
use crate::processors::arrivals;
use crate::standing::{key_requests, updates};
use crate::tasks::enrollment;
use crate::tasks::queued_changes;
use crate::transaction::Transaction;

pub(super) fn process_notice(
    transaction: &mut Transaction,
    candidate: Candidate,
    envelope: &Envelope,
) -> Result<(), Error> {
    let Some(ready) = transaction.gate.check(candidate, [])? else { return Ok(()) };
    let inbox = transaction.profile.get_inbox();
    if envelope.topic() != inbox {
        transaction.gate.settle_opaque(ready)?;
        enrollment::record_request(transaction, envelope)?;
        recovery::read_recovery_notice(transaction, envelope)?;
        sibling_inbox::read_sibling_notice(transaction, envelope)?;
        return updates::read_group_notice(transaction, envelope);
    }
    if Invitation::is_invitation(envelope) {
        return process_invitation(transaction, ready, envelope);
    }
    let ReceivedNotice { sender, notice } =
        match open_notice(envelope, transaction.profile.get_secrets()) {
            Ok(received) => received,
            Err(Rejection::Unsupported) => {
                return arrivals::hold_for_upgrade(transaction, ready.into());
            }
            Err(rejection) => return Ok(transaction.gate.reject(ready, &rejection.to_string())?),
        };
    let is_linked = transaction.profile.find_contact().is_some();
    let link = Condition { id: EventId(inbox.0), condition_kind: ConditionKind::LINK };
    match notice {
        Notice::Invitation { group, key_id } => transaction.invitations.open_invitation(
            &mut transaction.gate,
            transaction.changes,
            group,
            key_id,
        )?,
        Notice::Link { contact, .. } if is_linked => {
            devices::receive_further_link(transaction, &sender, &contact.log)?
        }
        Notice::LinkRefusal => devices::receive_link_refusal(transaction, sender.derive_id())?,
        Notice::Link { contact, .. } => {
            if find_expected_user(&transaction.gate)?.is_some_and(|it| it != contact.log.user_id())
            {
                return Ok(transaction
                    .gate
                    .reject(ready, "the link request names another user")?);
            }
            devices::adopt_user(transaction, contact)?;
        }
        Notice::UserLog(log) if is_linked => updates::receive_log(transaction, &log)?,
        Notice::DeviceLabels { log, labels } if is_linked => {
            device_labels::receive_labels(transaction, sender, &log, labels)?;
        }
        Notice::Dismissals { log, ids } if is_linked => {
            dismissals::receive_dismissals(transaction, sender, &log, &ids)?;
        }
        Notice::UserLog(_) | Notice::DeviceLabels { .. } | Notice::Dismissals { .. } => {
            return Ok(transaction.gate.hold(ready, link)?);
        }
        Notice::Dropped { group, cause } => {
            blockers::record_drop(transaction, group, cause, sender)?
        }
        Notice::Withdrawal { group, cause } => {
            blockers::record_withdrawal(transaction, group, cause, sender)?
        }
        Notice::Confirmation(_) | Notice::Announcement(_) => {}
        Notice::Removal(report) => {
            removal_reports::record_removal_report(transaction, sender, report)?
        }
        Notice::Extension(extension) => match NoticeItem::decode(&extension) {
            Some(NoticeItem::SiblingSecrets { log, secrets }) if is_linked => {
                sibling_notices::receive_sibling_secrets(transaction, sender, &log, &secrets)?;
            }
            Some(NoticeItem::ReadMarks { log, group, ids }) if is_linked => {
                sibling_notices::receive_read_marks(transaction, sender, &log, (group, &ids))?;
            }
            Some(NoticeItem::RemovedUser { log, group, user }) if is_linked => {
                removals::receive_sibling_removal(transaction, sender, &log, group, user, &[])?;
            }
            Some(NoticeItem::RemovedEverywhere { log, user, known_groups }) if is_linked => {
                removals::receive_sibling_removal(
                    transaction,
                    sender,
                    &log,
                    None,
                    user,
                    &known_groups,
                )?;
            }
            Some(
                NoticeItem::SiblingSecrets { .. }
                | NoticeItem::ReadMarks { .. }
                | NoticeItem::RemovedUser { .. }
                | NoticeItem::RemovedEverywhere { .. },
            ) => {
                return Ok(transaction.gate.hold(ready, link)?);
            }
            Some(
                NoticeItem::Grant { .. }
                | NoticeItem::EnrollmentRequest(_)
                | NoticeItem::OffboardingReport(_),
            ) => {}
            Some(NoticeItem::EnrollmentAnswer { link, answer }) => {
                enrollment::record_own_answer(transaction, sender, link, &answer)?;
            }
            Some(NoticeItem::CancelledDraft { .. } | NoticeItem::CancelledAddition { .. })
                if sender.derive_id() != transaction.profile.get_device_id() => {}
            Some(NoticeItem::CancelledDraft { id, hash }) => {
                restored_drafts::receive_draft_cancellation(transaction, id, hash)?;
            }
            Some(NoticeItem::CancelledAddition { group, user, call_time }) => {
                queued_changes::receive_addition_cancellation(transaction, group, user, call_time)?;
            }
            None => return arrivals::hold_for_upgrade(transaction, ready.into()),
        },
        Notice::KeyShare { keys, .. } => {
            keys.iter().try_for_each(|(key_id, key)| {
                transaction.keyring.add_candidate(&mut transaction.gate, *key_id, key)
            })?;
        }
        Notice::KeyRequest { group, log, key_ids } => {
            key_requests::record_key_request(
                transaction,
                group,
                log.user_id(),
                envelope.id(),
                &key_ids,
            )?;
        }
        Notice::Acknowledgment { group, ids } => {
            let device = sender.derive_id();
            ids.into_iter().try_for_each(|id| {
                acknowledgments::record_acknowledgment(transaction, group, id, device)
            })?;
        }
    }
    Ok(transaction.gate.settle(ready, &codec::encode(&Annotation::Notice))?)
}

/// Processes an invitation from the list of a key event.
fn process_invitation(
    transaction: &mut Transaction,
    ready: Ready,
    envelope: &Envelope,
) -> Result<(), Error> {
    let InvitingKey { group, control_commitment } =
        match open_invitation(envelope, transaction.profile.get_secrets()) {
            Ok(key) => key,
            Err(rejection) => return Ok(transaction.gate.reject(ready, &rejection.to_string())?),
        };
    let is_applied = match transaction.groups.find_group(group) {
        // The rest of the inbox must not wait for the repair of that group.
        Err(Error::DamagedEvent(_)) => false,
        group => group?.is_some_and(|group| group.has_inviting_key(&control_commitment)),
    };
    if !is_applied {
        transaction.invitations.open_invitation(
            &mut transaction.gate,
            transaction.changes,
            group,
            EventId(control_commitment),
        )?;
    }
    Ok(transaction.gate.settle(ready, &codec::encode(&Annotation::Notice))?)
}
