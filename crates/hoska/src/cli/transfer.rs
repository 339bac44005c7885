//! `hoska export`, `hoska import`, `hoska backup` and `hoska restore`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use hoska::Error;
use hoska::client::Client;
use hoska_device::model::{Sequence, Status};
use hoska_device::transfer::decode_line;
use hoska_device::{BackupSecret, Engine};
use serde_json::json;

use super::alerts::note_alerts;
use super::connection::DataDirectory;
use super::destination::{Destination, STANDARD_STREAM};
use super::input::read_recovery_key;
use super::output::Output;

const BUFFER_SIZE: usize = 256 << 10;
/// Above every valid passphrase, so that a longer line is refused instead of being cut to a valid one.
const MAX_PASSPHRASE_LINE_LENGTH: u64 = 64 << 10;

#[derive(Args)]
pub struct ExportCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The NDJSON file to create, or `-` for standard output
    file: PathBuf,
    /// Omit what was in an earlier export, which printed this sequence
    #[arg(long, default_value_t = 0, value_name = "SEQUENCE")]
    after: Sequence,
    /// Replace the file if it exists
    #[arg(long)]
    force: bool,
}

#[derive(Args)]
pub struct ImportCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The NDJSON file, or `-` for standard input
    file: PathBuf,
    /// Exit with 0 for an export of version 0.1.0, whose completeness cannot be verified
    #[arg(long)]
    allow_unverified: bool,
}

#[derive(Args)]
pub struct BackupCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// A directory without a backup or a device store
    destination: PathBuf,
    /// Encrypt to a passphrase from standard input instead of the recovery key
    #[arg(long)]
    passphrase: bool,
}

#[derive(Args)]
pub struct RestoreCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The directory that `hoska backup` wrote
    backup: PathBuf,
    /// Lock the new store with a passphrase. For a copy of a locked store, it is that of the original
    #[arg(long)]
    lock: bool,
}

impl ExportCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let destination = Destination::new(&self.file, self.force).map_err(|error| {
            Error::new(error.code, format_args!("{error}; --force replaces it"))
        })?;
        let connection = self.data_directory.connect()?;
        let export = connection.export_file(self.after)?;
        let sequence = export.sequence;
        let progress = output.start_progress(None, "Exporting: {bytes} ({bytes_per_sec})");
        let reader = progress.wrap_read(export.reader);
        let event_count = destination.write_with(|writer| copy_events(reader, writer))?;
        drop(progress);
        // The drafts of such groups are not in the file.
        note_alerts(&connection, output)?;
        for group in connection.list_groups()?.iter().filter(|it| it.outbox.queued_count > 0) {
            let (count, name) = (group.outbox.queued_count, &group.name);
            output.print_note(format!(
                "WARNING: the file lacks queued messages to {name:?}: {count}"
            ));
        }
        let summary = format!("Exported {event_count} events. Continue with --after {sequence}.");
        if destination.is_stdout() {
            output.print_note(summary);
            return Ok(());
        }
        output.print(&json!({ "event_count": event_count, "sequence": sequence }), [summary])
    }
}

impl ImportCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (reader, size) = self.open_input().map_err(Error::for_path(&self.file))?;
        let connection = self.data_directory.connect()?;
        let progress = output.start_progress(size, "Importing: {wide_bar} {bytes} ({eta} left)");
        let report = connection.import_events(progress.wrap_read(reader))?;
        drop(progress);
        wait_for_cascade(&connection, output)?;

        let counts = report.counts;
        let summary = format!(
            "{} accepted, {} duplicate, {} invalid",
            counts.accepted, counts.duplicate, counts.invalid
        );
        let causes = report
            .invalid_lines
            .iter()
            .map(|invalid| format!("line {}: {}", invalid.line, invalid.reason));
        output.print(&report, [summary].into_iter().chain(causes))?;
        match connection.get_status()?.unsaved_imports {
            0 => {}
            count => output.print_note(format_args!(
                "{count} imported events are not on two relays yet. Keep the file until \
                 `hoska status` shows that a connected `hoska device` has uploaded them."
            )),
        }
        if let Some(defect) = report.defect {
            return Err(Error::invalid_argument(defect.message).add_context(self.file.display()));
        }
        if !report.is_verified {
            let cause = "The file has no checksums, so missing lines cannot be detected.";
            if !self.allow_unverified {
                let message = format!(
                    "{cause} Its events were imported. Export it again with this release, or \
                     accept it with --allow-unverified."
                );
                return Err(Error::invalid_argument(message).add_context(self.file.display()));
            }
            output.print_note(cause);
        }
        Ok(())
    }

    fn open_input(&self) -> io::Result<(Box<dyn Read>, Option<u64>)> {
        if self.file == Path::new(STANDARD_STREAM) {
            return Ok((Box::new(io::stdin()), None));
        }
        let file = File::open(&self.file)?;
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        Ok((Box::new(file), metadata.is_file().then_some(metadata.len())))
    }
}

impl BackupCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let passphrase =
            self.passphrase.then(|| read_secret(BackupSecret::Passphrase, output)).transpose()?;
        self.data_directory.connect()?.create_backup(&self.destination, passphrase)?;
        let line = format!("Wrote {}", self.destination.display());
        output.print(&json!({ "directory": self.destination.to_string_lossy() }), [line])?;
        let secret = if self.passphrase { "passphrase" } else { "recovery key" };
        output.print_note(format_args!("It is encrypted. Restoring it needs the {secret}."));
        Ok(())
    }
}

impl RestoreCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let directory = &self.data_directory.path;
        let store_secret = self.data_directory.read_new_secret(self.lock)?;
        let environment = hoska_device::Environment { store_secret, ..Default::default() };
        Engine::restore_backup_in_environment(
            &self.backup,
            directory,
            |secret| read_secret(secret, output),
            environment,
        )?;
        let line = format!("Restored {}", directory.display());
        output.print(&json!({ "directory": directory.to_string_lossy() }), [line])
    }
}

fn read_secret(secret: BackupSecret, output: Output) -> Result<String, hoska_device::Error> {
    let (parameter, result) = match secret {
        BackupSecret::RecoveryKey => ("recovery_key", read_recovery_key(output)),
        BackupSecret::Passphrase => ("passphrase", read_passphrase(output)),
    };
    let reason = match result {
        Ok(text) if !text.is_empty() => return Ok(text),
        Ok(_) => "expected it on standard input".to_owned(),
        Err(error) => format!("cannot read standard input: {error}"),
    };
    Err(hoska_device::Error::InvalidArgument { parameter, reason })
}

/// Reads one line of standard input. An argument would be visible to other users.
fn read_passphrase(output: Output) -> Result<String, Error> {
    if io::stdin().is_terminal() {
        output.print_note("Type the passphrase, then press Enter:");
    }
    let mut line = String::new();
    io::stdin().lock().take(MAX_PASSPHRASE_LINE_LENGTH).read_line(&mut line)?;
    Ok(line.trim().to_owned())
}

/// Copies the lines of an export, and returns the number of events.
fn copy_events(reader: impl Read, mut writer: impl Write) -> io::Result<u64> {
    let (mut reader, mut first_line) = (BufReader::with_capacity(BUFFER_SIZE, reader), Vec::new());
    reader.read_until(b'\n', &mut first_line)?;
    writer.write_all(&first_line)?;
    // An export without events has one line too.
    let mut event_count = u64::from(decode_line(&first_line).is_ok());
    loop {
        let chunk = reader.fill_buf()?;
        if chunk.is_empty() {
            return Ok(event_count);
        }
        event_count += chunk.iter().filter(|&&byte| byte == b'\n').count() as u64;
        writer.write_all(chunk)?;
        let length = chunk.len();
        reader.consume(length);
    }
}

fn wait_for_cascade(client: &Client, output: Output) -> Result<(), Error> {
    let progress = output.start_progress(None, "Applying: {human_pos} events are held");
    let is_complete = |status: &Status| {
        progress.set_position(status.held);
        status.pending == 0
    };
    client.wait_for_status("the imported events are applied", Duration::MAX, is_complete).map(drop)
}
