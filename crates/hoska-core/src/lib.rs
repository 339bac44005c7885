//! A device without I/O. [`Engine`] performs every operation on the store, and [`DeviceCore`]
//! combines it with the sync protocols in one state machine.
//!
//! | Module | Job |
//! |---|---|
//! | `events` | Layer 1: stored events, digests, imports and tombstones |
//! | `groups` | Layer 2: each group's view and keys, and the users' logs |
//! | `outbox` | Layer 3: sends, drafts and the upload queue |
//! | `ingest` | From an envelope, through the gate, to an outcome; requests for what is missing |
//! | `sealing` | From a call to signed events in the outbox |
//! | `keys` | When this device makes, requests or waits for a key |
//! | `membership` | Additions, removals, and what stands after an exclusion |
//! | `identity` | The user's devices |
//! | `messages` | Messages, files, read state and unsent input |
//! | `queries`, `transfer` | Reads that combine several modules; export and import |
//! | `device_core` | The order of calls, commits and network steps |
//! | `transaction` | One atomic operation |
//! | `memory` | What outlasts a transaction |
//! | `sync_clock`, `suspensions` | The age of the rounds on which sealing rests, and the gaps that void them |
//! | `commit` | How an operation becomes durable |
//! | `sync_store` | What the sync protocol calls |
//! | `backup` | Encrypted copies of the store |
//! | `storage` | What a full store takes, and what the user deletes |
//! | `staging` | A new store that appears only once it is complete |
//! | `group_commit` | One fsync for several transactions |
//! | `tuning` | The store's settings for each size of transaction |

pub mod backup;
mod commit;
mod device_core;
mod environment;
mod events;
mod group_commit;
mod groups;
mod identity;
mod ingest;
mod keys;
mod membership;
mod memory;
mod messages;
#[cfg(not(target_family = "wasm"))]
mod native;
mod outbox;
mod paging;
mod queries;
mod row_cache;
mod rows;
mod sealing;
mod staging;
mod storage;
mod suspensions;
mod sync_clock;
mod sync_store;
mod transaction;
mod transfer;
mod tuning;

use std::collections::BTreeSet;
use std::path::Path;

pub use crate::membership::admission::Admission;
pub use crate::membership::batches::MAX_BATCH_DELAY;
pub use crate::transfer::ExportCursor;
use hoska_gate::Gate;
pub use hoska_gate::Limits;
use hoska_group::{
    Contact, DeviceSecrets, LogSigner, MAX_LIVE_DEVICES, MAX_NAME_LENGTH, RecoveryKey, UserLog,
};
use hoska_wire::{Network, Topic, codec};
use rusqlite::Connection;

use self::backup::BackupSource;
use self::commit::Migration;
pub use self::device_core::{
    Call, Command, CoreOptions, DeviceCore, Input, Output, Remote, Reply, WorkBudget,
};
pub use self::environment::Environment;
use self::group_commit::SyncState;
use self::groups::GroupCaches;
use self::memory::Memory;
use self::outbox::uploads::UploadState;
pub use self::staging::StagedStore;
pub use self::storage::{DeletionCursor, UsageScan};
use hoska_base::model::Sequence;
use hoska_base::{Error, ErrorCategory};
use hoska_store::database;
use hoska_store::database::Workload;
use hoska_store::redo_log::RedoLog;
use hoska_store::reserve::{Priority, Reserve};
pub use hoska_store::schema::FORMAT_VERSION as STORE_FORMAT_VERSION;
use hoska_store::{DataDirectory, decode, sqlite};

/// A device without its network. Every method that writes is atomic and durable.
pub struct Engine {
    /// May have an open transaction, so a write that bypasses [`Self::transact`] is not durable.
    connection: Connection,
    directory: DataDirectory,
    redo_log: RedoLog,
    reserve: Reserve,
    sync_state: SyncState,
    migration: Migration,
    /// Must be dropped after `connection`.
    backup_source: BackupSource,
    gate: Gate,
    network: Network,
    memory: Memory,
    upload_state: UploadState,
    group_caches: GroupCaches,
    workload: Workload,
    /// What [`Self::review_contacts`] has reported before a catch-up, until the group's next addition.
    user_reviews: lru::LruCache<
        (hoska_base::model::GroupId, hoska_base::model::UserId),
        membership::invitees::UserReview,
    >,
    /// Whether SQLite may write the pages of a transaction before its commit.
    is_spilling: bool,
    /// The number of transactions since one had many new events.
    small_transaction_count: u8,
}

impl Engine {
    /// Creates a store with a new user. Returns the recovery key, which is not stored.
    pub fn create_user(
        directory: &Path,
        network: Network,
        name: &str,
        mut environment: Environment,
    ) -> Result<(Self, String), Error> {
        let recovery_key = RecoveryKey::generate(&mut environment.rng);
        let secrets = DeviceSecrets::generate(&mut environment.rng);
        let log = UserLog::create(&recovery_key, secrets.public_keys());
        let engine = Self::create(directory, &network, &secrets, Some((name, log)), environment)?;
        Ok((engine, recovery_key.to_text()))
    }

    /// Creates a store with a device that waits to be linked.
    pub fn create_unlinked(
        directory: &Path,
        network: Network,
        mut environment: Environment,
    ) -> Result<Self, Error> {
        let secrets = DeviceSecrets::generate(&mut environment.rng);
        Self::create(directory, &network, &secrets, None, environment)
    }

    /// Like [`Self::create_unlinked`], but only `user` can link the device.
    pub fn create_unlinked_for_user(
        directory: &Path,
        network: Network,
        user: hoska_group::UserId,
        environment: Environment,
    ) -> Result<Self, Error> {
        let mut engine = Self::create_unlinked(directory, network, environment)?;
        engine.transact(|transaction| {
            identity::expected_user::store_expected_user(&transaction.gate, user)
        })?;
        Ok(engine)
    }

    /// Creates a store with a new device of the user that owns `recovery_key`. Once connected,
    /// it finds the user's groups and asks their members to admit it.
    ///
    /// The new link follows the log in `previous_contact`, so a stolen device that is revoked there
    /// cannot revoke the new one by backdating.
    pub fn recover_user(
        directory: &Path,
        network: Network,
        name: &str,
        recovery_key: &str,
        previous_contact: Option<&str>,
        environment: Environment,
    ) -> Result<Self, Error> {
        let (key, contact) = (recovery_key, previous_contact);
        Self::recover_checked_user(directory, network, name, key, contact, None, environment)
    }

    /// Like [`Self::recover_user`], with the result of `Device::look_up_user_log`. The
    /// recovery follows the resets in `known_log` whatever the clock says, and displaces none of its
    /// devices: at their limit, the new one is not live until a revocation or reset.
    pub fn recover_checked_user(
        directory: &Path,
        network: Network,
        name: &str,
        recovery_key: &str,
        previous_contact: Option<&str>,
        known_log: Option<&UserLog>,
        mut environment: Environment,
    ) -> Result<Self, Error> {
        let recovery_key = parse_recovery_key(recovery_key)?;
        let full_log = known_log.filter(|log| log.iter_live_devices().count() == MAX_LIVE_DEVICES);
        let secrets = identity::recovery::generate_secrets(full_log, &mut environment.rng);
        let min_generation = known_log.map_or(0, |log| log.generation().saturating_add(1));
        let mut log = match previous_contact {
            None => UserLog::recover(
                &recovery_key,
                secrets.public_keys(),
                environment.get_unix_seconds().max(min_generation),
            ),
            Some(text) => {
                let Contact { log, .. } = text
                    .parse()
                    .map_err(|error| Error::from_argument("previous_contact", error))?;
                let mut log = log.without_sibling_keys();
                log.link_device(LogSigner::Recovery(&recovery_key), secrets.public_keys())
                    .map_err(|error| Error::from_argument("previous_contact", error))?;
                log
            }
        };
        // If the union exceeds the limits of a log, the device learns its state from a group.
        _ = full_log.map(|full_log| log.merge(&full_log.without_sibling_keys()));
        let mut engine =
            Self::create(directory, &network, &secrets, Some((name, log)), environment)?;
        engine.transact(|transaction| {
            transaction.start_recovery(&recovery_key)?;
            transaction.share_log_change(None)?;
            // Admins with an older contact find this device in their lookups.
            transaction.publish_revocations(&transaction.get_signer()?.contact.log)
        })?;
        Ok(engine)
    }

    /// Opens a store and locks it against other processes.
    pub fn open(directory: &Path, environment: Environment) -> Result<Self, Error> {
        let directory = &DataDirectory::new(&environment.platform, directory);
        let may_be_overwritten = backup::copies::has_earlier_modification_times(directory);
        Reserve::prepare_open(directory)?;
        Self::load(directory, database::open(directory)?, environment, may_be_overwritten)
    }

    /// Takes the credential of another file of the same network, and its directory if that is newer.
    /// Call it before `Device::start`.
    pub fn set_network(&mut self, mut network: Network) -> Result<(), Error> {
        if network.operator_key != self.network.operator_key {
            let reason = format!(
                "operator_key is {}; expected {}",
                network.operator_key, self.network.operator_key
            );
            return Err(Error::from_argument("network", reason));
        }
        if !network.has_newer_directory(&self.network) {
            network.directory = self.network.directory.clone();
        }
        let update = "UPDATE profile SET network = ?";
        self.transact(|transaction| {
            Ok(transaction.gate.execute(update, [codec::encode(&network)])?)
        })?;
        self.upload_state.adopt_directory(&network);
        self.network = network;
        Ok(())
    }

    /// Returns the groups for which, since the last call, work has lacked only a recent round.
    fn take_outdated_topics(&mut self) -> BTreeSet<Topic> {
        self.memory.outdated_topics.take()
    }

    /// Returns whether the group has work, and a connection through which it can be compared.
    fn expects_work_soon(&self, topic: Topic) -> bool {
        self.memory.groups_with_work.contains(&topic) && self.memory.is_followed(topic)
    }

    /// Returns whether a cascade, sealable drafts, a rotation or an audit of wraps remain. It does no I/O.
    pub fn has_pending_work(&self) -> bool {
        self.has_pending_batches() || self.has_wrap_audits()
    }

    /// Like [`Self::has_pending_work`], without the audits, which must not delay an upload.
    fn has_pending_batches(&self) -> bool {
        self.gate.get_counts().pending > 0
            || self.memory.groups_with_work.iter().any(|&topic| self.memory.is_synced(topic))
    }

    /// Commits one bounded batch of pending work.
    pub fn run_pending_work(&mut self) -> Result<(), Error> {
        if self.has_wrap_audits() && !self.has_pending_batches() {
            return self.advance_wrap_audit();
        }
        self.tune_store(0)?;
        // Separate transactions, so that a group that cannot seal never rolls back a cascade.
        match self.gate.get_counts().pending {
            0 => self.transact(|transaction| transaction.run_group_work()),
            _ => self.transact(|transaction| transaction.run_cascade()),
        }
    }

    /// Returns the sequence of the last durable feed entry. It does no I/O.
    pub fn get_feed_sequence(&self) -> Sequence {
        self.gate.get_counts().last_sequence
    }

    fn create(
        directory: &Path,
        network: &Network,
        secrets: &DeviceSecrets,
        user: Option<(&str, UserLog)>,
        environment: Environment,
    ) -> Result<Self, Error> {
        let contact = user.map(|(name, log)| Contact { name: name.to_owned(), log });
        if let Some(contact) = &contact {
            check_length("name", contact.name.len(), MAX_NAME_LENGTH)?;
        }
        let row = (codec::encode(secrets), codec::encode(&contact), codec::encode(network));
        let directory = &DataDirectory::new(&environment.platform, directory);
        let connection = database::create(directory, |connection| {
            connection.execute("INSERT INTO profile VALUES (?, ?, ?)", row)?;
            let linked_at_seconds = contact.is_some().then(|| environment.get_unix_seconds());
            identity::device_labels::insert_own_label(connection, secrets.id(), linked_at_seconds)
        })?;
        Self::load(directory, connection, environment, false)
    }

    fn load(
        directory: &DataDirectory,
        connection: Connection,
        environment: Environment,
        may_be_overwritten: bool,
    ) -> Result<Self, Error> {
        let (secrets, contact, network): (Vec<u8>, Vec<u8>, Vec<u8>) =
            connection.query_row("SELECT * FROM profile", [], |row| row.try_into())?;
        let (gate, secrets) =
            (Gate::open(&connection, environment.limits)?, decode::<DeviceSecrets>(&secrets)?);
        let network: Network = decode(&network)?;
        let mut engine = Self {
            redo_log: RedoLog::open(directory, secrets.id(), gate.get_counts().last_sequence)?,
            gate,
            reserve: Reserve::open(directory, &connection)?,
            sync_state: SyncState::default(),
            migration: if connection.is_autocommit() {
                Migration::Committed
            } else {
                Migration::Opening
            },
            connection,
            backup_source: BackupSource::default(),
            directory: directory.clone(),
            workload: Workload::Live,
            user_reviews: lru::LruCache::unbounded(),
            is_spilling: true,
            small_transaction_count: 0,
            group_caches: GroupCaches::default(),
            upload_state: UploadState::new(&network),
            network,
            memory: Memory::new(environment, secrets, decode(&contact)?),
        };
        if engine.migration == Migration::Opening {
            engine.is_spilling = false;
            engine.replay_records()?;
        }
        engine.detect_copy(may_be_overwritten)?;
        engine.transact(|transaction| {
            // A full device must open.
            transaction.priority = Priority::Deletion;
            transaction.uploads.load_upload_number()?;
            transaction.queue_migrated_files()?;
            transaction.mark_migrated_urgent_messages()?;
            transaction.load_blocked_groups()?;
            transaction.repeat_all_grant_lookups()?;
            transaction.load_recovery_inbox()?;
            transaction.reevaluate_after_upgrade()?;
            transaction.wrap_audits.find_queued_key()?;
            transaction.load_group_work()
        })?;
        if engine.migration == Migration::Opening {
            // Each page is written to the WAL, and then to the database file.
            let required_size = 2 * sqlite::measure_dirty_size(&engine.connection);
            engine.migration = Migration::Deferred { required_size };
        }
        match engine.commit_deferred().and_then(|()| engine.enable_shrinking()) {
            Err(error) if error.category() != ErrorCategory::StorageFull => Err(error),
            _ => Ok(engine),
        }
    }
}

fn parse_recovery_key(text: &str) -> Result<RecoveryKey, Error> {
    text.parse().map_err(|error| Error::from_argument("recovery_key", error))
}

fn check_length(parameter: &'static str, length: usize, limit: usize) -> Result<(), Error> {
    if length <= limit {
        return Ok(());
    }
    Err(Error::from_argument(parameter, format!("length {length} exceeds the limit of {limit}")))
}
