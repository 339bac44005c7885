//! Who an urgent or direct message was addressed to, and who has acknowledged it.
//!
//! The receipts of a corrected message are those of its correction, because the original's would
//! vouch for a text that its readers may not have.

use hoska_base::Error;
use hoska_base::model::{GroupId, Recipient};
use hoska_group::Member;
use hoska_wire::EventId;

use crate::history::corrections::{self, Effect};
use crate::history::stored::StoredMessage;
use crate::history::{acknowledgments, stored};
use crate::transaction::Transaction;

/// See [`crate::Engine::list_recipients`].
pub fn list_recipients(
    transaction: &mut Transaction,
    group_id: GroupId,
    event_id: EventId,
) -> Result<Vec<Recipient>, Error> {
    let message = stored::get_stored_message(transaction, group_id, event_id)?;
    find_recipients(transaction, &message)?.ok_or_else(|| {
        let reason = "expected an urgent or direct message that this device sent or last edited";
        Error::from_argument("event_id", reason)
    })
}

/// Returns `None` unless this device collects the acknowledgments of `message`.
pub(super) fn find_recipients(
    transaction: &mut Transaction,
    message: &StoredMessage,
) -> Result<Option<Vec<Recipient>>, Error> {
    let effect = corrections::find_effect(transaction, message)?;
    let source = get_source(message, effect.as_ref());
    if !acknowledgments::expects_acknowledgments(transaction, source)? {
        return Ok(None);
    }
    let acknowledged_by =
        acknowledgments::list_acknowledging_users(transaction, source.envelope.id())?;
    let group = transaction.groups.get_joined_group(message.envelope.topic())?;
    Ok(Some(Vec::from_iter(iter_readers(message, source).map(|member| Recipient {
        user_id: member.user,
        name: member.name.to_string(),
        is_acknowledged: acknowledged_by.contains(&member.user),
        is_member: group.get_current_view().find_member(member.user).is_some(),
    }))))
}

/// Returns the event that has given `message` its current state.
pub(super) fn get_source<'a>(
    message: &'a StoredMessage,
    effect: Option<&'a Effect>,
) -> &'a StoredMessage {
    effect.and_then(|effect| effect.event.as_ref()).unwrap_or(message)
}

/// Iterates over the members of the keys of both `message` and its `source`, except the latter's author.
pub(super) fn iter_readers<'a>(
    message: &'a StoredMessage,
    source: &'a StoredMessage,
) -> impl Iterator<Item = &'a Member> {
    let has_one_key = source.key.view.id == message.key.view.id;
    message.key.view.view.members.iter().filter(move |member| {
        member.user != source.author.author.user
            && (has_one_key || source.key.view.has_member(member.user))
    })
}
