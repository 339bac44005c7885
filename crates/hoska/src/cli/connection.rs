//! Gives a command the API of a device, whether or not `hoska device` is running.

use std::ops::Deref;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use clap::Args;
use hoska::client::Client;
use hoska::endpoint::Endpoint;
use hoska::poll::wait_until;
use hoska::server::{Server, build_runtime};
use hoska::{Error, ErrorCode};
use hoska_device::{Device, DeviceOptions, Engine, Environment, StoreSecret};
use tokio::sync::oneshot;

use super::output::Output;
use super::passphrase::{read_new_passphrase, read_passphrase};

/// Covers a device that is starting, and a short command that has the store open.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const PASSPHRASE_OPTION: &str = "--passphrase-file";

#[derive(Args)]
pub struct DataDirectory {
    /// The directory of the device's store
    #[arg(long = "data-dir", id = "data_dir", env = "HOSKA_DATA_DIR", value_name = "DIRECTORY")]
    pub path: PathBuf,
    /// Read the passphrase of a locked store from this file instead of the terminal
    #[arg(long, env = "HOSKA_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    #[arg(skip)]
    passphrase: std::cell::OnceCell<String>,
}

/// A client of the running device, or else of an offline device inside this process.
pub struct Connection {
    client: Client,
    embedded_device: Option<EmbeddedDevice>,
}

/// An offline device that runs on a background thread until it is dropped.
struct EmbeddedDevice(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

/// The result of opening a data directory.
enum Access {
    /// This process has the store.
    Store(Box<Engine>),
    /// A running device has it.
    Device(Endpoint),
}

impl DataDirectory {
    fn open(&self) -> Result<Access, Error> {
        let locked_error = || hoska_device::Error::StoreLocked(self.path.clone()).into();
        let access = wait_until("the store is unlocked", LOCK_TIMEOUT, || {
            if let Some(endpoint) = Endpoint::find(&self.path)? {
                return Ok(Some(Access::Device(endpoint)));
            }
            let passphrase = self.is_store_locked()?.then(|| self.read_passphrase()).transpose()?;
            let store_secret = passphrase.map(StoreSecret::from_passphrase);
            match Engine::open(&self.path, Environment { store_secret, ..Environment::default() }) {
                Err(hoska_device::Error::StoreLocked(_)) => Ok(None),
                result => Ok(Some(Access::Store(Box::new(result?)))),
            }
        });
        access.map_err(
            |error| if error.code == ErrorCode::Unavailable { locked_error() } else { error },
        )
    }

    pub fn is_store_locked(&self) -> Result<bool, Error> {
        Ok(Engine::needs_store_secret(&self.path, &Environment::default())?)
    }

    /// Asks at most once.
    pub fn read_passphrase(&self) -> Result<String, Error> {
        if let Some(passphrase) = self.passphrase.get() {
            return Ok(passphrase.clone());
        }
        let passphrase =
            read_passphrase(self.passphrase_file.as_deref(), "Passphrase: ", PASSPHRASE_OPTION)?;
        Ok(self.passphrase.get_or_init(|| passphrase).clone())
    }

    /// Returns the secret of a store that is about to be created, if it `is_locked`.
    pub fn read_new_secret(&self, is_locked: bool) -> Result<Option<StoreSecret>, Error> {
        let read = || read_new_passphrase(self.passphrase_file.as_deref(), PASSPHRASE_OPTION);
        Ok(is_locked.then(read).transpose()?.map(StoreSecret::from_passphrase))
    }

    /// Opens the store in this process, and fails if `hoska device` is running.
    pub fn open_store(&self) -> Result<Engine, Error> {
        match self.open()? {
            Access::Store(engine) => Ok(*engine),
            Access::Device(_) => {
                let cause = hoska_device::Error::StoreLocked(self.path.clone());
                Err(Error::new(
                    ErrorCode::Conflict,
                    format_args!("{cause}, a running `hoska device`"),
                ))
            }
        }
    }

    pub fn connect(&self) -> Result<Connection, Error> {
        match self.open()? {
            Access::Store(engine) => Connection::embed(*engine),
            Access::Device(endpoint) => {
                endpoint.check_version()?;
                Ok(Connection { client: Client::new(endpoint), embedded_device: None })
            }
        }
    }
}

impl Connection {
    fn embed(engine: Engine) -> Result<Self, Error> {
        let runtime = build_runtime()?;
        let server = runtime.block_on(Server::bind(0))?;
        let client = Client::new(server.endpoint().clone());
        let options = DeviceOptions { offline: true, ..DeviceOptions::default() };
        let device = Device::start(engine, options)?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = thread::spawn(move || {
            runtime.block_on(async {
                tokio::spawn(server.serve(device.clone()));
                let _ = stop_receiver.await;
                device.shutdown().await;
            });
        });
        Ok(Self { client, embedded_device: Some(EmbeddedDevice(Some((stop_sender, thread)))) })
    }

    /// Returns whether `hoska device` is running.
    pub fn is_device_running(&self) -> bool {
        self.embedded_device.is_none()
    }

    /// Fails unless `hoska device` is running. `feature` names what needs it.
    pub fn require_running_device(&self, feature: &str) -> Result<(), Error> {
        let message = format!("{feature} needs a running device; start `hoska device` first");
        self.is_device_running().then_some(()).ok_or(Error::new(ErrorCode::Unavailable, message))
    }

    /// After a write, tells the user if nothing is running that would upload it.
    pub fn note_pending_upload(&self, output: Output) {
        if !self.is_device_running() {
            output.print_note(
                "Stored on this device only. Run `hoska device` or `hoska export` to deliver it.",
            );
        }
    }
}

impl Deref for Connection {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for EmbeddedDevice {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            // A panic of the thread has been printed already.
            let _ = thread.join();
        }
    }
}
