//! The passphrase that locks the store's files.

use ureq::http::Method;

use super::Client;
use crate::Error;
use crate::api::store_lock::{LockChange, Passphrase, StoreLock};

impl Client {
    /// Returns whether the store's files are encrypted.
    pub fn is_store_locked(&self) -> Result<bool, Error> {
        Ok(self.0.get::<StoreLock>("/v1/store-lock")?.is_locked)
    }

    /// Encrypts the store's files, or changes their passphrase.
    pub fn set_store_lock(&self, change: &LockChange) -> Result<(), Error> {
        self.0.without_read_timeout().send_json(Method::PUT, "/v1/store-lock", change).map(drop)
    }

    /// Decrypts the store's files.
    pub fn remove_store_lock(&self, passphrase: String) -> Result<(), Error> {
        let transport = self.0.without_read_timeout();
        transport.send_json(Method::DELETE, "/v1/store-lock", &Passphrase { passphrase }).map(drop)
    }

    /// Starts a device that waits for its passphrase.
    pub fn unlock_store(&self, passphrase: String) -> Result<(), Error> {
        let transport = self.0.without_read_timeout();
        transport.send_json(Method::POST, "/v1/unlock", &Passphrase { passphrase }).map(drop)
    }
}
