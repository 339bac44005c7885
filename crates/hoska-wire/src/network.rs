//! The network file: what a device needs to find and use a network's relays.

use serde::{Deserialize, Serialize};

use crate::credential::Credential;
use crate::directory::{Directory, SignedDirectory};
use crate::signature::{InvalidSignature, PublicKey};

/// The version of the network file's format.
pub const NETWORK_FORMAT_VERSION: u32 = 1;

/// The contents of a network file. It is secret, because it contains a [`Credential`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    /// [`NETWORK_FORMAT_VERSION`].
    pub format_version: u32,
    /// Verifies directories and credentials.
    pub operator_key: PublicKey,
    /// The newest known directory.
    pub directory: SignedDirectory,
    /// Admits this device to the relays.
    pub credential: Credential,
}

/// A network file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// The file is not JSON with the expected fields.
    #[error("network file is malformed: {0}")]
    Malformed(#[from] serde_json::Error),
    /// The file has another format version.
    #[error("network file has format_version {0}; expected {NETWORK_FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    /// The directory or the credential was changed after signing.
    #[error("network file has a directory or credential that operator_key did not sign")]
    InvalidSignature(#[from] InvalidSignature),
}

impl Network {
    /// Parses a network file and verifies its signatures.
    pub fn from_json(json: &[u8]) -> Result<Self, NetworkError> {
        #[derive(Deserialize)]
        struct Versioned {
            format_version: u32,
        }
        // Another version may have other fields, so this one is read by itself.
        let Versioned { format_version } = serde_json::from_slice(json)?;
        if format_version != NETWORK_FORMAT_VERSION {
            return Err(NetworkError::UnsupportedVersion(format_version));
        }
        let network: Self = serde_json::from_slice(json)?;
        network.verify_directory()?;
        network.credential.verify(&network.operator_key)?;
        Ok(network)
    }

    /// Returns whether the directory is signed and has a higher version than that of `other`.
    pub fn has_newer_directory(&self, other: &Self) -> bool {
        let get_version = |network: &Self| Some(network.verify_directory().ok()?.version);
        get_version(self) > get_version(other)
    }

    /// Returns the directory if the operator signed it. Until an applicant has reached a relay, it has
    /// those of its link in a directory of version 0, which it has signed itself.
    pub fn verify_directory(&self) -> Result<&Directory, InvalidSignature> {
        self.directory.verify(&self.operator_key).or_else(|error| {
            match self.directory.get_version() {
                0 => self.directory.verify(&self.credential.key.public_key()),
                _ => Err(error),
            }
        })
    }

    /// Returns whether the signed directory makes relays delete old messages.
    pub fn has_retention(&self) -> bool {
        self.verify_directory().is_ok_and(|directory| directory.retention_seconds.is_some())
    }
}
