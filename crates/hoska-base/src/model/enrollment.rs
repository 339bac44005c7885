//! Enrollment links, the requests that they bring, and a device's own request.

use serde::{Deserialize, Serialize};

use super::{DeviceId, GroupId, UserId};

hoska_wire::define_id!(
    /// The public key of an enrollment link. The operator can revoke it like a credential.
    LinkId,
    32
);

/// What a link adds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum LinkKind {
    /// People, to the network and to groups. It needs a coordinator's credential.
    #[default]
    Person,
    /// One device, to this user.
    Device,
}

/// The settings of a link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct NewEnrollmentLink {
    /// What it adds.
    pub kind: LinkKind,
    /// Up to 100 bytes. Everybody who has the link can read it.
    pub label: String,
    /// The groups that an approved person joins. This user must be their admin.
    pub group_ids: Vec<GroupId>,
    /// The most approvals: 100 by default, at most 10,000, and 1 for a device.
    pub max_uses: Option<u32>,
    /// By default 7 days, or 10 minutes for a device, and at most 90 days.
    pub lifetime_seconds: Option<u64>,
    /// Admits everybody who has the link. It is not available for a device.
    pub approves_automatically: bool,
    /// The address of the browser app, so that a phone's camera opens the link there.
    pub app_url: Option<String>,
}

/// Whether a link admits anybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    /// It takes requests.
    Active,
    /// It takes no more. Pending ones can still be approved.
    Expired,
    /// It has reached `max_uses`.
    UsedUp,
    /// It was revoked.
    Revoked,
    /// It has brought 1,000 more requests than `max_uses`, so the device has stopped reading them.
    Flooded,
}

/// A link that this device has created.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EnrollmentLink {
    /// The link.
    pub link_id: LinkId,
    /// What to share, as text or as a QR code.
    pub link: String,
    /// What it adds.
    pub kind: LinkKind,
    /// Its name.
    pub label: String,
    /// The groups that an approved person joins.
    pub group_ids: Vec<GroupId>,
    /// Whether it admits anybody.
    pub state: LinkState,
    /// In milliseconds since 1970.
    pub expires_at_ms: u64,
    /// The most approvals.
    pub max_uses: u32,
    /// The approvals so far.
    pub approved_count: u32,
    /// The requests without a decision.
    pub pending_count: u32,
    /// Whether it admits everybody who has it.
    pub approves_automatically: bool,
    /// Why automatic approval has stopped.
    pub error: Option<String>,
}

/// The state of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    /// Relays have not saved it yet. Only the applicant sees this state.
    Sending,
    /// It waits for a decision.
    Pending,
    /// The applicant has its credential, and the additions are sealed or queued.
    Approved,
    /// The issuer has declined it.
    Declined,
    /// The issuer has revoked the link.
    LinkRevoked,
    /// The link had reached its use limit.
    LinkUsedUp,
    /// The link expired before relays had saved it, or no answer came in the 30 days after that.
    LinkExpired,
}

/// A request to one of this device's links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EnrollmentRequest {
    /// The device that has sent it, which identifies the request within its link.
    pub device_id: DeviceId,
    /// `None` for a device that asks to be linked.
    pub user_id: Option<UserId>,
    /// The name that the applicant has chosen. Anybody who has the link can choose any name.
    pub name: String,
    /// The applicant's screen shows the same code.
    pub verification_code: String,
    /// Its state.
    pub state: RequestState,
    /// When this device got it, in milliseconds since 1970.
    pub received_at_ms: u64,
    /// Why it needs a closer look. Such a request is never approved automatically.
    pub warning: Option<String>,
}

/// What a link says about itself. Whoever made it has chosen the names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LinkPreview {
    /// What it adds.
    pub kind: LinkKind,
    /// Its name.
    pub label: String,
    /// The name of the user who has created it.
    pub issuer_name: String,
    /// In milliseconds since 1970.
    pub expires_at_ms: u64,
}

/// The latest request that this device has sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OwnRequest {
    /// The link.
    pub link: LinkPreview,
    /// Its state.
    pub state: RequestState,
    /// The issuer's screen shows the same code.
    pub verification_code: String,
}

/// What a device can do about enrollment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct EnrollmentStatus {
    /// Whether its credential lets it create links for people.
    pub is_coordinator: bool,
    /// Whether relays take nothing but its request, until that is approved.
    pub is_applicant: bool,
    /// The requests to its links that wait for a decision.
    pub pending_count: u32,
    /// The latest request that it has sent.
    pub own_request: Option<OwnRequest>,
}

impl RequestState {
    /// Returns a sentence for the applicant.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Sending => "the request is sent when the device is connected",
            Self::Pending => "the request waits for approval",
            Self::Approved => "the request was approved",
            Self::Declined => "the request was declined",
            Self::LinkRevoked => "the link was revoked; ask for a new one",
            Self::LinkUsedUp => "the link has reached its use limit; ask for a new one",
            Self::LinkExpired => "the link has expired; ask for a new one",
        }
    }
}
