//! An announcement is one urgent message in each of several groups. Only its sender knows that they
//! belong together.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{
    Announcement, AnnouncementSummary, NewAnnouncement, NewMessage, Operation, OperationId,
    Recipient,
};
use hoska_input::text::is_blank;
use hoska_store::decode;
use hoska_wire::{Topic, codec};

use crate::history::stored::StoredMessage;
use crate::history::{deletions, stored};
use crate::messages::{pages, receipts, send_keys, sends};
use crate::transaction::Transaction;

/// One transaction seals in each of them, and the device caches the states of this many groups.
const MAX_GROUP_COUNT: usize = 256;
/// The scope of the idempotency keys of announcements. No group has this ID.
const KEY_SCOPE: Topic = Topic([0; 32]);

/// See [`crate::Engine::send_announcement`].
pub fn send_announcement(
    transaction: &mut Transaction,
    NewAnnouncement { text, group_ids, idempotency_key }: &NewAnnouncement,
) -> Result<OperationId, Error> {
    let topics = BTreeSet::from_iter(group_ids.iter().copied());
    if !(1..=MAX_GROUP_COUNT).contains(&topics.len()) {
        let reason = format!("it has {} groups; expected 1 to {MAX_GROUP_COUNT}", topics.len());
        return Err(Error::from_argument("group_ids", reason));
    }
    if is_blank(text) {
        return Err(Error::from_argument("text", "it is blank"));
    }
    let derive_id = |key| send_keys::derive_operation_id(transaction, KEY_SCOPE, key);
    let keyed_id = idempotency_key.as_deref().map(derive_id).transpose()?;
    if let Some(id) = keyed_id
        && transaction.gate.has_row("SELECT 1 FROM sent_announcements WHERE id = ?", [id.0])?
    {
        return Ok(id);
    }
    let mut operation_ids = Vec::new();
    for topic in topics {
        // A key per group lets recipients hide the repetition by a restored device. The topic
        // keeps two groups of one direct conversation from sharing an operation.
        let idempotency_key = keyed_id.map(|id| format!("announcement {id} {topic}"));
        let message =
            NewMessage { text: text.clone(), urgent: true, idempotency_key, ..Default::default() };
        match sends::send(transaction, topic, vec![(message, None)], false) {
            Err(Error::NotPermitted(reason)) => {
                let name = transaction.groups.find_name(topic)?.unwrap_or_default();
                return Err(Error::NotPermitted(format!("group {name:?}: {reason}")));
            }
            result => operation_ids.extend(result?),
        }
    }
    let id = keyed_id.unwrap_or(operation_ids[0]);
    let row = (id.0, transaction.environment.get_unix_seconds(), codec::encode(&operation_ids));
    transaction.gate.execute("INSERT INTO sent_announcements VALUES (?, ?, ?)", row)?;
    Ok(id)
}

/// See [`crate::Engine::list_announcements`].
pub fn list_announcements(
    transaction: &mut Transaction,
    limit: usize,
) -> Result<Vec<AnnouncementSummary>, Error> {
    let query = "SELECT id FROM sent_announcements ORDER BY rowid DESC LIMIT ?";
    let ids = transaction.gate.query_all(query, [limit], |row| row.get(0).map(OperationId))?;
    ids.into_iter().map(|id| Ok(find_summary(transaction, id)?.0)).collect()
}

/// See [`crate::Engine::get_announcement`].
pub fn get_announcement(
    transaction: &mut Transaction,
    id: OperationId,
) -> Result<Announcement, Error> {
    let (summary, operation_ids) = find_summary(transaction, id)?;
    let (mut operations, mut recipients) = (Vec::new(), BTreeMap::new());
    for operation_id in operation_ids {
        let Some(operation) = transaction.operations.find_operation(operation_id)? else {
            continue;
        };
        for recipient in list_addressees(transaction, &operation)? {
            let combined = recipients.entry(recipient.user_id).or_insert_with(|| recipient.clone());
            combined.is_acknowledged |= recipient.is_acknowledged;
            combined.is_member |= recipient.is_member;
        }
        operations.push(operation);
    }
    Ok(Announcement { summary, operations, recipients: recipients.into_values().collect() })
}

/// Also returns the sends of the announcement.
fn find_summary(
    transaction: &mut Transaction,
    id: OperationId,
) -> Result<(AnnouncementSummary, Vec<OperationId>), Error> {
    let query = "SELECT sent_at_seconds, operations FROM sent_announcements WHERE id = ?";
    let row: Option<(u64, Vec<u8>)> =
        transaction.gate.query_optional(query, [id.0], |row| row.try_into())?;
    let (sent_at_seconds, bytes) = row.ok_or_else(|| Error::from_unknown_id("announcement", id))?;
    let operation_ids: Vec<OperationId> = decode(&bytes)?;
    let mut summary = AnnouncementSummary {
        announcement_id: id,
        text: None,
        sent_at_ms: sent_at_seconds.saturating_mul(1000),
        group_count: operation_ids.len() as u64,
    };
    for &operation_id in &operation_ids {
        let Some(operation) = transaction.operations.find_operation(operation_id)? else {
            continue;
        };
        summary.text = match find_sent_message(transaction, &operation)? {
            Some(message) => pages::build_message(transaction, message)?.text,
            None => operation.text,
        };
        if summary.text.is_some() {
            break;
        }
    }
    Ok((summary, operation_ids))
}

fn find_sent_message(
    transaction: &mut Transaction,
    operation: &Operation,
) -> Result<Option<StoredMessage>, Error> {
    let Some(id) = operation.event_id else { return Ok(None) };
    stored::find_message(transaction, operation.group_id, id)
}

/// Without receipts, as for a queued send, no current member counts as having the message.
fn list_addressees(
    transaction: &mut Transaction,
    operation: &Operation,
) -> Result<Vec<Recipient>, Error> {
    if deletions::is_deleted_group(transaction, operation.group_id)? {
        return Ok(Vec::new());
    }
    if let Some(message) = find_sent_message(transaction, operation)?
        && let Some(recipients) = receipts::find_recipients(transaction, &message)?
    {
        return Ok(recipients);
    }
    let group = transaction.groups.get_joined_group(operation.group_id)?;
    let own_user = transaction.profile.get_user_id()?;
    let members = group.get_current_view().members.iter().filter(|it| it.user != own_user);
    Ok(Vec::from_iter(members.map(|member| Recipient {
        user_id: member.user,
        name: member.name.to_string(),
        is_acknowledged: false,
        is_member: true,
    })))
}
