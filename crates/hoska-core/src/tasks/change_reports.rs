//! What the user is told about queued and failed changes.

use std::collections::BTreeSet;

use hoska_base::{Error, model};
use hoska_group::{Contact, UserId};
use hoska_wire::Topic;

use crate::members;
use crate::tasks::queued_changes;
use crate::tasks::queued_changes::{QueueEntry, QueuedChange, RESTORED};
use crate::transaction::Transaction;

/// Lists the group's queued and failed changes for each user, oldest first. It omits the restored
/// ones that have been made or superseded since.
pub fn describe_queued_changes(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<model::QueuedChange>, Error> {
    let mut changes = Vec::new();
    for QueueEntry { change, error, heads, .. } in
        queued_changes::list_queued_changes(transaction, topic)?
    {
        let (contacts, role) = match change {
            QueuedChange::Grant { mut contacts, role }
            | QueuedChange::Readmission { mut contacts, role } => {
                if error.as_deref() == Some(RESTORED) {
                    let group = transaction.groups.get_joined_group(topic)?;
                    contacts.retain(|contact| {
                        let user = contact.log.user_id();
                        let member = group.get_current_view().find_member(user);
                        member.is_none_or(|member| member.role < role)
                            && !group.has_exclusion_outside(user, role, &heads)
                    });
                }
                (contacts, Some(role.into()))
            }
            QueuedChange::Leave
                if error.is_some()
                    && members::was_removed_since(
                        transaction,
                        topic,
                        transaction.profile.get_user_id()?,
                        &heads,
                    )? =>
            {
                continue;
            }
            QueuedChange::Leave => {
                (vec![(*transaction.profile.get_signer()?.contact).clone()], None)
            }
            QueuedChange::RestoredRemoval { user, name }
                if members::is_granted_in(transaction, topic, user)?
                    && !members::was_removed_since(transaction, topic, user, &heads)? =>
            {
                changes.push(model::QueuedChange {
                    user_id: user,
                    name,
                    role: None,
                    is_removal: true,
                    error,
                });
                continue;
            }
            QueuedChange::Rename { .. } | QueuedChange::RestoredRemoval { .. } => continue,
        };
        changes.extend(contacts.into_iter().map(|Contact { name, log }| model::QueuedChange {
            user_id: log.user_id(),
            name,
            role,
            is_removal: false,
            error: error.clone(),
        }));
    }
    Ok(changes)
}

/// Counts the users in the group's additions and removals that a restore has failed.
pub fn count_restored_changes(transaction: &mut Transaction, topic: Topic) -> Result<u64, Error> {
    let query = "SELECT 1 FROM queued_changes WHERE topic = ? AND error = ?";
    if !transaction.gate.has_row(query, (topic.0, RESTORED))? {
        return Ok(0);
    }
    let changes = describe_queued_changes(transaction, topic)?;
    Ok(changes.iter().filter(|it| it.error.as_deref() == Some(RESTORED)).count() as u64)
}

/// Lists the users whom only changes behind the queued send `id` add, and this user for a leave.
pub fn list_later_users(
    transaction: &mut Transaction,
    topic: Topic,
    id: model::OperationId,
) -> Result<Vec<UserId>, Error> {
    let position = transaction.operations.find_queued_position(id)?;
    let (own_user, mut users) = (transaction.profile.get_user_id()?, Vec::new());
    let group = transaction.groups.get_joined_group(topic)?;
    let Some(position) = position else { return Ok(users) };
    let mut readers =
        BTreeSet::from_iter(group.get_current_view().members.iter().map(|it| it.user));
    for mut entry in queued_changes::list_queued_changes(transaction, topic)?
        .into_iter()
        .filter(|it| it.error.is_none())
    {
        let is_later = entry.after_operation >= position;
        if let Some((contacts, _)) = entry.change.edit_grant() {
            let granted_users = contacts.iter().map(|contact| contact.log.user_id());
            if is_later { users.extend(granted_users) } else { readers.extend(granted_users) }
        } else if is_later && matches!(entry.change, QueuedChange::Leave) {
            readers.remove(&own_user);
            users.push(own_user);
        }
    }
    users.retain(|user| !readers.contains(user));
    Ok(users)
}

/// Like [`crate::tasks::queued_changes::find_queued_rename`], without a failed rename that has been made since, as by the
/// original of a restored store.
pub fn describe_queued_rename(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<model::QueuedRename>, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    Ok(queued_changes::list_queued_changes(transaction, topic)?.into_iter().find_map(|entry| {
        let QueuedChange::Rename { name } = entry.change else { return None };
        let is_made =
            name == group.get_name() || group.has_rename_outside(Some(&name), &entry.heads);
        (entry.error.is_none() || !is_made)
            .then_some(model::QueuedRename { name, error: entry.error })
    }))
}
