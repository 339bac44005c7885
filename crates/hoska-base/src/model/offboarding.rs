//! The groups that have or had a user whom the operator has off-boarded.

use hoska_group::RemovalState;
use serde::{Deserialize, Serialize};

use super::{GroupId, UserId};

/// How far the removal of an off-boarded user from one group has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum OffboardingState {
    /// The device removes the user, or relays have not confirmed the removal or closure yet.
    Removing,
    /// Only another admin can remove the user. Its device does so when it connects.
    AwaitingAdmin,
    /// Nobody can remove the user, who is the creator, the most senior admin or the other user of a
    /// direct conversation. Start a successor, and close or leave the group.
    NeedsSuccessor,
    /// This device's user is no longer in the group.
    Left,
    /// The group is closed.
    Closed,
    /// Relays have saved the removal.
    Removed,
}

/// An off-boarded user in one group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Offboarding {
    /// The user.
    pub user_id: UserId,
    /// Its name in the group.
    pub name: String,
    /// The group.
    pub group_id: GroupId,
    /// How far its removal has got.
    pub state: OffboardingState,
}

impl OffboardingState {
    /// Returns true if the user may still read this device's new messages in the group.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Removing | Self::AwaitingAdmin | Self::NeedsSuccessor)
    }
}

impl From<RemovalState> for OffboardingState {
    fn from(state: RemovalState) -> Self {
        match state {
            RemovalState::Removing => Self::Removing,
            RemovalState::AwaitingAdmin => Self::AwaitingAdmin,
            RemovalState::NeedsSuccessor => Self::NeedsSuccessor,
            RemovalState::Left => Self::Left,
            RemovalState::Closed => Self::Closed,
            RemovalState::Removed => Self::Removed,
        }
    }
}
