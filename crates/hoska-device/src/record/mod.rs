//! The readable log of a conversation: its messages and changes in display order.

mod csv;
mod html;
mod rows;

use std::collections::VecDeque;

use hoska_base::Error;
use hoska_base::model::{GroupChange, GroupId, LogFormat, LogOptions, MessageQuery};
use jiff::tz::Offset;

use self::rows::Row;
pub use self::rows::describe_change;
use crate::Device;

/// Decrypting a page occupies the writer for a few milliseconds.
const PAGE_LENGTH: usize = 500;
const MAX_OFFSET_MINUTES: u32 = 24 * 60;

/// Writes a log in chunks, between which deliveries continue.
pub struct LogExporter {
    device: Device,
    group_id: GroupId,
    format: LogFormat,
    offset: Offset,
    changes: VecDeque<GroupChange>,
    /// The start of the file, until the first chunk has it.
    header: String,
    /// The next page. `None` after the last.
    query: Option<MessageQuery>,
}

impl Device {
    /// Lists the changes of a group in display order, from the user's own addition on.
    pub async fn list_changes(&self, group_id: GroupId) -> Result<Vec<GroupChange>, Error> {
        self.call(move |engine| engine.list_changes(group_id)).await
    }
}

impl LogExporter {
    /// Fails unless the device has the group.
    pub async fn start(
        device: Device,
        group_id: GroupId,
        LogOptions { format, utc_offset_minutes }: LogOptions,
    ) -> Result<Self, Error> {
        let offset = (utc_offset_minutes.unsigned_abs() <= MAX_OFFSET_MINUTES)
            .then(|| Offset::from_seconds(60 * utc_offset_minutes).ok());
        let offset = offset.flatten().ok_or_else(|| {
            let reason = format!("expected -{MAX_OFFSET_MINUTES} to {MAX_OFFSET_MINUTES}");
            Error::from_argument("utc_offset_minutes", reason)
        })?;
        let changes = device.list_changes(group_id).await?.into();
        let (group, status) = device
            .call(move |engine| Ok((engine.get_group(group_id)?, engine.get_status()?)))
            .await?;
        let waiting_count = status.held.saturating_sub(status.carried)
            + device.get_connectivity().backlog_remaining;
        let notes = rows::list_notes(group.missed_count, waiting_count);
        let header = match format {
            LogFormat::Html => html::format_header(&group, offset, &notes),
            LogFormat::Csv => csv::format_header(offset, &notes),
        };
        let query = Some(MessageQuery::default());
        Ok(Self { device, group_id, format, offset, changes, header, query })
    }

    /// Returns the next part of the file, or `None` at its end.
    pub async fn read_chunk(&mut self) -> Result<Option<String>, Error> {
        let (group_id, Some(query)) = (self.group_id, self.query.clone()) else { return Ok(None) };
        let page =
            self.device.call(move |it| it.query_messages(group_id, &query, PAGE_LENGTH)).await?;
        let mut rows = Vec::new();
        for message in page.messages {
            while let Some(change) = self.changes.pop_front_if(|it| it.epoch < message.epoch) {
                rows.push(Row::from_change(&change));
            }
            rows.push(Row::from_message(message, self.offset));
        }
        self.query =
            page.next_cursor.map(|it| MessageQuery { cursor: Some(it), ..Default::default() });
        if self.query.is_none() {
            rows.extend(self.changes.iter().map(Row::from_change));
        }
        let mut chunk = std::mem::take(&mut self.header);
        match self.format {
            LogFormat::Html => html::append_rows(&mut chunk, &rows, self.query.is_none()),
            LogFormat::Csv => csv::append_rows(&mut chunk, &rows),
        }
        Ok(Some(chunk))
    }
}
