//! The log with which a device introduces itself to members that cannot open the event that links it.
//!
//! It travels in a broadcast, encrypted under a key that only current and former members have.

use hoska_wire::codec;
use rand::CryptoRng;

use super::Group;
use crate::crypto::{cipher, derive_hash};
use crate::identity::{LocalDevice, UserLog};

const NONCE_LENGTH: usize = 24;

impl Group {
    /// Encrypts the device's log, or only the entries that link the device if the result would
    /// exceed `max_length`.
    pub fn seal_introduction(
        &self,
        local: LocalDevice,
        max_length: usize,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Option<Vec<u8>> {
        let key = self.derive_introduction_key()?;
        let mut seal = |log: &UserLog| {
            let body = codec::encode(log);
            let nonce: [u8; NONCE_LENGTH] = local.secrets.generate_hedged(&self.id.0, &body, rng);
            let sealed = [&nonce[..], &cipher::encrypt_bytes(&key, &nonce, &[], body)?].concat();
            (sealed.len() <= max_length).then_some(sealed)
        };
        seal(local.log).or_else(|| seal(&local.log.to_link_past(local.secrets.id())?))
    }

    /// Returns the verified log in `sealed`.
    pub fn open_introduction(&self, sealed: &[u8]) -> Option<UserLog> {
        let (nonce, ciphertext) = sealed.split_first_chunk::<NONCE_LENGTH>()?;
        let body = cipher::decrypt_bytes(&self.derive_introduction_key()?, nonce, &[], ciphertext)?;
        codec::decode::<UserLog>(&body)
            .ok()
            .filter(|log| log.verify().is_ok() && !log.is_unsupported())
    }

    fn derive_introduction_key(&self) -> Option<[u8; 32]> {
        let control_key = self.dag.iter_nodes().next()?.control_key()?;
        Some(derive_hash("hoska v1 introduction key", &[control_key.as_bytes()]))
    }
}
