//! Runs a relay's components on threads, with TLS sockets and a disk.

mod connect;
mod dispatch;
mod event_loop;
mod handshake_queue;
mod handshake_table;
mod http;
mod http_listener;
mod instances;
mod link_queues;
mod load_meter;
mod mailbox;
mod merger_queue;
mod operator;
mod pacer;
mod push;
mod read_queue;
mod send_limit;
mod stream;
mod tcp_state;
mod thread_meter;
mod threads;
mod transfer;
mod uplink;
mod watchdog;
mod websocket;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hoska_wire::RelayId;
use hoska_wire::frame::StoreId;
use rustix::process::{Resource, Rlimit};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use self::connect::{Connector, HandshakePool};
use self::instances::Instances;
use self::threads::Threads;
use self::watchdog::Watchdog;
use self::websocket::WebSocketState;
use crate::config::{Limits, RelayConfig};
use crate::context::{Confirmation, Context};
use crate::endpoint::Time;
use crate::files::{self, FileError};
use crate::provision::read_operator_directory;
use crate::replication::Replica;
use crate::storage::{DiskStorage, StorageError};
use crate::store::Store;
use crate::topology::Topology;

/// The newest directory that the relay has seen, in `data_dir`.
const SAVED_DIRECTORY_FILE: &str = "directory.json";
/// Exists in `data_dir` while the saved directory is [`Confirmation::Presumed`].
const PRESUMED_MARKER_FILE: &str = "directory-is-presumed";
const MAX_DEFAULT_SHARD_COUNT: usize = 4;
/// For the store and the links. A store that cannot open a file stops the relay.
const RESERVED_DESCRIPTORS: usize = 384;
const RESERVED_HANDSHAKES: usize = 64;
/// The router keeps one bit for each shard.
const MAX_SHARD_COUNT: usize = u64::BITS as usize;

/// The reason why a relay did not start, or stopped without being asked to.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The key file or the directory file cannot be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// The directory does not list the relay's key.
    #[error("relay {0} is not in the directory")]
    NotInDirectory(RelayId),
    /// The store cannot be opened, or has failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// A socket cannot be bound.
    #[error("cannot listen on {address}: {source}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The cause.
        source: io::Error,
    },
    /// The operating system refused a thread or a wait for sockets.
    #[error("cannot run the relay: {0}")]
    Runtime(io::Error),
    /// A thread panicked.
    #[error("a thread of the relay panicked")]
    Panic,
}

/// Runs a relay until `shutdown` completes, and then answers the requests that it has admitted.
///
/// The relay starts its own threads, and uses the caller's tokio runtime only to dial relays and for
/// the operator's requests. It raises the process's soft limit on open files to the hard limit.
pub async fn serve(
    mut config: RelayConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), ServeError> {
    let key = files::read_key(&config.key_file)?;
    let (topology, confirmation) = load_topology(&config)?;
    let topology = Arc::new(topology);
    if topology.directory().find_relay(&key.public_key()).is_none() {
        return Err(ServeError::NotInDirectory(key.public_key()));
    }
    if confirmation == Confirmation::Missing && topology.directory().relays.len() == 1 {
        tracing::warn!(
            "the directory lists only this relay, which admits no device until `hoska network publish`"
        );
    }
    let websocket = WebSocketState::load(config.websocket.clone())?;
    let socket_limit = budget_descriptors(&mut config.limits);
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let shard_count =
        config.shard_count.map_or(core_count.min(MAX_DEFAULT_SHARD_COUNT), NonZeroUsize::get);
    let context = Context::new(key, config.limits, shard_count.min(MAX_SHARD_COUNT));
    *context.directory_confirmation.lock() = confirmation;

    let data_dir = config.data_dir.clone();
    let disk = tokio::task::spawn_blocking(move || DiskStorage::open(&data_dir));
    let disk = Arc::new(disk.await.map_err(|_| ServeError::Panic)??);
    let saved = files::read_json(&config.data_dir.join(SAVED_DIRECTORY_FILE)).ok();
    let saved = saved.and_then(|saved| Topology::new(config.operator_key, saved).ok());
    let is_upgrade = disk.precedes_quorums()
        && saved.is_some_and(|it| it.settings_id() == topology.settings_id());
    let store = Store::new(disk, StoreId(rand::random()));
    // Indexing the log can take hours, in which a supervisor must not take the relay for dead.
    let (mut tasks, watchdog) = (JoinSet::new(), Arc::<Watchdog>::default());
    if let Some(address) = config.metrics_address {
        let listener = http::bind_listener(address).await?;
        tasks.spawn(http::serve_http(listener, context.clone(), watchdog.clone()));
    }
    let arguments = (context.clone(), topology.clone());
    let recovery = tokio::task::spawn_blocking(move || {
        let (context, topology) = arguments;
        let mut replica = Replica::open(context, topology, store.clone(), Time::ZERO)?;
        if is_upgrade {
            replica.record_upgrade(Time::ZERO)?;
        }
        Ok::<_, StorageError>((store, replica))
    });
    let storage = recovery.await.map_err(|_| ServeError::Panic)??;
    let (_pool, pool_handle) = HandshakePool::start(context.shard_count)?;
    let addresses = [config.listen_address].into_iter().chain(config.websocket.listen_address);
    let listeners = (addresses.map(|address| connect::bind_listener(&pool_handle, address)))
        .collect::<Result<_, _>>()?;

    let (dial_sender, dial_receiver) = mpsc::channel(1024);
    let mut threads = Threads::start(&context, &topology, storage, dial_sender, &watchdog)?;
    tasks.spawn(watchdog.thread_meter.clone().report_load(context.clone()));
    let connector = Connector {
        context: context.clone(),
        mailboxes: threads.mailboxes.clone(),
        instances: Arc::new(Instances::new()),
        watchdog,
    };
    if let Some(push) = config.push {
        tasks.spawn_on(connector.clone().start_push(push, &config.data_dir), &pool_handle);
    }
    tasks.spawn(websocket.clone().reload_certificate());
    let acceptor = connector.clone().accept_connections(listeners, websocket, socket_limit);
    tasks.spawn_on(acceptor, &pool_handle);
    tasks.spawn(connector.clone().dial_relays(dial_receiver));
    tasks.spawn(connector.clone().reload_directory(config.directory_file.clone()));
    tasks.spawn(connector.save_directories(config.data_dir, config.directory_file));
    tracing::info!(relay = %context.id, address = %config.listen_address, "relay is listening");

    let result = tokio::select! {
        () = shutdown => Ok(()),
        error = threads.wait_for_failure() => Err(error),
    };
    tasks.shutdown().await;
    result.and(threads.stop().await)
}

/// Returns the path for a directory that is newer than `directory_file`, which belongs to the operator.
/// That copy outlives the disk of `data_dir`, and decides which relays are a majority then.
fn get_newest_path(directory_file: &Path) -> PathBuf {
    directory_file.with_added_extension("newest")
}

/// Returns the saved directory, or the configured one if that descends from it or none is saved.
fn load_topology(config: &RelayConfig) -> Result<(Topology, Confirmation), FileError> {
    let topology = Topology::new(config.operator_key, files::read_json(&config.directory_file)?)
        .map_err(|_| FileError::invalid(&config.directory_file, "operator_key did not sign it"))?;
    let path = config.data_dir.join(SAVED_DIRECTORY_FILE);
    let saved = files::read_json(&path).and_then(|saved| {
        Topology::new(config.operator_key, saved).map_err(|error| FileError::invalid(&path, error))
    });
    if let Some(error) = saved.as_ref().err().filter(|_| path.exists()) {
        tracing::warn!(%error, "ignoring the saved directory");
    }
    let newest = files::read_json(&get_newest_path(&config.directory_file)).ok();
    Ok(match saved.ok() {
        Some(saved) => {
            let is_presumed = config.data_dir.join(PRESUMED_MARKER_FILE).exists();
            let confirmation =
                if is_presumed { Confirmation::Presumed } else { Confirmation::Inherited };
            // `data_dir` may have been full, or may be an old copy.
            let saved = newest.and_then(|newest| saved.try_update(newest)).unwrap_or(saved);
            (saved.try_update(topology.signed().clone()).unwrap_or(saved), confirmation)
        }
        None => {
            let topology =
                newest.and_then(|it| topology.try_update_from_peer(it)).unwrap_or(topology);
            let is_current = topology.directory().relays.len() == 1
                && read_operator_directory(&config.directory_file).as_ref()
                    == Some(topology.signed());
            (topology, if is_current { Confirmation::Presumed } else { Confirmation::Missing })
        }
    })
}

/// Raises the limit on open files, and lowers `max_connections` to fit it. Returns the number of
/// descriptors that device connections and handshakes may use together.
fn budget_descriptors(limits: &mut Limits) -> usize {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    if let Err(error) =
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
    {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let file_limit = rustix::process::getrlimit(Resource::Nofile)
        .current
        .map_or(usize::MAX, |limit| limit as usize);
    let socket_limit = file_limit - RESERVED_DESCRIPTORS.min(file_limit / 2);
    // Relays and operators need a handshake too, however many devices are connected.
    let max_connections = socket_limit - RESERVED_HANDSHAKES.min(socket_limit / 2);
    if max_connections < limits.max_connections {
        tracing::info!(
            file_limit,
            max_connections,
            "the limit on open files lowers max_connections"
        );
        limits.max_connections = max_connections;
    }
    socket_limit
}
