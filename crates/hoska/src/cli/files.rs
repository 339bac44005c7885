//! `hoska download`, and the file that `hoska send` attaches.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use hoska::api::files::FileParameters;
use hoska::client::Client;
use hoska::process::wait_until;
use hoska::{Error, ErrorCode};
use hoska_device::model::*;
use serde_json::json;
use tempfile::NamedTempFile;

use super::groups::GroupArgument;
use super::input::read_file;
use super::output::{Output, write_stdout};

#[derive(Args)]
pub struct DownloadCommand {
    #[command(flatten)]
    group: GroupArgument,
    /// The event ID of the message with the file
    event_id: EventId,
    /// The file to create, or `-` for standard output
    file: PathBuf,
    /// Exit with 6 after this many seconds; the device continues the download
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    timeout: u32,
}

impl DownloadCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let is_stdout = self.file == Path::new("-");
        if !is_stdout && self.file.exists() {
            let message = format!("{} already exists", self.file.display());
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let (connection, group_id) = self.group.connect()?;
        let progress = output.start_progress(None, "Downloading: {wide_bar} {percent}%");
        let timeout = Duration::from_secs(self.timeout.into());
        let bytes = wait_until("the file has arrived", timeout, || {
            match connection.read_attachment(group_id, self.event_id)? {
                AttachmentContent::Complete(bytes) => Ok(Some(bytes)),
                AttachmentContent::Partial { received_count, chunk_count } => {
                    connection.require_running_device("fetching a file from the relays")?;
                    progress.set_length(chunk_count as u64);
                    progress.set_position(received_count as u64);
                    Ok(None)
                }
            }
        })?;
        drop(progress);
        if is_stdout {
            return write_stdout(&bytes);
        }
        write_new_file(&self.file, &bytes).map_err(Error::for_path(&self.file))?;
        let summary = format!("Wrote {} bytes to {}", bytes.len(), self.file.display());
        output.print(&json!({ "size": bytes.len() }), [summary])
    }
}

/// Sends the file at `path`, with `message` as its caption.
pub fn send_file(
    client: &Client,
    group_id: GroupId,
    message: NewMessage,
    path: &Path,
) -> Result<OperationId, Error> {
    let bytes = read_file(path, MAX_ATTACHMENT_SIZE)?;
    let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let media_type = mime_guess::from_path(path).first_raw().map(str::to_owned);
    let NewMessage { text, parent, idempotency_key, urgent, .. } = message;
    let parameters = FileParameters { name, media_type, text, parent, idempotency_key, urgent };
    client.send_file(group_id, &parameters, &bytes)
}

/// The file appears under its name only when it is complete.
fn write_new_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
    file.write_all(bytes)?;
    file.persist_noclobber(path)?;
    Ok(())
}
