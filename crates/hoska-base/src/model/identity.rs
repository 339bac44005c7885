//! Users and their devices.

use serde::{Deserialize, Serialize};

use super::{DeviceId, UserId};

/// Who a device is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Identity {
    /// `None` until the device is linked.
    pub user_id: Option<UserId>,
    /// The device.
    pub device_id: DeviceId,
    /// The user's display name.
    pub name: Option<String>,
    /// What others need to add the user to a group.
    pub contact: Option<String>,
    /// What a sibling needs to link this device. `None` once it is linked.
    pub link_request: Option<String>,
    /// Whether this device knows that it was revoked. It can then only read, export and import.
    pub is_revoked: bool,
    /// Why the user should check its devices: a reset or recovery has lost against another by the clock,
    /// it has too many, or this one was rolled back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

/// One of the user's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LinkedDevice {
    /// The device.
    pub device_id: DeviceId,
    /// False once the device is revoked.
    pub is_live: bool,
    /// The name that the user gave it. Only the user's devices know it.
    pub name: Option<String>,
    /// When it was linked or created, in milliseconds since 1970, if a sibling has recorded that.
    pub linked_at_ms: Option<u64>,
}
