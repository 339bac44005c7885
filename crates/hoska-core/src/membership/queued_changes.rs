//! Grants, leaves and renames that wait for the drafts before them, or for a sync.
//!
//! A grant that overtook a draft would let its user read what was written before it joined, and a
//! leave would make the draft fail. A sync shows a grant the saved closures, exclusions and revocations,
//! and an admin's leave whether an admin remains. A removal never waits.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use hoska_group::{Contact, MAX_MEMBERS, NoticeItem, Role, UserId};
use hoska_wire::{EventId, Topic, codec};
use serde::{Deserialize, Serialize};

use super::batches::{ChangeKind, MAX_BATCH_USER_COUNT};
use crate::Engine;
use crate::membership::admission::Admission;
use crate::sealing::permit::{SealPermit, Subject, Timing};
use crate::sealing::restored_drafts::WAS_CANCELLED;
use crate::transaction::Transaction;
use hoska_base::model::{BlockerKind, SealingBlocker};
use hoska_base::{Error, model};
use hoska_store::decode;

/// A batch takes no further grant once its contacts have this many bytes.
const MAX_BATCH_LENGTH: usize = 64 << 10;

/// A removal ends a concurrent grant, and sealing the grant later must not reverse that.
const EXCLUDED_MEANWHILE: &str = "the user was removed or demoted while the addition was queued";

/// Only clocks could order the two calls, and a wrong one would admit a removed user.
const REMOVED_BY_SIBLING: &str = "another of your devices has removed the user, and this device \
    had not received that when it queued the addition; repeat it only if it is the later decision";

const RENAMED_MEANWHILE: &str =
    "the group was renamed while this rename was queued; repeat it if it is still intended";

/// The notice of a cancellation may never have left the original.
const RESTORED: &str = "the change was restored from a backup; repeat it if it is still intended";

/// A membership change as it is stored until it is sealed.
#[derive(Debug, Serialize, Deserialize)]
pub enum QueuedChange {
    Grant {
        contacts: Vec<Contact>,
        role: Role,
    },
    Leave,
    Readmission {
        contacts: Vec<Contact>,
        role: Role,
    },
    Rename {
        name: String,
    },
    /// The part of a restored removal from all groups that was not made. It always has an error.
    RestoredRemoval {
        user: UserId,
        name: String,
    },
}

impl QueuedChange {
    fn edit_grant(&mut self) -> Option<(&mut Vec<Contact>, Role)> {
        match self {
            Self::Grant { contacts, role } | Self::Readmission { contacts, role } => {
                Some((contacts, *role))
            }
            Self::Leave | Self::Rename { .. } | Self::RestoredRemoval { .. } => None,
        }
    }
}

/// A row of `queued_changes`.
struct QueueEntry {
    position: i64,
    /// The position of the last draft that precedes it.
    after_operation: i64,
    change: QueuedChange,
    /// The group's control heads at the time of the call.
    heads: Vec<EventId>,
    /// Why it can never be sealed.
    error: Option<String>,
    call_time: i64,
}

/// A [`QueuedChange`] that nothing blocks.
enum ReadyChange {
    Grant(SealPermit, Admission, Role),
    Rename(SealPermit, String),
    Leave,
}

/// One user of a [`QueueEntry`].
struct QueuedGrant<'a> {
    user: UserId,
    role: Role,
    heads: &'a [EventId],
    call_time: i64,
}

impl Engine {
    /// Takes a user out of the group's queued and failed additions, or with `only_failed` out of the
    /// failed ones. It never changes the membership, and fails if there is no such addition.
    pub fn cancel_addition(
        &mut self,
        group_id: model::GroupId,
        user_id: UserId,
        only_failed: bool,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.groups.get_joined_group(group_id)?;
            match transaction.cancel_queued_grants(group_id, user_id, only_failed)? {
                true => Ok(()),
                false => Err(Error::from_unknown_id("queued addition of user", user_id)),
            }
        })
    }
}

impl Transaction<'_> {
    /// Seals the group's outbox if the group is synced, and returns whether anything remains.
    pub(crate) fn has_unsealed_work(&mut self, topic: Topic) -> Result<bool, Error> {
        while self.has_outbox_entries(topic)?
            && self.seal_outbox(topic, Timing::AfterSync)?.is_none()
        {}
        self.has_outbox_entries(topic)
    }

    pub(crate) fn queue_change(
        &mut self,
        topic: Topic,
        change: &QueuedChange,
    ) -> Result<(), Error> {
        self.memory.groups_with_work.insert(topic);
        self.prepare_outbox_entry(topic)?;
        self.insert_change(topic, change, None)?;
        self.update_invitee_inboxes(topic)
    }

    /// Lists the group's queued and failed changes for each user, oldest first. It omits the restored
    /// ones that have been made or superseded since.
    pub fn describe_queued_changes(
        &mut self,
        topic: Topic,
    ) -> Result<Vec<model::QueuedChange>, Error> {
        let mut changes = Vec::new();
        for QueueEntry { change, error, heads, .. } in self.list_queued_changes(topic)? {
            let (contacts, role) = match change {
                QueuedChange::Grant { mut contacts, role }
                | QueuedChange::Readmission { mut contacts, role } => {
                    if error.as_deref() == Some(RESTORED) {
                        let group = self.groups.get_joined_group(topic)?;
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
                        && self.was_removed_since(topic, self.get_user_id()?, &heads)? =>
                {
                    continue;
                }
                QueuedChange::Leave => (vec![(*self.get_signer()?.contact).clone()], None),
                QueuedChange::RestoredRemoval { user, name }
                    if self.is_granted_in(topic, user)?
                        && !self.was_removed_since(topic, user, &heads)? =>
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

    /// Returns true if the group has a removal or leave of `user` outside the pasts of `heads`.
    pub(crate) fn was_removed_since(
        &mut self,
        topic: Topic,
        user: UserId,
        heads: &[EventId],
    ) -> Result<bool, Error> {
        Ok(self.groups.get_joined_group(topic)?.has_exclusion_outside(user, Role::Member, heads))
    }

    /// Counts the users in the group's additions and removals that a restore has failed.
    pub(crate) fn count_restored_changes(&mut self, topic: Topic) -> Result<u64, Error> {
        let query = "SELECT 1 FROM queued_changes WHERE topic = ? AND error = ?";
        if !self.gate.has_row(query, (topic.0, RESTORED))? {
            return Ok(0);
        }
        let changes = self.describe_queued_changes(topic)?;
        Ok(changes.iter().filter(|it| it.error.as_deref() == Some(RESTORED)).count() as u64)
    }

    /// Shows a failed removal if `user` is a member of the group and this user is its admin.
    pub(crate) fn fail_restored_removal(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<(), Error> {
        let group = self.groups.get_joined_group(topic)?;
        let view = group.get_current_view();
        let is_admin =
            view.find_member(self.get_user_id()?).is_some_and(|own| own.role == Role::Admin);
        let Some(member) = view.find_member(user).filter(|_| is_admin) else { return Ok(()) };
        let change = QueuedChange::RestoredRemoval { user, name: member.name.to_string() };
        self.insert_change(topic, &change, Some(RESTORED))
    }

    /// Lists the users whom only changes behind the queued send `id` add, and this user for a leave.
    pub fn list_later_users(
        &mut self,
        topic: Topic,
        id: model::OperationId,
    ) -> Result<Vec<UserId>, Error> {
        let position = self.operations.find_queued_position(id)?;
        let (own_user, mut users) = (self.get_user_id()?, Vec::new());
        let group = self.groups.get_joined_group(topic)?;
        let Some(position) = position else { return Ok(users) };
        let mut readers =
            BTreeSet::from_iter(group.get_current_view().members.iter().map(|it| it.user));
        for mut entry in
            self.list_queued_changes(topic)?.into_iter().filter(|it| it.error.is_none())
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

    /// Puts the group's drafts after `last_position` ahead of the first queued change of one of
    /// `users`. That change, and the changes and drafts behind it, keep their order.
    pub fn move_drafts_ahead(
        &mut self,
        topic: Topic,
        last_position: i64,
        users: &[UserId],
    ) -> Result<(), Error> {
        let own_user = self.get_user_id()?;
        let has_user = |entry: &QueueEntry| match &entry.change {
            QueuedChange::Grant { contacts, .. } | QueuedChange::Readmission { contacts, .. } => {
                contacts.iter().any(|contact| users.contains(&contact.log.user_id()))
            }
            QueuedChange::Leave => users.contains(&own_user),
            QueuedChange::Rename { .. } | QueuedChange::RestoredRemoval { .. } => false,
        };
        let mut entries = self.list_queued_changes(topic)?.into_iter();
        let Some(first) = entries.find(|entry| entry.error.is_none() && has_user(entry)) else {
            return Ok(());
        };
        let moved =
            self.operations.move_drafts_to_end(topic, first.after_operation, last_position)?;
        let Some((base, offset)) = moved else { return Ok(()) };
        let update = "UPDATE queued_changes
                      SET after_operation = min(max(after_operation, ?1) + ?2, ?3)
                      WHERE topic = ?4 AND position >= ?5";
        let new_last_position = self.operations.get_last_operation_position()?;
        self.gate.execute(update, (base, offset, new_last_position, topic.0, first.position))?;
        Ok(())
    }

    /// Fails every queued change, which may have been cancelled or have failed since. Call it on a
    /// store that was just restored.
    pub fn fail_restored_grants(&mut self) -> Result<(), Error> {
        let update = "UPDATE queued_changes SET error = ? WHERE error IS NULL";
        Ok(self.gate.execute(update, [RESTORED]).map(drop)?)
    }

    /// Fails the queued grant of `user` from `call_time`, which another copy of this store has
    /// cancelled. The other users of that call stay queued.
    pub fn receive_addition_cancellation(
        &mut self,
        topic: Topic,
        user: UserId,
        call_time: i64,
    ) -> Result<(), Error> {
        let is_cancelled = |grant: QueuedGrant| grant.user == user && grant.call_time == call_time;
        self.fail_queued_grants(topic, WAS_CANCELLED, is_cancelled).map(drop)
    }

    /// Fails the queued grants of `user`, whom a sibling has removed. Returns whether it had any.
    pub(crate) fn fail_removed_grants(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<bool, Error> {
        self.fail_queued_grants(topic, REMOVED_BY_SIBLING, |grant| grant.user == user)
    }

    /// Fails the queued grants of users who have been excluded since the call. Returns whether there
    /// were any.
    pub(crate) fn fail_excluded_grants(&mut self, topic: Topic) -> Result<bool, Error> {
        let group = self.groups.get_joined_group(topic)?;
        self.fail_queued_grants(topic, EXCLUDED_MEANWHILE, |grant| {
            group.has_exclusion_outside(grant.user, grant.role, grant.heads)
        })
    }

    /// Makes the queued grants of `user` follow the group's current events. Call
    /// [`Self::fail_excluded_grants`] before authoring those that were requested earlier.
    pub(crate) fn rebase_queued_grants(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let heads = codec::encode(&self.groups.get_joined_group(topic)?.list_heads());
        for mut entry in self.list_queued_changes(topic)? {
            if let Some((contacts, _)) = entry.change.edit_grant()
                && contacts.iter().any(|contact| contact.log.user_id() == user)
            {
                let update = "UPDATE queued_changes SET heads = ? WHERE position = ?";
                self.gate.execute(update, (&heads, entry.position))?;
            }
        }
        Ok(())
    }

    /// Fails the grants that `is_selected` returns true for, and returns whether there were any. The
    /// other users of their calls stay queued.
    fn fail_queued_grants(
        &mut self,
        topic: Topic,
        error: &str,
        is_selected: impl Fn(QueuedGrant) -> bool,
    ) -> Result<bool, Error> {
        let mut has_failed = false;
        for entry in self.list_queued_changes(topic)?.into_iter().filter(|it| it.error.is_none()) {
            let QueueEntry { position, mut change, ref heads, call_time, .. } = entry;
            let Some((contacts, role)) = change.edit_grant() else { continue };
            let selected = Vec::from_iter(contacts.extract_if(.., |contact| {
                is_selected(QueuedGrant { user: contact.log.user_id(), role, heads, call_time })
            }));
            if selected.is_empty() {
                continue;
            }
            match contacts.is_empty() {
                true => self.delete_queued_change(position)?,
                false => self.replace_change(position, &change)?,
            }
            self.insert_change(
                topic,
                &QueuedChange::Grant { contacts: selected, role },
                Some(error),
            )?;
            has_failed = true;
        }
        if has_failed {
            self.update_invitee_inboxes(topic)?;
        }
        Ok(has_failed)
    }

    fn list_queued_changes(&self, topic: Topic) -> Result<Vec<QueueEntry>, Error> {
        let query = "SELECT position, after_operation, change, heads, error, call_time
                     FROM queued_changes WHERE topic = ? ORDER BY position";
        let rows = self.gate.query_all(query, [topic.0], |row| row.try_into())?;
        let parse = |row: (_, _, Vec<u8>, Vec<u8>, _, _)| {
            let (position, after_operation, change, heads, error, call_time) = row;
            let (change, heads) = (decode(&change)?, decode(&heads)?);
            Ok(QueueEntry { position, after_operation, change, heads, error, call_time })
        };
        rows.into_iter().map(parse).collect()
    }

    /// Returns the position of the last draft before the group's first queued change.
    pub(crate) fn find_first_change_position(&self, topic: Topic) -> Result<Option<i64>, Error> {
        let query = "SELECT after_operation FROM queued_changes
                     WHERE topic = ? AND error IS NULL ORDER BY position";
        Ok(self.gate.query_optional(query, [topic.0], |row| row.get(0))?)
    }

    /// Returns what blocks the group's first queued change.
    pub(crate) fn find_first_change_blocker(
        &mut self,
        topic: Topic,
        timing: Timing,
    ) -> Result<Option<SealingBlocker>, Error> {
        let Some(mut entry) = self.find_first_change(topic)? else { return Ok(None) };
        Ok(self.prepare_queued_change(topic, &mut entry.change, timing)?.err())
    }

    /// Seals or fails the group's first queued change, or returns what blocks it. A grant takes along the
    /// following ones that precede the draft at `draft_position`.
    pub(crate) fn seal_first_change(
        &mut self,
        topic: Topic,
        draft_position: i64,
        timing: Timing,
    ) -> Result<Option<SealingBlocker>, Error> {
        // The next change may follow further drafts.
        if self.fail_excluded_grants(topic)? {
            return Ok(None);
        }
        let Some(entry) = self.find_first_change(topic)? else { return Ok(None) };
        let QueueEntry { position, mut change, heads, .. } = entry;
        let (group, own_user) = (self.groups.get_joined_group(topic)?, self.get_user_id()?);
        let was_excluded = group.has_exclusion_outside(own_user, Role::Member, &heads);
        let new_name = group.has_rename_outside(None, &heads).then(|| group.get_name().to_owned());
        drop(group);
        let mut positions = vec![position];
        let result = match self.prepare_queued_change(topic, &mut change, timing)? {
            Err(blocker) => return Ok(Some(blocker)),
            Ok(ReadyChange::Grant(permit, mut admission, role)) => {
                positions.extend(self.extend_grant(
                    topic,
                    &mut admission,
                    role,
                    draft_position,
                    timing,
                )?);
                self.grant(&permit, &admission, role)
            }
            Ok(ReadyChange::Rename(_, name)) if new_name.is_some_and(|it| it != name) => {
                return self.fail_change(position, RENAMED_MEANWHILE).map(|()| None);
            }
            Ok(ReadyChange::Rename(permit, name)) => self.rename_group(&permit, &name),
            // The user has left since the call, and has been granted again.
            Ok(ReadyChange::Leave) if was_excluded => Ok(()),
            Ok(ReadyChange::Leave) => self.leave(topic, None),
        };
        match result {
            Err(error) if error.is_refused_by_rules() => {
                self.fail_change(position, &error.to_string())?
            }
            Err(error) => return Err(error),
            Ok(()) => positions.into_iter().try_for_each(|it| self.delete_queued_change(it))?,
        }
        Ok(None)
    }

    /// Adds to `admission`, which is the first queued change, the ready grants that follow it directly.
    /// Returns their positions. It takes only users who are new to the group, so a refusal of the event
    /// has no cause among them.
    fn extend_grant(
        &mut self,
        topic: Topic,
        admission: &mut Admission,
        role: Role,
        draft_position: i64,
        timing: Timing,
    ) -> Result<Vec<i64>, Error> {
        let (group, mut positions) = (self.groups.get_joined_group(topic)?, Vec::new());
        let known_users = BTreeSet::from_iter(group.iter_granted_users());
        let are_new =
            |it: &Admission| it.list_users().iter().all(|user| !known_users.contains(user));
        let room = MAX_MEMBERS.saturating_sub(group.get_current_view().members.len());
        if role != Role::Member || !are_new(admission) {
            return Ok(positions);
        }
        let entries = self.list_queued_changes(topic)?.into_iter().filter(|it| it.error.is_none());
        let mut length = 0;
        for mut entry in entries.skip(1).take_while(|it| it.after_operation < draft_position) {
            length += codec::encode(&entry.change).len();
            let Ok(ReadyChange::Grant(_, next, Role::Member)) =
                self.prepare_queued_change(topic, &mut entry.change, timing)?
            else {
                break;
            };
            let user_count = admission.list_users().len() + next.list_users().len();
            if !are_new(&next)
                || user_count > room.min(MAX_BATCH_USER_COUNT)
                || length > MAX_BATCH_LENGTH
            {
                break;
            }
            admission.append(next);
            positions.push(entry.position);
        }
        Ok(positions)
    }

    fn find_first_change(&self, topic: Topic) -> Result<Option<QueueEntry>, Error> {
        Ok(self.list_queued_changes(topic)?.into_iter().find(|entry| entry.error.is_none()))
    }

    fn prepare_queued_change(
        &mut self,
        topic: Topic,
        change: &mut QueuedChange,
        timing: Timing,
    ) -> Result<Result<ReadyChange, SealingBlocker>, Error> {
        let is_readmission = matches!(change, QueuedChange::Readmission { .. });
        if let QueuedChange::Rename { name } = change {
            let verdict = self.find_sealing_blocker(topic, Subject::Change, timing)?;
            return Ok(verdict.map(|permit| ReadyChange::Rename(permit, name.clone())));
        }
        let Some((contacts, role)) = change.edit_grant() else {
            return Ok(self.find_leave_blocker(topic, timing)?.map_or(Ok(ReadyChange::Leave), Err));
        };
        let mut admission = Admission::from_contacts(contacts.clone());
        admission.is_readmission = is_readmission;
        let outdated_users = self.list_outdated_lookups(topic)?;
        for user in admission.list_users().into_iter().filter(|it| !outdated_users.contains(it)) {
            admission.lookups.extend(self.find_lookup_outcome(topic, user)?.map(|it| (user, it)));
        }
        let verdict = self.find_sealing_blocker(topic, Subject::Grant(&admission), timing)?;
        let is_addition = role == Role::Member && !is_readmission && timing == Timing::AfterSync;
        if verdict.is_ok() && is_addition && self.awaits_batch(topic)? {
            self.join_batch(topic, ChangeKind::Addition);
            return Ok(Err(SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new())));
        }
        Ok(verdict.map(|permit| ReadyChange::Grant(permit, admission, role)))
    }

    /// Returns the group's queued or failed rename, with its position. There is at most one.
    pub fn find_queued_rename(
        &self,
        topic: Topic,
    ) -> Result<Option<(i64, model::QueuedRename)>, Error> {
        Ok(self.list_queued_changes(topic)?.into_iter().find_map(|entry| match entry.change {
            QueuedChange::Rename { name } => {
                Some((entry.position, model::QueuedRename { name, error: entry.error }))
            }
            _ => None,
        }))
    }

    /// Like [`Self::find_queued_rename`], without a failed rename that has been made since, as by the
    /// original of a restored store.
    pub fn describe_queued_rename(
        &mut self,
        topic: Topic,
    ) -> Result<Option<model::QueuedRename>, Error> {
        let group = self.groups.get_joined_group(topic)?;
        Ok(self.list_queued_changes(topic)?.into_iter().find_map(|entry| {
            let QueuedChange::Rename { name } = entry.change else { return None };
            let is_made =
                name == group.get_name() || group.has_rename_outside(Some(&name), &entry.heads);
            (entry.error.is_none() || !is_made)
                .then_some(model::QueuedRename { name, error: entry.error })
        }))
    }

    /// Deletes the group's queued or failed rename, and returns whether it had one.
    pub(crate) fn cancel_queued_rename(&mut self, topic: Topic) -> Result<bool, Error> {
        let Some((position, _)) = self.find_queued_rename(topic)? else { return Ok(false) };
        self.delete_queued_change(position).map(|()| true)
    }

    pub fn has_queued_leave(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_changes WHERE topic = ? AND change = ? AND error IS NULL";
        Ok(self.gate.has_row(query, (topic.0, codec::encode(&QueuedChange::Leave)))?)
    }

    /// Lists each contact of the group's queued grants with its role, oldest first.
    pub(crate) fn list_queued_grants(&self, topic: Topic) -> Result<Vec<(Contact, Role)>, Error> {
        let mut grants = Vec::new();
        for mut entry in self.list_queued_changes(topic)? {
            if let Some((contacts, role)) =
                entry.change.edit_grant().filter(|_| entry.error.is_none())
            {
                grants.extend(contacts.drain(..).map(|contact| (contact, role)));
            }
        }
        Ok(grants)
    }

    /// Lowers the role in the queued grants of `user` to member, and returns whether it has any.
    pub(crate) fn demote_queued_grants(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<bool, Error> {
        let mut has_grant = false;
        // A split changes the positions of the later entries.
        for mut entry in self.list_queued_changes(topic)?.into_iter().rev() {
            let is_readmission = matches!(entry.change, QueuedChange::Readmission { .. });
            let Some((contacts, role)) =
                entry.change.edit_grant().filter(|_| entry.error.is_none())
            else {
                continue;
            };
            let demoted = Vec::from_iter(contacts.extract_if(.., |it| it.log.user_id() == user));
            has_grant |= !demoted.is_empty();
            if demoted.is_empty() || role == Role::Member {
                continue;
            }
            let change = match is_readmission {
                true => QueuedChange::Readmission { contacts: demoted, role: Role::Member },
                false => QueuedChange::Grant { contacts: demoted, role: Role::Member },
            };
            if contacts.is_empty() {
                self.replace_change(entry.position, &change)?;
            } else {
                self.replace_change(entry.position, &entry.change)?;
                self.insert_change_after(topic, entry.position, &change)?;
            }
        }
        Ok(has_grant)
    }

    /// Like [`Self::update_invitee_inboxes`], for every group.
    pub(crate) fn load_invitee_inboxes(&mut self) -> Result<(), Error> {
        self.memory.invitee_inboxes.clear();
        let query = "SELECT topic FROM queued_changes WHERE error IS NULL";
        let mut topics =
            BTreeSet::from_iter(self.gate.query_all(query, [], |row| row.get(0).map(Topic))?);
        topics.extend(self.deferred_events.list_keyring_topics()?);
        topics.into_iter().try_for_each(|topic| self.update_invitee_inboxes(topic))
    }

    /// Call it after each change of the group's queued grants and links.
    pub(crate) fn update_invitee_inboxes(&mut self, topic: Topic) -> Result<(), Error> {
        let grants = self.list_queued_grants(topic)?;
        let devices = grants.iter().flat_map(|(contact, _)| contact.log.iter_live_devices());
        let mut ids = self.deferred_events.list_keyring_devices(topic)?;
        ids.retain(|&id| self.memory.contact.as_ref().is_some_and(|own| own.log.is_live(id)));
        ids.extend(devices.map(|device| device.id));
        let inboxes = BTreeSet::from_iter(ids.iter().map(|id| id.derive_inbox_topic()));
        match inboxes.is_empty() {
            true => self.memory.invitee_inboxes.remove(&topic),
            false => self.memory.invitee_inboxes.insert(topic, inboxes),
        };
        Ok(())
    }

    /// Deletes the group's queued and failed leaves.
    pub(crate) fn cancel_queued_leaves(&mut self, topic: Topic) -> Result<(), Error> {
        let delete = "DELETE FROM queued_changes WHERE topic = ? AND change = ?";
        self.gate.execute(delete, (topic.0, codec::encode(&QueuedChange::Leave)))?;
        Ok(())
    }

    /// Marks the group's last queued change as the promotion of a leave's successor.
    pub(crate) fn mark_succession(&mut self, topic: Topic) -> Result<(), Error> {
        let update = "UPDATE queued_changes SET is_succession = 1 WHERE position =
                      (SELECT max(position) FROM queued_changes WHERE topic = ? AND error IS NULL)";
        Ok(self.gate.execute(update, [topic.0]).map(drop)?)
    }

    /// Deletes the promotion that an earlier leave has queued for its successor.
    pub(crate) fn cancel_succession(&mut self, topic: Topic) -> Result<(), Error> {
        self.gate
            .execute("DELETE FROM queued_changes WHERE topic = ? AND is_succession", [topic.0])?;
        self.update_invitee_inboxes(topic)
    }

    pub(crate) fn has_queued_promotion(&self, topic: Topic, user: UserId) -> Result<bool, Error> {
        let mut grants = self.list_queued_grants(topic)?.into_iter();
        Ok(grants.any(|(contact, role)| role == Role::Admin && contact.log.user_id() == user))
    }

    /// Takes `user` out of the queued grants, or only out of the failed ones, and discards its failed
    /// removal or leave. Returns whether it was in any.
    pub(crate) fn cancel_queued_grants(
        &mut self,
        topic: Topic,
        user: UserId,
        only_failed: bool,
    ) -> Result<bool, Error> {
        let mut has_cancelled = false;
        let is_own_discard = user == self.get_signer()?.contact.log.user_id();
        for mut entry in self.list_queued_changes(topic)? {
            if matches!(entry.change, QueuedChange::RestoredRemoval { user: target, .. } if target == user)
                || (is_own_discard
                    && entry.error.is_some()
                    && matches!(entry.change, QueuedChange::Leave))
            {
                self.delete_queued_change(entry.position)?;
                has_cancelled = true;
            }
            let Some((contacts, _)) = entry.change.edit_grant() else { continue };
            let is_target = |contact: &mut Contact| contact.log.user_id() == user;
            if only_failed && entry.error.is_none()
                || contacts.extract_if(.., is_target).count() == 0
            {
                continue;
            }
            has_cancelled = true;
            if entry.error.is_none() {
                let item = NoticeItem::CancelledAddition {
                    group: topic,
                    user,
                    call_time: entry.call_time,
                };
                self.publish_cancellation(&item)?;
            }
            if contacts.is_empty() {
                self.delete_queued_change(entry.position)?;
            } else {
                self.replace_change(entry.position, &entry.change)?;
            }
        }
        if has_cancelled {
            self.update_invitee_inboxes(topic)?;
        }
        Ok(has_cancelled)
    }

    pub(crate) fn insert_change(
        &mut self,
        topic: Topic,
        change: &QueuedChange,
        error: Option<&str>,
    ) -> Result<(), Error> {
        let heads = codec::encode(&self.groups.get_joined_group(topic)?.list_heads());
        let insert =
            "INSERT INTO queued_changes (topic, after_operation, change, heads, error, call_time)
                      VALUES (?, ?, ?, ?, ?, ?)";
        let after_operation = self.operations.find_last_draft_position(topic)?.unwrap_or(0);
        let now = (self.memory.environment.clock)().duration_since(UNIX_EPOCH).unwrap_or_default();
        let call_time = now.as_nanos() as i64;
        self.gate.execute(
            insert,
            (topic.0, after_operation, codec::encode(change), heads, error, call_time),
        )?;
        Ok(())
    }

    /// Inserts `change` as a part of the call at `position`, ahead of the group's later changes.
    fn insert_change_after(
        &self,
        topic: Topic,
        position: i64,
        change: &QueuedChange,
    ) -> Result<(), Error> {
        let query =
            "SELECT position FROM queued_changes WHERE topic = ? AND position > ? ORDER BY 1";
        let later_positions: Vec<i64> =
            self.gate.query_all(query, (topic.0, position), |row| row.get(0))?;
        let insert = "INSERT INTO queued_changes (topic, after_operation, change, heads, call_time)
                      SELECT topic, after_operation, ?, heads, call_time
                      FROM queued_changes WHERE position = ?";
        self.gate.execute(insert, (codec::encode(change), position))?;
        for later_position in later_positions {
            let update = "UPDATE queued_changes
                          SET position = (SELECT max(position) + 1 FROM queued_changes)
                          WHERE position = ?";
            self.gate.execute(update, [later_position])?;
        }
        Ok(())
    }

    fn replace_change(&self, position: i64, change: &QueuedChange) -> Result<(), Error> {
        let update = "UPDATE queued_changes SET change = ? WHERE position = ?";
        self.gate.execute(update, (codec::encode(change), position))?;
        Ok(())
    }

    fn fail_change(&self, position: i64, error: &str) -> Result<(), Error> {
        let update = "UPDATE queued_changes SET error = ? WHERE position = ?";
        Ok(self.gate.execute(update, (error, position)).map(drop)?)
    }

    fn delete_queued_change(&self, position: i64) -> Result<(), Error> {
        self.gate.execute("DELETE FROM queued_changes WHERE position = ?", [position])?;
        Ok(())
    }
}
