//! The lookups that precede a recovery or a link.

use hoska_group::UserLog;
use hoska_wire::Network;

use super::{Device, DeviceOptions, StartError};
use hoska_base::Error;
use hoska_base::model::DeviceId;
use hoska_core::{Engine, Environment, StagedStore};

/// Returns the log of the user of `recovery_key` as relays show it within five seconds, for
/// [`Engine::recover_checked_user`]. The user is present now, so its resets precede the recovery
/// whatever the clocks say. It blocks, and uses a temporary device inside `store`.
pub fn look_up_recovered_user<E: From<Error> + From<StartError>>(
    store: &StagedStore,
    network: Network,
    recovery_key: &str,
) -> Result<Option<UserLog>, E> {
    let convert_error = |source| Error::from_io(store.path(), source);
    let runtime =
        tokio::runtime::Builder::new_current_thread().build().map_err(StartError::Thread)?;
    let directory = tempfile::tempdir_in(store.path()).map_err(convert_error)?;
    let engine = Engine::create_unlinked(directory.path(), network, Environment::default())?;
    let device = Device::start(engine, DeviceOptions::default())?;
    Ok(runtime.block_on(async {
        let result = device.look_up_user_log(recovery_key.to_owned()).await;
        device.shutdown().await;
        result
    })?)
}

impl Device {
    /// Calls [`Engine::link_named_device`] after a lookup, so that it refuses a `link_request` that another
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
