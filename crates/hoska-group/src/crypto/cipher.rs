//! Sign, then encrypt: the construction that every event body uses.

use hoska_wire::signature::{InvalidSignature, PublicKey, Signature, SigningKey};
use hoska_wire::{Envelope, EnvelopeError, Header};
use zeroize::{Zeroize, Zeroizing};

use crate::error::Rejection;

/// The purpose of the signature in every event. The signed header names the kind of event.
pub(crate) const SIGNATURE_CONTEXT: &str = "hoska v1 event signature";
const TAG_LENGTH: usize = 16;

/// A decrypted event whose signature has not been checked.
pub(crate) struct Plaintext {
    pub(crate) body: Vec<u8>,
    pub(crate) signature: Signature,
}

impl Plaintext {
    /// Checks that `signer` signed the header of `envelope` and the body.
    pub(crate) fn verify(
        &self,
        envelope: &Envelope,
        signer: &PublicKey,
    ) -> Result<(), InvalidSignature> {
        signer.verify(SIGNATURE_CONTEXT, &[envelope.header_bytes(), &self.body], &self.signature)
    }

    /// Overwrites a body that contains key material.
    pub(crate) fn erase(&mut self) {
        self.body.zeroize();
    }
}

/// Signs `header` and `body`, and encrypts the body and the signature under `key`.
pub(crate) fn seal(
    header: &Header,
    key: &[u8; 32],
    signer: &SigningKey,
    body: &[u8],
) -> Result<Envelope, EnvelopeError> {
    encrypt(header, key, body, &signer.sign(SIGNATURE_CONTEXT, &[&header.encode(), body]))
}

/// Encrypts `body` and `signature` under `key`, with `header` as associated data.
pub(crate) fn encrypt(
    header: &Header,
    key: &[u8; 32],
    body: &[u8],
    signature: &Signature,
) -> Result<Envelope, EnvelopeError> {
    let mut buffer = Vec::with_capacity(body.len() + signature.0.len() + TAG_LENGTH);
    buffer.extend_from_slice(body);
    buffer.extend_from_slice(&signature.0);
    let buffer = encrypt_bytes(key, &header.nonce, &header.encode(), buffer)
        .ok_or(EnvelopeError::TooLong(body.len()))?;
    Envelope::assemble(header, &buffer)
}

/// Decrypts `envelope` under `key`.
pub(crate) fn open(envelope: &Envelope, key: &[u8; 32]) -> Result<Plaintext, Rejection> {
    let (nonce, header) = (&envelope.header().nonce, envelope.header_bytes());
    let mut body =
        decrypt_bytes(key, nonce, header, envelope.ciphertext()).ok_or(Rejection::Undecryptable)?;
    let (signed, signature) = body.split_last_chunk().ok_or(Rejection::Malformed)?;
    let (body_length, signature) = (signed.len(), Signature(*signature));
    body.truncate(body_length);
    Ok(Plaintext { body, signature })
}

/// Encrypts `buffer` in place, and appends the tag.
pub(crate) fn encrypt_bytes(
    key: &[u8; 32],
    nonce: &[u8; 24],
    associated_data: &[u8],
    mut buffer: Vec<u8>,
) -> Option<Vec<u8>> {
    aes_gcm::encrypt(&derive_event_key(nonce, key), associated_data, &mut buffer)?;
    Some(buffer)
}

pub(crate) fn decrypt_bytes(
    key: &[u8; 32],
    nonce: &[u8; 24],
    associated_data: &[u8],
    ciphertext: &[u8],
) -> Option<Vec<u8>> {
    let mut buffer = ciphertext.to_vec();
    aes_gcm::decrypt(&derive_event_key(nonce, key), associated_data, &mut buffer)?;
    Some(buffer)
}

/// The 192-bit random nonce selects a single-use AES key, so the GCM nonce can be constant.
fn derive_event_key(nonce: &[u8; 24], key: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(*blake3::keyed_hash(key, nonce).as_bytes())
}

/// AES-256-GCM in place, with a nonce of zeros.
#[cfg(not(target_family = "wasm"))]
mod aes_gcm {
    use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

    pub fn encrypt(key: &[u8; 32], associated_data: &[u8], buffer: &mut Vec<u8>) -> Option<()> {
        let (cipher, nonce) = create_cipher(key);
        cipher.seal_in_place_append_tag(nonce, Aad::from(associated_data), buffer).ok()
    }

    pub fn decrypt(key: &[u8; 32], associated_data: &[u8], buffer: &mut Vec<u8>) -> Option<()> {
        let (cipher, nonce) = create_cipher(key);
        let length = cipher.open_in_place(nonce, Aad::from(associated_data), buffer).ok()?.len();
        buffer.truncate(length);
        Some(())
    }

    fn create_cipher(key: &[u8; 32]) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

/// *ring* uses 32-bit words in WebAssembly. See `journal/browser-app.md`.
#[cfg(target_family = "wasm")]
mod aes_gcm {
    use ::aes_gcm::{AeadInOut, Aes256Gcm, KeyInit};

    pub fn encrypt(key: &[u8; 32], associated_data: &[u8], buffer: &mut Vec<u8>) -> Option<()> {
        Aes256Gcm::new(key.into()).encrypt_in_place(&[0; 12].into(), associated_data, buffer).ok()
    }

    pub fn decrypt(key: &[u8; 32], associated_data: &[u8], buffer: &mut Vec<u8>) -> Option<()> {
        Aes256Gcm::new(key.into()).decrypt_in_place(&[0; 12].into(), associated_data, buffer).ok()
    }
}
