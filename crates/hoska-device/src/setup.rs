//! Creates the store of a new device.

use std::sync::Arc;

use hoska_base::Error;
use hoska_base::model::{Identity, UserId};
use hoska_base::platform::Platform;
use hoska_core::{Engine, Environment, StagedStore};
use hoska_group::UserLog;
use hoska_wire::Network;

use crate::{Device, DeviceOptions};

/// The store of the temporary device of a recovery, inside the staged store.
const LOOKUP_DIRECTORY_NAME: &str = "lookup";

/// Whose device a new one is.
pub enum SetupMode {
    /// A new user's, or that of the link's issuer. It asks for admission once it is connected.
    Enrollment {
        /// Text that contains an enrollment link.
        link: String,
        /// The new user's display name, unless the link adds a device.
        name: Option<String>,
    },
    /// A new user's.
    NewUser {
        /// From the operator.
        network: Network,
        /// The user's display name.
        name: String,
    },
    /// Nobody's, until another device links it.
    Link {
        /// From the operator.
        network: Network,
        /// The only user that may link it.
        user_id: Option<UserId>,
    },
    /// That of the user of a recovery key.
    Recovery {
        /// From the operator.
        network: Network,
        /// The user's display name.
        name: String,
        /// The key.
        recovery_key: String,
        /// The user's newest contact. The devices that it revokes cannot revoke the new one.
        previous_contact: Option<String>,
    },
    /// That of the user of a recovery key, who asks for admission like a new user.
    RecoveryWithLink {
        /// Text that contains an enrollment link for people.
        link: String,
        /// The user's display name.
        name: String,
        /// The key.
        recovery_key: String,
        /// As in [`Self::Recovery`].
        previous_contact: Option<String>,
    },
}

/// A complete store that is not yet in its directory. Dropping the value discards it, so show the
/// recovery key before [`Self::commit`].
pub struct NewDevice {
    /// Who the device is.
    pub identity: Identity,
    /// That of a new user. It is not stored.
    pub recovery_key: Option<String>,
    engine: Engine,
    store: StagedStore,
}

impl NewDevice {
    /// Creates a device in `store`, which is on `platform`. A recovery waits up to five seconds for
    /// relays, which it reaches with `options`.
    pub async fn stage(
        store: StagedStore,
        mode: SetupMode,
        device_name: Option<&str>,
        platform: Arc<dyn Platform>,
        options: DeviceOptions,
    ) -> Result<Self, Error> {
        let create_environment = || Environment {
            store_secret: store.secret.clone(),
            ..Environment::new(platform.clone(), rand::make_rng())
        };
        let (directory, environment) = (store.path(), create_environment());
        // A second name would win against the one that the approving user may choose.
        let is_named = matches!(mode, SetupMode::Enrollment { .. });
        let (mut engine, recovery_key) = match mode {
            SetupMode::Enrollment { link, name } => Engine::create_from_link(
                directory,
                &link,
                name.as_deref(),
                device_name,
                environment,
            )?,
            SetupMode::NewUser { network, name } => {
                let (engine, key) = Engine::create_user(directory, network, &name, environment)?;
                (engine, Some(key))
            }
            SetupMode::Link { network, user_id: Some(user) } => {
                (Engine::create_unlinked_for_user(directory, network, user, environment)?, None)
            }
            SetupMode::Link { network, user_id: None } => {
                (Engine::create_unlinked(directory, network, environment)?, None)
            }
            SetupMode::Recovery { network, name, recovery_key, previous_contact } => {
                let lookup_directory = directory.join(LOOKUP_DIRECTORY_NAME);
                let lookup_engine =
                    Engine::create_unlinked(&lookup_directory, network.clone(), environment)?;
                let device = Device::start(lookup_engine, options)
                    .map_err(|error| Error::from_io(directory, std::io::Error::other(error)))?;
                let known_log = look_up_user_log(device, &recovery_key).await?;
                let engine = Engine::recover_checked_user(
                    directory,
                    network,
                    &name,
                    &recovery_key,
                    previous_contact.as_deref(),
                    known_log.as_ref(),
                    create_environment(),
                )?;
                (engine, None)
            }
            SetupMode::RecoveryWithLink { link, name, recovery_key: key, previous_contact } => {
                let contact = previous_contact.as_deref();
                (
                    Engine::recover_with_link(directory, &link, &name, &key, contact, environment)?,
                    None,
                )
            }
        };
        let identity = engine.get_identity()?;
        if let Some(name) = device_name.filter(|_| !is_named) {
            engine.rename_device(identity.device_id, name)?;
        }
        Ok(Self { identity, recovery_key, engine, store })
    }

    /// Like [`Self::stage`], with the operating system's files and sockets. It blocks.
    #[cfg(not(target_family = "wasm"))]
    pub fn stage_natively(
        store: StagedStore,
        mode: SetupMode,
        device_name: Option<&str>,
    ) -> Result<Self, Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        let runtime = runtime.map_err(|source| Error::from_io(store.path(), source))?;
        let (platform, options) = (Environment::default().platform, DeviceOptions::default());
        runtime.block_on(Self::stage(store, mode, device_name, platform, options))
    }

    /// Moves the store to its directory, where [`Engine::open`] opens it.
    pub fn commit(self) -> Result<(), Error> {
        self.store.commit(self.engine)
    }
}

/// Stops `device` afterwards. The user is present now, so the resets that relays show precede the
/// recovery whatever the clocks say.
async fn look_up_user_log(device: Device, recovery_key: &str) -> Result<Option<UserLog>, Error> {
    let result = device.look_up_user_log(recovery_key.to_owned()).await;
    device.shutdown().await;
    result
}
