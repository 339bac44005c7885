//! `hoska lock`.

use std::path::PathBuf;

use clap::Subcommand;
use hoska::api::store_lock::{LockChange, StoreLock};
use hoska::{Error, ErrorCode};

use super::connection::DataDirectory;
use super::output::Output;
use super::passphrase::read_new_passphrase;

#[derive(Subcommand)]
pub enum LockCommand {
    /// Encrypt the store's files with a passphrase, or change it. Nothing recovers a forgotten one.
    Set {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// Read the new passphrase from this file instead of the terminal
        #[arg(long, value_name = "FILE")]
        new_passphrase_file: Option<PathBuf>,
    },
    /// Decrypt the store's files
    Remove(DataDirectory),
    /// Give the passphrase to a `hoska device` that waits for it
    Open(DataDirectory),
    /// Show whether the store is locked. It needs no passphrase.
    Status(DataDirectory),
}

impl LockCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let is_locked = match self {
            Self::Set { data_directory, new_passphrase_file: file } => {
                let connection = data_directory.connect()?;
                let is_locked = connection.is_store_locked()?;
                let current_passphrase =
                    is_locked.then(|| data_directory.read_passphrase()).transpose()?;
                let passphrase = read_new_passphrase(file.as_deref(), "--new-passphrase-file")?;
                connection.set_store_lock(&LockChange { current_passphrase, passphrase })?;
                if !is_locked {
                    output.print_note("A drive may keep blocks of the earlier files. `hoska init --lock` leaves none.");
                }
                true
            }
            Self::Remove(data_directory) => {
                let connection = data_directory.connect()?;
                if connection.is_store_locked()? {
                    connection.remove_store_lock(data_directory.read_passphrase()?)?;
                }
                false
            }
            Self::Open(data_directory) => {
                let connection = data_directory.connect()?;
                connection.require_running_device("`hoska lock open`")?;
                if connection.is_store_locked().is_err_and(|it| it.code == ErrorCode::Locked) {
                    connection.unlock_store(data_directory.read_passphrase()?)?;
                }
                let is_locked = connection.is_store_locked()?;
                return output.print(&StoreLock { is_locked }, ["The device is running"]);
            }
            Self::Status(data_directory) => data_directory.is_store_locked()?,
        };
        let line = if is_locked { "The store is locked" } else { "The store is not locked" };
        output.print(&StoreLock { is_locked }, [line])
    }
}
