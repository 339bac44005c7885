//! `hoska download`, and the file that `hoska send` attaches.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use hoska::Error;
use hoska::api::files::FileParameters;
use hoska::client::Client;
use hoska::poll::wait_until;
use hoska_device::model::*;
use serde_json::json;

use super::connection::Connection;
use super::destination::Destination;
use super::direct::select_group;
use super::groups::GroupArgument;
use super::input::read_file;
use super::output::Output;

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
        let destination = Destination::new(&self.file, false)?;
        let (connection, group_ids) = self.group.connect_conversation()?;
        let group_id = select_group(&connection, &group_ids, Some(self.event_id))?;
        let timeout = Duration::from_secs(self.timeout.into());
        let bytes = download_file(&connection, (group_id, self.event_id), timeout, output)?;
        write_file(&destination, &self.file, &bytes, output)
    }
}

/// Returns the file of a message, and shows the progress of any download.
pub fn download_file(
    connection: &Connection,
    (group_id, event_id): (GroupId, EventId),
    timeout: Duration,
    output: Output,
) -> Result<Vec<u8>, Error> {
    let progress = output.start_progress(None, "Downloading: {wide_bar} {percent}%");
    wait_until("the file has arrived", timeout, || {
        match connection.read_attachment(group_id, event_id)? {
            AttachmentContent::Complete(bytes) => Ok(Some(bytes)),
            AttachmentContent::Partial { received_count, chunk_count } => {
                connection.require_running_device("fetching a file from the relays")?;
                progress.set_length(chunk_count as u64);
                progress.set_position(received_count as u64);
                Ok(None)
            }
        }
    })
}

/// Writes `bytes` to `destination`, which is at `path`, and reports their size.
pub fn write_file(
    destination: &Destination<'_>,
    path: &Path,
    bytes: &[u8],
    output: Output,
) -> Result<(), Error> {
    destination.write_with(|writer| writer.write_all(bytes))?;
    if destination.is_stdout() {
        return Ok(());
    }
    let summary = format!("Wrote {} bytes to {}", bytes.len(), path.display());
    output.print(&json!({ "size": bytes.len() }), [summary])
}

/// Sends the file at `path`, with `message` as its caption.
pub fn send_file(
    client: &Client,
    group_id: GroupId,
    message: NewMessage,
    path: &Path,
    keep_metadata: bool,
) -> Result<OperationId, Error> {
    let bytes = read_file(path, MAX_ATTACHMENT_SIZE)?;
    let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let media_type = mime_guess::from_path(path).first_raw().map(str::to_owned);
    let NewMessage { text, parent, idempotency_key, urgent, .. } = message;
    let parameters =
        FileParameters { name, media_type, text, parent, idempotency_key, urgent, keep_metadata };
    client.send_file(group_id, &parameters, &bytes)
}
