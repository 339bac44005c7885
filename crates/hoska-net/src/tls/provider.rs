//! AWS-LC's algorithms for TLS, with randomness from the operating system.
//!
//! AWS-LC's own generator measures CPU jitter when a process first uses it, unless a variable at
//! build time disables that. A dependent of this crate cannot be relied on to set it, so nothing
//! here uses that generator. See `journal/packaging.md`.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey, X25519};
use rand::TryRng;
use rand::rngs::SysRng;
pub(super) use rustls::crypto::aws_lc_rs as backend;
use rustls::crypto::{
    ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
    SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use zeroize::Zeroizing;

pub(super) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        // A hybrid post-quantum exchange would add 2 KiB to every handshake on a slow link, to
        // protect events that are already encrypted end to end.
        kx_groups: vec![&X25519Group],
        secure_random: &SystemRandom,
        ..backend::default_provider()
    })
});

#[derive(Debug)]
struct SystemRandom;

impl SecureRandom for SystemRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        SysRng.try_fill_bytes(buffer).map_err(|_| GetRandomFailed)
    }
}

#[derive(Debug)]
struct X25519Group;

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut seed = Zeroizing::new([0; 32]);
        SystemRandom.fill(&mut *seed)?;
        let private_key =
            PrivateKey::from_private_key(&X25519, &*seed).expect("any 32 bytes are an X25519 key");
        let public_key = private_key.compute_public_key().expect("X25519 keys have a public key");
        Ok(Box::new(X25519Exchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct X25519Exchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for X25519Exchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let error = PeerMisbehaved::InvalidKeyShare.into();
        // AWS-LC refuses the all-zero secret (RFC 8446, section 7.4.2), but also parses DER keys.
        if peer_key.len() != 32 {
            return Err(error);
        }
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
        agreement::agree(&self.private_key, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exchange_agrees_with_that_of_rustls_and_has_a_new_key_each_time() {
        let own = X25519Group.start().unwrap();
        assert_ne!(own.pub_key(), X25519Group.start().unwrap().pub_key());
        let reference = rustls::crypto::aws_lc_rs::kx_group::X25519;
        let peer = reference.start_and_complete(own.pub_key()).unwrap();
        assert_eq!(own.complete(&peer.pub_key).unwrap().secret_bytes(), peer.secret.secret_bytes());
    }

    #[test]
    fn key_share_of_low_order_or_wrong_length_is_refused() {
        for peer_key in [&[0; 32][..], &[9; 31], &[9; 33]] {
            let result = X25519Group.start().unwrap().complete(peer_key);
            assert_eq!(result.err(), Some(PeerMisbehaved::InvalidKeyShare.into()));
        }
    }
}
