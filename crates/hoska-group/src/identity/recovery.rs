//! The recovery key, which is the root of a user's identity and which no device stores.

use std::str::FromStr;

use hoska_wire::define_id;
use hoska_wire::signature::{PublicKey, SigningKey};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::ParseTextError;
use crate::crypto::{derive_hash, derive_prefix};

const CHECKSUM_LENGTH: usize = 4;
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

    /// Returns the secret as nine blocks of hexadecimal digits, of which the last is a checksum.
    pub fn to_text(&self) -> String {
        let bytes = Zeroizing::new([&self.0.seed()[..], &compute_checksum(self.0.seed())].concat());
        let blocks = bytes.as_chunks::<{ DIGITS_PER_BLOCK / 2 }>().0.iter();
        blocks
            .map(|block| format!("{:08x}", u32::from_be_bytes(*block)))
            .collect::<Vec<_>>()
            .join("-")
    }
}

impl FromStr for RecoveryKey {
    type Err = ParseTextError;

    /// Parses [`RecoveryKey::to_text`] in either letter case, ignoring hyphens and white space.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = Zeroizing::new(text.replace(|c: char| c == '-' || c.is_whitespace(), ""));
        let bytes: Zeroizing<[u8; 32 + CHECKSUM_LENGTH]> = Zeroizing::new(
            hoska_wire::id::parse_hex(&digits).map_err(|_| ParseTextError::RecoveryKeyLength)?,
        );
        match bytes.split_first_chunk() {
            Some((seed, checksum)) if checksum == compute_checksum(seed) => {
                Ok(Self(SigningKey::from_seed(seed)))
            }
            _ => Err(ParseTextError::Corrupt("recovery key")),
        }
    }
}

fn compute_checksum(seed: &[u8; 32]) -> [u8; CHECKSUM_LENGTH] {
    derive_prefix("hoska v1 recovery key checksum", &[seed])
}
