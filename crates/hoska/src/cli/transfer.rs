//! `hoska export`, `hoska import`, `hoska backup` and `hoska restore`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use hoska::Error;
use hoska::client::Client;
use hoska_device::model::{Sequence, Status};
use hoska_device::{Engine, Environment};
use serde_json::json;

use super::connection::DataDirectory;
use super::destination::{Destination, STANDARD_STREAM};
use super::output::Output;

const BUFFER_SIZE: usize = 256 << 10;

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
}

#[derive(Args)]
pub struct BackupCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// A directory without a device store
    destination: PathBuf,
}

#[derive(Args)]
pub struct RestoreCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The directory that `hoska backup` wrote
    backup: PathBuf,
}

impl ExportCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let destination = Destination::new(&self.file, self.force).map_err(|error| {
            Error::new(error.code, format_args!("{error}; --force replaces it"))
        })?;
        let connection = self.data_directory.connect()?;
        let export = connection.export_events(self.after)?;
        let sequence = export.sequence;
        let progress = output.start_progress(None, "Exporting: {bytes} ({bytes_per_sec})");
        let reader = progress.wrap_read(export.reader);
        let event_count = destination.write_with(|writer| copy_lines(reader, writer))?;
        drop(progress);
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
        let causes =
            report.invalid_lines.iter().map(|it| format!("line {}: {}", it.line, it.reason));
        output.print(&report, [summary].into_iter().chain(causes))?;
        if counts.invalid > 0 {
            let message =
                format!("{} invalid lines were skipped; the others were imported", counts.invalid);
            return Err(Error::invalid_argument(message).add_context(self.file.display()));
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
        self.data_directory.connect()?.create_backup(&self.destination)?;
        let line = format!("Wrote {}", self.destination.display());
        output.print(&json!({ "directory": self.destination }), [line])?;
        output.print_note("The backup is not encrypted: it has this device's keys and messages.");
        Ok(())
    }
}

impl RestoreCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let directory = &self.data_directory.path;
        Engine::open(&self.backup, Environment::default())?.copy_store(directory)?;
        let line = format!("Restored {}", directory.display());
        output.print(&json!({ "directory": directory }), [line])
    }
}

/// Returns the number of lines.
fn copy_lines(reader: impl Read, mut writer: impl Write) -> io::Result<u64> {
    let (mut reader, mut line_count) = (BufReader::with_capacity(BUFFER_SIZE, reader), 0);
    loop {
        let chunk = reader.fill_buf()?;
        if chunk.is_empty() {
            return Ok(line_count);
        }
        line_count += chunk.iter().filter(|&&byte| byte == b'\n').count() as u64;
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
