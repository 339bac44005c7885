//! The summaries of groups.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{
    BlockerKind, DroppedUser, GroupDetails, GroupId, GroupSummary, Member, Membership,
    OutboxCounts, UnsyncedSealing,
};
use hoska_group::{Group, UserId};
use hoska_wire::Topic;

use crate::authoring::restored_drafts;
use crate::history::late::list_provisionally_marked_devices;
use crate::history::{deletions, retention, urgent_marks};
use crate::membership::gaps;
use crate::messages::composition_table::has_composition;
use crate::messages::preferences;
use crate::permits::{blockers, outbox_blockers, unopened_keys};
use crate::tasks::{change_reports, queued_changes};
use crate::transaction::Transaction;

/// See [`crate::Engine::list_groups`].
pub fn list_groups(transaction: &mut Transaction) -> Result<Vec<GroupSummary>, Error> {
    let mut summaries = Vec::new();
    for (topic, _) in transaction.groups.list_epoch_ranges()? {
        if !deletions::is_deleted_group(transaction, topic)? {
            summaries.push(get_summary(transaction, topic)?);
        }
    }
    summaries.sort_by_key(|summary| !summary.is_pinned);
    Ok(summaries)
}

/// See [`crate::Engine::get_group`].
pub fn get_group(transaction: &mut Transaction, group_id: GroupId) -> Result<GroupDetails, Error> {
    let group = transaction.groups.get_joined_group(group_id)?;
    let (summary, own_user) =
        (get_summary(transaction, group_id)?, transaction.profile.get_user_id()?);
    // A user that cannot open its removal is still in its own view.
    let is_removed = summary.membership == Membership::Removed;
    let members = group.get_current_view().members.iter();
    let members = members.filter(|member| !is_removed || member.user != own_user);
    // The group learns of a sibling's revocation only with its next key.
    let own_contact = transaction.profile.clone_contact().ok_or(Error::NotLinked)?;
    let is_live = |&id: &_| own_contact.log.find_device(id).is_none_or(|it| !it.is_revoked);
    let members = members.map(|member| Member {
        user_id: member.user,
        name: member.name.to_string(),
        role: member.role.into(),
        contact: group.build_contact(&member.name, &member.log).to_string(),
        device_ids: member.log.iter_live_devices().map(|it| it.id).filter(is_live).collect(),
    });
    let blockers = blockers::list_blockers(transaction, group_id)?.into_iter();
    let blocked_by = BTreeSet::from_iter(blockers.map(|(_, user_id, _)| user_id));
    let unsynced_sealing = match group.holds_unsynced_drafts() {
        true => UnsyncedSealing::Hold,
        false => UnsyncedSealing::Allow,
    };
    Ok(GroupDetails {
        summary,
        unsynced_sealing,
        provisionally_marked_device_ids: list_provisionally_marked_devices(
            &transaction.gate,
            &group,
        )?,
        predecessor: group.info().predecessor,
        peer_user_id: find_peer(&group, own_user),
        missed_count: retention::count_missed_messages(transaction, group_id)?,
        members: members.collect(),
        dropped_users: describe_dropped_users(transaction, &group)?,
        members_with_absence: gaps::list_members_with_gaps(transaction, &group)?,
        queued_changes: change_reports::describe_queued_changes(transaction, group_id)?,
        queued_rename: change_reports::describe_queued_rename(transaction, group_id)?,
        blocked_by: blocked_by.into_iter().collect(),
        unopened_keys: unopened_keys::list_blocking_keys(transaction, group_id)?,
    })
}

fn describe_dropped_users(
    transaction: &Transaction,
    group: &Group,
) -> Result<Vec<DroppedUser>, Error> {
    let (mut users, mut granter_names) = (Vec::new(), BTreeMap::new());
    for dropped in group.list_dropped_users() {
        let granter = dropped.granted_by.user;
        if let Entry::Vacant(entry) = granter_names.entry(granter) {
            // A granter is a member under its grant's key, and a creator under the first key.
            let key_id = transaction
                .records
                .find_envelope(dropped.grant)?
                .and_then(|grant| grant.header().key_id());
            let key_id = key_id.or_else(|| group.list_keys().first().copied());
            let key = key_id.and_then(|id| group.get_key_view(id));
            let name = key.and_then(|key| Some(key.view.find_member(granter)?.name.to_string()));
            entry.insert(name.unwrap_or_default());
        }
        users.push(DroppedUser {
            user_id: dropped.contact.log.user_id(),
            name: dropped.contact.name,
            role: dropped.role.into(),
            added_by_user_id: granter,
            added_by_name: granter_names[&granter].clone(),
            added_by_device_id: dropped.granted_by.device,
        });
    }
    Ok(users)
}

pub fn get_summary(transaction: &mut Transaction, topic: Topic) -> Result<GroupSummary, Error> {
    if deletions::is_deleted_group(transaction, topic)? {
        return Err(Error::from_unknown_id("group", topic));
    }
    let membership = blockers::get_membership(transaction, topic)?;
    let (is_closed, needs_upgrade) = (
        transaction.groups.is_closed(topic)?,
        blockers::find_blocker(transaction, topic)? == Some(BlockerKind::UpgradeRequired),
    );
    let (urgent_count, has_composition) = (
        urgent_marks::list_urgent_marks(transaction, Some(topic))?.len() as u64,
        has_composition(&transaction.gate, topic)?,
    );
    let restored_count = restored_drafts::count_restored_requests(transaction, topic)?;
    let outbox = count_outbox(transaction, topic)?;
    let (absence_count, has_absence) = match membership {
        Membership::Member => gaps::summarize_gaps(transaction, topic)?,
        _ => (0, false),
    };
    let row = transaction
        .groups
        .find_row(topic)?
        .ok_or_else(|| Error::from_unknown_id("group", topic))?;
    // The check loads the group, which a list must not do for all.
    let may_be_blocked =
        queued_changes::has_outbox_entries(transaction, topic)? || row.may_be_reverted;
    let sealing_blocker = match may_be_blocked {
        true => outbox_blockers::report_outbox_blocker(transaction, topic)?,
        false => blockers::describe_blocker(transaction, topic)?,
    };
    let totals = transaction.buckets.sum_topic(topic)?;
    let (unread_count, last_sequence) =
        totals.ok_or_else(|| Error::from_unknown_id("group", topic))?;
    let (is_pinned, is_muted) = preferences::get_preferences(&transaction.gate, topic)?;
    Ok(GroupSummary {
        group_id: topic,
        name: transaction.groups.find_name(topic)?.unwrap_or_default(),
        direct: row.is_direct,
        is_member: membership == Membership::Member,
        membership,
        is_closed,
        needs_upgrade,
        dropped_count: if membership == Membership::Member { row.dropped_count } else { 0 },
        restored_count,
        absence_count,
        has_absence,
        sealing_blocker,
        unread_count,
        urgent_count,
        has_composition,
        outbox,
        last_sequence,
        read_sequence: row.read_sequence,
        is_pinned,
        is_muted,
    })
}

/// Returns the user with whom `own_user` was put in `group`, if that is a direct conversation.
fn find_peer(group: &Group, own_user: UserId) -> Option<UserId> {
    let key_ids = group.info().is_direct.then(|| group.list_keys())?;
    let first_key = group.get_key_view(*key_ids.first()?)?;
    first_key.view.members.iter().map(|member| member.user).find(|&user| user != own_user)
}

fn count_outbox(transaction: &Transaction, topic: Topic) -> Result<OutboxCounts, Error> {
    let failed_change_count = queued_changes::count_failed_changes(transaction, topic)?;
    Ok(OutboxCounts { failed_change_count, ..transaction.operations.count_states(topic)? })
}
