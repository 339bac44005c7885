//! The changes of a group, and its readable log.

use hoska_device::model::{GroupChange, GroupId, LogOptions};
use ureq::BodyReader;
use ureq::http::Method;

use super::Client;
use crate::Error;
use crate::api::record::ChangeList;

impl Client {
    /// Lists who has added, removed, promoted or renamed, in display order.
    pub fn list_changes(&self, group_id: GroupId) -> Result<Vec<GroupChange>, Error> {
        Ok(self.0.get::<ChangeList>(&format!("/v1/groups/{group_id}/changes"))?.changes)
    }

    /// Returns the log of a group. Reading fails if the device stops before the end.
    pub fn export_log(
        &self,
        group_id: GroupId,
        options: LogOptions,
    ) -> Result<BodyReader<'static>, Error> {
        let query = serde_urlencoded::to_string(options).map_err(Error::invalid_argument)?;
        let request =
            self.0.build_request(Method::GET, &format!("/v1/groups/{group_id}/log?{query}"));
        Ok(self.0.send_request(request, ())?.into_body().into_reader())
    }
}
