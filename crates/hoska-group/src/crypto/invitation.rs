//! The per-device encryptions of a key event's invitation.
//!
//! Any credential can read any inbox, so nothing in an invitation is shared with another or with its
//! key event. It is derived from the control key alone, so every member computes the same bytes.

use hoska_wire::envelope::Invitation;
use hoska_wire::{Envelope, Seal, Topic, codec};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::agreement::AgreementPair;
use super::{ControlKey, cipher, derive_hash};
use crate::error::Rejection;
use crate::identity::{DeviceKeys, DeviceSecrets};

const INVITATION_CONTEXT: &str = "hoska v1 invitation key";

/// The content of an invitation. Anyone can write one, so only the control events prove membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitingKey {
    /// The group.
    pub group: Topic,
    /// Names the key event, whose ID covers the invitation and so cannot be in it.
    pub control_commitment: [u8; 32],
}

/// Decrypts `envelope`, for which [`Invitation::is_invitation`] is true.
pub fn open_invitation(
    envelope: &Envelope,
    recipient: &DeviceSecrets,
) -> Result<InvitingKey, Rejection> {
    let Seal::Inbox { ephemeral_key } = &envelope.header().seal else {
        return Err(Rejection::HeaderMismatch("seal"));
    };
    let key = recipient.agreement_pair().derive_as_recipient(INVITATION_CONTEXT, ephemeral_key);
    let (nonce, header) = (&envelope.header().nonce, envelope.header_bytes());
    let body =
        key.and_then(|key| cipher::decrypt_bytes(&key, nonce, header, envelope.ciphertext()));
    Ok(codec::decode(&body.ok_or(Rejection::Undecryptable)?)?)
}

/// Returns `None` for a `recipient` with a low-order key, whose invitation would be public.
pub(crate) fn seal_invitation(
    content: InvitingKey,
    control_key: &ControlKey,
    recipient: &DeviceKeys,
) -> Option<Invitation> {
    let device = recipient.derive_id();
    let seed =
        derive_hash("hoska v1 invitation ephemeral key", &[control_key.as_bytes(), &device.0]);
    let ephemeral_pair = AgreementPair::from_seed(&Zeroizing::new(seed));
    let key = ephemeral_pair.derive_as_sender(INVITATION_CONTEXT, &recipient.agreement_key.0)?;
    let (inbox, ephemeral_key) = (device.derive_inbox_topic(), ephemeral_pair.public_key);
    let header = Invitation::build_header(inbox, ephemeral_key);
    let ciphertext =
        cipher::encrypt_bytes(&key, &header.nonce, &header.encode(), codec::encode(&content))?;
    Some(Invitation::new(inbox, ephemeral_key, &ciphertext.try_into().ok()?))
}
