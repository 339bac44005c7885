//! `hoska outbox`, `hoska cancel` and `hoska recover-file`.

use std::path::PathBuf;

use clap::Args;
use hoska::Error;
use hoska::api::operations::OperationList;
use hoska_device::model::{MAX_PAGE_LENGTH, Operation, OperationId};
use jiff::tz::TimeZone;

use super::connection::DataDirectory;
use super::destination::Destination;
use super::direct::list_conversation_groups;
use super::files::write_file;
use super::groups::GroupArgument;
use super::message_printer::{UNSYNCED_REMARK, format_location, format_time};
use super::output::{Output, format_variant};

#[derive(Args)]
pub struct OutboxCommand {
    #[command(flatten)]
    group: GroupArgument,
}

#[derive(Args)]
pub struct CancelCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The operation ID that `hoska send` and `hoska outbox` print
    operation_id: OperationId,
}

#[derive(Args)]
pub struct RecoverFileCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The operation ID that `hoska send` and `hoska outbox` print
    operation_id: OperationId,
    /// The file to create, or `-` for standard output
    file: PathBuf,
}

impl OutboxCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (connection, group_id) = self.group.connect()?;
        let mut list = OperationList { operations: Vec::new() };
        for group_id in list_conversation_groups(&connection, group_id)? {
            let operations = connection.list_unsaved_operations(group_id)?;
            if operations.len() == MAX_PAGE_LENGTH {
                output.print_note(format!("Only the oldest {MAX_PAGE_LENGTH} sends are listed."));
            }
            list.operations.extend(operations);
        }
        output.print(&list, list.operations.iter().map(format_operation))
    }
}

impl CancelCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let connection = self.data_directory.connect()?;
        let operation = connection.get_operation(self.operation_id)?;
        connection.discard_operation(self.operation_id)?;
        output.print(&operation, [format!("Cancelled: {}", format_operation(&operation))])
    }
}

impl RecoverFileCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let destination = Destination::new(&self.file, false)?;
        let bytes = self.data_directory.connect()?.read_operation_file(self.operation_id)?;
        write_file(&destination, &self.file, &bytes, output)
    }
}

pub fn format_operation(operation: &Operation) -> String {
    let Operation { operation_id, event_id, parent, location, attachment, text, .. } = operation;
    let fields = [
        Some(format_variant(&operation.state)),
        Some(format!("operation {operation_id}")),
        event_id.map(|event_id| format!("event {event_id}")),
        operation.error.clone().or(operation.blocker.as_ref().map(|it| it.message.clone())),
        operation.sealed_unsynced.then(|| {
            let last_sync = operation.last_sync_ms.map(|it| format_time(&TimeZone::system(), it));
            format!("{UNSYNCED_REMARK} (last check: {})", last_sync.as_deref().unwrap_or("unknown"))
        }),
        operation.correction.map(|correction| {
            let noun = if correction.is_retraction { "retraction" } else { "edit" };
            format!("{noun} of {}", correction.target_event_id)
        }),
        operation.urgent.then(|| "urgent".to_owned()),
        parent.map(|parent| format!("reply to {parent}")),
        location.map(format_location),
        attachment.as_ref().map(|file| format!("file {:?} of {} bytes", file.name, file.size)),
        text.as_ref().map(|text| format!("{text:?}")),
    ];
    fields.into_iter().flatten().collect::<Vec<_>>().join("  ")
}
