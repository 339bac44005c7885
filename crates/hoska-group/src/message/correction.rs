//! Edits and retractions of earlier messages. See `journal/corrections.md`.

use hoska_wire::EventId;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::crypto::{ContentKey, cipher, derive_hash};
use crate::identity::DeviceSecrets;

/// Changes what readers show for an earlier message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// The message. It is not a dependency, so no device downloads or uploads it for a correction.
    pub target: EventId,
    /// The new text of an edit, or `None` for a retraction.
    pub replacement: Option<Replacement>,
}

/// A text under the key of the message that it replaces. The event around it is under the current
/// key, so reading it takes both: neither a later member nor a removed one can.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The highest one wins. It is the Unix time in seconds at which the user wrote the text, but above
    /// that of every edit that the device had then.
    pub revision: u64,
    #[serde(with = "hoska_wire::id")]
    nonce: [u8; 24],
    ciphertext: Vec<u8>,
}

impl Correction {
    /// Builds the edit of `target`, which is a message under `target_key`. Returns `None` if `text`
    /// exceeds the limit of the cipher.
    pub fn seal_edit(
        secrets: &DeviceSecrets,
        target: EventId,
        target_key: &ContentKey,
        revision: u64,
        text: &str,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Option<Self> {
        let nonce = secrets.generate_hedged(&target.0, text.as_bytes(), rng);
        let key = derive_edit_key(target_key);
        let ciphertext = cipher::encrypt_bytes(&key, &nonce, &target.0, text.into())?;
        Some(Self { target, replacement: Some(Replacement { revision, nonce, ciphertext }) })
    }

    /// Returns the new text, unless this is a retraction or an invalid edit.
    pub fn open_edit(&self, target_key: &ContentKey) -> Option<String> {
        let Replacement { nonce, ciphertext, .. } = self.replacement.as_ref()?;
        let key = derive_edit_key(target_key);
        String::from_utf8(cipher::decrypt_bytes(&key, nonce, &self.target.0, ciphertext)?).ok()
    }
}

fn derive_edit_key(target_key: &ContentKey) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(derive_hash("hoska v1 edit key", &[target_key.as_bytes()]))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn edit_opens_only_with_the_key_and_the_id_of_its_target() {
        let rng = &mut StdRng::seed_from_u64(1);
        let [key, other_key] = [1, 2].map(|byte| ContentKey::from_bytes([byte; 32]));
        let secrets = DeviceSecrets::generate(rng);
        let edit = Correction::seal_edit(&secrets, EventId([3; 32]), &key, 1, "41", rng).unwrap();
        assert_eq!(edit.open_edit(&key).as_deref(), Some("41"));
        assert_eq!(edit.open_edit(&other_key), None);
        assert_eq!(Correction { target: EventId([4; 32]), ..edit }.open_edit(&key), None);
    }
}
