//! Enrollment links and their requests, and off-boarded users.

use hoska_device::model::{
    DeviceId, EnrollmentLink, EnrollmentRequest, EnrollmentStatus, LinkId, LinkPreview,
    NewEnrollmentLink, OwnRequest,
};
use ureq::http::Method;

use super::Client;
use crate::Error;
use crate::api::enrollment::{
    EnrollmentLinkList, EnrollmentRequestList, LinkText, RequestSelection,
};

impl Client {
    /// Lists the groups that have or had a user whom the operator has off-boarded.
    pub fn list_offboardings(&self) -> Result<Vec<hoska_device::model::Offboarding>, Error> {
        Ok(self
            .0
            .get::<crate::api::offboardings::OffboardingList>("/v1/offboardings")?
            .offboardings)
    }

    /// Returns whether the device can enroll people, and the state of its own request.
    pub fn get_enrollment_status(&self) -> Result<EnrollmentStatus, Error> {
        self.0.get("/v1/enrollment")
    }

    /// Returns what a link says about itself.
    pub fn preview_enrollment_link(&self, link: String) -> Result<LinkPreview, Error> {
        self.0.post("/v1/enrollment/preview", &LinkText { link })
    }

    /// Asks to join a link's groups.
    pub fn request_enrollment(&self, link: String) -> Result<OwnRequest, Error> {
        self.0.post("/v1/enrollment/request", &LinkText { link })
    }

    /// Creates a link.
    pub fn create_enrollment_link(
        &self,
        settings: &NewEnrollmentLink,
    ) -> Result<EnrollmentLink, Error> {
        self.0.post("/v1/enrollment/links", settings)
    }

    /// Lists the device's links, the newest first.
    pub fn list_enrollment_links(&self) -> Result<Vec<EnrollmentLink>, Error> {
        Ok(self.0.get::<EnrollmentLinkList>("/v1/enrollment/links")?.links)
    }

    /// Revokes a link.
    pub fn revoke_enrollment_link(&self, link_id: LinkId) -> Result<(), Error> {
        self.0.delete(&format!("/v1/enrollment/links/{link_id}")).map(drop)
    }

    /// Lists the requests to a link, the oldest first.
    pub fn list_enrollment_requests(
        &self,
        link_id: LinkId,
    ) -> Result<Vec<EnrollmentRequest>, Error> {
        let path = format!("/v1/enrollment/links/{link_id}/requests");
        Ok(self.0.get::<EnrollmentRequestList>(&path)?.requests)
    }

    /// Approves all of the requests or none.
    pub fn approve_enrollments(
        &self,
        link_id: LinkId,
        device_ids: Vec<DeviceId>,
    ) -> Result<(), Error> {
        let path = format!("/v1/enrollment/links/{link_id}/approve");
        self.0.send_json(Method::POST, &path, &RequestSelection { device_ids }).map(drop)
    }

    /// Declines requests.
    pub fn decline_enrollments(
        &self,
        link_id: LinkId,
        device_ids: Vec<DeviceId>,
    ) -> Result<(), Error> {
        let path = format!("/v1/enrollment/links/{link_id}/decline");
        self.0.send_json(Method::POST, &path, &RequestSelection { device_ids }).map(drop)
    }
}
