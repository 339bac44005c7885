//! A read-only description of what a control event requests, for feeds and logs.

use crate::amendment::Amendment;
use crate::control::{ControlEvent, Operation, Role};
use crate::identity::{Contact, UserId};

/// One item of a control event. It has no effect if the event is void.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Adds a user, promotes it or updates its devices.
    Grant {
        /// The target.
        user: UserId,
        /// The name in the target's contact.
        name: String,
        /// The granted role.
        role: Role,
    },
    /// Removes another user.
    Remove(UserId),
    /// Removes the author's user.
    Leave(UserId),
    /// Takes the admin role from a user.
    Demote(UserId),
    /// Accepts the membership events of an excluded user or device.
    Ratify(UserId),
    /// Decides which messages of an excluded user or device are late.
    Cutoff(UserId),
    /// Entitles a dropped user to the keys that it has missed.
    Restore(UserId),
    /// Carries a user's log, which links or revokes devices.
    UpdateDevices(UserId),
    /// Gives the group a new name.
    Rename(String),
    /// Closes the group.
    Close,
    /// Ends the wait for keys that no connected member can open.
    DismissKeys,
    /// Sets whether devices keep their drafts queued while relays cannot confirm the members.
    SetUnsyncedSealing {
        /// True if they do.
        is_held: bool,
    },
}

impl ControlEvent {
    /// Lists the items that this release understands. A plain key rotation has none.
    pub fn list_actions(&self) -> Vec<Action> {
        let author = self.author().user;
        match &self.body.operation {
            Operation::Create { contacts, .. } => {
                let roles = [Role::Admin].into_iter().chain(std::iter::repeat(Role::Member));
                contacts.iter().zip(roles).map(describe_grant).collect()
            }
            Operation::Rotate { logs, .. } => {
                logs.iter().map(|log| Action::UpdateDevices(log.user_id())).collect()
            }
            Operation::Grant { grants, .. } => {
                grants.iter().map(|(contact, role)| describe_grant((contact, *role))).collect()
            }
            Operation::Remove { removals, .. } => {
                removals.iter().map(|removal| Action::Remove(removal.user)).collect()
            }
            Operation::Leave { .. } => vec![Action::Leave(author)],
            Operation::Amend { .. } => {
                let amendments = self.list_amendments().into_iter();
                let mut actions =
                    Vec::from_iter(amendments.filter_map(|item| describe_amendment(item, author)));
                actions.dedup();
                actions
            }
        }
    }
}

fn describe_grant((contact, role): (&Contact, Role)) -> Action {
    Action::Grant { user: contact.log.user_id(), name: contact.name.clone(), role }
}

fn describe_amendment(amendment: Amendment, author: UserId) -> Option<Action> {
    Some(match amendment {
        Amendment::CutoffTime { .. } => return None,
        Amendment::Remove { user } => Action::Remove(user),
        Amendment::Leave { .. } => Action::Leave(author),
        Amendment::Demote { user } => Action::Demote(user),
        Amendment::Ratify { user, .. } | Amendment::RatifyMessages { user } => Action::Ratify(user),
        Amendment::Cutoff { user, .. } => Action::Cutoff(user),
        Amendment::Restore { user, .. } => Action::Restore(user),
        Amendment::Rename { name } => Action::Rename(name),
        Amendment::Close => Action::Close,
        Amendment::DismissKeys { .. } => Action::DismissKeys,
        Amendment::SetUnsyncedSealing { is_held } => Action::SetUnsyncedSealing { is_held },
        Amendment::Succeed { name } => Action::Grant { user: author, name, role: Role::Admin },
    })
}
