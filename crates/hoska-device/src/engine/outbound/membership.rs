//! Creating groups, and adding and removing members.

use hoska_group::{
    AuthorError, GroupInfo, Notice, RecoveryKey, Rejection, Removal, UserLog, create_group,
};

use super::Admission;
use crate::Error;
use crate::engine::transaction::Transaction;
use crate::engine::{Engine, parse_recovery_key};
use crate::model::{GroupId, NewGroup, Role, UserId};

impl Engine {
    /// Creates a group with this user as its admin, and invites the contacts' devices.
    ///
    /// It knows only the revocations in this store. [`crate::Device::create_group`] asks relays first.
    pub fn create_group(&mut self, group: &NewGroup) -> Result<GroupId, Error> {
        self.create_prepared_group(group, &self.prepare_group(group)?)
    }

    /// Like [`Self::create_group`], with the result of [`Self::prepare_group`].
    pub fn create_prepared_group(
        &mut self,
        group: &NewGroup,
        admission: &Admission,
    ) -> Result<GroupId, Error> {
        let info = GroupInfo {
            name: group.name.clone(),
            is_direct: group.direct,
            predecessor: group.predecessor,
        };
        self.transact(|transaction| {
            let (signer, contacts) =
                (transaction.get_signer()?, transaction.update_contacts(admission)?);
            let rng = &mut transaction.memory.environment.rng;
            let authored =
                create_group(signer.as_local(), &signer.contact.name, info, &contacts, rng)?;
            let (group_id, key_id) = (authored.group, authored.secrets[0].0);
            transaction.submit_admission(authored, admission)?;
            // Only its inbox can tell this device of the group after a restore from an older backup.
            let invitation = Notice::Invitation { group: group_id, key_id };
            transaction.send_notice(&signer.secrets.public_keys(), &invitation)?;
            Ok(group_id)
        })
    }

    /// Adds members in one event. For a current member, this promotes it or updates its devices.
    ///
    /// Any member may update the devices of current members, because their logs are signed. A group's
    /// only admin can therefore return with the recovery key.
    ///
    /// It knows only the revocations in this store. [`crate::Device::add_members`] asks relays first.
    pub fn add_members(
        &mut self,
        group_id: GroupId,
        contacts: &[String],
        role: Role,
    ) -> Result<(), Error> {
        self.admit_members(group_id, &Admission::parse(contacts)?, role)
    }

    /// Like [`Self::add_members`], with parsed contacts.
    pub fn admit_members(
        &mut self,
        group_id: GroupId,
        admission: &Admission,
        role: Role,
    ) -> Result<(), Error> {
        let role = match role {
            Role::Member => hoska_group::Role::Member,
            Role::Admin => hoska_group::Role::Admin,
        };
        // The contacts' revocations bind this device even if the grant is refused.
        self.transact(|transaction| {
            admission.iter_logs().try_for_each(|log| transaction.record_revocations(log))
        })?;
        self.transact(|transaction| {
            let contacts = transaction.update_contacts(admission)?;
            // The rotation may already carry these logs.
            let is_device_update = {
                let group = transaction.get_joined_group(group_id)?;
                role == hoska_group::Role::Member
                    && !contacts.is_empty()
                    && contacts.iter().all(|contact| group.lacks_log_entries(&contact.log))
            };
            transaction.rotate_before_membership_event(group_id)?;
            let (signer, group) =
                (transaction.get_signer()?, transaction.get_joined_group(group_id)?);
            let (local, rng) = (signer.as_local(), &mut transaction.memory.environment.rng);
            let authored = match group.grant(local, &contacts, role, rng) {
                Err(AuthorError::Invalid(Rejection::NotAdmin)) if is_device_update => {
                    let logs: Vec<_> = contacts.into_iter().map(|contact| contact.log).collect();
                    group.rotate_key(local, &logs, None, rng)?
                }
                result => result?,
            };
            drop(group);
            transaction.submit_admission(authored, admission)?;
            let group = transaction.get_joined_group(group_id)?;
            let lacks_role = |&user: &UserId| {
                group.get_current_view().find_member(user).is_none_or(|member| member.role < role)
            };
            match admission.iter_logs().map(UserLog::user_id).find(lacks_role) {
                Some(user) => Err(Error::NotPermitted(format!(
                    "the grant to user {user} would be void, because a revocation in its contacts \
                     voids the admin grant that authorizes it"
                ))),
                None => Ok(()),
            }
        })
    }

    /// Removes a member or leaves. Only a group's creator needs `recovery_key`, to leave.
    pub fn remove_member(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        recovery_key: Option<&str>,
    ) -> Result<(), Error> {
        let recovery_key = recovery_key.map(parse_recovery_key).transpose()?;
        self.transact(|transaction| {
            transaction.remove_member(group_id, user_id, recovery_key.as_ref())
        })
    }

    /// Removes another user from every group in which this user may, and returns those groups.
    pub fn remove_user(&mut self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        self.transact(|transaction| {
            if user_id == transaction.get_user_id()? {
                return Err(Error::from_argument("user_id", "it is the caller's own"));
            }
            let mut group_ids = Vec::new();
            for topic in transaction.list_live_groups()? {
                if transaction
                    .get_joined_group(topic)?
                    .get_current_view()
                    .find_member(user_id)
                    .is_none()
                {
                    continue;
                }
                match transaction.remove_member(topic, user_id, None) {
                    Ok(()) => group_ids.push(topic),
                    // Permission is checked before the removal writes anything.
                    Err(Error::NotPermitted(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(group_ids)
        })
    }
}

impl Transaction<'_> {
    fn remove_member(
        &mut self,
        topic: GroupId,
        user: UserId,
        recovery_key: Option<&RecoveryKey>,
    ) -> Result<(), Error> {
        self.rotate_before_membership_event(topic)?;
        let signer = self.get_signer()?;
        let is_leave = user == signer.contact.log.user_id();
        if is_leave {
            // The drafts were written by a member, and would otherwise fail.
            self.seal_all_drafts(topic)?;
        }
        let last_seen = self.list_last_seen(topic, |author| author.user == user)?;
        let group = self.get_joined_group(topic)?;
        if group.get_current_view().find_member(user).is_none() {
            return Err(AuthorError::from(Rejection::NotMember(user)).into());
        }
        let rng = &mut self.memory.environment.rng;
        let authored = if is_leave {
            group.leave(signer.as_local(), last_seen, recovery_key, rng)?
        } else {
            group.remove(signer.as_local(), vec![Removal { user, last_seen }], rng)?
        };
        drop(group);
        self.submit(authored)
    }
}
