//! The user and its groups.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use std::collections::BTreeSet;

use hoska_group::{Contact, Group, UserId};
use hoska_wire::Topic;

use crate::Engine;
use crate::identity::expected_user::find_expected_user;
use crate::identity::recovery::describe_excess_devices;
use crate::membership::gaps::{list_members_with_gaps, summarize_gaps};
use crate::membership::late::list_provisionally_marked_devices;
use crate::messages::composition_table::has_composition;
use crate::sealing::blocker_reports::report_outbox_blocker;
use crate::sealing::counts::count_outbox;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::BlockerKind;
use hoska_base::model::{
    DroppedUser, GroupDetails, GroupId, GroupSummary, Identity, Member, Membership, SealingBlocker,
    UnsyncedSealing,
};

impl Engine {
    /// Returns who this device is.
    pub fn get_identity(&mut self) -> Result<Identity, Error> {
        let warning = self.transact(|transaction| transaction.describe_reset_conflict())?;
        let rollback = self.transact(|transaction| transaction.describe_rollback())?;
        let user = self.transact(|transaction| find_expected_user(&transaction.gate))?;
        let (secrets, contact) = (&self.memory.secrets, self.memory.contact.as_deref());
        Ok(Identity {
            user_id: contact.map(|contact| contact.log.user_id()),
            device_id: secrets.id(),
            name: contact.map(|contact| contact.name.clone()),
            contact: contact.map(|contact| {
                let log = contact.log.with_sibling_key(secrets);
                Contact { name: contact.name.clone(), log }.to_string()
            }),
            link_request: contact.is_none().then(|| {
                hoska_group::LinkRequest { user, ..secrets.to_link_request() }.to_string()
            }),
            is_revoked: self.memory.is_revoked(),
            warning: warning.or_else(|| describe_excess_devices(&contact?.log)).or(rollback),
        })
    }

    /// Lists the groups in which the user is or was a member, by ID, except deleted ones.
    pub fn list_groups(&mut self) -> Result<Vec<GroupSummary>, Error> {
        self.transact(|transaction| {
            let mut summaries = Vec::new();
            for (topic, _) in transaction.groups.list_epoch_ranges()? {
                if !transaction.is_deleted_group(topic)? {
                    summaries.push(transaction.get_summary(topic)?);
                }
            }
            Ok(summaries)
        })
    }

    /// Returns a group's entry in the list of groups.
    pub fn get_group_summary(&mut self, group_id: GroupId) -> Result<GroupSummary, Error> {
        self.transact(|transaction| transaction.get_summary(group_id))
    }

    /// Returns why the group's queued sends cannot be sealed even with a connection.
    pub fn find_send_warning(&mut self, group_id: GroupId) -> Result<Option<String>, Error> {
        Ok(self.find_sealing_blocker(group_id)?.and_then(|blocker| blocker.to_warning()))
    }

    /// Returns the group's [`GroupSummary::sealing_blocker`].
    pub fn find_sealing_blocker(
        &mut self,
        group_id: GroupId,
    ) -> Result<Option<SealingBlocker>, Error> {
        self.transact(|transaction| report_outbox_blocker(transaction, group_id))
    }

    /// Returns a group with its live members.
    pub fn get_group(&mut self, group_id: GroupId) -> Result<GroupDetails, Error> {
        self.transact(|transaction| {
            let group = transaction.groups.get_joined_group(group_id)?;
            let (summary, own_user) =
                (transaction.get_summary(group_id)?, transaction.get_user_id()?);
            // A user that cannot open its removal is still in its own view.
            let is_removed = summary.membership == Membership::Removed;
            let members = group.get_current_view().members.iter();
            let members = members.filter(|member| !is_removed || member.user != own_user);
            // The group learns of a sibling's revocation only with its next key.
            let own_contact = transaction.memory.contact.clone().ok_or(Error::NotLinked)?;
            let is_live = |&id: &_| own_contact.log.find_device(id).is_none_or(|it| !it.is_revoked);
            let members = members.map(|member| Member {
                user_id: member.user,
                name: member.name.to_string(),
                role: member.role.into(),
                contact: group.build_contact(&member.name, &member.log).to_string(),
                device_ids: member
                    .log
                    .iter_live_devices()
                    .map(|it| it.id)
                    .filter(is_live)
                    .collect(),
            });
            let blockers = transaction.list_blockers(group_id)?.into_iter();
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
                missed_count: transaction.count_missed_messages(group_id)?,
                members: members.collect(),
                dropped_users: transaction.describe_dropped_users(&group)?,
                members_with_absence: list_members_with_gaps(transaction, &group)?,
                queued_changes: transaction.describe_queued_changes(group_id)?,
                queued_rename: transaction.describe_queued_rename(group_id)?,
                blocked_by: blocked_by.into_iter().collect(),
                unopened_keys: transaction.list_blocking_keys(group_id)?,
            })
        })
    }
}

/// Returns the user with whom `own_user` was put in `group`, if that is a direct conversation.
fn find_peer(group: &Group, own_user: UserId) -> Option<UserId> {
    let key_ids = group.info().is_direct.then(|| group.list_keys())?;
    let first_key = group.get_key_view(*key_ids.first()?)?;
    first_key.view.members.iter().map(|member| member.user).find(|&user| user != own_user)
}

impl Transaction<'_> {
    fn describe_dropped_users(&self, group: &Group) -> Result<Vec<DroppedUser>, Error> {
        let (mut users, mut granter_names) = (Vec::new(), BTreeMap::new());
        for dropped in group.list_dropped_users() {
            let granter = dropped.granted_by.user;
            if let Entry::Vacant(entry) = granter_names.entry(granter) {
                // A granter is a member under its grant's key, and a creator under the first key.
                let key_id = self
                    .records
                    .find_envelope(dropped.grant)?
                    .and_then(|grant| grant.header().key_id());
                let key_id = key_id.or_else(|| group.list_keys().first().copied());
                let key = key_id.and_then(|id| group.get_key_view(id));
                let name =
                    key.and_then(|key| Some(key.view.find_member(granter)?.name.to_string()));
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

    pub fn get_membership(&mut self, topic: Topic) -> Result<Membership, Error> {
        if let Some((membership, _)) = self.find_reported_membership(topic)? {
            return Ok(membership);
        }
        if self.find_blocker(topic)? == Some(BlockerKind::Dropped) {
            return Ok(Membership::Dropped);
        }
        if self.groups.is_live_in(topic)? {
            return Ok(Membership::Member);
        }
        let group = self.groups.get_joined_group(topic)?;
        Ok(match group.get_current_view().find_member(self.get_user_id()?) {
            None => Membership::Removed,
            Some(_) if self.memory.is_revoked() => Membership::DeviceRevoked,
            Some(_) => Membership::DevicePending,
        })
    }

    pub fn get_summary(&mut self, topic: Topic) -> Result<GroupSummary, Error> {
        if self.is_deleted_group(topic)? {
            return Err(Error::from_unknown_id("group", topic));
        }
        let membership = self.get_membership(topic)?;
        let (is_closed, needs_upgrade) = (
            self.groups.is_closed(topic)?,
            self.find_blocker(topic)? == Some(BlockerKind::UpgradeRequired),
        );
        let (urgent_count, has_composition) =
            (self.count_urgent_marks(topic)?, has_composition(&self.gate, topic)?);
        let restored_count = self.count_restored_requests(topic)?;
        let outbox = count_outbox(self, topic)?;
        let (absence_count, has_absence) = match membership {
            Membership::Member => summarize_gaps(self, topic)?,
            _ => (0, false),
        };
        let row =
            self.groups.find_row(topic)?.ok_or_else(|| Error::from_unknown_id("group", topic))?;
        // The check loads the group, which a list must not do for all.
        let may_be_blocked = self.has_outbox_entries(topic)? || row.may_be_reverted;
        let sealing_blocker = match may_be_blocked {
            true => report_outbox_blocker(self, topic)?,
            false => self.describe_blocker(topic)?,
        };
        let totals = self.buckets.sum_topic(topic)?;
        let (unread_count, last_sequence) =
            totals.ok_or_else(|| Error::from_unknown_id("group", topic))?;
        Ok(GroupSummary {
            group_id: topic,
            name: self.groups.find_name(topic)?.unwrap_or_default(),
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
        })
    }
}
