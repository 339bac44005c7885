//! The network file: what a device needs to find and use a network's relays.

use serde::{Deserialize, Serialize};

use crate::directory::{Directory, SignedDirectory};
use crate::signature::{InvalidSignature, PublicKey, Signature, SigningKey};

/// The version of the network file's format.
pub const NETWORK_FORMAT_VERSION: u32 = 1;

const CREDENTIAL_CONTEXT: &str = "hoska v1 relay credential";

/// The operator's permission to use relays. It grants no access to any group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credential {
    /// The TLS client key.
    pub key: SigningKey,
    /// The operator's signature of the public key.
    pub signature: Signature,
}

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

impl Credential {
    /// Authorizes `key` as a TLS client key.
    pub fn issue(operator_key: &SigningKey, key: SigningKey) -> Self {
        Self { signature: operator_key.sign(CREDENTIAL_CONTEXT, &[&key.public_key().0]), key }
    }

    /// Checks that the operator authorized `client_key`. Revocations are in the directory.
    pub fn verify(
        operator_key: &PublicKey,
        client_key: &PublicKey,
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        operator_key.verify(CREDENTIAL_CONTEXT, &[&client_key.0], signature)
    }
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
        let Credential { key, signature } = &network.credential;
        Credential::verify(&network.operator_key, &key.public_key(), signature)?;
        Ok(network)
    }

    /// Returns whether the directory is signed and has a higher version than that of `other`.
    pub fn has_newer_directory(&self, other: &Self) -> bool {
        let get_version = |network: &Self| Some(network.verify_directory().ok()?.version);
        get_version(self) > get_version(other)
    }

    /// Returns the directory if the operator signed it.
    pub fn verify_directory(&self) -> Result<&Directory, InvalidSignature> {
        self.directory.verify(&self.operator_key)
    }

    /// Returns whether the signed directory makes relays delete old messages.
    pub fn has_retention(&self) -> bool {
        self.verify_directory().is_ok_and(|directory| directory.retention_seconds.is_some())
    }
}
