//! One atomic operation on the store, with the caches that last as long as it does.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use hoska_gate::Batch;
use hoska_group::{Author, Contact, DeviceSecrets, Group, LocalDevice, UserLog};
use hoska_wire::{EventId, Topic, codec};
use lru::LruCache;

use super::Environment;
use super::inbound::{AcknowledgmentQueue, Verifier};
use super::repair::AnswerLog;
use super::store::buckets::Bucket;
use super::store::chains::ChainEnds;
use super::store::duplicates::Block;
use super::store::keyring::KeyAccess;
use super::store::row_cache::RowCache;
use crate::Error;
use crate::replica::Changes;

/// A group that is not cached is replayed from the store when it is next needed.
const CACHED_GROUP_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// Each key keeps its view in memory.
const CACHED_KEY_COUNT: NonZeroUsize = NonZeroUsize::new(16).unwrap();

/// What events wait for besides other events. The values are stored.
pub enum Facet {}

impl Facet {
    /// The control key of the create or key event.
    pub const CONTROL_KEY: u8 = 1;
    /// The secret of the key event.
    pub const SECRET: u8 = 2;
    /// The link of this device to a user; the ID is that of the inbox.
    pub const LINK: u8 = 3;
    /// A change of the group's members; the ID is that of the group.
    pub const MEMBERSHIP: u8 = 4;
}

/// What an engine keeps between transactions. Everything durable in it is also in the store.
pub struct Memory {
    pub environment: Environment,
    pub secrets: DeviceSecrets,
    /// The user's name and log, once the device is linked.
    pub contact: Option<Arc<Contact>>,
    pub groups: LruCache<Topic, Arc<Group>>,
    pub key_accesses: LruCache<(Topic, EventId), KeyAccess>,
    /// Groups that lack no revocation that this device knows from elsewhere.
    pub groups_with_current_logs: BTreeSet<Topic>,
    /// Groups that may have drafts to seal or a rotation to make once they are synced.
    pub groups_with_work: BTreeSet<Topic>,
    pub synced_topics: BTreeSet<Topic>,
    /// Like `synced_topics`, for other devices on a LAN instead of relays.
    pub peer_synced_topics: BTreeSet<Topic>,
    /// The connected time until groups that need a rotation become work.
    pub rotation_delay: Option<Duration>,
    /// The connected time until the gate has a root to request.
    pub request_delay: Option<Duration>,
    pub last_upload_number: u64,
    pub answer_log: AnswerLog,
    pub changes: Changes,
}

impl Memory {
    pub fn new(environment: Environment, secrets: DeviceSecrets, contact: Option<Contact>) -> Self {
        let mut groups = LruCache::unbounded();
        // Unlike `LruCache::new`, this allocates no table for groups that the device does not have.
        groups.resize(CACHED_GROUP_COUNT);
        Self {
            environment,
            secrets,
            contact: contact.map(Arc::new),
            groups,
            key_accesses: LruCache::new(CACHED_KEY_COUNT),
            groups_with_current_logs: BTreeSet::new(),
            groups_with_work: BTreeSet::new(),
            synced_topics: BTreeSet::new(),
            peer_synced_topics: BTreeSet::new(),
            rotation_delay: None,
            request_delay: None,
            last_upload_number: 0,
            answer_log: AnswerLog::default(),
            changes: Changes::default(),
        }
    }

    /// Forgets what a transaction that was rolled back may have changed.
    pub fn clear_caches(&mut self) {
        self.groups.clear();
        self.key_accesses.clear();
        self.groups_with_current_logs.clear();
        self.answer_log.clear();
    }

    pub fn get_inbox(&self) -> Topic {
        self.secrets.id().derive_inbox_topic()
    }

    /// Returns whether a message sealed now would reflect every reachable removal in `topic`.
    pub fn is_synced(&self, topic: Topic) -> bool {
        [&self.synced_topics, &self.peer_synced_topics]
            .iter()
            .any(|topics| topics.contains(&topic) && topics.contains(&self.get_inbox()))
    }
}

/// The keys and the user of a linked device.
#[derive(Clone)]
pub struct Signer {
    pub secrets: DeviceSecrets,
    pub contact: Arc<Contact>,
}

impl Signer {
    pub fn as_local(&self) -> LocalDevice<'_> {
        LocalDevice { secrets: &self.secrets, log: &self.contact.log }
    }
}

/// A gate batch with the device's own tables. The modules of the engine each add their methods.
pub struct Transaction<'a> {
    pub gate: Batch<'a>,
    pub memory: &'a mut Memory,
    pub buckets: RowCache<Bucket>,
    pub chains: RowCache<ChainEnds>,
    pub draft_blocks: RowCache<Block>,
    pub verifier: Verifier,
    pub acknowledgments: AcknowledgmentQueue,
    /// Groups whose members or devices have changed, and whose derived rows are not updated yet.
    pub changed_groups: BTreeSet<Topic>,
    /// Groups with new messages, whose keys may be due for rotation.
    pub active_groups: BTreeSet<Topic>,
    /// Authors whose `after_removal` marks may be out of date, with their number of marks.
    pub late_authors: BTreeMap<(Topic, Author), u64>,
}

impl<'a> Transaction<'a> {
    pub fn new(gate: Batch<'a>, memory: &'a mut Memory) -> Self {
        Self {
            gate,
            memory,
            buckets: RowCache::default(),
            chains: RowCache::default(),
            draft_blocks: RowCache::default(),
            verifier: Verifier::default(),
            acknowledgments: AcknowledgmentQueue::new(),
            changed_groups: BTreeSet::new(),
            active_groups: BTreeSet::new(),
            late_authors: BTreeMap::new(),
        }
    }

    /// Writes everything that was deferred, and commits.
    pub fn commit(mut self) -> Result<(), Error> {
        self.update_changed_groups()?;
        self.update_late_marks()?;
        self.send_acknowledgments()?;
        self.schedule_due_rotations()?;
        self.buckets.flush(&self.gate)?;
        self.chains.flush(&self.gate)?;
        self.draft_blocks.flush(&self.gate)?;
        let request_delay = self.gate.get_request_delay()?;
        self.gate.commit()?;
        self.memory.request_delay = request_delay;
        Ok(())
    }

    pub fn get_author(&self) -> Option<Author> {
        let user = self.memory.contact.as_ref()?.log.user_id();
        Some(Author { user, device: self.memory.secrets.id() })
    }

    pub fn get_signer(&self) -> Result<Signer, Error> {
        let contact = self.memory.contact.clone().ok_or(Error::NotLinked)?;
        Ok(Signer { secrets: self.memory.secrets.clone(), contact })
    }

    pub fn store_contact(&mut self, contact: Contact) -> Result<(), Error> {
        self.gate.execute("UPDATE profile SET contact = ?", [codec::encode(&Some(&contact))])?;
        self.memory.contact = Some(Arc::new(contact));
        Ok(())
    }

    pub fn store_own_log(&mut self, log: UserLog) -> Result<(), Error> {
        self.store_contact(Contact { name: self.get_signer()?.contact.name.clone(), log })
    }
}
