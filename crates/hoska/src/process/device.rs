//! A device process with a client for its API.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::{ChildProcess, START_TIMEOUT};
use crate::client::Client;
use crate::endpoint::Endpoint;
use crate::poll::wait_until;
use crate::{Error, ErrorCode};

const LOG_FILE: &str = "device.log";

/// A `hoska device` process. It dereferences to its [`Client`].
pub struct DeviceProcess {
    /// The most recent process.
    pub process: ChildProcess,
    /// The directory of its store.
    pub data_directory: PathBuf,
    binary: PathBuf,
    client: Client,
}

impl DeviceProcess {
    /// Runs `hoska init`: for a new user called `name`, or for a device to link if it is `None`.
    pub fn create_store(
        binary: &Path,
        data_directory: &Path,
        network_file: &Path,
        name: Option<&str>,
    ) -> Result<(), Error> {
        let output = (Command::new(binary).arg("init"))
            .arg("--data-dir")
            .arg(data_directory)
            .arg("--network")
            .arg(network_file)
            .arg(name.map_or("--link".to_owned(), |name| format!("--name={name}")))
            .output()
            .map_err(Error::for_path(binary))?;
        if output.status.success() {
            return Ok(());
        }
        let message = String::from_utf8_lossy(&output.stderr);
        Err(Error::new(ErrorCode::Internal, message.trim_end()).add_context("hoska init failed"))
    }

    /// Starts the device in `data_directory` and waits until its API is ready.
    pub fn start(binary: &Path, data_directory: &Path, is_offline: bool) -> Result<Self, Error> {
        Self::start_command(Command::new(binary), data_directory, is_offline)
    }

    /// Like [`Self::start`], with the program and environment of `command`.
    pub fn start_command(
        mut command: Command,
        data_directory: &Path,
        is_offline: bool,
    ) -> Result<Self, Error> {
        // If a device is running already, its endpoint must not pass for the new one's.
        let previous_endpoint = Endpoint::find(data_directory)?;
        command.arg("device").arg("--data-dir").arg(data_directory);
        command.args(is_offline.then_some("--offline"));
        let mut process = ChildProcess::spawn(&mut command, &data_directory.join(LOG_FILE))?;
        let description = format!("the device in {} is ready", data_directory.display());
        let endpoint = wait_until(description, START_TIMEOUT, || {
            process.check_running()?;
            Ok(Endpoint::find(data_directory)?.filter(|it| Some(it) != previous_endpoint.as_ref()))
        })?;
        let (data_directory, binary) = (data_directory.to_owned(), command.get_program().into());
        Ok(Self { process, data_directory, binary, client: Client::new(endpoint) })
    }

    /// Kills the process if it runs, and starts another on the same store.
    pub fn restart(&mut self, is_offline: bool) -> Result<(), Error> {
        self.process.kill()?;
        *self = Self::start(&self.binary, &self.data_directory, is_offline)?;
        Ok(())
    }
}

impl Deref for DeviceProcess {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}
