//! The enrollment call that depends on the connections.

use hoska_base::Error;
use hoska_base::model::OwnRequest;

use super::Device;

impl Device {
    /// Calls [`hoska_core::Engine::request_enrollment`]. If relays refuse the device's credential, an
    /// approval replaces that.
    pub async fn request_enrollment(&self, link: String) -> Result<OwnRequest, Error> {
        let connectivity = self.get_connectivity();
        let is_refused = connectivity.is_credential_refused && connectivity.edge.is_none();
        self.call(move |engine| engine.request_enrollment(&link, is_refused)).await
    }
}
