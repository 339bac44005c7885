//! The signed, versioned list of a network's relays.

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::codec;
use crate::frame::RelayPrefix;
use crate::signature::{InvalidSignature, PublicKey, Signature, SigningKey};

const FORMAT_VERSION: u32 = 1;
const DIRECTORY_CONTEXT: &str = "hoska v1 relay directory";

/// A relay is identified by the key with which it authenticates connections and signs receipts.
pub type RelayId = PublicKey;

/// One relay of a [`Directory`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayEntry {
    /// The relay's key.
    pub id: RelayId,
    /// `host:port`, for devices and other relays.
    pub address: String,
    /// The failure domain. A topic's homes are in different zones where possible.
    pub zone: String,
    /// A draining relay is home to nothing and hands over what it stores.
    pub is_draining: bool,
}

/// The relays of a network, the credentials that they refuse, and how long they keep messages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// A directory replaces any with a lower version.
    pub version: u64,
    /// The relays, in no significant order.
    pub relays: Vec<RelayEntry>,
    /// The public keys of revoked credentials.
    pub revoked_credentials: Vec<PublicKey>,
    /// How long relays keep messages and attachments. With `None` they delete nothing.
    pub retention_seconds: Option<u32>,
}

/// A [`Directory`] that has not been verified yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedDirectory {
    #[serde(deserialize_with = "deserialize_format_version")]
    format_version: u32,
    directory: Directory,
    signature: Signature,
}

impl Directory {
    /// Signs the directory with the operator's key.
    pub fn sign(self, operator_key: &SigningKey) -> SignedDirectory {
        let signature = operator_key.sign(DIRECTORY_CONTEXT, &[&codec::encode(&self)]);
        SignedDirectory { format_version: FORMAT_VERSION, directory: self, signature }
    }

    /// Returns the entry of a relay.
    pub fn find_relay(&self, id: &RelayId) -> Option<&RelayEntry> {
        self.relays.iter().find(|relay| relay.id == *id)
    }

    /// Returns the ID of the relay that `prefix` abbreviates.
    pub fn resolve_prefix(&self, prefix: &RelayPrefix) -> Option<RelayId> {
        self.relays.iter().map(|relay| relay.id).find(|id| id.0.starts_with(prefix))
    }
}

impl SignedDirectory {
    /// Returns the directory if `operator_key` signed it.
    pub fn verify(&self, operator_key: &PublicKey) -> Result<&Directory, InvalidSignature> {
        let encoding = codec::encode(&self.directory);
        operator_key.verify(DIRECTORY_CONTEXT, &[&encoding], &self.signature)?;
        Ok(&self.directory)
    }
}

fn deserialize_format_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    match u32::deserialize(deserializer)? {
        FORMAT_VERSION => Ok(FORMAT_VERSION),
        version => Err(de::Error::custom(format_args!(
            "directory has format_version {version}; expected {FORMAT_VERSION}"
        ))),
    }
}
