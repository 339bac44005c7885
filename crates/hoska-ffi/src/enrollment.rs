//! Enrollment links, their requests, this device's own request, and off-boarded users.

use hoska_device::Engine;
use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Enum)]
enum LinkKind {
    Person,
    Device,
}

#[uniffi::remote(Record)]
struct NewEnrollmentLink {
    kind: LinkKind,
    #[uniffi(default = "")]
    label: String,
    #[uniffi(default = [])]
    group_ids: Vec<GroupId>,
    #[uniffi(default = None)]
    max_uses: Option<u32>,
    #[uniffi(default = None)]
    lifetime_seconds: Option<u64>,
    #[uniffi(default = false)]
    approves_automatically: bool,
    #[uniffi(default = None)]
    app_url: Option<String>,
}

#[uniffi::remote(Enum)]
enum LinkState {
    Active,
    Expired,
    UsedUp,
    Revoked,
    Flooded,
}

#[uniffi::remote(Record)]
struct EnrollmentLink {
    link_id: LinkId,
    link: String,
    kind: LinkKind,
    label: String,
    group_ids: Vec<GroupId>,
    state: LinkState,
    expires_at_ms: u64,
    max_uses: u32,
    approved_count: u32,
    pending_count: u32,
    approves_automatically: bool,
    error: Option<String>,
}

#[uniffi::remote(Enum)]
enum RequestState {
    Sending,
    Pending,
    Approved,
    Declined,
    LinkRevoked,
    LinkUsedUp,
    LinkExpired,
}

#[uniffi::remote(Record)]
struct EnrollmentRequest {
    device_id: DeviceId,
    user_id: Option<UserId>,
    name: String,
    verification_code: String,
    state: RequestState,
    received_at_ms: u64,
    warning: Option<String>,
}

#[uniffi::remote(Record)]
struct LinkPreview {
    kind: LinkKind,
    label: String,
    issuer_name: String,
    expires_at_ms: u64,
}

#[uniffi::remote(Record)]
struct OwnRequest {
    link: LinkPreview,
    state: RequestState,
    verification_code: String,
}

#[uniffi::remote(Record)]
struct EnrollmentStatus {
    is_coordinator: bool,
    is_applicant: bool,
    pending_count: u32,
    own_request: Option<OwnRequest>,
}

#[uniffi::remote(Enum)]
enum OffboardingState {
    Removing,
    AwaitingAdmin,
    NeedsSuccessor,
    Left,
    Closed,
    Removed,
}

#[uniffi::remote(Record)]
struct Offboarding {
    user_id: UserId,
    name: String,
    group_id: GroupId,
    state: OffboardingState,
}

/// Returns what the enrollment link in `link` says about itself.
#[uniffi::export]
fn preview_enrollment_link(link: &str) -> Result<LinkPreview, HoskaError> {
    Ok(hoska_device::preview_link(link)?)
}

#[uniffi::export]
impl Device {
    /// Lists the groups that have or had a user whom the operator has off-boarded.
    async fn list_offboardings(&self) -> Result<Vec<Offboarding>, HoskaError> {
        self.call(Engine::list_offboardings).await
    }

    /// Returns whether this device can enroll people, and the state of its own request.
    async fn get_enrollment_status(&self) -> Result<EnrollmentStatus, HoskaError> {
        self.call(Engine::get_enrollment_status).await
    }

    /// Asks to join a link's groups. If relays refuse this device's credential, the approval replaces it.
    async fn request_enrollment(&self, link: String) -> Result<OwnRequest, HoskaError> {
        Ok(self.0.request_enrollment(link).await?)
    }

    /// Creates a link for people, or for another device of this user.
    async fn create_enrollment_link(
        &self,
        settings: NewEnrollmentLink,
    ) -> Result<EnrollmentLink, HoskaError> {
        self.call(move |engine| engine.create_enrollment_link(&settings)).await
    }

    /// Lists the links that this device has created, the newest first.
    async fn list_enrollment_links(&self) -> Result<Vec<EnrollmentLink>, HoskaError> {
        self.call(Engine::list_enrollment_links).await
    }

    /// Refuses a link's pending and later requests.
    async fn revoke_enrollment_link(&self, link_id: LinkId) -> Result<(), HoskaError> {
        self.call(move |engine| engine.revoke_enrollment_link(link_id)).await
    }

    /// Lists the requests to a link, the oldest first.
    async fn list_enrollment_requests(
        &self,
        link_id: LinkId,
    ) -> Result<Vec<EnrollmentRequest>, HoskaError> {
        self.call(move |engine| engine.list_enrollment_requests(link_id)).await
    }

    /// Approves all of the requests or none.
    async fn approve_enrollments(
        &self,
        link_id: LinkId,
        device_ids: Vec<DeviceId>,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.approve_enrollments(link_id, &device_ids)).await
    }

    /// Declines requests.
    async fn decline_enrollments(
        &self,
        link_id: LinkId,
        device_ids: Vec<DeviceId>,
    ) -> Result<(), HoskaError> {
        self.call(move |engine| engine.decline_enrollments(link_id, &device_ids)).await
    }
}
