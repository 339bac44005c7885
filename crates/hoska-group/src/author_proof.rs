//! Names the author of a key or membership event to members who cannot open that event.

use hoska_wire::signature::Signature;
use hoska_wire::{Envelope, EnvelopeError, codec};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::crypto::{ControlKey, cipher, derive_hash};
use crate::identity::{Author, DeviceKeys, DeviceSecrets, LocalDevice, UserId, UserLog};

const SIGNATURE_CONTEXT: &str = "hoska v1 author proof signature";
/// A key event has its logs in its body too, and an inflated log must not make it too long.
const MAX_LOGS_SIZE: usize = 64 << 10;
/// The length of a membership event's statement is a multiple of this, so it identifies no author.
const PADDING_UNIT: usize = 256;

/// What the author of an event tells all current and former members. It names no removed user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorProof {
    /// The signing device, and the user to whom it claims to belong.
    pub signer: Author,
    /// Whether the event has a removal, a leave, or a revocation that `logs` has no room for.
    pub is_exclusion: bool,
    /// The entries that link the signer, and the logs with which a key event excludes a device.
    pub logs: Vec<UserLog>,
}

/// A proof with a valid signature. Only its signer affects the validity of the event.
pub(crate) struct SignedStatement {
    pub(crate) signer: Author,
    is_exclusion: bool,
    encoded_logs: Vec<u8>,
}

impl AuthorProof {
    /// Returns a proof by `local` with the `excluding_logs` that fit, and with `has_link` also the
    /// entries that link `local`.
    pub(crate) fn new(
        local: LocalDevice,
        mut is_exclusion: bool,
        has_link: bool,
        mut excluding_logs: Vec<UserLog>,
    ) -> Self {
        let mut free_size = MAX_LOGS_SIZE;
        let mut reserve_space = |log: &UserLog| {
            let remaining_size = free_size.checked_sub(log.compute_size());
            remaining_size.inspect(|&size| free_size = size).is_some()
        };
        let link_past = has_link.then(|| local.log.to_link_past(local.secrets.id())).flatten();
        let mut logs = Vec::from_iter(link_past.filter(&mut reserve_space));
        excluding_logs.sort_by_cached_key(UserLog::compute_size);
        for log in excluding_logs {
            match reserve_space(&log) {
                true => logs.push(log),
                false => is_exclusion = true,
            }
        }
        Self { signer: local.to_author(), is_exclusion, logs }
    }

    /// Returns the event of `envelope` with this proof, signed by `secrets`, and without a trailer.
    pub(crate) fn attach(
        &self,
        envelope: &Envelope,
        create_key: &ControlKey,
        secrets: &DeviceSecrets,
    ) -> Result<Envelope, EnvelopeError> {
        let fields = (self.signer.user, secrets.public_keys(), self.is_exclusion, &self.logs);
        let mut statement = codec::encode(&fields);
        if envelope.header().key_id().is_some() {
            statement.resize(statement.len().next_multiple_of(PADDING_UNIT), 0);
        }
        let digest = compute_digest(envelope);
        statement.extend(secrets.signing_key().sign(SIGNATURE_CONTEXT, &[&digest, &statement]).0);
        let (key, nonce) = derive_key_and_nonce(create_key, &digest);
        let length = statement.len();
        let proof = cipher::encrypt_bytes(&key, &nonce, &[], statement)
            .ok_or(EnvelopeError::TooLong(length))?;
        Envelope::assemble_with_proof(envelope.header(), &proof, envelope.ciphertext())
    }
}

impl SignedStatement {
    /// Decrypts the proof of `envelope` and verifies its signature. The signature covers the padding,
    /// or a former member could give the event a second ID.
    pub(crate) fn open(envelope: &Envelope, create_key: &ControlKey) -> Option<Self> {
        let (digest, plaintext) = decrypt_proof(envelope, create_key)?;
        let (statement, &signature) = plaintext.split_last_chunk()?;
        let ((user, keys, flag), encoded_logs) =
            postcard::take_from_bytes::<(UserId, DeviceKeys, u8)>(statement).ok()?;
        let parts = [&digest[..], statement];
        keys.signing_key.verify(SIGNATURE_CONTEXT, &parts, &Signature(signature)).ok()?;
        Some(Self {
            signer: Author { user, device: keys.derive_id() },
            is_exclusion: flag != 0,
            encoded_logs: encoded_logs.to_vec(),
        })
    }

    /// Decodes the logs, and keeps those that this release understands and whose signatures verify.
    pub(crate) fn into_proof(self) -> AuthorProof {
        let encoded_logs = &self.encoded_logs[..self.encoded_logs.len().min(MAX_LOGS_SIZE + 8)];
        let decoded = postcard::take_from_bytes::<Vec<UserLog>>(encoded_logs);
        let mut logs = decoded.map(|(logs, _)| logs).unwrap_or_default();
        logs.retain(|log| !log.is_unsupported() && log.verify().is_ok());
        AuthorProof { signer: self.signer, is_exclusion: self.is_exclusion, logs }
    }
}

/// Returns the digest that the proof of `envelope` signs, and its statement and signature.
pub(crate) fn decrypt_proof(
    envelope: &Envelope,
    create_key: &ControlKey,
) -> Option<([u8; 32], Vec<u8>)> {
    let digest = compute_digest(envelope);
    let (key, nonce) = derive_key_and_nonce(create_key, &digest);
    Some((digest, cipher::decrypt_bytes(&key, &nonce, &[], envelope.proof())?))
}

fn compute_digest(envelope: &Envelope) -> [u8; 32] {
    derive_hash("hoska v1 author proof digest", &[envelope.header_bytes(), envelope.ciphertext()])
}

/// All proofs of a group share the key, so the nonce comes from the event instead of a generator.
fn derive_key_and_nonce(
    create_key: &ControlKey,
    digest: &[u8; 32],
) -> (Zeroizing<[u8; 32]>, [u8; 24]) {
    let key = derive_hash("hoska v1 author proof key", &[create_key.as_bytes()]);
    (Zeroizing::new(key), std::array::from_fn(|index| digest[index]))
}
