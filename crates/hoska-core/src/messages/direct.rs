//! One direct conversation per contact.

use hoska_base::Error;
use hoska_base::model::{NewMessage, OperationId};
use hoska_group::{Content, UserId};
use hoska_input::NewFile;
use hoska_wire::Topic;

use crate::history::stored;
use crate::messages::send_keys::derive_file_id;
use crate::messages::{drafts, send_keys};
use crate::tasks::queued_changes;
use crate::transaction::Transaction;

/// The estimated cost of loading a group. It selects the cheaper of two equivalent searches.
const KEY_LOOKUPS_PER_GROUP_LOAD: usize = 100;

/// Returns whether the groups are equal, or are direct groups of one pair of users.
pub(super) fn is_same_conversation(
    transaction: &mut Transaction,
    first: Topic,
    second: Topic,
) -> Result<bool, Error> {
    if first == second {
        return Ok(true);
    }
    let (first, second) =
        (transaction.groups.get_joined_group(first)?, transaction.groups.get_joined_group(second)?);
    let view = first.get_current_view();
    Ok(first.info().is_direct
        && second.info().is_direct
        && view.members.len() == 2
        && view.members.iter().all(|member| second.find_first_epoch(member.user).is_some()))
}

/// Lists the groups that [`find_group_of_repeated_send`] searches for each of `key_count` keys.
pub(super) fn list_repetition_candidates(
    transaction: &mut Transaction,
    topic: Topic,
    key_count: usize,
) -> Result<Vec<Topic>, Error> {
    let mut candidates = Vec::new();
    if key_count == 0 || !transaction.groups.find_row(topic)?.is_some_and(|row| row.is_direct) {
        return Ok(candidates);
    }
    for other in transaction.groups.list_topics(|row| row.is_direct && row.topic != topic)? {
        if key_count < KEY_LOOKUPS_PER_GROUP_LOAD
            || is_same_conversation(transaction, other, topic)?
        {
            candidates.push(other);
        }
    }
    Ok(candidates)
}

/// Returns another group of the direct conversation `topic` that has a send with `idempotency_key`.
/// The group that clients select for a conversation changes when a second one arrives. A successor
/// has its own keys, unless the send repeats the content of `send`.
pub(super) fn find_group_of_repeated_send(
    transaction: &mut Transaction,
    topic: Topic,
    candidates: &[Topic],
    idempotency_key: Option<&str>,
    send: Option<(&NewMessage, Option<&NewFile>)>,
) -> Result<Option<Topic>, Error> {
    let (Some(key), Some(send)) = (idempotency_key, send) else { return Ok(None) };
    find_keyed_group(transaction, topic, candidates, key, |transaction, other, id| {
        has_content(transaction, other, id, send)
    })
}

/// Like [`find_group_of_repeated_send`]. `is_equal` compares the content with that of an
/// operation beyond a succession.
pub(super) fn find_keyed_group(
    transaction: &mut Transaction,
    topic: Topic,
    candidates: &[Topic],
    key: &str,
    is_equal: impl Fn(&mut Transaction, Topic, OperationId) -> Result<bool, Error>,
) -> Result<Option<Topic>, Error> {
    for &other in candidates {
        if let Some(id) = send_keys::find_keyed_operation(transaction, other, key)?
            && send_keys::find_keyed_operation(transaction, topic, key)?.is_none()
            && is_same_conversation(transaction, other, topic)?
            && (transaction.groups.get_joined_group(other)?.info().predecessor
                == transaction.groups.get_joined_group(topic)?.info().predecessor
                || is_equal(transaction, other, id)?)
        {
            return Ok(Some(other));
        }
    }
    Ok(None)
}

/// Returns whether the keyed operation `id` has the text and location of `message`, and `file`.
pub(super) fn has_content(
    transaction: &mut Transaction,
    topic: Topic,
    id: OperationId,
    (message, file): (&NewMessage, Option<&NewFile>),
) -> Result<bool, Error> {
    let content =
        match transaction.operations.find_content(id, file.map(|file| derive_file_id(id, file)))? {
            Some((_, true)) => Some(transaction.operations.get_draft(id)?.1.to_content(Vec::new())),
            Some((Some(id), false)) => {
                stored::find_message(transaction, topic, id)?.map(|it| it.body.content)
            }
            _ => None,
        };
    let chunks = match &content {
        Some(Content::Attachment(manifest)) => manifest.chunks.clone(),
        _ => Vec::new(),
    };
    let message = NewMessage { parent: None, ..message.clone() };
    Ok(content
        == Some(
            drafts::build_draft(transaction, topic, message, file.cloned())?.to_content(chunks),
        ))
}

/// Both users can create one before either invitation arrives. Both then choose the lowest ID
/// among the groups without a successor, and prefer one with a predecessor.
pub fn find_direct_group(
    transaction: &mut Transaction,
    peer: UserId,
) -> Result<Option<Topic>, Error> {
    if peer == transaction.profile.get_user_id()? {
        return Ok(None);
    }
    let (mut topics, mut predecessors) = (Vec::new(), Vec::new());
    for topic in
        transaction.groups.list_topics(|row| row.is_direct && (row.is_live() || row.is_pending))?
    {
        let group = transaction.groups.get_joined_group(topic)?;
        if group.get_current_view().find_member(peer).is_some()
            && !queued_changes::has_queued_leave(transaction, topic)?
        {
            topics.push((group.info().predecessor.is_none(), topic));
            predecessors.extend(group.info().predecessor);
        }
    }
    topics.retain(|(_, topic)| !predecessors.contains(topic));
    Ok(topics.into_iter().min().map(|(_, topic)| topic))
}
