//! The devices that a key event names as its invitees.

use super::{ChangeLog, Evaluation};
use crate::identity::{Author, DeviceKeys, UserId};
use crate::index_set::IndexSet;

/// The first four bytes of a user ID and of a device ID. A collision only invites a further device
/// of the roster.
pub(crate) type InviteeHint = [u8; 8];

pub(crate) fn to_invitee_hint(Author { user, device }: Author) -> InviteeHint {
    std::array::from_fn(|index| if index < 4 { user.0[index] } else { device.0[index - 4] })
}

impl Evaluation<'_> {
    /// Lists the keys of the live devices of members that match `hint`.
    pub(crate) fn list_invitee_keys(&mut self, hint: InviteeHint) -> Vec<DeviceKeys> {
        let [first, last] = [0, u8::MAX].map(|filler| {
            UserId(std::array::from_fn(|index| if index < 4 { hint[index] } else { filler }))
        });
        let mut keys = Vec::new();
        for (&user, _) in self.change_log.users.range(first..=last) {
            let Some(log) = self.merge_logs(user) else { continue };
            let authors = log.devices().iter().map(|device| Author { user, device: device.id });
            let invitees = authors.filter(|&author| to_invitee_hint(author) == hint);
            keys.extend(invitees.filter_map(|author| self.find_member_keys(author)));
        }
        keys
    }
}

impl ChangeLog {
    /// Returns true if `earlier` has every grant of `user` that `later` has.
    pub(crate) fn has_same_grants(
        &self,
        user: UserId,
        earlier: &IndexSet,
        later: &IndexSet,
    ) -> bool {
        let mut changes = self.get_record(user).grants.iter().map(|grant| grant.change);
        changes.all(|change| earlier.contains(change) || !later.contains(change))
    }
}
