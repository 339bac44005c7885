//! X25519 key agreement between a single-use sender key and a device.

use zeroize::Zeroizing;

use self::x25519::PrivateKey;
use super::derive_hash;

/// An X25519 private key with its public key.
pub(crate) struct AgreementPair {
    private_key: PrivateKey,
    pub(crate) public_key: [u8; 32],
}

impl AgreementPair {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        let private_key = PrivateKey::from_seed(seed);
        Self { public_key: private_key.compute_public_key(), private_key }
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
        let derive = |shared: &[u8]| derive_hash(context, &[shared, sender, recipient]).into();
        self.private_key.agree(peer, derive)
    }
}

#[cfg(not(target_family = "wasm"))]
mod x25519 {
    use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};

    pub struct PrivateKey(agreement::PrivateKey);

    impl PrivateKey {
        pub fn from_seed(seed: &[u8; 32]) -> Self {
            let key = agreement::PrivateKey::from_private_key(&X25519, seed);
            Self(key.expect("any 32 bytes are an X25519 key"))
        }

        pub fn compute_public_key(&self) -> [u8; 32] {
            let key = self.0.compute_public_key().expect("X25519 keys have a public key");
            key.as_ref().try_into().expect("X25519 keys have 32 bytes")
        }

        /// Returns `None` if the shared secret is zero.
        pub fn agree<T>(&self, peer: &[u8; 32], derive: impl FnOnce(&[u8]) -> T) -> Option<T> {
            let peer = UnparsedPublicKey::new(&X25519, peer);
            agreement::agree(&self.0, peer, (), |shared| Ok(derive(shared))).ok()
        }
    }
}

/// *ring* has no X25519 key that can be stored.
#[cfg(target_family = "wasm")]
mod x25519 {
    use x25519_dalek::{PublicKey, StaticSecret};

    pub struct PrivateKey(StaticSecret);

    impl PrivateKey {
        pub fn from_seed(seed: &[u8; 32]) -> Self {
            Self(StaticSecret::from(*seed))
        }

        pub fn compute_public_key(&self) -> [u8; 32] {
            PublicKey::from(&self.0).to_bytes()
        }

        /// Returns `None` if the shared secret is zero.
        pub fn agree<T>(&self, peer: &[u8; 32], derive: impl FnOnce(&[u8]) -> T) -> Option<T> {
            let shared = self.0.diffie_hellman(&PublicKey::from(*peer));
            shared.was_contributory().then(|| derive(shared.as_bytes()))
        }
    }
}
