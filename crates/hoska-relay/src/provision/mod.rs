//! The operator's side of a network: keys, the directory and credentials. Nothing here connects.
//!
//! ```text
//! operator.key        signs directories and credentials
//! directory.json      the current signed directory
//! network.json        a network file with the current directory and a first credential
//! relays/NAME/        everything that one relay needs; copy it to that relay's machine
//!     relay.toml, relay.key, directory.json, data/
//! ```

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use hoska_wire::address::{AddressError, check_address};
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{Credential, Directory, Network, RelayEntry, RelayId, SignedDirectory};

use crate::config::{self, Limits, RelayConfig};
use crate::files::{self, FileError};

const OPERATOR_KEY_FILE: &str = "operator.key";
const DIRECTORY_FILE: &str = "directory.json";
const NETWORK_FILE: &str = "network.json";
const RELAY_CONFIG_FILE: &str = "relay.toml";
const RELAY_KEY_FILE: &str = "relay.key";
const DATA_DIRECTORY: &str = "data";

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

/// The description of a new relay.
#[derive(Clone, Debug)]
pub struct RelaySpec {
    /// The `host:port` at which devices and other relays reach it.
    pub address: String,
    /// Its failure domain.
    pub zone: String,
    /// Defaults to `address` if that is on loopback, and otherwise to its port on every interface.
    pub listen_address: Option<SocketAddr>,
    /// See [`RelayConfig::metrics_address`].
    pub metrics_address: Option<SocketAddr>,
}

/// The files of a provisioned relay.
#[derive(Clone, Debug)]
pub struct RelayFiles {
    /// The relay.
    pub id: RelayId,
    /// The argument of [`RelayConfig::load`].
    pub config_file: PathBuf,
    /// The store, which may be emptied while the relay is stopped.
    pub data_dir: PathBuf,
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

impl RelaySpec {
    /// Describes a relay at `address` in the zone `default`, without a metrics socket.
    pub fn new(address: impl ToString) -> Self {
        let (address, zone) = (address.to_string(), "default".to_owned());
        Self { address, zone, listen_address: None, metrics_address: None }
    }

    fn build_config(&self, operator_key: PublicKey) -> Result<RelayConfig, ProvisionError> {
        Ok(RelayConfig {
            format_version: config::FORMAT_VERSION,
            key_file: RELAY_KEY_FILE.into(),
            operator_key,
            directory_file: DIRECTORY_FILE.into(),
            data_dir: DATA_DIRECTORY.into(),
            listen_address: self.resolve_listen_address()?,
            metrics_address: self.metrics_address,
            shard_count: None,
            limits: Limits::default(),
        })
    }

    fn resolve_listen_address(&self) -> Result<SocketAddr, ProvisionError> {
        let port = check_address(&self.address)?;
        Ok(self.listen_address.unwrap_or(match self.address.parse::<SocketAddr>() {
            Ok(address) if address.ip().is_loopback() => address,
            Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
            _ => (Ipv4Addr::UNSPECIFIED, port).into(),
        }))
    }
}

impl Operator {
    /// Creates a network of `relays` in `root`.
    pub fn create(root: &Path, relays: &[RelaySpec]) -> Result<Self, ProvisionError> {
        let root = std::path::absolute(root).map_err(FileError::io(root))?;
        if Self::exists(&root) {
            return Err(ProvisionError::AlreadyExists(root));
        }
        let key = generate_key();
        let credential = Credential::issue(&key, generate_key());
        let directory = Directory::default();
        let mut operator = Self { root, key, directory, credential };
        operator.add_relays(relays)?;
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

    /// Returns the files of every relay, in the order of the directory.
    pub fn list_relays(&self) -> Vec<RelayFiles> {
        self.directory.relays.iter().map(|relay| self.locate_relay(relay.id)).collect()
    }

    /// Returns a network file with a new credential. [`files::write_json`] writes it.
    pub fn issue_credential(&self) -> Network {
        self.build_network(Credential::issue(&self.key, generate_key()))
    }

    /// Makes relays refuse the credential whose public key is `credential_key`.
    pub fn revoke_credential(&mut self, credential_key: PublicKey) -> Result<(), ProvisionError> {
        let mut directory = self.directory.clone();
        if !directory.revoked_credentials.contains(&credential_key) {
            directory.revoked_credentials.push(credential_key);
        }
        // The operator's own requests use the first credential, so it must stay valid.
        if credential_key == self.credential.key.public_key() {
            self.credential = Credential::issue(&self.key, generate_key());
        }
        self.commit(directory)
    }

    /// Makes relays delete messages after `days`, or with `None` keep them.
    pub fn set_retention(&mut self, days: Option<u32>) -> Result<(), ProvisionError> {
        if let Some(days) = days.filter(|days| !RETENTION_DAYS.contains(days)) {
            return Err(ProvisionError::InvalidRetention(days));
        }
        let retention_seconds = days.map(|days| days * SECONDS_PER_DAY);
        self.commit(Directory { retention_seconds, ..self.directory.clone() })
    }

    /// Generates keys and configurations for new relays and adds them to the directory.
    pub fn add_relays(&mut self, specs: &[RelaySpec]) -> Result<Vec<RelayFiles>, ProvisionError> {
        let mut directory = self.directory.clone();
        let mut relays = Vec::new();
        for spec in specs {
            let has_address =
                |relay: &RelayEntry| relay.address.eq_ignore_ascii_case(&spec.address);
            if directory.relays.iter().any(has_address) {
                return Err(ProvisionError::DuplicateAddress(spec.address.clone()));
            }
            let config = spec.build_config(self.key.public_key())?;
            let (key, RelaySpec { address, zone, .. }) = (generate_key(), spec.clone());
            let id = key.public_key();
            directory.relays.push(RelayEntry { id, address, zone, is_draining: false });
            relays.push((self.locate_relay(id), key, config));
        }
        for (RelayFiles { config_file, data_dir, .. }, key, config) in &relays {
            files::write_key(&config_file.with_file_name(RELAY_KEY_FILE), key)?;
            config.save(config_file)?;
            files::create_directory(data_dir).map_err(FileError::io(data_dir))?;
        }
        self.commit(directory)?;
        Ok(relays.into_iter().map(|(files, ..)| files).collect())
    }

    /// Moves a relay's partitions to other relays. It keeps running to hand over its events.
    pub fn drain_relay(&mut self, id: RelayId) -> Result<(), ProvisionError> {
        let mut directory = self.directory.clone();
        directory.relays[self.find_dispensable_relay(id)?].is_draining = true;
        self.commit(directory)
    }

    /// Removes a relay that has been drained or destroyed. Its files are left in place.
    pub fn remove_relay(&mut self, id: RelayId) -> Result<(), ProvisionError> {
        let mut directory = self.directory.clone();
        directory.relays.remove(self.find_dispensable_relay(id)?);
        self.commit(directory)
    }

    fn find_dispensable_relay(&self, id: RelayId) -> Result<usize, ProvisionError> {
        let relays = &self.directory.relays;
        let index = relays.iter().position(|relay| relay.id == id);
        let index = index.ok_or(ProvisionError::UnknownRelay(id))?;
        let remaining = relays.iter().filter(|relay| relay.id != id && !relay.is_draining);
        if remaining.count() < SAVED_RECEIPT_COUNT {
            return Err(ProvisionError::TooFewRelays);
        }
        Ok(index)
    }

    fn commit(&mut self, directory: Directory) -> Result<(), ProvisionError> {
        let directory = Directory { version: self.directory.version + 1, ..directory };
        let signed = directory.clone().sign(&self.key);
        files::write_json(&self.root.join(DIRECTORY_FILE), &signed)?;
        self.directory = directory;
        files::write_json(&self.get_network_file(), &self.get_network())?;
        for RelayFiles { config_file, .. } in self.list_relays() {
            // The operator may have moved the relay's files to its machine.
            if config_file.exists() {
                files::write_json(&config_file.with_file_name(DIRECTORY_FILE), &signed)?;
            }
        }
        Ok(())
    }

    fn locate_relay(&self, id: RelayId) -> RelayFiles {
        let root = self.root.join("relays").join(hex::encode(&id.0[..6]));
        RelayFiles {
            id,
            config_file: root.join(RELAY_CONFIG_FILE),
            data_dir: root.join(DATA_DIRECTORY),
        }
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

fn generate_key() -> SigningKey {
    SigningKey::generate(&mut rand::rng())
}
