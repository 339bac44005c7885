//! Ed25519 signatures over a BLAKE3 hash that binds each to one purpose.

use std::fmt;

use rand::CryptoRng;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::crypto_backend::signature::{Ed25519KeyPair, KeyPair};
use crate::{define_id, id};

define_id!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_id!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// A signature that does not match its key, context and message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("signature is invalid")]
pub struct InvalidSignature;

/// An Ed25519 private key. It serializes as its seed, and `Debug` prints only the public key.
pub struct SigningKey {
    seed: Zeroizing<[u8; 32]>,
    key_pair: Ed25519KeyPair,
}

/// Returns the value that is signed for the concatenation of `parts` under `context`.
pub fn hash_for_signing(context: &str, parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(context);
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

impl SigningKey {
    /// Generates a key.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        Self { seed: Zeroizing::new(*seed), key_pair }
    }

    /// Returns the secret seed.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Returns the public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.key_pair.public_key().as_ref().try_into().expect("keys have 32 bytes"))
    }

    /// Signs the concatenation of `parts` for the purpose that `context` names.
    pub fn sign(&self, context: &str, parts: &[&[u8]]) -> Signature {
        let signature = self.key_pair.sign(&hash_for_signing(context, parts));
        Signature(signature.as_ref().try_into().expect("signatures have 64 bytes"))
    }
}

impl PublicKey {
    /// Verifies under the ZIP-215 rules, with which single and batch verification always agree.
    pub fn verify(
        &self,
        context: &str,
        parts: &[&[u8]],
        signature: &Signature,
    ) -> Result<(), InvalidSignature> {
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &hash_for_signing(context, parts)))
            .map_err(|_| InvalidSignature)
    }
}

impl Clone for SigningKey {
    fn clone(&self) -> Self {
        Self::from_seed(&self.seed)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SigningKey").field(&self.public_key()).finish()
    }
}

impl Serialize for SigningKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        id::serialize(&self.seed, serializer)
    }
}

impl<'de> Deserialize<'de> for SigningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::from_seed(&Zeroizing::new(id::deserialize(deserializer)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_is_bound_to_its_context_and_message() {
        let key = SigningKey::from_seed(&[7; 32]);
        let signature = key.sign("first", &[b"message"]);
        let verify = |context, message| key.public_key().verify(context, &[message], &signature);
        assert_eq!(verify("first", b"message"), Ok(()));
        assert_eq!(verify("second", b"message"), Err(InvalidSignature));
        assert_eq!(verify("first", b"massage"), Err(InvalidSignature));
    }

    #[test]
    fn debug_output_omits_the_seed() {
        assert!(!format!("{:?}", SigningKey::from_seed(&[0xab; 32])).contains("abab"));
    }
}
