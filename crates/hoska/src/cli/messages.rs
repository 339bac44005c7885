//! `hoska send` and `hoska follow`.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use clap::Args;
use hoska::api::feed::FeedItem;
use hoska::arguments::parse_location;
use hoska::client::Client;
use hoska::{Error, ErrorCode};
use hoska_device::model::*;

use super::alerts::{note_alerts, watch_alerts};
use super::connection::{Connection, DataDirectory};
use super::direct::{find_direct_peer, select_group};
use super::files::send_file;
use super::groups::GroupArgument;
use super::input::read_bounded;
use super::lookup::find_group;
use super::message_printer::MessagePrinter;
use super::outbox::format_operation;
use super::output::Output;
use super::reading::note_urgent_marks;

/// The feed items that `hoska follow` parses ahead of its output.
const MAX_QUEUED_ITEM_COUNT: usize = 256;

#[derive(Args)]
pub struct SendCommand {
    #[command(flatten)]
    group: GroupArgument,
    /// The text, or `-` to read it from standard input
    #[arg(required_unless_present_any = ["file", "location"])]
    text: Option<String>,
    /// Attach a file of up to 16 MiB, which recipients fetch on demand
    #[arg(long, value_name = "FILE", conflicts_with = "location")]
    file: Option<PathBuf>,
    /// Send a photo or video with its location and other metadata
    #[arg(long, requires = "file")]
    keep_metadata: bool,
    /// Attach a position, in degrees north and east
    #[arg(long, value_name = "LATITUDE,LONGITUDE", allow_hyphen_values = true, value_parser = parse_location)]
    location: Option<Location>,
    /// The event ID of the message that this one replies to
    #[arg(long, value_name = "EVENT_ID")]
    parent: Option<EventId>,
    /// Go ahead of any backlog, and ask the recipients for acknowledgments
    #[arg(long)]
    urgent: bool,
    /// Repeating a command with the same key sends nothing
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    wait: WaitOption,
}

#[derive(Args)]
pub struct WaitOption {
    /// Wait until two relays store the message; exit with 6 after this many seconds
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, require_equals = true, default_missing_value = "30")]
    wait: Option<u32>,
}

#[derive(Args)]
pub struct FollowCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The group's name, its ID or a prefix of its ID [default: every group]
    group: Option<String>,
    /// Start after this feed sequence [default: the newest]
    #[arg(long, value_name = "SEQUENCE")]
    after: Option<Sequence>,
}

impl SendCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let text = read_text(self.text.unwrap_or_default())?;
        if text.is_empty() && self.file.is_none() && self.location.is_none() {
            return Err(Error::invalid_argument("TEXT is empty, and there is no file or location"));
        }
        let (connection, group_ids) = self.group.connect_conversation()?;
        let group_id = select_group(&connection, &group_ids, self.parent)?;
        let Self { parent, urgent, idempotency_key, location, .. } = self;
        let message = NewMessage { text, parent, urgent, idempotency_key, location };
        self.wait.run_send(&connection, output, || match &self.file {
            Some(path) => send_file(&connection, group_id, message, path, self.keep_metadata),
            None => connection.send_message(group_id, &message),
        })
    }
}

impl WaitOption {
    /// Runs `send`, waits if the option says so, and prints the operation.
    pub fn run_send(
        &self,
        connection: &Connection,
        output: Output,
        send: impl FnOnce() -> Result<OperationId, Error>,
    ) -> Result<(), Error> {
        if self.wait.is_some() {
            connection.require_running_device("--wait")?;
        }
        let operation_id = send()?;
        note_alerts(connection, output)?;
        let operation = match self.wait {
            Some(seconds) => {
                connection.wait_until_saved(operation_id, Duration::from_secs(seconds.into()))?
            }
            None => connection.get_operation(operation_id)?,
        };
        // The idempotency key can be that of an earlier send.
        if operation.state == OperationState::Failed {
            return Err(Error::new(ErrorCode::NotPermitted, format_operation(&operation)));
        }
        connection.note_pending_upload(output);
        output.print(&operation, [format_operation(&operation)])
    }
}

impl FollowCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let connection = self.data_directory.connect()?;
        connection.require_running_device("hoska follow")?;
        let filter = self.group.map(|query| find_group(&connection, &query)).transpose()?;
        let mut peer_id = filter.map(|id| find_direct_peer(&connection, id)).transpose()?.flatten();
        let after = self.after.map_or_else(|| connection.get_status().map(|it| it.sequence), Ok)?;
        note_urgent_marks(&connection, output)?;
        let mut printer = MessagePrinter::new(&connection, output);
        printer.shows_group = filter.is_none();
        let (client, mut items) = (Client::clone(&connection), connection.follow_messages(after)?);
        // A held event makes no feed entry, so the alerts are polled. The thread ends with the process.
        thread::spawn(move || watch_alerts(&client, output));
        // A second group of a direct conversation can arrive at any time.
        let (mut followed_ids, mut completed_lookups) = (BTreeSet::new(), BTreeSet::new());
        let mut queue_item = |item: Result<FeedItem, Error>, printer: &mut MessagePrinter| {
            let FeedItem { entry, message } = item?;
            let Some(group_id) = entry.group_id else { return Ok(()) };
            let message = message.or(find_corrected_message(&connection, group_id, &entry)?);
            // The group that an ID selects can arrive after the start.
            if filter == Some(group_id) && peer_id.is_none() && entry.membership.is_some() {
                peer_id = find_direct_peer(&connection, group_id)?;
            }
            if message.is_some()
                && filter.is_some_and(|filter| filter != group_id)
                && !followed_ids.contains(&group_id)
            {
                if peer_id.is_none()
                    || !completed_lookups.insert(group_id)
                    || find_direct_peer(&connection, group_id)? != peer_id
                {
                    return Ok(());
                }
                followed_ids.insert(group_id);
            }
            if let Some(message) = message {
                printer.queue_message(group_id, &message)?;
            } else if entry.membership.is_some() {
                printer.invalidate_names(group_id);
                completed_lookups.remove(&group_id);
            }
            Ok::<_, Error>(())
        };
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_ITEM_COUNT);
        thread::spawn(move || items.all(|item| sender.send(item).is_ok()));
        // The items that have arrived meanwhile share one write.
        for first in &receiver {
            let mut batch =
                [first].into_iter().chain(receiver.try_iter().take(MAX_QUEUED_ITEM_COUNT));
            let result = batch.try_for_each(|item| queue_item(item, &mut printer));
            printer.flush().and(result)?;
        }
        Err(Error::new(ErrorCode::Unavailable, "the device has stopped"))
    }
}

/// Returns the message whose edit or retraction `entry` has applied, if that correction counts.
fn find_corrected_message(
    client: &Client,
    group_id: GroupId,
    entry: &FeedEntry,
) -> Result<Option<Message>, Error> {
    let Some(target_id) = entry.target_event_id else { return Ok(None) };
    let message = match client.get_message(group_id, target_id) {
        Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
        result => result?,
    };
    let correction = message.retraction.as_ref().or(message.edit.as_ref());
    Ok(correction.is_some_and(|it| it.event_id == entry.event_id).then_some(message))
}

/// Returns `argument`, or the standard input if it is `-`.
pub fn read_text(argument: String) -> Result<String, Error> {
    if argument != "-" {
        return Ok(argument);
    }
    // The limit of the text excludes a byte order mark and the line's end.
    let text =
        String::from_utf8(read_bounded(io::stdin(), MAX_TEXT_LENGTH + "\u{feff}\r\n".len())?)
            .map_err(|error| Error::invalid_argument(error).add_context("standard input"))?;
    Ok(text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned())
}
