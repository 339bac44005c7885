//! What a device can decrypt if it has every ciphertext and follows no rule.
//!
//! Each decryption needs one key, so a pool of devices decrypts exactly the union of what its
//! devices decrypt alone. A device receives every key inside some ciphertext, and wraps the keys
//! that it generates for itself, so its seed gives every secret that it has ever held.

use std::collections::{BTreeMap, BTreeSet};

use super::body::{ControlBody, Notice, Operation, SharedKey};
use super::crypto::{Key, decrypt, derive_content_key, derive_control_key};
use super::{History, Id};

pub struct Adversary<'a> {
    history: &'a History,
    /// For each value that was tried as a key: the events that it opens, and the keys in those.
    trials: BTreeMap<Key, (Vec<Id>, Vec<Key>)>,
}

impl<'a> Adversary<'a> {
    pub fn new(history: &'a History) -> Self {
        Self { history, trials: BTreeMap::new() }
    }

    /// Returns the group events that `device` can decrypt.
    pub fn decrypt_all(&mut self, device: Id) -> BTreeSet<Id> {
        let key = &self.history.devices[&device];
        let mut pending = Vec::new();
        for event in self.history.iter_events() {
            pending.extend(key.unwrap_secret(&event.envelope));
            // The history has decrypted each notice with the key of the inbox that it is in.
            if let super::Body::Notice { recipient, notice: Notice::KeyShare { keys, .. } } =
                &event.body
                && *recipient == device
            {
                pending.extend(
                    keys.iter().map(|(_, SharedKey::Secret(key) | SharedKey::Control(key))| key),
                );
            }
        }
        let (mut tried, mut opened) = (BTreeSet::new(), BTreeSet::new());
        while let Some(value) = pending.pop() {
            if tried.insert(value) {
                let trial =
                    self.trials.entry(value).or_insert_with(|| try_key(self.history, value));
                opened.extend(&trial.0);
                pending.extend(&trial.1);
            }
        }
        opened
    }
}

/// Tries `value` as a key and as a secret on every event.
fn try_key(history: &History, value: Key) -> (Vec<Id>, Vec<Key>) {
    let (mut opened, mut learned) = (Vec::new(), Vec::new());
    for key in [value, derive_control_key(&value), derive_content_key(&value)] {
        for event in history.iter_events() {
            let Some(body) = decrypt(&event.envelope, &key) else { continue };
            opened.push(event.id);
            let operation = ControlBody::parse(&body).map(|body| body.operation);
            if let Some(Operation::Rotate { held_keys, .. }) = operation {
                learned.extend(held_keys.into_iter().map(|(_, key)| key));
            }
        }
    }
    (opened, learned)
}
