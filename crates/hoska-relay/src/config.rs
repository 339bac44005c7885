//! The configuration file of a relay. `docs/operations.md` lists the fields and their defaults.

use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use hoska_wire::signature::PublicKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files::{self, FileError, Versioned};
pub use crate::push::PushService;

/// The version of the configuration file's format.
pub(crate) const FORMAT_VERSION: u32 = 1;

/// What a relay process needs to start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// The version of the file's format.
    pub format_version: u32,
    /// The relay's secret key. It is outside `data_dir`, so that the relay survives losing that.
    pub key_file: PathBuf,
    /// Verifies directories and credentials.
    pub operator_key: PublicKey,
    /// The signed directory. The relay reloads it, and also learns newer ones from other relays.
    pub directory_file: PathBuf,
    /// The store. It is created if it does not exist.
    pub data_dir: PathBuf,
    /// The socket for devices, relays and operators. An unspecified address covers IPv4 and IPv6.
    pub listen_address: SocketAddr,
    /// The socket for `/metrics`, `/health` and `/ready` over plain HTTP, if any.
    pub metrics_address: Option<SocketAddr>,
    /// The number of threads for device connections. Defaults to the core count, at most 4.
    pub shard_count: Option<NonZeroUsize>,
    /// Quotas and tuning.
    #[serde(default)]
    pub limits: Limits,
    /// What `wss` needs. Every socket accepts a plain WebSocket without it.
    #[serde(default)]
    pub websocket: WebSocketConfig,
    /// Without it, the relay sends no Web Push.
    pub push: Option<PushConfig>,
}

/// Where a relay may send a Web Push.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PushConfig {
    /// A `mailto:` or `https:` URL of the operator, for the push services.
    pub contact: String,
    /// The only origins that the relay calls.
    pub services: Vec<PushService>,
}

/// How a relay accepts WebSockets from the internet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WebSocketConfig {
    /// A second socket, usually on port 443.
    pub listen_address: Option<SocketAddr>,
    /// The reverse proxies whose `X-Forwarded-For` is believed, besides those on loopback.
    pub trusted_proxies: Vec<IpAddr>,
    /// Lets the relay terminate HTTPS itself.
    pub certificate: Option<CertificateFiles>,
}

/// PEM files, which the relay reloads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    /// The certificate, followed by its intermediates.
    pub chain_file: PathBuf,
    /// Its private key.
    pub key_file: PathBuf,
}

/// Quotas and tuning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The most device connections, standby connections included.
    pub max_connections: usize,
    /// The most device connections with one credential.
    pub max_connections_per_credential: usize,
    /// The most subscriptions of one connection.
    pub max_subscriptions: usize,
    /// The sustained rate of published events of one credential.
    pub publish_events_per_second: NonZeroU32,
    /// The sustained rate of published bytes of one credential.
    pub publish_bytes_per_second: NonZeroU32,
    /// The sustained rate of broadcasts of one credential.
    pub broadcasts_per_second: NonZeroU32,
    /// The relay refuses new events once its stored events have this size.
    pub max_stored_bytes: Option<u64>,
    /// The relay refuses new events while its file system has less free space than this.
    pub min_free_bytes: u64,
    /// The longest time for which a relay under pressure delays a delivery to share a write.
    pub max_coalescing_delay_ms: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 50_000,
            max_connections_per_credential: 1024,
            max_subscriptions: 16_384,
            publish_events_per_second: const { NonZeroU32::new(10_000).unwrap() },
            publish_bytes_per_second: const { NonZeroU32::new(16 << 20).unwrap() },
            broadcasts_per_second: const { NonZeroU32::new(20).unwrap() },
            max_stored_bytes: None,
            min_free_bytes: 256 << 20,
            max_coalescing_delay_ms: 30,
        }
    }
}

impl RelayConfig {
    /// Reads a TOML file. Relative paths in it are relative to the directory that contains it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let text = files::read_text(path)?;
        let Versioned { format_version } = parse_toml(path, &text)?;
        files::check_version(path, format_version, FORMAT_VERSION)?;
        let mut config: Self = parse_toml(path, &text)?;
        let base = path.parent().unwrap_or(Path::new(""));
        let mut paths =
            vec![&mut config.key_file, &mut config.directory_file, &mut config.data_dir];
        if let Some(CertificateFiles { chain_file, key_file }) = &mut config.websocket.certificate {
            paths.extend([chain_file, key_file]);
        }
        for path in paths {
            *path = base.join(&*path);
        }
        Ok(config)
    }

    /// Writes a TOML file.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).map_err(|error| FileError::invalid(path, error))?;
        files::write_atomically(path, text.as_bytes())
    }
}

/// Reports an error on one line. The library's own message has several.
fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    toml::from_str(text).map_err(|error| {
        let preceding = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line_number = 1 + preceding.filter(|&byte| byte == b'\n').count();
        FileError::invalid(path, format!("line {line_number}: {}", error.message()))
    })
}
