//! The recovery key, which is the root of a user's identity and which no device stores.

use std::str::FromStr;

use hoska_wire::define_id;
use hoska_wire::signature::{PublicKey, SigningKey};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::ParseTextError;
use super::pasted::find_recovery_payload;
use super::text::{KEY_FORMAT_VERSION, decode_payload, encode_payload};
use crate::crypto::derive_hash;

const DIGITS_PER_BLOCK: usize = 8;

define_id!(
    /// The hash of a user's public recovery key.
    UserId,
    32
);

/// Links and revokes a user's devices, and cannot be revoked. `Debug` omits the secret.
#[derive(Clone, Debug)]
pub struct RecoveryKey(pub(crate) SigningKey);

impl UserId {
    pub(crate) fn from_recovery_key(recovery_key: &PublicKey) -> Self {
        Self(derive_hash("hoska v1 user id", &[&recovery_key.0]))
    }
}

impl RecoveryKey {
    /// Generates the key of a new user.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self(SigningKey::generate(rng))
    }

    /// Returns the user that this key controls.
    pub fn user_id(&self) -> UserId {
        UserId::from_recovery_key(&self.0.public_key())
    }

    /// Returns hexadecimal digits: the format version, eight blocks of secret, and a checksum.
    pub fn to_text(&self) -> String {
        let bytes = encode_payload(KEY_FORMAT_VERSION, self.0.seed());
        let (version, rest) = bytes.split_at(1);
        let blocks = [version].into_iter().chain(rest.chunks(DIGITS_PER_BLOCK / 2));
        blocks.map(hex::encode).collect::<Vec<_>>().join("-")
    }
}

impl FromStr for RecoveryKey {
    type Err = ParseTextError;

    /// Parses [`RecoveryKey::to_text`] as people paste it or copy it from paper.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let seed = Zeroizing::new(decode_payload(
            "recovery key",
            KEY_FORMAT_VERSION,
            &find_recovery_payload(text)?,
        )?);
        Ok(Self(SigningKey::from_seed(&seed)))
    }
}
