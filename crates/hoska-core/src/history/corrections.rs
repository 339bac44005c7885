//! Edits and retractions. See `journal/corrections.md`.
//!
//! A correction is a message that names another one. It is always applied, and whether it counts is
//! decided when its target is read, from the applied events alone. So arrival order has no effect.

use hoska_base::Error;
use hoska_base::model::{self, Sequence, UserId};
use hoska_group::{Content, Group, KeyView, Message, Role};
use hoska_wire::{Envelope, EventId, Topic};

use crate::events::records::Position;
use crate::history::correction_table::{Candidate, Corrections};
use crate::history::stored::StoredMessage;
use crate::history::{scan, stored};
use crate::outbox::draft::DraftCorrection;
use crate::transaction::Transaction;

/// The correction that decides what a message shows.
pub struct Effect {
    pub id: EventId,
    pub sequence: Sequence,
    user: UserId,
    /// `None` if it was deleted with its conversation before its target arrived.
    pub event: Option<StoredMessage>,
    /// The text of an edit, which is empty if that is erased, or `None` for a retraction.
    pub text: Option<String>,
}

impl Effect {
    pub fn is_retraction(&self) -> bool {
        self.text.is_none()
    }

    pub fn describe(&self, operation_id: Option<model::OperationId>) -> model::Correction {
        let member = self.event.as_ref().and_then(|it| it.key.view.view.find_member(self.user));
        let sent_at_seconds = self.event.as_ref().map_or(0, |it| it.body.sent_at_seconds);
        model::Correction {
            event_id: self.id,
            sequence: self.sequence,
            user_id: self.user,
            name: member.map(|member| member.name.to_string()).unwrap_or_default(),
            sent_at_ms: sent_at_seconds.saturating_mul(1000),
            operation_id,
        }
    }
}

/// Records `message` if it is a correction. It was applied under `key` at `sequence`.
pub fn record_correction(
    transaction: &Transaction,
    (envelope, sequence): (&Envelope, Sequence),
    key: &KeyView,
    message: &Message,
) -> Result<(), Error> {
    let Content::Correction(correction) = &message.content else { return Ok(()) };
    let author = key.get_author(message.author_index);
    let Some(member) = author.and_then(|it| key.view.find_member(it.author.user)) else {
        return Ok(());
    };
    let position = Position { epoch: key.epoch, counter: message.counter, id: envelope.id() };
    let corrections = Corrections::new(*transaction.gate);
    corrections.insert_correction((key.group, sequence), position, member, correction)
}

/// Records the corrections that an earlier release has applied as content of an unknown type.
pub fn record_earlier_corrections(transaction: &mut Transaction) -> Result<(), Error> {
    let (pool, mut after) = (transaction.environment.platform.get_thread_pool(), 0);
    loop {
        let entries =
            transaction.gate.read_feed(after, scan::MAX_STEP_LENGTH, scan::MAX_STEP_BYTES)?;
        let Some(last) = entries.last() else { return Ok(()) };
        after = last.sequence;
        let is_correction = |content| matches!(content, Content::Correction(_));
        let messages = scan::scan_entries(&transaction.keyring, pool, entries, is_correction)?;
        for found in messages.into_iter().filter(|it| it.value == Some(true)) {
            if let Some(it) = stored::find_message(transaction, found.topic, found.id)? {
                record_correction(
                    transaction,
                    (&it.envelope, it.sequence),
                    &it.key.view,
                    &it.body,
                )?;
            }
        }
    }
}

/// Returns why readers would ignore `correction` if this device sealed it now.
pub fn find_refusal(
    transaction: &mut Transaction,
    topic: Topic,
    correction: Option<&DraftCorrection>,
) -> Result<Option<&'static str>, Error> {
    let Some(correction) = correction else { return Ok(None) };
    let group = transaction.groups.get_joined_group(topic)?;
    let user = transaction.profile.get_user_id()?;
    let role = group.get_current_view().find_member(user).map(|member| member.role);
    // The send of a user who is no member has its own refusal.
    let lacks_role = group.info().is_direct || role == Some(Role::Member);
    Ok((correction.target_author != user && lacks_role)
        .then_some("only an admin of a group can retract another user's message"))
}

pub fn is_retracted(transaction: &mut Transaction, message: &StoredMessage) -> Result<bool, Error> {
    Ok(find_effect(transaction, message)?.is_some_and(|effect| effect.is_retraction()))
}

/// Returns the erased event, `message` or its edit, that is needed again because no retraction counts.
pub fn find_missing_event(message: &StoredMessage, effect: Option<&Effect>) -> Option<EventId> {
    if effect.is_some_and(Effect::is_retraction) {
        return None;
    }
    let mut events = [message].into_iter().chain(effect.and_then(|it| it.event.as_ref()));
    events.find(|event| event.erased.is_some()).map(|event| event.envelope.id())
}

/// Fails with [`Error::DamagedEvent`], which requests the event, if [`find_missing_event`] has one.
pub fn check_content(message: &StoredMessage, effect: Option<&Effect>) -> Result<(), Error> {
    find_missing_event(message, effect).map_or(Ok(()), |id| Err(Error::DamagedEvent(id)))
}

/// Returns a retraction of `message` that counts, or else its last edit.
pub fn find_effect(
    transaction: &mut Transaction,
    message: &StoredMessage,
) -> Result<Option<Effect>, Error> {
    if !message.may_be_marked {
        return Ok(None);
    }
    let (topic, author) = (message.envelope.topic(), message.author.author.user);
    let corrections = Corrections::new(*transaction.gate);
    for candidate in corrections.list_candidates(topic, message.envelope.id(), author)? {
        let Candidate { sequence, id, target, user, is_retraction, .. } = candidate;
        let effect = Effect { id, sequence, user, event: None, text: None };
        // The text that it has replaced must not return.
        let Some(event) = stored::find_message(transaction, topic, id)? else {
            return Ok(Some(effect));
        };
        let copy = match target == message.envelope.id() {
            true => None,
            false => stored::find_message(transaction, topic, target)?,
        };
        let target_key = &copy.as_ref().unwrap_or(message).key;
        if !is_retraction {
            // Only the last edit is opened, so that invalid ones cannot multiply the cost of a read.
            let text = match &event.body.content {
                _ if event.erased.is_some() => Some(String::new()),
                Content::Correction(edit) => edit.open_edit(&target_key.content_key),
                _ => None,
            };
            return Ok(text.filter(|_| message.body.content.is_shown()).map(|text| Effect {
                event: Some(event),
                text: Some(text),
                ..effect
            }));
        }
        let group = transaction.groups.get_joined_group(topic)?;
        if user == author || has_authority(&group, user, &event.key.view, target_key.view.id) {
            return Ok(Some(Effect { event: Some(event), ..effect }));
        }
    }
    Ok(None)
}

/// Returns the message whose text the edit `id` currently supplies, if there is one.
pub fn find_edited_message(
    transaction: &mut Transaction,
    topic: Topic,
    (id, target): (EventId, EventId),
) -> Result<Option<(StoredMessage, Effect)>, Error> {
    let shown_id = Corrections::new(*transaction.gate).find_shown_copy(target)?;
    let message = stored::find_message(transaction, topic, shown_id)?;
    let Some(message) = message.filter(|it| it.body.content.is_shown()) else { return Ok(None) };
    let effect = find_effect(transaction, &message)?;
    Ok(effect.filter(|it| it.id == id && !it.is_retraction()).map(|effect| (message, effect)))
}

/// Returns whether `user` can retract others' messages under `target_key` with an event under `key`.
///
/// A demoted admin can still seal under an old key, so that key must not be older than the message.
fn has_authority(group: &Group, user: UserId, key: &KeyView, target_key: EventId) -> bool {
    let admin = key.view.find_member(user).filter(|member| member.role == Role::Admin);
    !group.info().is_direct
        && group.follows(key.id, target_key)
        && admin.is_some_and(|admin| !group.is_void(admin.grant))
}
