//! Counts of events, and what held events wait for.

use serde::{Deserialize, Serialize};

use super::{DeviceId, EventId, GroupId, Sequence, UserId};

/// Counts of events by state, and of outstanding work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Status {
    /// Applied events.
    pub applied: u64,
    /// Opaque events.
    pub opaque: u64,
    /// Held events, including those that cannot be decrypted yet.
    pub held: u64,
    /// Rejected events.
    pub rejected: u64,
    /// Expired events.
    pub expired: u64,
    /// Nonzero exactly while the gate has events to release.
    pub pending: u64,
    /// Queued drafts and membership changes, and own events that fewer than two relays have acknowledged.
    pub unsaved: u64,
    /// The sequence of the last feed entry, or 0.
    pub sequence: Sequence,
    /// The part of `held` that belongs to groups that the device is not in. It only carries those.
    pub carried: u64,
    /// Imported events that two relays are not known to have. They are not part of `unsaved`.
    pub unsaved_imports: u64,
    /// Imported events that two relays have. An import while `unsaved_imports` is 0 resets it.
    pub saved_imports: u64,
    /// Whether the device takes only control and urgent events, for lack of disk space.
    pub is_storage_full: bool,
    /// This device's removals, revocations and resets that are not binding yet.
    #[serde(default)]
    pub pending_exclusions: u64,
}

/// What an exclusion ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ExclusionKind {
    /// Another user's membership in one group.
    Removal,
    /// One of the user's devices.
    Revocation,
    /// All of the user's devices but those that are kept.
    Reset,
}

/// An exclusion by this device that too few relays have confirmed to make it binding. This device
/// obeys it already, but other members may still seal messages for its target.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PendingExclusion {
    /// What it ends.
    pub kind: ExclusionKind,
    /// The group of a removal.
    pub group_id: Option<GroupId>,
    /// The removed user, or the own user for a revocation or reset.
    pub user_id: UserId,
    /// That user's name.
    pub name: String,
    /// The device of a revocation.
    pub device_id: Option<DeviceId>,
}

/// Why held events wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MissingReason {
    /// The event has not arrived.
    Event,
    /// The key event has arrived, but without a usable secret for this device.
    Key,
    /// The notice is for a user, and this device has not been linked yet.
    Link,
    /// Only a later release understands the event.
    Upgrade,
}

/// A root cause of held events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Missing {
    /// The missing event, or the key event whose secret is missing.
    pub event_id: EventId,
    /// Its group.
    pub group_id: GroupId,
    /// What is missing.
    pub reason: MissingReason,
    /// The number of held events that wait for it directly.
    pub waiting_count: u64,
    /// How often it has been requested.
    pub request_count: u32,
    /// Whether the device is not in the group, and only carries the waiting events.
    pub is_carried: bool,
}
