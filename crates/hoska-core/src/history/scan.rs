//! Decrypts the messages among feed entries, on the pool's threads if there are any.

use std::collections::hash_map;

use foldhash::HashMap;
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_base::thread_pool::LazyPool;
use hoska_gate::{Change, Entry};
use hoska_group::{Content, ContentKey, open_message};
use hoska_wire::{Envelope, EventId, Topic};

use crate::events::buckets::MESSAGE_CLASSES;
use crate::events::records::parse_envelope;
use crate::groups::keyring::Keyring;

/// The feed entries that one step decrypts, in a few milliseconds.
pub const MAX_STEP_LENGTH: usize = 1024;
pub const MAX_STEP_BYTES: usize = 1 << 20;

/// An applied message that the user has not deleted.
pub struct Scanned<T> {
    pub sequence: Sequence,
    pub topic: Topic,
    pub id: EventId,
    /// `None` if the stored copy is damaged.
    pub value: Option<T>,
}

/// Applies `function` to the content of each message in `entries`, and keeps their order.
///
/// It takes secrets from the keyring alone. That a message is applied shows that the user may read
/// it, so no group's state is loaded.
pub fn scan_entries<T: Send>(
    keyring: &Keyring,
    pool: LazyPool,
    entries: Vec<Entry>,
    function: impl Fn(Content) -> T + Sync,
) -> Result<Vec<Scanned<T>>, Error> {
    let mut keys = HashMap::<EventId, Option<ContentKey>>::default();
    let mut messages = Vec::with_capacity(entries.len());
    for Entry { sequence, id, payload, change, .. } in entries {
        if change != Change::Applied {
            continue;
        }
        let envelope = parse_envelope(id, payload).ok();
        if let Some(envelope) = &envelope {
            let header = envelope.header();
            let is_message = MESSAGE_CLASSES.contains(&header.class) && !envelope.is_pruned();
            let Some(key_id) = header.key_id().filter(|_| is_message) else { continue };
            if let hash_map::Entry::Vacant(slot) = keys.entry(key_id) {
                let secret = keyring.find_verified_secret(key_id)?;
                slot.insert(secret.map(|secret| secret.derive_content_key()));
            }
        }
        messages.push((sequence, id, envelope));
    }
    let open = |envelope: &Envelope| {
        let key = keys.get(&envelope.header().key_id()?)?.as_ref()?;
        open_message(envelope, key).ok()
    };
    Ok(pool.map_in_parallel(&messages, |&(sequence, id, ref envelope)| Scanned {
        sequence,
        topic: envelope.as_ref().map_or(Topic([0; 32]), Envelope::topic),
        id,
        value: envelope.as_ref().and_then(open).map(|message| function(message.content)),
    }))
}
