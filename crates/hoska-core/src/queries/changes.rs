//! Who has changed a group and its members.

use std::sync::Arc;

use hoska_base::Error;
use hoska_base::model::{GroupAction, GroupChange, NamedUser, UserId};
use hoska_group::{ChangeSummary, SummaryKind};
use hoska_wire::Topic;

use crate::history::deletions;
use crate::transaction::Transaction;

/// See [`crate::Engine::list_changes`].
pub fn list_changes(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<GroupChange>, Error> {
    if deletions::is_deleted_group(transaction, topic)? {
        return Err(Error::from_unknown_id("group", topic));
    }
    let group = transaction.groups.get_joined_group(topic)?;
    // The user's own addition precedes the first key that it can read.
    let first_epoch = group.find_first_epoch(transaction.profile.get_user_id()?).unwrap_or(0);
    let name_user =
        |(user_id, name): (UserId, Arc<str>)| NamedUser { user_id, name: name.to_string() };
    let convert = |ChangeSummary { id, epoch, kind, actor, users, is_void }| {
        let (action, name) = match kind {
            SummaryKind::Create => (GroupAction::Create, Some(group.info().name.to_string())),
            SummaryKind::Add => (GroupAction::Add, None),
            SummaryKind::Promote => (GroupAction::Promote, None),
            SummaryKind::Demote => (GroupAction::Demote, None),
            SummaryKind::Remove => (GroupAction::Remove, None),
            SummaryKind::Rename(name) => (GroupAction::Rename, Some(name.to_string())),
            SummaryKind::Close => (GroupAction::Close, None),
            SummaryKind::Leave => (GroupAction::Leave, None),
        };
        let (actor, users) = (name_user(actor), users.into_iter().map(name_user).collect());
        GroupChange { event_id: id, epoch, action, actor, users, name, is_void }
    };
    Ok(group.summarize_changes(first_epoch.saturating_sub(1)).into_iter().map(convert).collect())
}
