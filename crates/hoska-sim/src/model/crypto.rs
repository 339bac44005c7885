//! Key derivation and decryption. Signatures are not checked: the model knows who sealed what.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::digest::{SHA512, digest};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

use super::Id;
use super::envelope::{Envelope, Seal};

const SIGNATURE_LENGTH: usize = 64;

/// A key event's secret, or a control, content or inbox key.
pub type Key = [u8; 32];

/// Everything that derives from a device's seed.
pub struct DeviceKey {
    pub id: Id,
    pub inbox: Id,
    /// The device's secret of its user's sibling inbox, until the first exclusion.
    pub first_sibling_secret: Key,
    signing_key: Key,
    private_key: PrivateKey,
    public_key: [u8; 32],
}

impl DeviceKey {
    pub fn from_seed(seed: &[u8; 32]) -> Option<Self> {
        let signing_seed = derive_hash("hoska v1 device signing key", &[seed]);
        let agreement_seed = derive_hash("hoska v1 device agreement key", &[seed]);
        let first_sibling_secret = derive_hash("hoska v1 sibling secret", &[seed]);
        let key = Self::from_private_keys(&signing_seed, &agreement_seed)?;
        Some(Self { first_sibling_secret, ..key })
    }

    /// Returns a key that only decrypts the notices of a sibling inbox or a group inbox.
    pub fn from_agreement_secret(secret: &Key) -> Option<Self> {
        Self::from_private_keys(secret, secret)
    }

    /// Derives the keys of a recovery inbox from the text of a recovery key.
    pub fn from_recovery_key(text: &str) -> Option<Self> {
        let digits = text.replace('-', "");
        let parse_byte =
            |index: usize| u8::from_str_radix(digits.get(2 * index..)?.get(..2)?, 16).ok();
        let seed: Vec<_> = (1..=32).map(parse_byte).collect::<Option<_>>()?;
        Self::from_private_keys(&seed, &digest(&SHA512, &seed).as_ref()[..32])
    }

    /// Derives the keys of a user's revocation inbox from those of its recovery inbox.
    pub fn derive_revocation_inbox(&self) -> Option<Self> {
        Self::from_seed(&derive_hash("hoska v1 revocation inbox", &[&self.signing_key]))
    }

    fn from_private_keys(signing_seed: &[u8], agreement_seed: &[u8]) -> Option<Self> {
        let signing_key = Ed25519KeyPair::from_seed_unchecked(signing_seed).ok()?;
        let private_key = PrivateKey::from_private_key(&X25519, agreement_seed).ok()?;
        let public_key: [u8; 32] =
            private_key.compute_public_key().ok()?.as_ref().try_into().ok()?;
        let signing_key: Key = signing_key.public_key().as_ref().try_into().ok()?;
        let id = derive_device_id(&signing_key, &public_key);
        let inbox = Id(derive_hash("hoska v1 inbox topic", &[&id.0]));
        Some(Self {
            id,
            inbox,
            first_sibling_secret: Key::default(),
            signing_key,
            private_key,
            public_key,
        })
    }

    /// Tries every wrap of a key event, whatever its hint, and returns the secret that opens it.
    pub fn unwrap_secret(&self, envelope: &Envelope) -> Option<Key> {
        let Seal::Key { ephemeral_key, .. } = envelope.seal else { return None };
        let pad = self.derive_shared_key("hoska v1 wrap", &ephemeral_key)?;
        let unwrap = |wrap: &Key| std::array::from_fn(|index| wrap[index] ^ pad[index]);
        let mut secrets = envelope.wraps.iter().map(unwrap);
        secrets.find(|secret| decrypt(envelope, &derive_control_key(secret)).is_some())
    }

    /// Decrypts an inbox event.
    pub fn decrypt_notice(&self, envelope: &Envelope) -> Option<Vec<u8>> {
        let Seal::Inbox { ephemeral_key } = envelope.seal else { return None };
        decrypt(envelope, &self.derive_shared_key("hoska v1 inbox key", &ephemeral_key)?)
    }

    /// Returns the group and the control commitment in an invitation from a key event's list.
    pub fn decrypt_invitation(&self, envelope: &Envelope) -> Option<(Id, Id)> {
        let Seal::Inbox { ephemeral_key } = envelope.seal else { return None };
        let key = self.derive_shared_key("hoska v1 invitation key", &ephemeral_key)?;
        postcard::from_bytes_exact(&decrypt_with_signature(envelope, &key)?).ok()
    }

    fn derive_shared_key(&self, context: &str, sender: &[u8; 32]) -> Option<Key> {
        let derive = |shared: &[u8]| Ok(derive_hash(context, &[shared, sender, &self.public_key]));
        agreement::agree(&self.private_key, UnparsedPublicKey::new(&X25519, sender), (), derive)
            .ok()
    }
}

pub fn derive_hash(context: &str, parts: &[&[u8]]) -> [u8; 32] {
    blake3::derive_key(context, &parts.concat())
}

pub fn derive_device_id(signing_key: &[u8], agreement_key: &[u8]) -> Id {
    Id(derive_hash("hoska v1 device id", &[signing_key, agreement_key]))
}

pub fn derive_control_key(secret: &Key) -> Key {
    derive_hash("hoska v1 control key", &[secret])
}

pub fn derive_content_key(secret: &Key) -> Key {
    derive_hash("hoska v1 content key", &[secret])
}

/// Returns the body of `envelope` if `key` decrypts it.
pub fn decrypt(envelope: &Envelope, key: &Key) -> Option<Vec<u8>> {
    let mut body = decrypt_with_signature(envelope, key)?;
    body.truncate(body.len().checked_sub(SIGNATURE_LENGTH)?);
    Some(body)
}

/// Encodes the body and signature of a message or membership event under another nonce, which
/// anyone who has its key can do.
pub fn reencrypt(envelope: &Envelope, key: &Key) -> Option<Vec<u8>> {
    let (mut header, mut buffer) =
        (envelope.header.clone(), decrypt_with_signature(envelope, key)?);
    *header.last_mut()? ^= 1;
    let (cipher, nonce) = derive_cipher(&header, key)?;
    cipher.seal_in_place_append_tag(nonce, Aad::from(&header), &mut buffer).ok()?;
    Some([header, buffer].concat())
}

/// Returns the statement of the author proof of `envelope`, given the create event's `control_key`.
pub fn decrypt_proof(envelope: &Envelope, control_key: &Key) -> Option<Vec<u8>> {
    let digest =
        derive_hash("hoska v1 author proof digest", &[&envelope.header, &envelope.ciphertext]);
    let key = derive_hash("hoska v1 author proof key", &[control_key]);
    let ((cipher, nonce), mut buffer) =
        (derive_cipher(&digest[..24], &key)?, envelope.proof.clone()?);
    let plaintext = cipher.open_in_place(nonce, Aad::empty(), &mut buffer).ok()?;
    Some(plaintext[..plaintext.len().checked_sub(SIGNATURE_LENGTH)?].to_vec())
}

fn decrypt_with_signature(envelope: &Envelope, key: &Key) -> Option<Vec<u8>> {
    let ((cipher, nonce), mut buffer) =
        (derive_cipher(&envelope.header, key)?, envelope.ciphertext.clone());
    let length = cipher.open_in_place(nonce, Aad::from(&envelope.header), &mut buffer).ok()?.len();
    buffer.truncate(length);
    Some(buffer)
}

fn derive_cipher(header: &[u8], key: &Key) -> Option<(LessSafeKey, Nonce)> {
    let event_key = blake3::keyed_hash(key, header.last_chunk::<24>()?);
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, event_key.as_bytes()).ok()?);
    Some((cipher, Nonce::assume_unique_for_key([0; 12])))
}
