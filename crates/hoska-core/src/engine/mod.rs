//! [`Engine`], which owns the store and runs each operation in a transaction. The rules are in the
//! layers below it.

mod administration;
pub mod backup;
mod commit;
mod compositions;
mod conversations;
mod enrollment;
pub(crate) mod group_commit;
mod identity;
mod idle_work;
mod invitees;
mod marker;
mod membership;
mod messages;
#[cfg(not(target_family = "wasm"))]
mod native;

pub use self::enrollment::preview_link;
pub use self::staging::StagedStore;
pub use self::storage::{DeletionCursor, UsageScan};
pub use self::transfer::ExportCursor;
mod offboarding;
mod queries;
mod search;
mod staging;
mod storage;
mod store_lock;
mod sync_check;
mod sync_store;
mod transfer;
mod tuning;
mod wrap_audits;

use std::collections::BTreeSet;
use std::path::Path;

use hoska_base::model::Sequence;
use hoska_base::{Error, ErrorCategory};
use hoska_gate::Gate;
use hoska_group::{
    Contact, DeviceSecrets, LogSigner, MAX_LIVE_DEVICES, MAX_NAME_LENGTH, RecoveryKey, UserLog,
};
use hoska_store::database::Workload;
use hoska_store::redo_log::RedoLog;
use hoska_store::reserve::{Priority, Reserve};
use hoska_store::{DataDirectory, database, sqlite};
use hoska_wire::{Network, Topic};
use rusqlite::Connection;

use self::backup::BackupSource;
use self::commit::Migration;
use self::group_commit::SyncState;
use crate::arguments::{check_length, parse_recovery_key};
use crate::environment::Environment;
use crate::groups::GroupCaches;
use crate::history::read_state;
use crate::identity::expected_user::store_expected_user;
use crate::identity::recovery;
use crate::identity::recovery::generate_secrets;
use crate::ingest;
use crate::ingest::reevaluation;
use crate::logs::labels::insert_own_label;
use crate::logs::sibling_inbox;
use crate::memory::Memory;
use crate::memory::profile::Profile;
use crate::notices;
use crate::outbox::uploads::UploadState;
use crate::permits::admission::UserReview;
use crate::suspensions::SuspensionDetector;
use crate::tasks::lookups;
use crate::work::{group_work, uploads};

/// A device without its network. Every method that writes is atomic and durable.
pub struct Engine {
    /// May have an open transaction, so a write that bypasses [`Self::transact`] is not durable.
    connection: Connection,
    directory: DataDirectory,
    redo_log: RedoLog,
    reserve: Reserve,
    sync_state: SyncState,
    idle_work: idle_work::IdleWork,
    migration: Migration,
    /// Must be dropped after `connection`.
    backup_source: BackupSource,
    gate: Gate,
    network: Network,
    memory: Memory,
    upload_state: UploadState,
    group_caches: GroupCaches,
    offboarding: offboarding::OffboardingChanges,
    /// See [`Self::set_refused_credential`].
    refused_credential: Option<hoska_wire::signature::Signature>,
    workload: Workload,
    /// What [`Self::review_contacts`] has reported before a catch-up, until the group's next addition.
    user_reviews:
        lru::LruCache<(hoska_base::model::GroupId, hoska_base::model::UserId), UserReview>,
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
        engine.transact(|transaction| store_expected_user(&transaction.gate, user))?;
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
        let secrets = generate_secrets(full_log, &mut environment.rng);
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
            recovery::start_recovery(transaction, &recovery_key)?;
            sibling_inbox::share_log_change(transaction, None)?;
            // Admins with an older contact find this device in their lookups.
            notices::publish_revocations(
                transaction,
                &transaction.profile.get_signer()?.contact.log,
            )
        })?;
        Ok(engine)
    }

    /// Opens a store and locks it against other processes.
    pub fn open(directory: &Path, mut environment: Environment) -> Result<Self, Error> {
        let directory = &store_lock::open_directory(directory, &mut environment)?;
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
        self.transact(|transaction| Profile::store_network(&transaction.gate, &network))?;
        self.upload_state.adopt_directory(&network);
        self.network = network;
        self.load_offboarded_users();
        Ok(())
    }

    pub(crate) fn get_platform(&self) -> std::sync::Arc<dyn hoska_base::platform::Platform> {
        self.memory.environment.platform.clone()
    }

    pub(crate) fn set_suspension_detector(&mut self, detector: SuspensionDetector) {
        self.memory.freshness.clock_mut().set_detector(detector);
    }

    /// Returns the groups for which, since the last call, work has lacked only a recent round.
    pub(crate) fn take_outdated_topics(&mut self) -> BTreeSet<Topic> {
        self.memory.freshness.take_outdated_topics()
    }

    /// Returns whether the group has work, and a connection through which it can be compared.
    pub(crate) fn expects_work_soon(&self, topic: Topic) -> bool {
        self.memory.work.get_groups().contains(&topic) && self.memory.freshness.is_followed(topic)
    }

    /// Returns whether a cascade, sealable drafts, a rotation or an audit of wraps remain. It does no I/O.
    pub fn has_pending_work(&self) -> bool {
        self.has_pending_batches() || self.has_wrap_audits()
    }

    /// Like [`Self::has_pending_work`], without the audits, which must not delay an upload.
    pub(crate) fn has_pending_batches(&self) -> bool {
        self.gate.get_counts().pending > 0
            || self.memory.work.has_enrollment_work()
            || self.memory.work.has_offboarding_work()
            || self
                .memory
                .work
                .get_groups()
                .iter()
                .any(|&topic| self.memory.freshness.is_synced(topic))
    }

    /// Commits one bounded batch of pending work.
    pub fn run_pending_work(&mut self) -> Result<(), Error> {
        if self.has_wrap_audits() && !self.has_pending_batches() {
            return self.advance_wrap_audit();
        }
        self.tune_store(0)?;
        // Separate transactions, so that a group that cannot seal never rolls back a cascade.
        match self.gate.get_counts().pending {
            // Drafts that are sealed afterwards follow the removals.
            0 if self.memory.work.has_offboarding_work() => self.run_offboarding_work(),
            0 if self.memory.work.has_enrollment_work() => self.run_enrollment_work(),
            0 => self.transact(group_work::run_group_work),
            _ => self.transact(ingest::run_cascade),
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
        mut environment: Environment,
    ) -> Result<Self, Error> {
        let contact = user.map(|(name, log)| Contact { name: name.to_owned(), log });
        if let Some(contact) = &contact {
            check_length("name", contact.name.len(), MAX_NAME_LENGTH)?;
        }

        let directory = &store_lock::create_directory(directory, &mut environment)?;
        environment.store_secret = None;
        let connection = database::create(directory, |connection| {
            Profile::insert_row(connection, secrets, contact.as_ref(), network)?;
            let linked_at_seconds = contact.is_some().then(|| environment.get_unix_seconds());
            insert_own_label(connection, secrets.id(), linked_at_seconds)
        })?;
        Self::load(directory, connection, environment, false)
    }

    fn load(
        directory: &DataDirectory,
        connection: Connection,
        environment: Environment,
        may_be_overwritten: bool,
    ) -> Result<Self, Error> {
        let (profile, network) = Profile::load(&connection)?;
        let gate = Gate::open(&connection, environment.limits)?;
        let mut engine = Self {
            redo_log: RedoLog::open(
                directory,
                profile.get_device_id(),
                gate.get_counts().last_sequence,
            )?,
            gate,
            reserve: Reserve::open(directory, &connection)?,
            sync_state: SyncState::default(),
            idle_work: Default::default(),
            migration: if connection.is_autocommit() {
                Migration::Committed
            } else {
                Migration::Opening
            },
            connection,
            backup_source: BackupSource::default(),
            directory: directory.clone(),
            offboarding: Default::default(),
            refused_credential: None,
            workload: Workload::Live,
            user_reviews: lru::LruCache::unbounded(),
            is_spilling: true,
            small_transaction_count: 0,
            group_caches: GroupCaches::default(),
            upload_state: UploadState::new(&network),
            network,
            memory: Memory::new(environment, profile),
        };
        if engine.migration == Migration::Opening {
            engine.is_spilling = false;
            engine.replay_records()?;
        }
        engine.detect_copy(may_be_overwritten)?;
        engine.load_offboarded_users();
        engine.transact(|transaction| {
            // A full device must open.
            transaction.priority = Priority::Deletion;
            transaction.uploads.load_upload_number()?;
            uploads::queue_migrated_files(transaction)?;
            read_state::mark_migrated_urgent_messages(transaction)?;
            lookups::track_migrated_grants(transaction)?;
            lookups::load_blocked_groups(transaction)?;
            lookups::repeat_all_grant_lookups(transaction)?;
            recovery::load_recovery_inbox(transaction)?;
            reevaluation::reevaluate_after_upgrade(transaction)?;
            transaction.wrap_audits.find_queued_key()?;
            crate::tasks::enrollment::load_enrollment_work(transaction)?;
            group_work::load_group_work(transaction)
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
