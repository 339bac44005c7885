//! `hoska edit` and `hoska retract`.

use clap::Args;
use hoska::Error;
use hoska_device::model::{EventId, GroupId};

use super::connection::Connection;
use super::direct::select_group;
use super::groups::GroupArgument;
use super::messages::{WaitOption, read_text};
use super::output::Output;

/// Selects one message.
#[derive(Args)]
pub struct MessageArgument {
    #[command(flatten)]
    group: GroupArgument,
    /// The message, whose ID `hoska search` and `hoska read --ids` print
    pub event_id: EventId,
}

#[derive(Args)]
pub struct EditCommand {
    #[command(flatten)]
    message: MessageArgument,
    /// The new text, or `-` to read it from standard input
    text: String,
    #[command(flatten)]
    wait: WaitOption,
}

#[derive(Args)]
pub struct RetractCommand {
    #[command(flatten)]
    message: MessageArgument,
    #[command(flatten)]
    wait: WaitOption,
}

impl MessageArgument {
    /// Returns the group of the conversation that has the message.
    pub fn connect(&self) -> Result<(Connection, GroupId), Error> {
        let (connection, group_ids) = self.group.connect_conversation()?;
        let group_id = select_group(&connection, &group_ids, Some(self.event_id))?;
        Ok((connection, group_id))
    }
}

impl EditCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let text = read_text(self.text)?;
        let (connection, group_id) = self.message.connect()?;
        let edit = || connection.edit_message(group_id, self.message.event_id, text);
        self.wait.run_send(&connection, output, edit)
    }
}

impl RetractCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (connection, group_id) = self.message.connect()?;
        let retract = || connection.retract_message(group_id, self.message.event_id);
        self.wait.run_send(&connection, output, retract)
    }
}
