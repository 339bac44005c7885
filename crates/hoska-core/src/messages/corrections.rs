//! The user's own edits and retractions. Each is a send, so it waits in the outbox like a message.

use hoska_base::Error;
use hoska_base::model::{NewMessage, OperationId};
use hoska_group::{Content, Correction};
use hoska_input::text::is_blank;
use hoska_wire::{Class, EventId, Topic};

use crate::history::correction_table::Corrections;
use crate::history::stored::StoredMessage;
use crate::history::{corrections, stored};
use crate::messages::{drafts, sends};
use crate::outbox::draft::DraftCorrection;
use crate::transaction::Transaction;

/// See [`crate::Engine::edit_message`].
pub fn edit_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    text: &str,
) -> Result<OperationId, Error> {
    drafts::check_message(text, None)?;
    let target = get_target(transaction, topic, id)?;
    if target.author.author.user != transaction.profile.get_user_id()? {
        return Err(Error::NotPermitted("only its author can edit a message".into()));
    }
    if !target.body.content.is_shown() {
        return Err(Error::from_argument("event_id", "its type of content is unknown"));
    }
    if matches!(target.body.content, Content::Text(_)) && is_blank(text) {
        return Err(Error::from_argument("text", "it is blank; retract the message instead"));
    }
    // A queued edit can be sealed after a later one from a sibling, whose clock may also be ahead.
    let known = Corrections::new(*transaction.gate).list_candidates(
        topic,
        id,
        target.author.author.user,
    )?;
    let revision = known
        .iter()
        .map(|it| it.revision + 1)
        .fold(transaction.environment.get_unix_seconds(), u64::max);
    let (secrets, rng) = (transaction.profile.get_secrets(), &mut transaction.environment.rng);
    let edit = Correction::seal_edit(secrets, id, &target.key.content_key, revision, text, rng);
    let edit = edit.ok_or_else(|| Error::from_argument("text", "it is too long"))?;
    send_correction(transaction, &target, text, edit)
}

/// See [`crate::Engine::retract_message`].
pub fn retract_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<OperationId, Error> {
    let target = get_target(transaction, topic, id)?;
    send_correction(transaction, &target, "", Correction { target: id, replacement: None })
}

fn get_target(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<StoredMessage, Error> {
    let target = stored::get_stored_message(transaction, topic, id)?;
    if corrections::is_retracted(transaction, &target)? {
        return Err(Error::NotPermitted(format!("message {id} is retracted")));
    }
    Ok(target)
}

fn send_correction(
    transaction: &mut Transaction,
    target: &StoredMessage,
    text: &str,
    content: Correction,
) -> Result<OperationId, Error> {
    let (topic, target_author) = (target.envelope.topic(), target.author.author.user);
    let correction = DraftCorrection { content, target_key: target.key.view.id, target_author };
    if let Some(refusal) = corrections::find_refusal(transaction, topic, Some(&correction))? {
        return Err(Error::NotPermitted(refusal.into()));
    }
    let urgent = target.envelope.header().class == Class::Urgent;
    let sends = vec![(NewMessage { text: text.into(), urgent, ..NewMessage::default() }, None)];
    Ok(sends::send_with_correction(transaction, topic, sends, false, Some(correction))?[0])
}
