//! Key material and the constructions that seal bodies and wrap secrets.

pub(crate) mod agreement;
pub(crate) mod batch;
pub(crate) mod cipher;
pub(crate) mod invitation;
mod keys;
pub(crate) mod wraps;

pub use keys::{ContentKey, ControlKey, Secret};
pub use wraps::{WrapAudit, rebuild_wraps, unwrap_secret};

/// Hashes the concatenation of `parts` for the purpose that `context` names.
pub(crate) use hoska_wire::signature::hash_for_signing as derive_hash;

/// Returns `N` random bytes.
pub(crate) fn generate_bytes<const N: usize>(rng: &mut (impl rand::CryptoRng + ?Sized)) -> [u8; N] {
    let mut bytes = [0; N];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Like [`derive_hash`], truncated to `N` bytes.
pub(crate) fn derive_prefix<const N: usize>(context: &str, parts: &[&[u8]]) -> [u8; N] {
    let hash = derive_hash(context, parts);
    std::array::from_fn(|index| hash[index])
}
