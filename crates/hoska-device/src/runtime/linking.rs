//! The lookup that precedes a link.

use super::Device;
use hoska_base::Error;
use hoska_base::model::DeviceId;

impl Device {
    /// Calls [`Engine::link_named_device`](crate::Engine::link_named_device) after a lookup, so that it refuses a `link_request` that another
    /// user has used.
    pub async fn link_device(
        &self,
        link_request: String,
        name: Option<String>,
    ) -> Result<DeviceId, Error> {
        let request = link_request.clone();
        let precondition = self.call(move |engine| engine.prepare_link(&request)).await?;
        self.wait_for_precondition(precondition).await?;
        self.call(move |engine| {
            let device_id = engine.link_named_device(&link_request, name.as_deref())?;
            engine.claim_link_request(&link_request).map(|()| device_id)
        })
        .await
    }
}
