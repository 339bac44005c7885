//! The files that one relay needs.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use hoska_wire::address::{AddressError, check_address, parse_websocket_url};
use hoska_wire::signature::{PublicKey, SigningKey};
use hoska_wire::{RelayId, SignedDirectory};

use super::DIRECTORY_FILE;
use crate::config::{self, Limits, RelayConfig, WebSocketConfig};
use crate::files::{self, FileError};

const CONFIG_FILE: &str = "relay.toml";
const KEY_FILE: &str = "relay.key";
const DATA_DIRECTORY: &str = "data";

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
    /// See [`hoska_wire::RelayEntry::websocket_url`].
    pub websocket_url: Option<String>,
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

impl RelaySpec {
    /// Describes a relay at `address` in the zone `default`, without a metrics socket.
    pub fn new(address: impl ToString) -> Self {
        let (address, zone) = (address.to_string(), "default".to_owned());
        Self { address, zone, listen_address: None, metrics_address: None, websocket_url: None }
    }

    pub(super) fn build_config(
        &self,
        operator_key: PublicKey,
    ) -> Result<RelayConfig, AddressError> {
        self.websocket_url.as_deref().map(parse_websocket_url).transpose()?;
        Ok(RelayConfig {
            format_version: config::FORMAT_VERSION,
            key_file: KEY_FILE.into(),
            operator_key,
            directory_file: DIRECTORY_FILE.into(),
            data_dir: DATA_DIRECTORY.into(),
            listen_address: self.resolve_listen_address()?,
            metrics_address: self.metrics_address,
            shard_count: None,
            limits: Limits::default(),
            websocket: WebSocketConfig::default(),
            push: None,
        })
    }

    fn resolve_listen_address(&self) -> Result<SocketAddr, AddressError> {
        let port = check_address(&self.address)?;
        Ok(self.listen_address.unwrap_or(match self.address.parse::<SocketAddr>() {
            Ok(address) if address.ip().is_loopback() => address,
            _ if self.address.to_ascii_lowercase().starts_with("localhost:") => {
                (Ipv4Addr::LOCALHOST, port).into()
            }
            _ => (Ipv4Addr::UNSPECIFIED, port).into(),
        }))
    }
}

impl RelayFiles {
    pub(super) fn locate(operator_root: &Path, id: RelayId) -> Self {
        let root = operator_root.join("relays").join(hex::encode(&id.0[..6]));
        Self { id, config_file: root.join(CONFIG_FILE), data_dir: root.join(DATA_DIRECTORY) }
    }

    pub(super) fn create(&self, key: &SigningKey, config: &RelayConfig) -> Result<(), FileError> {
        files::write_key(&self.config_file.with_file_name(KEY_FILE), key)?;
        config.save(&self.config_file)?;
        files::create_directory(&self.data_dir).map_err(FileError::io(&self.data_dir))
    }

    /// Does nothing if the operator has moved the files to the relay's machine.
    pub(super) fn write_directory(&self, directory: &SignedDirectory) -> Result<(), FileError> {
        if self.config_file.exists() {
            files::write_json(&self.config_file.with_file_name(DIRECTORY_FILE), directory)?;
        }
        Ok(())
    }
}
