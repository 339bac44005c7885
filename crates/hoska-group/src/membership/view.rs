//! The members and devices that are live in one causal past.

use std::sync::Arc;

use hoska_wire::{Epoch, EventId, Topic};

use super::Evaluation;
use crate::control::Role;
use crate::identity::{Author, DeviceKeys, UserId, UserLog};

/// A user with at least one live grant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// The user.
    pub user: UserId,
    /// The display name in the user's most recent live grant.
    pub name: Arc<str>,
    /// The highest role among the user's live grants.
    pub role: Role,
    /// The event that holds the most senior live grant of that role.
    pub grant: EventId,
    /// The user's devices.
    pub log: UserLog,
}

/// A live device of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RosterEntry {
    /// The user and the device.
    pub author: Author,
    /// The device's public keys.
    pub keys: DeviceKeys,
    /// The create or membership event that admits the user.
    pub grant: EventId,
}

/// The state that a causal past gives. It does not depend on arrival order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// Sorted by user ID.
    pub members: Vec<Member>,
    /// The name in the deepest rename that is not void, if there is one.
    pub name: Option<Arc<str>>,
    /// Whether an admin has closed the group. Honest devices then seal no message and grant nobody.
    pub is_closed: bool,
    /// For each live device, its index in `members` and in that member's [`UserLog::devices`].
    roster: Vec<(u32, u32)>,
    /// Covers the live grants with their roles, and the members' generations and linked devices.
    pub(crate) state_hash: [u8; 32],
}

/// An applied key event. Clones are cheap and can go to other threads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyView {
    /// The key event.
    pub id: EventId,
    /// The key's group.
    pub group: Topic,
    /// The key's depth.
    pub epoch: Epoch,
    /// The users who may read under the key, and the devices that may write. Rotations with no
    /// change between them share it.
    pub view: Arc<View>,
}

impl View {
    /// Returns a member.
    pub fn find_member(&self, user: UserId) -> Option<&Member> {
        let index = self.members.binary_search_by_key(&user, |member| member.user).ok()?;
        Some(&self.members[index])
    }

    /// Iterates over the live devices by user ID, then device ID. A message names its author by an
    /// index into this order.
    pub fn iter_roster(&self) -> impl ExactSizeIterator<Item = RosterEntry> {
        self.roster.iter().map(|indices| self.build_entry(indices))
    }

    /// Returns the index of `author` in the roster.
    pub fn find_index(&self, author: Author) -> Option<usize> {
        self.roster.binary_search_by_key(&author, |indices| self.build_entry(indices).author).ok()
    }

    /// Returns the roster entry of `author`.
    pub fn find_entry(&self, author: Author) -> Option<RosterEntry> {
        self.find_index(author).map(|index| self.build_entry(&self.roster[index]))
    }

    fn build_entry(&self, &(member_index, device_index): &(u32, u32)) -> RosterEntry {
        let &Member { user, grant, ref log, .. } = &self.members[member_index as usize];
        let device = &log.devices()[device_index as usize];
        RosterEntry { author: Author { user, device: device.id }, keys: device.keys, grant }
    }
}

impl KeyView {
    /// Returns true if `user` is a member in the key's view. See also [`crate::Group::is_entitled`].
    pub fn has_member(&self, user: UserId) -> bool {
        self.view.find_member(user).is_some()
    }

    /// Returns the roster entry for a [`crate::Message::author_index`].
    pub fn get_author(&self, author_index: u32) -> Option<RosterEntry> {
        self.view.roster.get(author_index as usize).map(|indices| self.view.build_entry(indices))
    }
}

impl Evaluation<'_> {
    pub(crate) fn is_event_void(&mut self, id: EventId) -> bool {
        self.change_log.change_indices.get(&id).is_some_and(|&change| self.is_void(change))
    }

    pub(crate) fn has_void_admin_grant(&mut self, user: UserId) -> bool {
        self.iter_grants(user).any(|grant| grant.role == Role::Admin && self.is_void(grant.change))
    }

    pub(super) fn is_closed(&mut self) -> bool {
        let (change_log, past) = (self.change_log, self.past);
        change_log.closures.iter().any(|&change| past.contains(change) && !self.is_void(change))
    }

    /// Evaluates every user.
    pub(crate) fn build_view(&mut self) -> View {
        let change_log = self.change_log;
        let (mut members, mut roster, mut state) = (Vec::new(), Vec::new(), Vec::new());
        for &user in change_log.users.keys() {
            let grants = self.list_live_grants(user);
            let (Some(oldest), Some(newest)) = (grants.first(), grants.last()) else { continue };
            let Some(log) = self.merge_logs(user) else { continue };
            let admin_grant = grants.iter().find(|grant| self.get_role(user, grant) == Role::Admin);
            let (senior, role) =
                admin_grant.map_or((oldest, Role::Member), |grant| (grant, Role::Admin));
            let grant = change_log.changes[senior.change].id;

            // A user's state is one-byte tags with 32-byte IDs, and then its generation.
            let mut push_item = |tag: u8, id: &[u8; 32]| {
                state.push(tag);
                state.extend_from_slice(id);
            };
            push_item(b'U', &user.0);
            for grant in &grants {
                let tag = if self.get_role(user, grant) == Role::Admin { b'A' } else { b'M' };
                push_item(tag, &change_log.changes[grant.change].id.0);
            }
            for device in log.devices() {
                push_item(if device.is_revoked { b'R' } else { b'L' }, &device.id.0);
            }

            state.push(b'N');
            state.extend(log.generation().to_le_bytes());

            let live_devices =
                (0..).zip(log.devices()).filter(|(_, device)| log.is_live(device.id));
            roster.extend(live_devices.map(|(index, _)| (members.len() as u32, index)));
            members.push(Member { user, name: newest.name.clone(), role, grant, log });
        }
        members.shrink_to_fit();
        roster.shrink_to_fit();
        let (past, is_closed) = (self.past, self.is_closed());
        let mut stands = |change| past.contains(change) && !self.is_void(change);
        let name = (change_log.renames.iter().filter(|(change, _)| stands(*change)))
            .max_by_key(|(change, _)| {
                (change_log.changes[*change].epoch, change_log.changes[*change].id)
            })
            .map(|(_, name)| name.clone());
        View { members, name, is_closed, roster, state_hash: blake3::hash(&state).into() }
    }
}
