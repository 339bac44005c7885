//! The X25519 form of the recovery key, to which a device encrypts its backups.
//!
//! This is the conversion of RFC 7748, section 4.1, which libsodium and age's `ssh-ed25519`
//! recipients also use. "On using the same key pair for Ed25519 and an X25519 based KEM"
//! (Thormarker, 2021) proves it secure.

use curve25519_dalek::edwards::CompressedEdwardsY;
use hoska_wire::crypto_backend::digest::{SHA512, digest};
use zeroize::Zeroizing;

use super::{RecoveryKey, UserLog};

impl RecoveryKey {
    /// Returns the X25519 private key: the scalar of RFC 8032, section 5.1.5, before clamping.
    pub fn to_agreement_secret(&self) -> Zeroizing<[u8; 32]> {
        let hash = digest(&SHA512, self.0.seed());
        Zeroizing::new(std::array::from_fn(|index| hash.as_ref()[index]))
    }
}

impl UserLog {
    /// Returns the public key of [`RecoveryKey::to_agreement_secret`], or `None` if the recovery key
    /// is not a point of the curve or has low order.
    pub fn get_recovery_agreement_key(&self) -> Option<[u8; 32]> {
        convert_public_key(self.recovery_key())
    }
}

pub(super) fn convert_public_key(key: &hoska_wire::signature::PublicKey) -> Option<[u8; 32]> {
    let point = CompressedEdwardsY(key.0).decompress()?;
    (!point.is_small_order()).then(|| point.to_montgomery().0)
}
