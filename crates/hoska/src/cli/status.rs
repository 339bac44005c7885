//! `hoska status` and `hoska held`.

use clap::Args;
use hoska::Error;
use hoska::api::events::MissingList;
use hoska_device::model::{Missing, MissingReason, Status};
use hoska_device::sync::Connectivity;
use serde::Serialize;

use super::alerts::note_alerts;
use super::connection::DataDirectory;
use super::output::{Output, abbreviate_id};
use super::reading::note_urgent_marks;

#[derive(Args)]
pub struct StatusCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
}

#[derive(Args)]
pub struct HeldCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The most causes to list
    #[arg(long, default_value_t = 50, value_name = "COUNT")]
    limit: usize,
}

#[derive(Serialize)]
struct StatusReport {
    #[serde(flatten)]
    status: Status,
    /// `None` unless `hoska device` is running.
    connectivity: Option<Connectivity>,
}

impl StatusCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let connection = self.data_directory.connect()?;
        let status = connection.get_status()?;
        let connectivity =
            connection.is_device_running().then(|| connection.get_connectivity()).transpose()?;
        let Status { applied, opaque, held, rejected, expired, pending, unsaved, .. } = status;
        let Status { carried, unsaved_imports, saved_imports, is_storage_full, .. } = status;
        let mut lines = vec![
            format!(
                "Events:     {applied} applied, {opaque} opaque, {held} held, {rejected} rejected, \
                 {expired} expired"
            ),
            format!("Work:       {pending} pending, {unsaved} unsaved"),
            format!("Connection: {}", format_connectivity(connectivity.as_ref())),
        ];
        let import_lines = [
            (carried, "Carrying:  ", "of the held events, for groups that you are not in"),
            (
                unsaved_imports,
                "Imported:  ",
                "events are not on two relays yet; keep any file that they came from",
            ),
            (saved_imports, "Uploaded:  ", "imported events are on two relays"),
        ];
        let import_lines = import_lines.into_iter().filter(|(count, ..)| *count > 0);
        lines.extend(import_lines.map(|(count, label, text)| format!("{label} {count} {text}")));
        if is_storage_full {
            lines.push(
                "Storage:    full; only urgent messages arrive. See `hoska storage show`.".into(),
            );
        }
        let last_error = connectivity.as_ref().and_then(|it| it.last_error.as_ref());
        lines.extend(last_error.map(|error| format!("Last error: {error}")));
        let identity = connection.get_identity()?;
        lines.extend(identity.warning.map(|warning| format!("WARNING:    {warning}")));
        if identity.is_revoked {
            lines.push("Device:     revoked; it can only read, export and import".into());
        }
        output.print(&StatusReport { status, connectivity }, lines)?;
        note_alerts(&connection, output)?;
        note_urgent_marks(&connection, output)
    }
}

impl HeldCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let missing = self.data_directory.connect()?.list_missing(self.limit)?;
        if missing.is_empty() {
            output.print_note("Nothing is missing.");
        }
        if missing.len() == self.limit {
            output.print_note("The list ends at --limit, so there may be further causes.");
        }
        let list = MissingList { missing };
        output.print(&list, list.missing.iter().map(format_missing))
    }
}

fn format_connectivity(connectivity: Option<&Connectivity>) -> String {
    let Some(connectivity) = connectivity else { return "device is not running".to_owned() };
    let relays = format_relays(connectivity);
    match connectivity.lan_peer_count {
        0 => relays,
        count => format!("{relays}; devices on the LAN: {count}"),
    }
}

fn format_relays(connectivity: &Connectivity) -> String {
    let Some(edge) = connectivity.edge else {
        let is_refused = connectivity.is_credential_refused;
        return if is_refused { "refused by the relays" } else { "offline" }.to_owned();
    };
    let standby = connectivity.standby.map(|id| abbreviate_id(id).to_string());
    let progress = if connectivity.is_caught_up {
        "caught up".to_owned()
    } else {
        let Connectivity { backlog_downloaded, backlog_remaining, .. } = connectivity;
        format!("catching up: {backlog_downloaded} events downloaded, {backlog_remaining} left")
    };
    let standby = standby.as_deref().unwrap_or("none");
    format!("relay {}, standby {standby}, {progress}", abbreviate_id(edge))
}

fn format_missing(missing: &Missing) -> String {
    let Missing { event_id, group_id, reason, waiting_count, request_count, is_carried } = missing;
    if *is_carried {
        let group = abbreviate_id(group_id);
        return format!(
            "{waiting_count} events are carried for group {group}, which you are not in"
        );
    }
    let cause = match reason {
        MissingReason::Event => "event",
        MissingReason::Key => "the secret of key",
        MissingReason::Link => "a link to a user, in inbox",
        MissingReason::Upgrade => {
            let group = abbreviate_id(group_id);
            return format!(
                "{waiting_count} events of group {group} wait for a later release of Hoska"
            );
        }
    };
    format!(
        "{waiting_count} events of group {} wait for {cause} {event_id} (requested {request_count} times)",
        abbreviate_id(group_id)
    )
}
