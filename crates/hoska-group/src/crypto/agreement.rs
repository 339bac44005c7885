//! X25519 key agreement between a single-use sender key and a device.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use zeroize::Zeroizing;

use super::derive_hash;

/// An X25519 private key with its public key.
pub(crate) struct AgreementPair {
    private_key: PrivateKey,
    pub(crate) public_key: [u8; 32],
}

impl AgreementPair {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        let private_key =
            PrivateKey::from_private_key(&X25519, seed).expect("any 32 bytes are an X25519 key");
        let public_key = private_key.compute_public_key().expect("X25519 keys have a public key");
        let public_key = public_key.as_ref().try_into().expect("X25519 keys have 32 bytes");
        Self { private_key, public_key }
    }

    /// Derives the key that `recipient` gets from [`Self::derive_as_recipient`].
    /// Returns `None` if `recipient` has low order.
    pub(crate) fn derive_as_sender(
        &self,
        context: &str,
        recipient: &[u8; 32],
    ) -> Option<Zeroizing<[u8; 32]>> {
        self.derive_key(context, recipient, [&self.public_key, recipient])
    }

    /// Derives the key that `sender` got from [`Self::derive_as_sender`].
    /// Returns `None` if `sender` has low order.
    pub(crate) fn derive_as_recipient(
        &self,
        context: &str,
        sender: &[u8; 32],
    ) -> Option<Zeroizing<[u8; 32]>> {
        self.derive_key(context, sender, [sender, &self.public_key])
    }

    fn derive_key(
        &self,
        context: &str,
        peer: &[u8; 32],
        [sender, recipient]: [&[u8; 32]; 2],
    ) -> Option<Zeroizing<[u8; 32]>> {
        agreement::agree(&self.private_key, UnparsedPublicKey::new(&X25519, peer), (), |shared| {
            Ok(Zeroizing::new(derive_hash(context, &[shared, sender, recipient])))
        })
        .ok()
    }
}
