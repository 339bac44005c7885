//! Who may author which control event.

use std::collections::BTreeSet;

use hoska_wire::EventId;
use hoska_wire::signature::Signature;

use super::Evaluation;
use crate::amendment::Amendment;
use crate::control::{
    CREATOR_LEAVE_CONTEXT, ControlEvent, GroupInfo, MAX_MEMBERS, MAX_NAME_LENGTH, Operation, Role,
};
use crate::error::Rejection;
use crate::identity::{Author, Contact, DeviceKeys, UserId, UserLog};
use crate::membership::change_log::{CREATE_INDEX, Grant, Rank};

impl<'a> Evaluation<'a> {
    /// Checks the author, operation and signatures of `event` against this past, which for a key
    /// event includes the logs that it carries.
    pub(crate) fn check_permission(
        &mut self,
        event: &ControlEvent,
        is_direct: bool,
    ) -> Result<(), Rejection> {
        let author = event.author();
        let operation = &event.body.operation;
        let keys = match operation {
            Operation::Create { contacts, .. } => find_creator_keys(author, contacts),
            _ => self.find_member_keys(author),
        };
        event.verify_signature(&keys.ok_or(Rejection::NotLive)?.signing_key)?;
        match operation {
            Operation::Create { info, contacts } => check_creation(info, contacts),
            Operation::Rotate { logs, former_logs, .. } => {
                for user in logs.iter().map(UserLog::user_id) {
                    self.iter_grants(user).next().ok_or(Rejection::NotMember(user))?;
                }
                Ok(UserLog::verify_all(logs.iter().chain(former_logs))?)
            }
            Operation::Grant { authority, grants } => {
                self.find_admin_rank(author.user, *authority)?;
                let is_new =
                    |contact: &Contact| self.iter_grants(contact.log.user_id()).count() == 0;
                if is_direct && grants.iter().any(|(contact, _)| is_new(contact)) {
                    return Err(Rejection::DirectConversation);
                }
                check_contacts(grants.iter().map(|(contact, _)| contact))
            }
            Operation::Remove { .. } if is_direct => Err(Rejection::DirectConversation),
            Operation::Remove { authority, removals } => {
                let rank = self.find_admin_rank(author.user, *authority)?;
                check_users(removals.iter().map(|removal| removal.user))?;
                removals.iter().try_for_each(|removal| {
                    let grants = self.list_live_grants(removal.user);
                    self.check_target(removal.user, &grants, rank)
                })
            }
            Operation::Leave { authority, recovery_signature, .. } => {
                self.find_authority(author.user, *authority)?;
                if self.needs_recovery_key(author.user) {
                    self.check_recovery_signature(event, recovery_signature.as_ref())?;
                }
                Ok(())
            }
            Operation::Amend { authority, .. } => {
                self.find_authority(author.user, *authority)?;
                let mut targets = BTreeSet::new();
                for amendment in event.list_amendments() {
                    let target = self.check_amendment(event, &amendment, *authority, is_direct)?;
                    if let Some(user) = target.filter(|&user| !targets.insert(user)) {
                        return Err(Rejection::DuplicateUser(user));
                    }
                }
                Ok(())
            }
        }
    }

    /// Returns the most senior live grant of `user` that has the admin role.
    pub(super) fn find_admin_grant(&mut self, user: UserId) -> Option<&'a Grant> {
        let mut grants = self.list_live_grants(user).into_iter();
        grants.find(|grant| self.get_role(user, grant) == Role::Admin)
    }

    /// Returns the user that `amendment` excludes or promotes, if any.
    fn check_amendment(
        &mut self,
        event: &ControlEvent,
        amendment: &Amendment,
        authority: EventId,
        is_direct: bool,
    ) -> Result<Option<UserId>, Rejection> {
        let author = event.author().user;
        match *amendment {
            Amendment::Remove { .. }
            | Amendment::Demote { .. }
            | Amendment::Close
            | Amendment::Succeed { .. }
                if is_direct =>
            {
                Err(Rejection::DirectConversation)
            }
            // The target may be dropped, which a ratification would otherwise undo.
            Amendment::Remove { user } => {
                let rank = self.find_admin_rank(author, authority)?;
                self.check_removable(user, rank).map(|()| Some(user))
            }
            Amendment::Demote { user } => {
                let rank = self.find_admin_rank(author, authority)?;
                let grant = self.find_admin_grant(user).ok_or(Rejection::TargetNotAdmin(user))?;
                if user != author {
                    self.check_target(user, &[grant], rank)?;
                }
                Ok(Some(user))
            }
            Amendment::Leave { recovery_signature: None } => Ok(Some(author)),
            Amendment::Leave { recovery_signature: Some(ref signature) } => {
                self.check_recovery_signature(event, Some(signature)).map(|()| Some(author))
            }
            Amendment::Cutoff { user, .. } if user == author => Ok(None),
            Amendment::Ratify { user, .. }
            | Amendment::RatifyMessages { user }
            | Amendment::Cutoff { user, .. }
            | Amendment::Restore { user, .. } => {
                self.find_admin_rank(author, authority)?;
                self.iter_grants(user).next().map(|_| None).ok_or(Rejection::NotMember(user))
            }

            Amendment::Rename { .. }
            | Amendment::CutoffTime { .. }
            | Amendment::DismissKeys { .. } => Ok(None),
            Amendment::Close | Amendment::SetUnsyncedSealing { .. } => {
                self.find_admin_rank(author, authority).map(|_| None)
            }

            Amendment::Succeed { ref name } => {
                check_name(name)?;
                let is_successor = self.find_successor() == Some(author);
                is_successor.then_some(Some(author)).ok_or(Rejection::NotSuccessor)
            }
        }
    }

    /// Checks that `target` has a grant that is not ended, and no such admin grant as senior as
    /// `author_rank`.
    pub(super) fn check_removable(
        &self,
        target: UserId,
        author_rank: Rank,
    ) -> Result<(), Rejection> {
        let is_unended =
            |grant: &&Grant| self.iter_ending_removals(target, grant.change).next().is_none();
        let grants = Vec::from_iter(self.iter_grants(target).filter(is_unended));
        self.check_target(target, &grants, author_rank)
    }

    /// Returns true if `author` is an admin that outranks every live admin grant of `target`.
    pub(crate) fn can_remove(&mut self, author: UserId, target: UserId) -> bool {
        let change_log = self.change_log;
        let [author_rank, target_rank] =
            [author, target].map(|user| Some(change_log.get_rank(self.find_admin_grant(user)?)));
        author_rank.is_some_and(|rank| target_rank.is_none_or(|other| rank < other))
    }

    /// Returns the keys of `author` if it is a live device of a member.
    pub(crate) fn find_member_keys(&mut self, author: Author) -> Option<DeviceKeys> {
        self.list_live_grants(author.user).first()?;
        self.find_live_device(author)
    }

    /// Without this rule, the creator's revoked phone could backdate a leave that voids every later
    /// grant and leaves no admin to repair them.
    pub(crate) fn needs_recovery_key(&self, user: UserId) -> bool {
        user == self.change_log.get_creator()
            && self.iter_ending_removals(user, CREATE_INDEX).all(|removal| !removal.is_irrevocable)
    }

    fn check_recovery_signature(
        &mut self,
        event: &ControlEvent,
        signature: Option<&Signature>,
    ) -> Result<(), Rejection> {
        let user = event.author().user;
        let (Some(log), Some(key_id), Some(signature)) =
            (self.merge_logs(user), event.envelope.header().key_id(), signature)
        else {
            return Err(Rejection::RecoveryKeyRequired);
        };
        let verdict = log.recovery_key().verify(CREATOR_LEAVE_CONTEXT, &[&key_id.0], signature);
        verdict.map_err(|_| Rejection::RecoveryKeyRequired)
    }

    fn find_authority(&mut self, user: UserId, authority: EventId) -> Result<&'a Grant, Rejection> {
        let mut grants = self.list_live_grants(user).into_iter();
        grants
            .find(|grant| self.change_log.changes[grant.change].id == authority)
            .ok_or(Rejection::NotLive)
    }

    fn find_admin_rank(&mut self, user: UserId, authority: EventId) -> Result<Rank, Rejection> {
        let grant = self.find_authority(user, authority)?;
        (self.get_role(user, grant) == Role::Admin)
            .then(|| self.change_log.get_rank(grant))
            .ok_or(Rejection::NotAdmin)
    }

    fn check_target(
        &self,
        target: UserId,
        grants: &[&Grant],
        author_rank: Rank,
    ) -> Result<(), Rejection> {
        let is_senior = |grant: &&Grant| {
            self.get_role(target, grant) == Role::Admin
                && self.change_log.get_rank(grant) <= author_rank
        };
        if grants.is_empty() {
            Err(Rejection::NotMember(target))
        } else if grants.iter().any(is_senior) {
            Err(Rejection::Outranked(target))
        } else {
            Ok(())
        }
    }
}

fn find_creator_keys(author: Author, contacts: &[Contact]) -> Option<DeviceKeys> {
    let log =
        contacts.first().map(|creator| &creator.log).filter(|log| log.user_id() == author.user)?;
    log.find_live_keys(author.device)
}

fn check_creation(info: &GroupInfo, contacts: &[Contact]) -> Result<(), Rejection> {
    check_name(&info.name)?;
    if info.is_direct && contacts.len() != 2 {
        return Err(Rejection::DirectConversation);
    }
    check_contacts(contacts.iter())
}

fn check_contacts<'a>(
    contacts: impl ExactSizeIterator<Item = &'a Contact> + Clone,
) -> Result<(), Rejection> {
    check_users(contacts.clone().map(|contact| contact.log.user_id()))?;
    contacts.clone().try_for_each(|contact| check_name(&contact.name))?;
    Ok(UserLog::verify_all(contacts.map(|contact| &contact.log))?)
}

fn check_users(mut users: impl ExactSizeIterator<Item = UserId>) -> Result<(), Rejection> {
    if !(1..=MAX_MEMBERS).contains(&users.len()) {
        return Err(Rejection::UserCount(users.len()));
    }
    let mut seen = BTreeSet::new();
    users
        .find(|user| !seen.insert(*user))
        .map_or(Ok(()), |user| Err(Rejection::DuplicateUser(user)))
}

fn check_name(name: &str) -> Result<(), Rejection> {
    if name.len() > MAX_NAME_LENGTH { Err(Rejection::NameTooLong(name.len())) } else { Ok(()) }
}
