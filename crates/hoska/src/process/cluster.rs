//! A network of relay processes on loopback.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use hoska_relay::admin::{self, RelayStatus};
use hoska_relay::ports::reserve_loopback_address;
use hoska_relay::provision::{Operator, RelayFiles, RelaySpec};
use hoska_wire::RelayId;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use serde::{Deserialize, Serialize};

use super::{ChildProcess, START_TIMEOUT};
use crate::poll::wait_until;
use crate::server::build_runtime;
use crate::{Error, ErrorCode};

const MANIFEST_FILE: &str = "cluster.json";
const LOCK_FILE: &str = "cluster.lock";
const LOG_FILE: &str = "relay.log";

/// The contents of `cluster.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The network file for `hoska init`.
    pub network: PathBuf,
    /// The relays.
    pub relays: Vec<ManifestRelay>,
}

/// One relay of a [`Manifest`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ManifestRelay {
    /// The ID in its receipts.
    pub id: RelayId,
    /// Its process.
    pub pid: u32,
    /// Its store.
    pub data_dir: PathBuf,
    /// Starts it again, also on an emptied `data_dir`.
    pub command: Vec<PathBuf>,
}

/// One relay of a [`LocalCluster`].
pub struct RelayProcess {
    /// Its ID, configuration file and data directory.
    pub files: RelayFiles,
    /// The program and arguments that start it.
    pub command: Vec<PathBuf>,
    /// The most recent process.
    pub process: ChildProcess,
}

/// The operator directory of a network, and a process for each of its relays.
pub struct LocalCluster {
    /// Changes the directory and issues credentials.
    pub operator: Operator,
    /// The relays, in the order of the directory.
    pub relays: Vec<RelayProcess>,
    binary: PathBuf,
    manifest_file: PathBuf,
    _lock: File,
}

impl RelayProcess {
    fn start(binary: &Path, files: RelayFiles) -> Result<Self, Error> {
        let command =
            vec![binary.into(), "relay".into(), "--config".into(), files.config_file.clone()];
        let process = spawn_relay(&command, &files)?;
        Ok(Self { files, command, process })
    }

    /// Kills the process if it runs, and starts another with the same ID and address.
    pub fn restart(&mut self) -> Result<(), Error> {
        self.process.kill()?;
        self.process = spawn_relay(&self.command, &self.files)?;
        Ok(())
    }

    /// Kills the process and empties its data directory.
    pub fn erase_data(&mut self) -> Result<(), Error> {
        self.process.kill()?;
        let path = &self.files.data_dir;
        fs::remove_dir_all(path).and_then(|()| fs::create_dir(path)).map_err(Error::for_path(path))
    }
}

impl LocalCluster {
    /// Starts the network in `root` with `binary`, and waits until it is ready. If `root` has no
    /// network, creates one of `relay_count` relays on free ports.
    pub fn start(binary: &Path, root: &Path, relay_count: usize) -> Result<Self, Error> {
        let lock = lock_directory(root)?;
        let manifest_file = root.join(MANIFEST_FILE);
        remove_file_if_present(&manifest_file)?;
        let operator = if Operator::exists(root) {
            Operator::open(root)?
        } else {
            Operator::create(root, &allocate_addresses(relay_count)?)?
        };
        let relays = (operator.list_relays().into_iter())
            .map(|files| RelayProcess::start(binary, files))
            .collect::<Result<_, _>>()?;
        let binary = binary.to_owned();
        let mut cluster = Self { operator, relays, binary, manifest_file, _lock: lock };
        (0..cluster.relays.len()).try_for_each(|index| cluster.wait_until_ready(index))?;
        Ok(cluster)
    }

    /// Atomically writes `cluster.json`, which tells other programs that the cluster is ready, and
    /// returns its contents.
    pub fn write_manifest(&self) -> Result<Manifest, Error> {
        let relays = self.relays.iter().map(|relay| ManifestRelay {
            id: relay.files.id,
            pid: relay.process.pid(),
            data_dir: relay.files.data_dir.clone(),
            command: relay.command.clone(),
        });
        let manifest =
            Manifest { network: self.operator.get_network_file(), relays: relays.collect() };
        hoska_relay::files::write_json(&self.manifest_file, &manifest)?;
        Ok(manifest)
    }

    /// Adds a relay to the directory, starts it and returns its index.
    pub fn add_relay(&mut self) -> Result<usize, Error> {
        for files in self.operator.add_relays(&allocate_addresses(1)?)? {
            self.relays.push(RelayProcess::start(&self.binary, files)?);
        }
        Ok(self.relays.len() - 1)
    }

    /// Requests the status of the relay at `index`.
    pub fn get_relay_status(&self, index: usize) -> Result<RelayStatus, Error> {
        let id = self.relays[index].files.id;
        let entry = self.operator.directory().find_relay(&id).ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format_args!("relay {id} is not in the directory"))
        })?;
        Ok(build_runtime()?.block_on(admin::get_status(&self.operator.get_network(), entry))?)
    }

    /// Waits until the relay at `index` has caught up and can save events. A single relay can never
    /// save, so it only has to respond.
    pub fn wait_until_ready(&mut self, index: usize) -> Result<(), Error> {
        let can_save = self.relays.len() >= SAVED_RECEIPT_COUNT;
        let description = format!("relay {} is ready", self.relays[index].files.id);
        wait_until(description, START_TIMEOUT, || {
            self.relays[index].process.check_running()?;
            let status = self.get_relay_status(index).ok();
            Ok(status.filter(|status| status.is_ready || !can_save).map(drop))
        })
    }

    /// Stops every relay gracefully.
    pub fn stop(&mut self) -> Result<(), Error> {
        remove_file_if_present(&self.manifest_file)?;
        self.relays.iter_mut().try_for_each(|relay| relay.process.request_stop())?;
        self.relays.iter_mut().try_for_each(|relay| relay.process.stop().map(drop))
    }
}

fn spawn_relay(command: &[PathBuf], files: &RelayFiles) -> Result<ChildProcess, Error> {
    let log_file = files.config_file.with_file_name(LOG_FILE);
    ChildProcess::spawn(Command::new(&command[0]).args(&command[1..]), &log_file)
}

fn remove_file_if_present(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(Error::for_path(path)),
    }
}

fn lock_directory(root: &Path) -> Result<File, Error> {
    let path = root.join(LOCK_FILE);
    fs::create_dir_all(root).map_err(Error::for_path(root))?;
    let file = File::create(&path).map_err(Error::for_path(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            let message = format!("another process runs the cluster in {}", root.display());
            Err(Error::new(ErrorCode::Conflict, message))
        }
        Err(TryLockError::Error(error)) => Err(Error::for_path(&path)(error)),
    }
}

fn allocate_addresses(relay_count: usize) -> io::Result<Vec<RelaySpec>> {
    let build_spec = |address| RelaySpec {
        websocket_url: Some(format!("ws://{address}/")),
        ..RelaySpec::new(address)
    };
    (0..relay_count).map(|_| reserve_loopback_address().map(build_spec)).collect()
}
