//! A network of processes in a temporary directory.

pub mod command;
pub mod device;
pub mod load;
pub mod slow_link;
pub mod user;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hoska::process::{DeviceProcess, LocalCluster};
use hoska_wire::RelayId;
use tempfile::TempDir;

use self::command::{format_path, run_json};
pub use self::device::DeviceExt;

pub const TIMEOUT: Duration = Duration::from_secs(90);
pub const ONLINE: bool = false;
pub const OFFLINE: bool = true;

pub struct Fixture {
    pub cluster: LocalCluster,
    directory: TempDir,
}

impl Fixture {
    pub fn start(relay_count: usize) -> Self {
        let directory = TempDir::with_prefix("hoska-test-").unwrap();
        let root = directory.path().join("network");
        Self { cluster: LocalCluster::start(get_binary(), &root, relay_count).unwrap(), directory }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Creates a user, and starts its device in the directory `name`.
    pub fn start_user(&self, name: &str, is_offline: bool) -> DeviceProcess {
        let network_file = self.cluster.operator.get_network_file();
        let init = ["init", "--name", name, "--network", format_path(&network_file)];
        let identity = run_json(&self.get_path(name), &init);
        let key_file = self.get_path(&format!("{name}.recovery-key"));
        fs::write(key_file, identity["recovery_key"].as_str().unwrap()).unwrap();
        self.start_device(name, is_offline)
    }

    /// Returns the recovery key of a user that [`Self::start_user`] has created.
    pub fn get_recovery_key(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(&format!("{name}.recovery-key"))).unwrap()
    }

    /// Links a new device in the directory `name`, and gives it everything that `device` has.
    pub fn link_sibling(&self, device: &DeviceProcess, name: &str) -> DeviceProcess {
        self.link_sibling_on(&self.cluster.operator.get_network_file(), device, name)
    }

    /// Like [`Self::link_sibling`], with the relays of `network_file`.
    pub fn link_sibling_on(
        &self,
        network_file: &Path,
        device: &DeviceProcess,
        name: &str,
    ) -> DeviceProcess {
        DeviceProcess::create_store(get_binary(), &self.get_path(name), network_file, None)
            .unwrap();
        let sibling = self.start_device(name, ONLINE);
        device.link_device(sibling.get_identity().unwrap().link_request.unwrap()).unwrap();
        sibling.import_from(device);
        sibling
    }

    /// Starts the store in the directory `name`.
    pub fn start_device(&self, name: &str, is_offline: bool) -> DeviceProcess {
        DeviceProcess::start(get_binary(), &self.get_path(name), is_offline).unwrap()
    }

    /// Starts a copy of a stopped device in the directory `name`, without a connection.
    pub fn start_copy(&self, original: &DeviceProcess, name: &str) -> DeviceProcess {
        copy_directory(&original.data_directory, &self.get_path(name));
        self.start_device(name, OFFLINE)
    }

    pub fn find_relay_index(&self, id: RelayId) -> usize {
        self.cluster.relays.iter().position(|relay| relay.files.id == id).unwrap()
    }

    pub fn kill_relays(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.cluster.relays[index].process.kill().unwrap();
        }
    }

    pub fn restart_relays(&mut self, indexes: &[usize]) {
        self.kill_relays(indexes);
        indexes.iter().for_each(|&index| self.cluster.relays[index].restart().unwrap());
    }

    /// Replaces the relays at `indexes` with empty ones, all at once.
    pub fn wipe_relays(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.cluster.relays[index].erase_data().unwrap());
        self.restart_relays(indexes);
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("stores and logs are kept in {}", self.directory.path().display());
        }
    }
}

pub fn get_binary() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_hoska"))
}

/// Polls until `condition` holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    hoska::poll::wait_until(description, TIMEOUT, || Ok(condition().then_some(()))).unwrap();
}

/// Replaces `destination` with a copy of `source`.
pub fn copy_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = destination.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}
