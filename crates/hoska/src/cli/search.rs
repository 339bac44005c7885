//! `hoska search`.

use clap::Args;
use hoska::Error;
use hoska::client::Client;
use hoska_device::model::*;

use super::connection::DataDirectory;
use super::lookup::find_conversation;
use super::message_printer::MessagePrinter;
use super::output::Output;

#[derive(Args)]
pub struct SearchCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// Each must occur in a message's text or file name, also as a part of a word
    #[arg(required = true, value_name = "WORD")]
    words: Vec<String>,
    /// The group's name, its ID or a prefix of its ID [default: every group]
    #[arg(long)]
    group: Option<String>,
    /// Print up to this many messages, of those that arrived last
    #[arg(long, default_value_t = 50, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

impl SearchCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let (connection, limit) = (self.data_directory.connect()?, self.limit as usize);
        let group_ids = match &self.group {
            Some(query) => find_conversation(&connection, query)?.into_iter().map(Some).collect(),
            None => vec![None],
        };
        let (mut hits, mut unavailable_count) = (Vec::new(), 0);
        for group_id in group_ids {
            let query = SearchQuery { text: self.words.join(" "), group_id, cursor: None };
            // One further result shows whether the limit hides any.
            let page = collect_hits(&connection, query, limit + 1)?;
            hits.extend(page.messages);
            unavailable_count = page.unavailable_count.max(unavailable_count);
        }
        let has_more = hits.len() > limit;
        hits.truncate(limit);
        hits.sort_by_key(|hit| (hit.message.sent_at_ms, hit.message.sequence));
        let mut printer = MessagePrinter::new(&connection, output);
        (printer.shows_group, printer.shows_ids) = (true, true);
        for SearchHit { group_id, message, .. } in &hits {
            printer.print(*group_id, std::slice::from_ref(message))?;
        }
        if has_more {
            output.print_note("More messages match. Add a word, or raise --limit.");
        } else if hits.is_empty() {
            output.print_note("No message on this device has these words.");
        }
        if unavailable_count > 0 {
            let note = "The result may be incomplete. Events that cannot be searched yet";
            output.print_note(format!("{note}: {unavailable_count}"));
        }
        Ok(())
    }
}

/// Joins pages until they have `limit` messages.
fn collect_hits(
    client: &Client,
    mut query: SearchQuery,
    limit: usize,
) -> Result<SearchPage, Error> {
    let mut hits = Vec::new();
    loop {
        let page = client.search_messages(&query, MAX_PAGE_LENGTH.min(limit - hits.len()))?;
        hits.extend(page.messages);
        if page.next_cursor.is_none() || hits.len() >= limit {
            return Ok(SearchPage { messages: hits, ..page });
        }
        query.cursor = page.next_cursor;
    }
}
