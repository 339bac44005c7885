//! The per-device encryptions of a key event's secret.

use hoska_wire::{Envelope, Topic, Wrap};

use super::Secret;
use crate::error::AuthorError;
use crate::identity::DeviceSecrets;
use crate::membership::{KeyView, RosterEntry, View};

const WRAP_CONTEXT: &str = "hoska v1 wrap";

/// Returns the secret of the key event `envelope` if it carries a correct wrap for `device`.
///
/// `None` means that the key is missing, never that the event is invalid.
pub fn unwrap_secret(envelope: &Envelope, device: &DeviceSecrets) -> Option<Secret> {
    let hint = device.id().derive_wrap_hint(envelope.topic());
    let mut wraps = envelope.iter_wraps().filter(|wrap| wrap.hint == hint).peekable();
    wraps.peek()?;
    let ephemeral_key = &envelope.key_seal()?.ephemeral_key;
    let pad = device.agreement_pair().derive_as_recipient(WRAP_CONTEXT, ephemeral_key)?;
    wraps
        .map(|wrap| Secret::from_bytes(apply_pad(&wrap.ciphertext, &pad)))
        .find(|secret| secret.matches(envelope.header()))
}

/// Returns the key event `envelope` with all its wraps, as relays and exports need it.
/// Unless `envelope` is already complete, this costs one X25519 operation per device in `key`.
pub fn rebuild_wraps(
    envelope: &Envelope,
    key: &KeyView,
    secret: &Secret,
) -> Result<Envelope, AuthorError> {
    if envelope.is_complete() {
        return Ok(envelope.clone());
    }
    let rebuilt = envelope.with_wraps(compute_wraps(key.group, &key.view, secret))?;
    rebuilt.is_complete().then_some(rebuilt).ok_or(AuthorError::BadWraps(envelope.id()))
}

/// Wraps `secret` for every device in `view`. A low-order key gets no wrap: it would be public.
pub(crate) fn compute_wraps(group: Topic, view: &View, secret: &Secret) -> Vec<Wrap> {
    let ephemeral_pair = secret.derive_ephemeral_pair();
    let compute_wrap = |entry: RosterEntry| {
        let pad = ephemeral_pair.derive_as_sender(WRAP_CONTEXT, &entry.keys.agreement_key.0)?;
        let hint = entry.author.device.derive_wrap_hint(group);
        Some(Wrap { hint, ciphertext: apply_pad(secret.as_bytes(), &pad) })
    };
    let mut wraps: Vec<Wrap> = view.iter_roster().filter_map(compute_wrap).collect();
    wraps.sort_unstable();
    wraps.dedup();
    wraps
}

fn apply_pad(bytes: &[u8; 32], pad: &[u8; 32]) -> [u8; 32] {
    std::array::from_fn(|index| bytes[index] ^ pad[index])
}
