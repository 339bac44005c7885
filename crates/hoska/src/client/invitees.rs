//! Rosters.

use hoska_device::model::{GroupId, InviteeList};
use ureq::http::Method;

use super::Client;
use super::transport::parse_response;
use crate::Error;
use crate::api::rosters::TargetGroup;

impl Client {
    /// Returns what adding a CSV roster to a group, or to a new one, would do.
    pub fn parse_roster(
        &self,
        group_id: Option<GroupId>,
        csv: &[u8],
    ) -> Result<InviteeList, Error> {
        let query = serde_urlencoded::to_string(TargetGroup { group_id });
        let path = format!("/v1/rosters/parse?{}", query.map_err(Error::invalid_argument)?);
        parse_response(self.0.send_request(self.0.build_request(Method::POST, &path), csv)?)
    }
}
