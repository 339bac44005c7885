//! The per-device encryptions of a key event's secret.

use hoska_wire::envelope::hash_wraps;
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

/// Recomputes the wraps of a key in steps, to learn whether its author gave some device a bad one.
/// Messages under such a key could become unreadable once their sender is gone.
pub struct WrapAudit {
    key: KeyView,
    secret: Secret,
    expected_hash: [u8; 32],
    next_index: usize,
    wraps: Vec<Wrap>,
}

impl WrapAudit {
    pub(crate) fn new(key: KeyView, secret: Secret, expected_hash: [u8; 32]) -> Self {
        Self { key, secret, expected_hash, next_index: 0, wraps: Vec::new() }
    }

    /// Recomputes up to `max_count` wraps. After the last, returns whether the key commits to them.
    pub fn advance(&mut self, max_count: usize) -> Option<bool> {
        let entries = self.key.view.iter_roster().skip(self.next_index).take(max_count);
        self.next_index += entries.len();
        self.wraps.extend(iter_wraps(self.key.group, entries, &self.secret));
        (self.next_index == self.key.view.iter_roster().len())
            .then(|| hash_wraps(&sort_wraps(self.wraps.clone())) == self.expected_hash)
    }
}

/// Wraps `secret` for every device in `view`.
pub(crate) fn compute_wraps(group: Topic, view: &View, secret: &Secret) -> Vec<Wrap> {
    sort_wraps(iter_wraps(group, view.iter_roster(), secret).collect())
}

/// A low-order key gets no wrap: it would be public.
fn iter_wraps(
    group: Topic,
    entries: impl Iterator<Item = RosterEntry>,
    secret: &Secret,
) -> impl Iterator<Item = Wrap> {
    let ephemeral_pair = secret.derive_ephemeral_pair();
    entries.filter_map(move |entry| {
        let pad = ephemeral_pair.derive_as_sender(WRAP_CONTEXT, &entry.keys.agreement_key.0)?;
        let hint = entry.author.device.derive_wrap_hint(group);
        Some(Wrap { hint, ciphertext: apply_pad(secret.as_bytes(), &pad) })
    })
}

fn sort_wraps(mut wraps: Vec<Wrap>) -> Vec<Wrap> {
    wraps.sort_unstable();
    wraps.dedup();
    wraps
}

fn apply_pad(bytes: &[u8; 32], pad: &[u8; 32]) -> [u8; 32] {
    std::array::from_fn(|index| bytes[index] ^ pad[index])
}
