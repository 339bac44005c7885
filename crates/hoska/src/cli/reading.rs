//! `hoska read`, `hoska urgent` and `hoska dismiss`.

use std::sync::mpsc;
use std::thread;

use clap::Args;
use hoska::api::read_markers::ReadMarker;
use hoska::api::urgent::Dismissal;
use hoska::client::Client;
use hoska::{Error, ErrorCode};
use hoska_device::model::*;

use super::alerts::{note_alerts, note_group_remarks};
use super::connection::DataDirectory;
use super::direct::{is_newer, list_conversation_groups, note_other_direct_groups, select_group};
use super::groups::GroupArgument;
use super::lookup::find_group;
use super::message_printer::MessagePrinter;
use super::output::Output;

#[derive(Args)]
pub struct ReadCommand {
    #[command(flatten)]
    group: GroupArgument,
    /// Print up to this many messages, by default the newest
    #[arg(long, default_value_t = 50, value_name = "COUNT")]
    limit: usize,
    /// Print without a limit
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    /// Print only unread messages, from the oldest
    #[arg(long)]
    unread: bool,
    /// Start with this message
    #[arg(long, value_name = "EVENT_ID")]
    from: Option<EventId>,
    /// Mark the printed messages as read
    #[arg(long)]
    mark_read: bool,
    /// Print the event ID of each message
    #[arg(long)]
    ids: bool,
}

#[derive(Args)]
pub struct UrgentCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The group's name, its ID or a prefix of its ID [default: every group]
    group: Option<String>,
    /// Dismiss the printed messages
    #[arg(long)]
    dismiss: bool,
}

#[derive(Args)]
pub struct DismissCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The event IDs that `hoska urgent` prints
    #[arg(required = true, value_name = "EVENT_ID")]
    event_ids: Vec<EventId>,
}

impl ReadCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (connection, group_ids) = self.group.connect_conversation()?;
        for &group_id in &group_ids {
            let group = connection.get_group(group_id)?;
            note_group_remarks(&group, output);
            if group_ids.len() == 1 {
                note_other_direct_groups(&connection, &group, output)?;
            }
        }
        let mut printer = MessagePrinter::new(&connection, output);
        printer.shows_ids = self.ids;
        let mut printed_count = 0;
        let mut print_page = |group_id, messages: &[Message]| {
            printed_count += messages.len();
            printer.print(group_id, messages)?;
            if self.mark_read { mark_page_read(&connection, group_id, messages) } else { Ok(()) }
        };
        if let (true, &[group_id]) = (self.all, &group_ids[..]) {
            let query =
                MessageQuery { from: self.from, unread: self.unread, ..MessageQuery::default() };
            let (client, (sender, receiver)) = (Client::clone(&connection), mpsc::sync_channel(0));
            // The device decrypts the next page while this thread parses and prints.
            thread::scope(|scope| {
                scope.spawn(move || {
                    client.iter_encoded_pages(group_id, query).all(|page| sender.send(page).is_ok())
                });
                receiver
                    .into_iter()
                    .try_for_each(|page| print_page(group_id, &page?.parse_messages()?))
            })?;
        } else {
            let entries = self.read_conversation(&connection, &group_ids, output)?;
            for run in entries.chunk_by(|first, second| first.group_id == second.group_id) {
                let messages = Vec::from_iter(run.iter().map(|entry| entry.message.clone()));
                print_page(run[0].group_id, &messages)?;
            }
        }
        if printed_count == 0 && !self.unread && self.limit > 0 {
            output.print_note("No messages on this device. A new member cannot read earlier ones.");
        }
        if self.mark_read {
            let counts = group_ids.iter().map(|&id| Ok(connection.count_unread(id, None)?.count));
            let count = counts.sum::<Result<u64, Error>>()?;
            if count > 0 {
                output.print_note(format!("Still unread: {count}. Print them with --unread."));
            }
        }
        note_alerts(&connection, output)?;
        note_urgent_marks(&connection, output)
    }

    /// Returns the selected messages of `group_ids`, oldest first. Each group keeps its order.
    fn read_conversation(
        &self,
        client: &Client,
        group_ids: &[GroupId],
        output: Output,
    ) -> Result<Vec<GroupMessage>, Error> {
        let is_descending = !(self.all || self.unread || self.from.is_some());
        let order = if is_descending { Order::Descending } else { Order::Ascending };
        let limit = if self.all { usize::MAX } else { self.limit };
        let start_group_id = select_group(client, group_ids, self.from)?;
        let start = self.from.filter(|_| group_ids.len() > 1);
        let start = start.map(|id| client.get_message(start_group_id, id)).transpose()?;
        let mut queues = Vec::new();
        for &group_id in group_ids {
            let from = self.from.filter(|_| group_id == start_group_id);
            let query = MessageQuery { from, order, unread: self.unread, cursor: None };
            // No query can start at a message of another group.
            let start = start.as_ref().filter(|_| from.is_none());
            let messages = match start.is_some() || self.all {
                true => client
                    .iter_message_pages(group_id, query)
                    .collect::<Result<Vec<_>, _>>()?
                    .concat(),
                false => read_messages(client, group_id, query, limit)?,
            };
            let messages = messages
                .into_iter()
                .skip_while(move |it| start.is_some_and(|start| is_newer(start, it)));
            queues.push(messages.map(move |message| GroupMessage { group_id, message }).peekable());
        }
        let mut entries = Vec::new();
        while entries.len() < limit {
            let heads = queues
                .iter_mut()
                .enumerate()
                .filter_map(|(index, it)| Some((index, &it.peek()?.message)));
            let next =
                heads.reduce(
                    |best, other| {
                        if is_newer(other.1, best.1) == is_descending { other } else { best }
                    },
                );
            let Some((index, _)) = next else { break };
            entries.extend(queues[index].next());
        }
        if is_descending {
            // A program that asks for JSON relies on the limit, and has `hoska urgent`.
            for &group_id in group_ids.iter().filter(|_| !output.is_json()) {
                append_unread_urgent(client, group_id, &mut entries)?;
            }
            entries.reverse();
        }
        Ok(entries)
    }
}

impl UrgentCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let connection = self.data_directory.connect()?;
        let filters = match self.group {
            Some(query) => {
                let group_id = find_group(&connection, &query)?;
                list_conversation_groups(&connection, group_id)?.into_iter().map(Some).collect()
            }
            None => vec![None],
        };
        let (mut count, mut messages) = (0, Vec::new());
        for filter in filters {
            let list = connection.list_urgent_messages(filter, MAX_PAGE_LENGTH)?;
            count += list.count;
            messages.extend(list.messages);
        }
        messages.truncate(MAX_PAGE_LENGTH);
        let mut printer = MessagePrinter::new(&connection, output);
        printer.shows_group = true;
        let (mut event_ids, mut max_sequence) = (Vec::new(), None);
        for GroupMessage { group_id, message } in messages.into_iter().rev() {
            let edit_sequence = message.edit.as_ref().map(|edit| edit.sequence);
            max_sequence = max_sequence.max(edit_sequence).max(Some(message.sequence));
            event_ids.push(message.event_id);
            printer.print(group_id, &[message])?;
        }
        match count - event_ids.len() as u64 {
            0 if count == 0 => output.print_note("No message has an urgent mark."),
            0 => {}
            omitted_count => {
                output.print_note(format!("Earlier ones not printed: {omitted_count}"))
            }
        }
        let dismissal = Dismissal { event_ids, max_sequence };
        if self.dismiss { connection.dismiss_seen_urgent_marks(&dismissal) } else { Ok(()) }
    }
}

impl DismissCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (connection, event_ids) = (self.data_directory.connect()?, self.event_ids);
        let UrgentMessages { count, messages: marked } =
            connection.list_urgent_messages(None, MAX_PAGE_LENGTH)?;
        let has_mark = |id: &EventId| marked.iter().any(|entry| entry.message.event_id == *id);
        // A list that is cut short does not show that a message has no mark.
        if marked.len() as u64 == count
            && let Some(id) = event_ids.iter().find(|id| !has_mark(id))
        {
            return Err(Error::new(
                ErrorCode::NotFound,
                format!("message {id} has no urgent mark"),
            ));
        }
        connection.dismiss_urgent_marks(event_ids.clone())?;
        let lines = Vec::from_iter(event_ids.iter().map(|id| format!("Dismissed {id}")));
        output.print(&Dismissal { event_ids, max_sequence: None }, lines)
    }
}

/// Reads up to `limit` messages. A page of long ones ends before its limit.
fn read_messages(
    client: &Client,
    group_id: GroupId,
    mut query: MessageQuery,
    limit: usize,
) -> Result<Vec<Message>, Error> {
    let mut messages = Vec::new();
    loop {
        let page = client.query_messages(group_id, &query, limit - messages.len())?;
        messages.extend(page.messages);
        query.cursor = page.next_cursor;
        if query.cursor.is_none() || messages.len() >= limit {
            return Ok(messages);
        }
    }
}

/// Reminds the user of the urgent marks in all groups.
pub fn note_urgent_marks(client: &Client, output: Output) -> Result<(), Error> {
    let count = client.list_urgent_messages(None, 1)?.count;
    if count > 0 {
        output.print_note(format!("URGENT messages not dismissed: {count}. Run `hoska urgent`."));
    }
    Ok(())
}

/// Adds the unread urgent messages that the display order puts before `newest`, a descending page.
fn append_unread_urgent(
    client: &Client,
    group_id: GroupId,
    newest: &mut Vec<GroupMessage>,
) -> Result<(), Error> {
    for entry in client.list_urgent_messages(Some(group_id), MAX_PAGE_LENGTH)?.messages {
        let Message { is_unread, event_id, .. } = entry.message;
        if is_unread && newest.iter().all(|listed| listed.message.event_id != event_id) {
            newest.push(entry);
        }
    }
    Ok(())
}

fn mark_page_read(client: &Client, group_id: GroupId, messages: &[Message]) -> Result<(), Error> {
    let unread = messages.iter().filter(|message| message.is_unread);
    let event_ids = Vec::from_iter(unread.map(|message| message.event_id));
    for event_ids in event_ids.chunks(MAX_PAGE_LENGTH) {
        let marker = ReadMarker { event_ids: Some(event_ids.to_vec()), ..ReadMarker::default() };
        client.mark_selection_read(group_id, &marker)?;
    }
    Ok(())
}
