//! The operator's side of a network: keys, the directory and credentials. Nothing here connects.
//!
//! ```text
//! operator.key        signs directories and credentials
//! directory.json      the current signed directory
//! network.json        a network file with the current directory and a first credential
//! credentials/        the ID and name of each issued credential
//! relays/NAME/        everything that one relay needs; copy it to that relay's machine
//!     relay.toml, relay.key, directory.json, data/
//! ```

mod credentials;
mod relay;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use hoska_wire::address::{AddressError, parse_websocket_url};
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{Credential, Directory, Network, RelayEntry, RelayId, SignedDirectory};

pub use self::credentials::CredentialRecord;
pub use self::relay::{RelayFiles, RelaySpec};
use crate::files::{self, FileError};

const OPERATOR_KEY_FILE: &str = "operator.key";
const DIRECTORY_FILE: &str = "directory.json";
const NETWORK_FILE: &str = "network.json";

/// The retention periods that an operator may set.
const RETENTION_DAYS: RangeInclusive<u32> = 30..=36_500;
const SECONDS_PER_DAY: u32 = 24 * 60 * 60;

/// A change to a network that was not made.
#[derive(Debug, thiserror::Error)]
pub enum ProvisionError {
    /// A file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// Creating a network would replace an operator key.
    #[error("{0} already contains a network")]
    AlreadyExists(PathBuf),
    /// The address is not `host:port`.
    #[error("relay {0}")]
    InvalidAddress(#[from] AddressError),
    /// Another relay has the address.
    #[error("another relay already has the address {0:?}")]
    DuplicateAddress(String),
    /// The directory has no such relay.
    #[error("relay {0} is not in the directory")]
    UnknownRelay(RelayId),
    /// Events could no longer be saved.
    #[error("the change would leave fewer than {SAVED_RECEIPT_COUNT} relays that store events")]
    TooFewRelays,
    /// The retention period is too short or too long.
    #[error("retention of {0} days is outside the range {RETENTION_DAYS:?}")]
    InvalidRetention(u32),
}

/// An open operator directory. Every change signs and writes a new version of the relay directory;
/// [`crate::admin::publish_directory`] sends that to relays on other machines.
#[derive(Debug)]
pub struct Operator {
    root: PathBuf,
    key: SigningKey,
    directory: Directory,
    credential: Credential,
}

impl Operator {
    /// Creates a network of `relays` in `root`.
    pub fn create(root: &Path, relays: &[RelaySpec]) -> Result<Self, ProvisionError> {
        let root = std::path::absolute(root).map_err(FileError::io(root))?;
        files::create_directory(&root).map_err(FileError::io(&root))?;
        let _lock = lock_directory(&root)?;
        if Self::exists(&root) {
            return Err(ProvisionError::AlreadyExists(root));
        }
        let key = generate_key();
        let credential = Credential::issue_to_coordinator(&key, generate_key());
        let directory = Directory::default();
        let mut operator = Self { root, key, directory, credential };
        operator.create_relays(relays)?;
        // The key marks the network as created, so a failure before this can be retried.
        files::write_key(&operator.root.join(OPERATOR_KEY_FILE), &operator.key)?;
        Ok(operator)
    }

    /// Returns true if `root` contains a network.
    pub fn exists(root: &Path) -> bool {
        root.join(OPERATOR_KEY_FILE).exists()
    }

    /// Opens the network in `root`.
    pub fn open(root: &Path) -> Result<Self, ProvisionError> {
        let root = std::path::absolute(root).map_err(FileError::io(root))?;
        let key = files::read_key(&root.join(OPERATOR_KEY_FILE))?;
        let path = root.join(DIRECTORY_FILE);
        let signed: SignedDirectory = files::read_json(&path)?;
        let directory = signed.verify(&key.public_key());
        let directory = directory.map_err(|error| FileError::invalid(&path, error))?.clone();
        let path = root.join(NETWORK_FILE);
        let Network { credential, .. } = Network::from_json(files::read_text(&path)?.as_bytes())
            .map_err(|error| FileError::invalid(&path, error))?;
        Ok(Self { root, key, directory, credential })
    }

    /// Returns the operator's key, which also opens the reports about off-boarded users.
    pub fn key(&self) -> &SigningKey {
        &self.key
    }

    /// Returns the current directory.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Returns the path of the network file with the first credential.
    pub fn get_network_file(&self) -> PathBuf {
        self.root.join(NETWORK_FILE)
    }

    /// Returns the contents of that file.
    pub fn get_network(&self) -> Network {
        self.build_network(self.credential.clone())
    }

    /// Returns the argument of [`crate::admin::publish_directory`], which must not be stored. The only
    /// relay of a directory needs proof that the request is the operator's, so it then has the operator key.
    pub fn get_publishing_network(&self) -> Network {
        match self.directory.relays.len() {
            1 => self.build_network(Credential::issue(&self.key, self.key.clone())),
            _ => self.get_network(),
        }
    }

    /// Returns the files of every relay, in the order of the directory.
    pub fn list_relays(&self) -> Vec<RelayFiles> {
        self.directory.relays.iter().map(|relay| RelayFiles::locate(&self.root, relay.id)).collect()
    }

    /// Returns a network file with a new credential. [`files::write_json`] writes it.
    pub fn issue_credential(&self) -> Network {
        self.build_network(Credential::issue(&self.key, generate_key()))
    }

    /// Like [`Self::issue_credential`]. Its holder can enroll people without the operator.
    pub fn issue_coordinator_credential(&self) -> Network {
        self.build_network(Credential::issue_to_coordinator(&self.key, generate_key()))
    }

    /// Makes relays refuse the credential whose public key is `credential_key`.
    pub fn revoke_credential(&mut self, credential_key: PublicKey) -> Result<(), ProvisionError> {
        self.add_revocations(&[credential_key])
    }

    /// Revokes the keys of credentials and the tags of users in one version.
    pub fn add_revocations(&mut self, ids: &[PublicKey]) -> Result<(), ProvisionError> {
        let _lock = self.lock_and_reload()?;
        let mut directory = self.directory.clone();
        for id in ids {
            if !directory.revoked_credentials.contains(id) {
                directory.revoked_credentials.push(*id);
            }
        }
        self.save_directory(directory)
    }

    /// Makes relays delete messages after `days`, or with `None` keep them.
    pub fn set_retention(&mut self, days: Option<u32>) -> Result<(), ProvisionError> {
        if let Some(days) = days.filter(|days| !RETENTION_DAYS.contains(days)) {
            return Err(ProvisionError::InvalidRetention(days));
        }
        let _lock = self.lock_and_reload()?;
        let retention_seconds = days.map(|days| days * SECONDS_PER_DAY);
        self.save_directory(Directory { retention_seconds, ..self.directory.clone() })
    }

    /// Generates keys and configurations for new relays and adds them to the directory.
    pub fn add_relays(&mut self, specs: &[RelaySpec]) -> Result<Vec<RelayFiles>, ProvisionError> {
        let _lock = self.lock_and_reload()?;
        self.create_relays(specs)
    }

    fn create_relays(&mut self, specs: &[RelaySpec]) -> Result<Vec<RelayFiles>, ProvisionError> {
        let mut directory = self.directory.clone();
        let mut relays = Vec::new();
        for spec in specs {
            let has_address =
                |relay: &RelayEntry| relay.address.eq_ignore_ascii_case(&spec.address);
            if directory.relays.iter().any(has_address) {
                return Err(ProvisionError::DuplicateAddress(spec.address.clone()));
            }
            let config = spec.build_config(self.key.public_key())?;
            let (key, RelaySpec { address, zone, websocket_url, .. }) =
                (generate_key(), spec.clone());
            let id = key.public_key();
            directory.relays.push(RelayEntry {
                id,
                address,
                zone,
                is_draining: false,
                websocket_url,
            });
            relays.push((RelayFiles::locate(&self.root, id), key, config));
        }
        relays.iter().try_for_each(|(files, key, config)| files.create(key, config))?;
        self.save_directory(directory)?;
        Ok(relays.into_iter().map(|(files, ..)| files).collect())
    }

    /// Moves a relay's partitions to other relays. It keeps running to hand over its events.
    pub fn drain_relay(&mut self, id: RelayId) -> Result<(), ProvisionError> {
        let _lock = self.lock_and_reload()?;
        let mut directory = self.directory.clone();
        directory.relays[self.find_removable_relay(id)?].is_draining = true;
        self.save_directory(directory)
    }

    /// Removes a relay that has been drained or destroyed. Its files are left in place.
    pub fn remove_relay(&mut self, id: RelayId) -> Result<(), ProvisionError> {
        let _lock = self.lock_and_reload()?;
        let mut directory = self.directory.clone();
        directory.relays.remove(self.find_removable_relay(id)?);
        self.save_directory(directory)
    }

    /// Sets or removes the URL of a relay's WebSocket.
    pub fn set_websocket_url(
        &mut self,
        id: RelayId,
        url: Option<String>,
    ) -> Result<(), ProvisionError> {
        url.as_deref().map(parse_websocket_url).transpose()?;
        let _lock = self.lock_and_reload()?;
        let mut directory = self.directory.clone();
        let relay = directory.relays.iter_mut().find(|relay| relay.id == id);
        relay.ok_or(ProvisionError::UnknownRelay(id))?.websocket_url = url;
        self.save_directory(directory)
    }

    /// Keeps concurrent commands from signing two directories with one version.
    fn lock_and_reload(&mut self) -> Result<File, ProvisionError> {
        let lock = lock_directory(&self.root)?;
        *self = Self::open(&self.root)?;
        Ok(lock)
    }

    fn find_removable_relay(&self, id: RelayId) -> Result<usize, ProvisionError> {
        let relays = &self.directory.relays;
        let index = relays.iter().position(|relay| relay.id == id);
        let index = index.ok_or(ProvisionError::UnknownRelay(id))?;
        let remaining = relays.iter().filter(|relay| relay.id != id && !relay.is_draining);
        if remaining.count() < SAVED_RECEIPT_COUNT {
            return Err(ProvisionError::TooFewRelays);
        }
        Ok(index)
    }

    fn save_directory(&mut self, directory: Directory) -> Result<(), ProvisionError> {
        // The operator's own requests use the first credential, so it must stay valid.
        if directory.revoked_credentials.contains(&self.credential.key.public_key()) {
            self.credential = Credential::issue_to_coordinator(&self.key, generate_key());
        }
        let directory = self.directory.build_successor(directory);
        let signed = directory.clone().sign(&self.key);
        files::write_json(&self.root.join(DIRECTORY_FILE), &signed)?;
        self.directory = directory;
        files::write_json(&self.get_network_file(), &self.get_network())?;
        Ok(self.list_relays().iter().try_for_each(|files| files.write_directory(&signed))?)
    }

    fn build_network(&self, credential: Credential) -> Network {
        Network {
            format_version: NETWORK_FORMAT_VERSION,
            operator_key: self.key.public_key(),
            directory: self.directory.clone().sign(&self.key),
            credential,
        }
    }
}

/// Returns the operator's current directory, if the relay of `directory_file` runs from `relays/NAME`.
pub(crate) fn read_operator_directory(directory_file: &Path) -> Option<SignedDirectory> {
    let directory_file = std::path::absolute(directory_file).ok()?;
    let root = directory_file.ancestors().nth(3).filter(|root| Operator::exists(root))?;
    files::read_json(&root.join(DIRECTORY_FILE)).ok()
}

/// Waits for an exclusive lock, which lasts until the result is dropped.
fn lock_directory(root: &Path) -> Result<File, FileError> {
    File::open(root).and_then(|file| file.lock().map(|()| file)).map_err(FileError::io(root))
}

fn generate_key() -> SigningKey {
    SigningKey::generate(&mut rand::rng())
}
