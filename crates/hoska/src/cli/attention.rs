//! `hoska announce`, `hoska announcements`, `hoska forward`, and the pins and mutes of groups.

use std::time::Duration;

use clap::{Args, Subcommand};
use hoska::Error;
use hoska::api::attention::AnnouncementList;
use hoska::client::Client;
use hoska_device::model::*;
use jiff::tz::TimeZone;

use super::alerts::note_alerts;
use super::connection::DataDirectory;
use super::corrections::MessageArgument;
use super::direct::select_group;
use super::files::download_file;
use super::groups::{GroupArgument, format_group};
use super::lookup::find_conversation;
use super::message_printer::format_time;
use super::messages::{WaitOption, read_text};
use super::output::{Output, abbreviate_id, format_variant};

const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Subcommand)]
pub enum PreferenceCommand {
    /// List a group before the others, on this device
    Pin(GroupArgument),
    /// Undo `pin`
    Unpin(GroupArgument),
    /// Let only a group's urgent messages ask for attention, on this device
    Mute(GroupArgument),
    /// Undo `mute`
    Unmute(GroupArgument),
}

#[derive(Args)]
pub struct AnnounceCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The text, or `-` to read it from standard input
    text: String,
    /// A group's name, its ID or a prefix of its ID. Repeat it for each group
    #[arg(long = "to", required = true, value_name = "GROUP")]
    groups: Vec<String>,
    /// Repeating a command with the same key sends nothing
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(Args)]
pub struct AnnouncementsCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// Show who has this announcement [default: list the newest]
    announcement_id: Option<OperationId>,
}

#[derive(Args)]
pub struct ForwardCommand {
    #[command(flatten)]
    message: MessageArgument,
    /// The destination's name, its ID or a prefix of its ID
    #[arg(long, value_name = "GROUP")]
    to: String,
    /// Forward a photo or video with any location and other metadata
    #[arg(long)]
    keep_metadata: bool,
    /// Repeating a command with the same key sends nothing
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    wait: WaitOption,
}

impl PreferenceCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (group, is_pinned, is_muted) = match self {
            Self::Pin(group) => (group, Some(true), None),
            Self::Unpin(group) => (group, Some(false), None),
            Self::Mute(group) => (group, None, Some(true)),
            Self::Unmute(group) => (group, None, Some(false)),
        };
        let (connection, group_ids) = group.connect_conversation()?;
        group_ids.into_iter().try_for_each(|id| {
            let summary =
                connection.set_preferences(id, PreferenceChange { is_pinned, is_muted })?;
            output.print(&summary, [format_group(&summary)])
        })
    }
}

impl AnnounceCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (text, connection) = (read_text(self.text)?, self.data_directory.connect()?);
        let group_ids = self.groups.iter().map(|query| find_destination(&connection, query));
        let (group_ids, idempotency_key) =
            (group_ids.collect::<Result<_, _>>()?, self.idempotency_key);
        let id =
            connection.send_announcement(&NewAnnouncement { text, group_ids, idempotency_key })?;
        note_alerts(&connection, output)?;
        connection.note_pending_upload(output);
        output.print_note(format!("For the receipts, run `hoska announcements {id}`."));
        let announcement = connection.get_announcement(id)?;
        output.print(&announcement, [format_summary(&announcement.summary)])
    }
}

impl AnnouncementsCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let connection = self.data_directory.connect()?;
        let Some(id) = self.announcement_id else {
            let list = AnnouncementList { announcements: connection.list_announcements()? };
            return output.print(&list, list.announcements.iter().map(format_summary));
        };
        let announcement = connection.get_announcement(id)?;
        let Announcement { summary, operations, recipients } = &announcement;
        let missing = Vec::from_iter(recipients.iter().filter(|user| !user.is_acknowledged));
        let (count, total) = (recipients.len() - missing.len(), recipients.len());
        let mut lines = vec![format_summary(summary), format!("Delivered to {count} of {total}")];
        for operation in operations.iter().filter(|it| it.state != OperationState::Saved) {
            let (state, group) =
                (format_variant(&operation.state), abbreviate_id(operation.group_id));
            let error = operation.error.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
            lines.push(format!("{state} in group {group}{error}"));
        }
        let format_user = |user: &&Recipient| {
            format!("not yet delivered to {} {}", abbreviate_id(user.user_id), user.name)
        };
        output.print(&announcement, lines.into_iter().chain(missing.iter().map(format_user)))
    }
}

impl ForwardCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let Self { message, to, keep_metadata, idempotency_key, wait } = self;
        let ((connection, source), event_id) = (message.connect()?, message.event_id);
        let group_id = find_destination(&connection, &to)?;
        if connection.get_message(source, event_id)?.attachment.is_some() {
            download_file(&connection, (source, event_id), DOWNLOAD_TIMEOUT, output)?;
        }
        let forward = Forward { group_id, idempotency_key, keep_metadata };
        wait.run_send(&connection, output, || {
            connection.forward_message(source, event_id, &forward)
        })
    }
}

fn find_destination(client: &Client, query: &str) -> Result<GroupId, Error> {
    select_group(client, &find_conversation(client, query)?, None)
}

fn format_summary(summary: &AnnouncementSummary) -> String {
    let AnnouncementSummary { announcement_id, text, sent_at_ms, group_count } = summary;
    let time = format_time(&TimeZone::system(), *sent_at_ms);
    let text = text.as_ref().map_or("(retracted)".to_owned(), |text| format!("{text:?}"));
    format!("{announcement_id}  {time}  groups: {group_count}  {text}")
}
