//! The passphrase or key that locks a store's files.

use hoska_device::Environment;

use crate::device::Device;
use crate::error::HoskaError;

/// What unlocks a store. Nothing recovers a lost one.
#[derive(uniffi::Enum)]
pub enum StoreSecret {
    /// One line of at least ten characters.
    Passphrase { text: String },
    /// 32 random bytes, which the application keeps in the system's key store.
    Key { bytes: Vec<u8> },
}

pub(crate) fn convert_secret(
    secret: Option<StoreSecret>,
) -> Result<Option<hoska_device::StoreSecret>, HoskaError> {
    let convert = |secret| match secret {
        StoreSecret::Passphrase { text } => Ok(hoska_device::StoreSecret::from_passphrase(text)),
        StoreSecret::Key { bytes } => <[u8; 32]>::try_from(&bytes[..])
            .map(|key| hoska_device::StoreSecret::Key(key.into()))
            .map_err(|_| {
                HoskaError::InvalidArgument(format!("key has {} bytes; expected 32", bytes.len()))
            }),
    };
    secret.map(convert).transpose()
}

pub(crate) fn build_environment(secret: Option<StoreSecret>) -> Result<Environment, HoskaError> {
    Ok(Environment { store_secret: convert_secret(secret)?, ..Environment::default() })
}

#[uniffi::export]
impl Device {
    /// Returns whether the store's files are encrypted.
    async fn is_store_locked(&self) -> Result<bool, HoskaError> {
        self.call(|engine| Ok(engine.is_store_locked())).await
    }

    /// Locks the store with `replacement`, changes its secret, or without one removes the lock. A locked
    /// store needs its `current` secret.
    async fn set_store_secret(
        &self,
        current: Option<StoreSecret>,
        replacement: Option<StoreSecret>,
    ) -> Result<(), HoskaError> {
        let (current, new) = (convert_secret(current)?, convert_secret(replacement)?);
        self.call(move |engine| engine.set_store_secret(current.as_ref(), new.as_ref())).await
    }
}
