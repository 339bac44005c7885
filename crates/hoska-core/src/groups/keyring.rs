//! Key material, from the first unverified candidate to a key that reads messages.

use std::num::NonZeroUsize;
use std::sync::Arc;

use const_format::formatcp;
use hoska_gate::{Batch, Condition, Tables};
use hoska_group::{ContentKey, ControlKey, KeyView, Secret, SharedKey, UserId};
use hoska_wire::{Envelope, Epoch, EventId, Topic};
use lru::LruCache;

use super::state::Groups;
use crate::events::ConditionKind;
use crate::events::records::{Annotation, Records};
use hoska_base::Error;
use hoska_store::decode;

const CANDIDATE_CONTROL_KEY: u8 = 0;
const CANDIDATE_SECRET: u8 = 1;
const VERIFIED_SECRET: u8 = 2;

/// Each key keeps its view in memory.
const CACHED_KEY_COUNT: NonZeroUsize = NonZeroUsize::new(16).unwrap();

/// An applied key that this device may read under.
pub struct ReadKey {
    pub view: KeyView,
    pub secret: Secret,
    pub content_key: ContentKey,
}

/// What a device can do with the messages that name a settled event as their key.
#[derive(Clone)]
pub enum KeyAccess {
    /// The event is not an applied key of the group.
    Invalid,
    /// The user is not entitled to the key.
    Unentitled(Epoch),
    /// The secret has not arrived, or the device does not know its user yet.
    Missing,
    Readable(Arc<ReadKey>),
}

pub struct KeyCache(LruCache<(Topic, EventId), KeyAccess>);

impl Default for KeyCache {
    fn default() -> Self {
        Self(LruCache::new(CACHED_KEY_COUNT))
    }
}

impl KeyCache {
    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}

/// The tables `keyring` and `reopened_keys`.
pub struct Keyring<'a> {
    tables: Tables<'a>,
    cache: &'a mut KeyCache,
}

impl<'a> Keyring<'a> {
    pub fn new(tables: Tables<'a>, cache: &'a mut KeyCache) -> Self {
        Self { tables, cache }
    }

    /// `has_group_changed` is true if this transaction has changed the group since its last update.
    pub fn get_access(
        &mut self,
        groups: &mut Groups,
        own_user: Option<UserId>,
        (topic, key_id): (Topic, EventId),
        has_group_changed: bool,
    ) -> Result<KeyAccess, Error> {
        // A restoration in this transaction may have entitled the user since.
        let is_stale =
            |access: &KeyAccess| matches!(access, KeyAccess::Unentitled(_)) && has_group_changed;
        if let Some(access) = self.cache.0.get(&(topic, key_id)).filter(|access| !is_stale(access))
        {
            return Ok(access.clone());
        }
        let Some(group) = groups.find_group(topic)? else { return Ok(KeyAccess::Invalid) };
        let Some(view) = group.get_key_view(key_id) else { return Ok(KeyAccess::Invalid) };
        let access = match own_user.map(|user| group.is_entitled(user, &view)) {
            None => return Ok(KeyAccess::Missing),
            Some(false) if !self.was_restored(key_id)? => KeyAccess::Unentitled(view.epoch),
            Some(_) => {
                let Some(secret) = self.find_secret(key_id)? else { return Ok(KeyAccess::Missing) };
                let content_key = secret.derive_content_key();
                KeyAccess::Readable(Arc::new(ReadKey { view, secret, content_key }))
            }
        };
        self.cache.0.put((topic, key_id), access.clone());
        Ok(access)
    }

    /// Makes [`Self::get_access`] evaluate the key again.
    pub fn forget_access(&mut self, topic: Topic, key_id: EventId) {
        self.cache.0.pop(&(topic, key_id));
    }

    /// Records that a restoration has reopened opaque messages under `key_id`.
    pub fn record_reopened_key(&self, key_id: EventId) -> Result<(), Error> {
        self.tables.execute("INSERT OR IGNORE INTO reopened_keys VALUES (?)", [key_id.0])?;
        Ok(())
    }

    /// A restoration can become void, but the messages that it has reopened or made readable do not
    /// become opaque again.
    fn was_restored(&self, key_id: EventId) -> Result<bool, Error> {
        if self.tables.has_row("SELECT 1 FROM reopened_keys WHERE key_id = ?", [key_id.0])? {
            return Ok(true);
        }
        let mut has_message = false;
        if self.find_verified_secret(key_id)?.is_some() {
            self.tables.visit_applied(&key_id.key_prefix().0, |_, annotation| {
                has_message |= matches!(
                    decode(annotation)?,
                    Annotation::Message { .. } | Annotation::Chunk { .. }
                );
                Ok::<_, Error>(())
            })?;
        }
        Ok(has_message)
    }

    /// Returns the secret of a stored key event, and keeps only that candidate.
    pub fn find_secret(&self, key_id: EventId) -> Result<Option<Secret>, Error> {
        if let Some(secret) = self.find_verified_secret(key_id)? {
            return Ok(Some(secret));
        }
        let candidates = self.list_keys(key_id, CANDIDATE_SECRET)?;
        if candidates.is_empty() {
            return Ok(None);
        }
        let Some(envelope) = Records::new(self.tables).find_envelope(key_id)? else {
            return Ok(None);
        };
        let mut secrets = candidates.into_iter().map(Secret::from_bytes);
        let secret = secrets.find(|secret| secret.matches(envelope.header()));
        self.delete_keys(key_id, CANDIDATE_SECRET)?;
        if let Some(secret) = &secret {
            self.insert_key(key_id, VERIFIED_SECRET, secret.as_bytes())?;
        }
        Ok(secret)
    }

    pub fn find_verified_secret(&self, key_id: EventId) -> Result<Option<Secret>, Error> {
        let mut secrets = self.list_keys(key_id, VERIFIED_SECRET)?;
        debug_assert!(secrets.len() <= 1, "key {key_id} commits to {} secrets", secrets.len());
        Ok(secrets.pop().map(Secret::from_bytes))
    }

    /// Returns whether the keyring has a secret for the key that the event `id` is under.
    pub fn has_secret_for(&self, id: EventId) -> Result<bool, Error> {
        let (first, last) = EventId::bound_prefix(&id.key_prefix().0);
        let query = formatcp!(
            "SELECT 1 FROM keyring WHERE key_id BETWEEN ? AND ? AND kind >= {CANDIDATE_SECRET}"
        );
        Ok(self.tables.has_row(query, [first.0, last.0])?)
    }

    /// Returns the candidate that decrypts a create or key event.
    pub fn find_control_key(&self, envelope: &Envelope) -> Result<Option<ControlKey>, Error> {
        let query = "SELECT kind, key FROM keyring WHERE key_id = ? ORDER BY kind DESC";
        let candidates = self.tables.query_all(query, [envelope.id().0], |row| {
            Ok(match row.get(0)? {
                CANDIDATE_CONTROL_KEY => ControlKey::from_bytes(row.get(1)?),
                _ => Secret::from_bytes(row.get(1)?).derive_control_key(),
            })
        })?;
        Ok(candidates.into_iter().find(|key| key.matches(envelope.header())))
    }

    /// Stores a secret that matches its key event, and releases what waits for it.
    pub fn add_verified_secret(
        &self,
        gate: &mut Batch,
        key_id: EventId,
        secret: &Secret,
    ) -> Result<(), Error> {
        self.add_key(gate, key_id, VERIFIED_SECRET, secret.as_bytes())
    }

    /// Stores an unverified key, and lets what waits for one try it.
    pub fn add_candidate(
        &self,
        gate: &mut Batch,
        key_id: EventId,
        key: &SharedKey,
    ) -> Result<(), Error> {
        match key {
            _ if self.find_verified_secret(key_id)?.is_some() => Ok(()),
            SharedKey::Secret(secret) => {
                self.add_key(gate, key_id, CANDIDATE_SECRET, secret.as_bytes())
            }
            SharedKey::Control(key) => {
                self.add_key(gate, key_id, CANDIDATE_CONTROL_KEY, key.as_bytes())
            }
        }
    }

    /// An applied event's annotation has its control key, so the candidates are obsolete.
    pub fn delete_control_candidates(&self, key_id: EventId) -> Result<(), Error> {
        self.delete_keys(key_id, CANDIDATE_CONTROL_KEY)
    }

    fn add_key(
        &self,
        gate: &mut Batch,
        id: EventId,
        kind: u8,
        key: &[u8; 32],
    ) -> Result<(), Error> {
        if self.insert_key(id, kind, key)? {
            gate.satisfy(Condition { id, condition_kind: ConditionKind::CONTROL_KEY })?;
            if kind != CANDIDATE_CONTROL_KEY {
                gate.satisfy(Condition { id, condition_kind: ConditionKind::SECRET })?;
            }
        }
        Ok(())
    }

    fn insert_key(&self, key_id: EventId, kind: u8, key: &[u8; 32]) -> Result<bool, Error> {
        let insert = "INSERT OR IGNORE INTO keyring VALUES (?, ?, ?)";
        Ok(self.tables.execute(insert, (key_id.0, kind, key))? > 0)
    }

    fn delete_keys(&self, key_id: EventId, kind: u8) -> Result<(), Error> {
        self.tables
            .execute("DELETE FROM keyring WHERE key_id = ? AND kind = ?", (key_id.0, kind))?;
        Ok(())
    }

    fn list_keys(&self, key_id: EventId, kind: u8) -> Result<Vec<[u8; 32]>, Error> {
        let query = "SELECT key FROM keyring WHERE key_id = ? AND kind = ?";
        Ok(self.tables.query_all(query, (key_id.0, kind), |row| row.get(0))?)
    }
}
