//! `hoska storage`.

use clap::{Args, Subcommand};
use hoska::Error;
use hoska::api::storage::FreedSpace;
use hoska::client::Client;
use hoska_device::model::{Deletion, EventId, GroupUsage, Membership, StorageUsage};
use indicatif::HumanBytes;

use super::connection::DataDirectory;
use super::direct::select_group;
use super::groups::GroupArgument;
use super::output::{Output, abbreviate_id};

#[derive(Subcommand)]
pub enum StorageCommand {
    /// Show the space that each conversation takes
    Show(DataDirectory),
    /// Delete a group's files from this device; they can be downloaded again
    DeleteFiles {
        #[command(flatten)]
        group: GroupArgument,
        /// Delete only the file of this message
        event_id: Option<EventId>,
        #[command(flatten)]
        options: DeletionOptions,
    },
    /// Permanently delete a conversation that the user has left from this device
    DeleteConversation {
        #[command(flatten)]
        group: GroupArgument,
        #[command(flatten)]
        options: DeletionOptions,
    },
    /// Delete the imported events of groups that the user is not in
    DeleteCarried {
        #[command(flatten)]
        data_directory: DataDirectory,
        #[command(flatten)]
        options: DeletionOptions,
    },
}

#[derive(Args)]
pub struct DeletionOptions {
    /// Delete even if this device may have the only copy of imported events
    #[arg(long)]
    force: bool,
}

impl StorageCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let delete = |client: &Client, deletions: Vec<Deletion>, options: DeletionOptions| {
            let sizes = deletions.into_iter().map(|it| client.delete_content(it, options.force));
            let freed_size = sizes.sum::<Result<u64, _>>()?;
            output.print(&FreedSpace { freed_size }, [format!("Freed {}", HumanBytes(freed_size))])
        };
        match self {
            Self::Show(data_directory) => {
                let usage = data_directory.connect()?.measure_storage()?;
                output.print(&usage, format_usage(&usage))
            }
            Self::DeleteFiles { group, event_id, options } => {
                let (connection, group_ids) = group.connect_conversation()?;
                let group_id = select_group(&connection, &group_ids, event_id)?;
                let deletions = match event_id {
                    Some(event_id) => vec![Deletion::File { group_id, event_id }],
                    None => {
                        group_ids.into_iter().map(|group_id| Deletion::Files { group_id }).collect()
                    }
                };
                delete(&connection, deletions, options)
            }
            Self::DeleteConversation { group, options } => {
                let (connection, group_id) = group.connect()?;
                delete(&connection, vec![Deletion::Conversation { group_id }], options)
            }
            Self::DeleteCarried { data_directory, options } => {
                delete(&*data_directory.connect()?, vec![Deletion::Carried], options)
            }
        }
    }
}

fn format_usage(usage: &StorageUsage) -> Vec<String> {
    let format_size = |size| format!("{:>11}", HumanBytes(size).to_string());
    let mut lines = vec![
        format!("Store:                    {}", format_size(usage.store_size)),
        format!("Carried for other groups: {}", format_size(usage.carried_size)),
        format!("{:12} {:>11} {:>11}  Name", "Group", "Messages", "Files"),
    ];
    lines.extend(usage.groups.iter().map(|group| {
        let GroupUsage { group_id, ref name, membership, message_size, file_size, .. } = *group;
        let [messages, files] = [message_size, file_size].map(format_size);
        let state = if membership == Membership::Removed { "(left) " } else { "" };
        format!("{} {messages} {files}  {state}{name}", abbreviate_id(group_id))
    }));
    lines
}
