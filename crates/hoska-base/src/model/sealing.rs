//! Why a device seals nothing in a group, and the setting that decides it without relays.

use serde::{Deserialize, Serialize};

use super::{DeviceId, Membership, UserId};

/// What a group's devices do with a draft when relays cannot confirm the group's members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum UnsyncedSealing {
    /// They seal it after a timeout, for a LAN peer or at an export. A member whose removal the
    /// device has not received can read it.
    #[default]
    Allow,
    /// They keep it queued.
    Hold,
}

/// The cause of a [`SealingBlocker`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum BlockerKind {
    /// Relays have not confirmed recently that the device has the group's membership changes.
    Unsynced,
    /// Relays have not confirmed that the device knows the revocations of a newly added user.
    IncompleteLookup,
    /// The device cannot open a key under which someone has left or was removed.
    UnopenedKey,
    /// The creator was removed, and is a member again although nobody has added it.
    RevertedExclusion,
    /// Users are dropped until an admin decides about an exclusion, and would miss the message.
    UndecidedExclusion,
    /// The group has not admitted this device, or not since a reset has reactivated it.
    Pending,
    /// The user is dropped, and what it sealed would reach only those who do not know that yet.
    Dropped,
    /// The group has an event of a later release, which may exclude someone.
    UpgradeRequired,
}

impl BlockerKind {
    /// Returns true if a connection to relays is enough to end it.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Unsynced | Self::IncompleteLookup | Self::UndecidedExclusion)
    }

    /// Describes the cause and its remedy in a sentence without a final period.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Unsynced => "the device waits for relays to confirm the group's members",
            Self::IncompleteLookup => {
                "the device waits for relays to confirm that a new member has revoked no device"
            }
            Self::UnopenedKey => {
                "someone has left or was removed, and this device cannot tell who until an earlier \
                 or former member connects; if none will, an admin can dismiss the key or start a \
                 successor group"
            }
            Self::RevertedExclusion => {
                "the group's creator was removed, and is back although nobody has added it; it \
                 must leave or another admin must readmit it, or else start a successor group"
            }
            Self::UndecidedExclusion => {
                "the device waits a few seconds for an admin to confirm the members whom an \
                 excluded admin has added"
            }
            Self::Pending => Membership::DevicePending.describe(),
            Self::Dropped => Membership::Dropped.describe(),
            Self::UpgradeRequired => "the group needs a later release of Hoska",
        }
    }
}

/// Why a draft, an addition or a rename stays queued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SealingBlocker {
    /// The cause.
    pub kind: BlockerKind,
    /// The users concerned, by ascending ID: those who are looked up or dropped, the creator who is
    /// back, or the members whose events or notices block.
    pub user_ids: Vec<UserId>,
    /// The devices concerned, by ascending ID: the creator's, or those whose events or notices block.
    pub device_ids: Vec<DeviceId>,
    /// Whether only the group's setting `hold` keeps it, because a timeout would have ended it.
    pub is_held: bool,
    /// The cause and its remedy, in a sentence without a final period.
    pub message: String,
}

impl SealingBlocker {
    /// Sorts the IDs, and omits repeated ones.
    pub fn new(
        kind: BlockerKind,
        mut user_ids: Vec<UserId>,
        mut device_ids: Vec<DeviceId>,
    ) -> Self {
        user_ids.sort_unstable();
        user_ids.dedup();
        device_ids.sort_unstable();
        device_ids.dedup();
        Self { kind, user_ids, device_ids, is_held: false, message: kind.describe().to_owned() }
    }

    /// Returns the blocker as one that [`UnsyncedSealing::Hold`] keeps.
    pub fn into_held(self) -> Self {
        let message =
            format!("{}; an admin has set this group to send nothing without that", self.message);
        Self { is_held: true, message, ..self }
    }

    /// Like [`Self::into_held`], for a group whose hold has ended without a confirmation by relays.
    pub fn into_held_until_confirmation(self) -> Self {
        let message = format!(
            "{}; the group has been switched to send without that, but possibly by an admin who \
             has been removed, so this device sends only if you accept the switch",
            self.message
        );
        Self { is_held: true, message, ..self }
    }

    /// Returns the message, unless this is an ordinary wait for a connection.
    pub fn to_warning(&self) -> Option<String> {
        (self.is_held || !self.kind.is_transient()).then(|| self.message.clone())
    }
}
